package shardproto

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// ConflictKey is the hash of a record ID, or of a metadata key with a scalar value. The functions that compute it are
// part of Apply. A collision causes at worst a needless conflict.
type ConflictKey uint64

// MaxConditionKeyCount bounds AppendCondition.Keys.
const MaxConditionKeyCount = 8192

// HashRecordID returns the key that every operation on id writes.
func HashRecordID(id []byte) ConflictKey { return ConflictKey(collection.HashRecordID(id)) }

// HashField returns the key that an operation writes if it sets the metadata key name to a scalar that equals value.
func HashField(name []byte, value record.Value) ConflictKey {
	const multiplier = 0x9e3779b97f4a7c15
	var buffer [16]byte
	if value.GetType() == record.TypeFloat {
		value = filter.AppendCanonicalValue(buffer[:0], value)
	}
	return ConflictKey(xxhash.Sum64(name)*multiplier + xxhash.Sum64(value))
}

// AppendCondition makes an append fail with errcode.Conflict if a batch at or after ReadOffset wrote one of Keys. It
// may also fail if the shard does not know the keys of such a batch.
type AppendCondition struct {
	// Token identifies the sender's reservation, if it has one.
	Token      uint64
	ReadOffset collection.Offset
	// Keys is in ascending order. If it is empty, every batch conflicts.
	Keys []ConflictKey
}

// conditionTrailerBytes holds a uint32 length, Token and ReadOffset.
const conditionTrailerBytes = 4 + 8 + 8

// AppendConditionSuffix appends the end of a CommandAppendIf: the uint8 kind of the append before it, the uint64 keys,
// the uint32 size of both, and the uint64 Token and ReadOffset.
func AppendConditionSuffix(destination []byte, condition *AppendCondition, kind statemachine.Kind) []byte {
	startIndex := len(destination)
	destination = append(destination, byte(kind))
	for _, key := range condition.Keys {
		destination = wire.AppendUint64(destination, uint64(key))
	}
	destination = wire.AppendUint32(destination, uint32(len(destination)-startIndex))
	return wire.AppendUint64(wire.AppendUint64(destination, condition.Token), uint64(condition.ReadOffset))
}

// SplitConditionalAppend returns the append that a conditional one contains, and its condition.
func SplitConditionalAppend(command *statemachine.Command) (*statemachine.Command, *AppendCondition, error) {
	inner := *command
	trailerIndex := max(0, len(command.Body)-conditionTrailerBytes)
	trailer := wire.NewReader(command.Body[trailerIndex:])
	inner.Body = command.Body[:max(0, trailerIndex-int(trailer.ReadUint32()))]
	condition := &AppendCondition{Token: trailer.ReadUint64(), ReadOffset: collection.Offset(trailer.ReadUint64())}
	keys := wire.NewReader(command.Body[len(inner.Body):trailerIndex])
	for inner.Kind = statemachine.Kind(keys.ReadUint8()); keys.Len() > 0; {
		condition.Keys = append(condition.Keys, ConflictKey(keys.ReadUint64()))
	}
	if trailer.Err() != nil || keys.Err() != nil || !IsAppend(inner.Kind) || !slices.IsSorted(condition.Keys) {
		return nil, nil, errcode.Errorf(errcode.InvalidArgument,
			"append: malformed conditional command of %d bytes", len(command.Body))
	}
	return &inner, condition, nil
}
