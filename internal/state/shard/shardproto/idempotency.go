package shardproto

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// KeyHash identifies an idempotency key of one collection. The key itself never leaves the gateway.
type KeyHash [16]byte

// HashKey returns the KeyHash of a client's key.
func HashKey(id collection.ID, key []byte) KeyHash {
	digest := sha256.Sum256(append(id[:], key...))
	return KeyHash(digest[:len(KeyHash{})])
}

// IssueTime is a reading of a collection's logical clock, which counts its stored idempotency keys. It is valid while
// the key with that Sequence is stored, and therefore every later one. The zero value is none.
type IssueTime struct {
	// Generation changes whenever the collection's last key has expired. It is never 0.
	Generation uint64
	Sequence   uint64
}

const issueTimeBytes = 16

// String returns the form that clients see.
func (t IssueTime) String() string { return fmt.Sprintf("%016x%016x", t.Generation, t.Sequence) }

// ParseIssueTime is the inverse of IssueTime.String. It returns false for any other text.
func ParseIssueTime(text string) (IssueTime, bool) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != issueTimeBytes {
		return IssueTime{}, false
	}
	parsed := IssueTime{Generation: binary.BigEndian.Uint64(decoded), Sequence: binary.BigEndian.Uint64(decoded[8:])}
	return parsed, parsed.Generation != 0
}

// WriteKey makes a write apply at most once. The shard refuses the write with errcode.AlreadyExists if Hash is stored,
// and otherwise with errcode.Expired if IssueTime is set and invalid.
type WriteKey struct {
	Hash      KeyHash
	IssueTime IssueTime
	WriteResult
}

// WriteResult is what the shard stores for the repetitions of a write.
type WriteResult struct {
	// RequestHash distinguishes a repetition from another request with the same key.
	RequestHash uint64
	// RecordCount is the count in the write's response, if that has one.
	RecordCount uint64
}

// KeySuffixBytes is the length of the result of AppendKeySuffix.
const KeySuffixBytes = len(KeyHash{}) + issueTimeBytes + 2*8 + 1

// AppendKeySuffix appends the end of a CommandAppendKeyed: 16 bytes of hash; the uint64 generation, sequence, request
// hash and record count; and the uint8 kind of the append before it.
func AppendKeySuffix(destination []byte, key *WriteKey, kind statemachine.Kind) []byte {
	destination = append(destination, key.Hash[:]...)
	for _, value := range [...]uint64{key.IssueTime.Generation, key.IssueTime.Sequence, key.RequestHash, key.RecordCount} {
		destination = wire.AppendUint64(destination, value)
	}
	return append(destination, byte(kind))
}

// SplitKeyedAppend returns the append that a CommandAppendKeyed contains, and its key. It returns any other command
// unchanged, with a nil key.
func SplitKeyedAppend(command *statemachine.Command) (*statemachine.Command, *WriteKey, error) {
	if command.Kind != CommandAppendKeyed {
		return command, nil, nil
	}
	inner := *command
	inner.Body = command.Body[:max(0, len(command.Body)-KeySuffixBytes)]
	reader, key := wire.NewReader(command.Body[len(inner.Body):]), &WriteKey{}
	copy(key.Hash[:], reader.ReadFixed(len(key.Hash)))
	key.IssueTime = IssueTime{Generation: reader.ReadUint64(), Sequence: reader.ReadUint64()}
	key.WriteResult = WriteResult{RequestHash: reader.ReadUint64(), RecordCount: reader.ReadUint64()}
	inner.Kind = statemachine.Kind(reader.ReadUint8())
	if reader.Err() != nil || !IsAppend(inner.Kind) || inner.Kind == CommandAppendKeyed {
		err := errcode.Errorf(errcode.InvalidArgument, "append: malformed keyed command of %d bytes", len(command.Body))
		return nil, nil, err
	}
	return &inner, key, nil
}

// KeyRequest is the request of CommandStoreKey and ReadKeyStatus.
type KeyRequest struct {
	Reference collection.Reference
	Key       WriteKey
	// IsCancellation stores Key.Hash as canceled unless it is stored, and never fails because of the key.
	IsCancellation bool `cbor:",omitempty"`
}

// KeyStatus is the result of CommandStoreKey and ReadKeyStatus.
type KeyStatus struct {
	IsStored, IsCanceled bool
	WriteResult
	// IssueTime is the collection's current one.
	IssueTime IssueTime
	// IsIssueTimeInvalid is set by ReadKeyStatus if the request's key has an issue time that is not valid. The shard
	// may then have applied a write with that key, and forgotten it.
	IsIssueTimeInvalid bool `cbor:",omitempty"`
}
