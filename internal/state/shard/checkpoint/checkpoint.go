// Package checkpoint defines the key types and the common encoding of the collections service's checkpoint.
package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const FormatVersion = 1

// A key is a type byte and an identifier, with big-endian integers. A type sorts after the types that it
// refers to. A value is the format version and then CBOR, except that a collection's value continues:
//
//	16 bytes  database ID
//	uint8     space, partition bits
//	uvarint   dimension, with the fingerprint of the last compacted batch in the upper 32 bits, which 49a45f1 ignores
//	uvarint   manifest version, compacted offset, time of the last flush
//	bytes     manifest entries, length-prefixed
//	          per batch of the tail, as uvarints: Raft index and time (each minus that of the previous
//	          batch), position, length, offset count. The upper 32 bits of the length have the fingerprint of
//	          a batch that has moved from another shard
const (
	KeyHeader              = iota + 1 // Header
	KeyTenant                         // name: records written
	KeyDatabaseTombstone              // database ID: empty
	KeyDatabase                       // database ID: databaseRecord
	KeyCollectionTombstone            // collection ID: IntentPosition
	KeyObject                         // epoch, sequence: objectRecord
	KeyCollection                     // collection ID
	KeyJob                            // epoch: Job
	KeyDeletion                       // sequence number: deletionEntry
	KeyCatalog                        // shard: the sequence below which that catalog has executed every intent
	KeyHolds                          // holdRecords
	KeyLocks                          // deletelock.Table
	KeyUploads                        // uploads

)

type Header struct {
	NextEpoch             collection.FencingEpoch
	FirstDeletionSequence uint64
	RecentCommits         []CommitRecord
	FeedPosition          shardproto.FeedPosition
	History               History `cbor:",omitzero"`
}

// History is the latest that the shard has started.
type History struct {
	Number     statemachine.HistoryNumber
	FirstEpoch collection.FencingEpoch
	// NeedsReconciliation says that the catalogs may not list all collections that the shard had at the start of the history.
	NeedsReconciliation bool `cbor:",omitempty"`
	// Salt is that of shardproto.SaltedHistory, or 0.
	Salt uint64 `cbor:",omitempty"`
}

func MakeKey(keyType byte, identifier []byte) []byte { return append([]byte{keyType}, identifier...) }

func MakeNumberKey(keyType byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyType}, number)
}

func EncodeRecord(stored any) []byte {
	return append([]byte{FormatVersion}, wire.Marshal(stored)...)
}

var ErrInconsistentKey = errors.New("malformed, or inconsistent with earlier keys")

// KeyIdempotencyPage is followed by a page number. Package idempotency specifies its value.
const KeyIdempotencyPage = 30

// KeySlots is the whole key of the state of package slots.
const KeySlots = 40

// KeyBorrowedObject is KeyObject for a blob of another shard, whose uint32 ID follows the sequence. It sorts before
// the collections that refer to it.
const KeyBorrowedObject = 0

// KeyTrackedWrites is followed by a collection ID. Package tracking specifies its value.
const KeyTrackedWrites = 31

// KeyWallClock is the whole key of a shardproto.WallClock.
const KeyWallClock = 32

// KeyChangeFeed and a collection ID are the key of a shardproto.FeedState.
const KeyChangeFeed = 33

// KeyOrigin has the shardproto.Origin of a collection ID.
const KeyOrigin = 39

// IsBackupKey reports whether a checkpoint key is part of a backup. Holds, tracked writes and the clock belong to the
// running cluster, and idempotency keys would outlive their retention.
func IsBackupKey(key []byte) bool {
	return !bytes.Equal(key, []byte{KeyHolds}) && !bytes.HasPrefix(key, []byte{KeyIdempotencyPage}) &&
		!bytes.HasPrefix(key, []byte{KeyTrackedWrites}) && !bytes.Equal(key, []byte{KeyWallClock})
}

type CommitRecord struct {
	_                            struct{} `cbor:",toarray"`
	Epoch                        collection.FencingEpoch
	AcceptedCount, RejectedCount int
}
