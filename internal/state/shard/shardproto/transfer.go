package shardproto

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// Transfer is the copy of frozen slots. The target stores it until the move is decided.
type Transfer struct {
	Source             statemachine.ShardID
	Sequence           MoveSequence
	Run                slottable.Run
	FoundingShardCount int
	// Time is a reading of the source's clock, to which all other times refer.
	Time statemachine.Time
	// History is the latest that the source had started.
	History statemachine.HistoryNumber `cbor:",omitempty"`
	// TargetRemovalCount is the TargetStatus.RemovalCount whose digest Databases complements.
	TargetRemovalCount uint64 `cbor:",omitempty"`

	Collections []MovedCollection `cbor:",omitempty"`
	Blobs       []MovedBlob       `cbor:",omitempty"`
	Tombstones  []MovedTombstone  `cbor:",omitempty"`
	// FinishedBefore is the highest DeleteIntent.FinishedBefore of each catalog.
	FinishedBefore map[statemachine.ShardID]uint64 `cbor:",omitempty"`
	Databases      DatabaseMarks                   `cbor:",omitzero"`
	Locks          []deletelock.Lock               `cbor:",omitempty"`
	Keys           MovedKeys                       `cbor:",omitzero"`
	// PackedManifests, if not empty, replaces MovedCollection.Entries. It is a zstd stream of each one's uint32 length
	// and bytes.
	PackedManifests []byte `cbor:",omitempty"`
	// RecordsWritten has the counts of all tenants if the source passes its last slots.
	RecordsWritten map[string]uint64 `cbor:",omitempty"`
	// IncarnationCounts divides RecordsWritten.
	IncarnationCounts map[string]IncarnationCounts `cbor:",omitempty"`
}

// ListCollectionIDs returns the IDs of Collections.
func (t *Transfer) ListCollectionIDs() (ids []collection.ID) {
	for index := range t.Collections {
		ids = append(ids, t.Collections[index].ID)
	}
	return ids
}

// MovedCollection is the stored state of a collection.
type MovedCollection struct {
	ID       collection.ID `cbor:"1,keyasint"`
	Database DatabaseSpec  `cbor:"2,keyasint"`
	// HideTime is set if the database is hidden.
	HideTime        *statemachine.Time         `cbor:"3,keyasint,omitempty"`
	Space           collection.Space           `cbor:"4,keyasint,omitempty"`
	Dimension       uint32                     `cbor:"5,keyasint,omitempty"`
	PartitionBits   uint8                      `cbor:"6,keyasint,omitempty"`
	SharesRanges    bool                       `cbor:"7,keyasint,omitempty"`
	Version         collection.ManifestVersion `cbor:"8,keyasint"`
	CompactedOffset collection.Offset          `cbor:"9,keyasint,omitempty"`
	LastFlushTime   statemachine.Time          `cbor:"10,keyasint,omitempty"`
	// Fingerprint is that of the log before Tail.
	Fingerprint         uint32                  `cbor:"11,keyasint,omitempty"`
	Entries             []byte                  `cbor:"12,keyasint,omitempty"`
	Tail                []MovedBatch            `cbor:"13,keyasint,omitempty"`
	NextExpiry          collection.ExpirySecond `cbor:"14,keyasint,omitempty"`
	HasTTL              bool                    `cbor:"15,keyasint,omitempty"`
	IndexesText         bool                    `cbor:"16,keyasint,omitempty"`
	NeedsCaseFoldedText bool                    `cbor:"17,keyasint,omitempty"`
	ExpiryCount         uint32                  `cbor:"18,keyasint,omitempty"`
	ChangeFeed          *FeedState              `cbor:"20,keyasint,omitempty"`
	Origin              Origin                  `cbor:"30,keyasint,omitzero"`
	// The first FlushedBatchCount elements of Tail lie below CompactedOffset. Open transactions may need them.
	FlushedBatchCount uint32 `cbor:"25,keyasint,omitempty"`
}

// FindStartOffset returns the offset of the first element of Tail, and false if the flushed ones do not fit below CompactedOffset.
func (m *MovedCollection) FindStartOffset() (offset collection.Offset, isValid bool) {
	if int(m.FlushedBatchCount) > len(m.Tail) {
		return 0, false
	}
	offset = m.CompactedOffset
	for _, batch := range m.Tail[:m.FlushedBatchCount] {
		if batch.OffsetCount > offset {
			return 0, false
		}
		offset -= batch.OffsetCount
	}
	return offset, true
}

// MovedBatch describes a batch of a tail. The bytes of all batches follow the Transfer, in order.
type MovedBatch struct {
	Length      uint32            `cbor:"1,keyasint"`
	OffsetCount collection.Offset `cbor:"2,keyasint"`
	Time        statemachine.Time `cbor:"3,keyasint"`
	Fingerprint uint32            `cbor:"4,keyasint"`
}

// MovedBlob describes a blob that a MovedCollection refers to.
type MovedBlob struct {
	ID          collection.ObjectID
	Size        uint64
	CreateTime  statemachine.Time
	DeadRowTime *statemachine.Time `cbor:",omitempty"`
}

// MovedTombstone is the tombstone of a collection.
type MovedTombstone struct {
	ID       collection.ID
	Position IntentPosition
}

// DatabaseMarks lists deleted and hidden databases. A delayed creation in any slot may need any of them.
type DatabaseMarks struct {
	// Time is a reading of the source's clock, to which the hide times refer.
	Time    statemachine.Time       `cbor:",omitempty"`
	Deleted []collection.DatabaseID `cbor:",omitempty"`
	Hidden  []HiddenDatabase        `cbor:",omitempty"`
}

// HiddenDatabase is a database in the recycle bin.
type HiddenDatabase struct {
	DatabaseSpec
	HideTime statemachine.Time
}

// DatabaseDigest hashes the DatabaseMarks of a shard, by the first byte of the ID. A source omits the equal parts.
type DatabaseDigest [256]uint64

// TargetStatus says what a target already has.
type TargetStatus struct {
	// Version is that of the target's shard. It must not be below the source's.
	Version    version.Version `cbor:",omitempty"`
	Digest     DatabaseDigest
	KeyCursors KeyCursors `cbor:",omitempty"`
	// RemovalCount counts CommandRemoveDatabases, after which the target has fewer marks than Digest.
	RemovalCount uint64 `cbor:",omitempty"`
}

// KeyCursor describes the idempotency keys of one collection.
type KeyCursor struct{ Generation, FirstSequence, NextSequence uint64 }

// KeyCursors has no entry for a collection without keys.
type KeyCursors map[collection.ID]KeyCursor

// MovedKeys holds idempotency keys.
type MovedKeys struct {
	// Entries has the format of their checkpoint pages. It omits the keys in Cursors.
	Entries []byte     `cbor:",omitempty"`
	Cursors KeyCursors `cbor:",omitempty"`
	// FirstSequences has the source's oldest key of each collection in Cursors whose target has older ones. Those have
	// expired, and the target removes them.
	FirstSequences map[collection.ID]uint64 `cbor:",omitempty"`
}

// KeyPageRequest is the request of ReadKeyPage.
type KeyPageRequest struct {
	Order   MoveOrder
	Cursors KeyCursors
}

// KeyPage has keys of the collections IDs, which precede the move of Order.
type KeyPage struct {
	Order MoveOrder
	IDs   []collection.ID
	Keys  MovedKeys
	// Time is a reading of the source's clock.
	Time statemachine.Time
}

// TransferRequest is the request of ReadSlotTransfer.
type TransferRequest struct {
	Sequence MoveSequence
	Target   TargetStatus
	// MaxFlushedBytes limits the flushed batches of all collections.
	MaxFlushedBytes int
}

// EncodeTransfer returns the length-prefixed transfer.
func EncodeTransfer(transfer *Transfer) []byte { return wire.AppendBytes(nil, wire.Marshal(transfer)) }

// DecodeTransfer also returns the position of the tails in body. It validates all that an import relies on.
func DecodeTransfer(body []byte) (transfer *Transfer, tailPosition int, _ error) {
	reader := wire.NewReader(body)
	transfer = &Transfer{}
	if err := DecodeRequest(reader.ReadBytes(), transfer); err != nil {
		return nil, 0, err
	}
	if err := transfer.validateContent(reader.Len()); err != nil {
		return nil, 0, errcode.Errorf(errcode.InvalidArgument, "slot transfer of shard=%d: %v", transfer.Source, err)
	}
	return transfer, len(body) - reader.Len(), nil
}

func (t *Transfer) validateContent(tailBytes int) error {
	hasBlob := map[collection.ObjectID]bool{}
	for _, blob := range t.Blobs {
		hasBlob[blob.ID] = true
	}
	if err := t.VisitManifests(func(moved *MovedCollection, encoded []byte) error {
		entries, err := manifest.DecodeEntries(encoded)
		if err = cmp.Or(err, manifest.ValidateEntries(entries, moved.PartitionBits, moved.CompactedOffset)); err != nil {
			return err
		}
		if slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return !hasBlob[entry.Object] }) {
			return fmt.Errorf("collection_id=%s refers to an unlisted blob", moved.ID)
		}
		return nil
	}); err != nil {
		return err
	}
	for index := range t.Collections {
		moved := &t.Collections[index]
		if index > 0 && bytes.Compare(t.Collections[index-1].ID[:], moved.ID[:]) >= 0 {
			return fmt.Errorf("collection_id=%s is out of order", moved.ID)
		}
		if _, isValid := moved.FindStartOffset(); !isValid {
			return fmt.Errorf("collection_id=%s has an invalid flushed_batch_count=%d", moved.ID, moved.FlushedBatchCount)
		}
		for _, batch := range moved.Tail {
			if tailBytes -= int(batch.Length); batch.OffsetCount == 0 {
				return fmt.Errorf("collection_id=%s has a batch without offsets", moved.ID)
			}
		}
	}
	if tailBytes != 0 {
		return fmt.Errorf("the tails differ from their batches by %d bytes", tailBytes)
	}
	return nil
}

// TimeShift is the difference between the clocks of a target and a source.
type TimeShift statemachine.Time

// ConvertTime returns the target's time for one of the source. It returns 0 for a time before the target's first.
func (s TimeShift) ConvertTime(sourceTime statemachine.Time) statemachine.Time {
	return max(0, sourceTime+statemachine.Time(s))
}
