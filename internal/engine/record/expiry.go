package record

import (
	"encoding/binary"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// ExpiresAtKey is the metadata key by which a client sets the Unix time at which a record expires.
	ExpiresAtKey = "logvec:expires_at"
	// HiddenExpiryKey holds a copy of that value, and alone has an effect. No release has let a client write such a key,
	// so an ExpiresAtKey that an earlier release stored expires nothing.
	HiddenExpiryKey = "#expires_at"
)

func (m Metadata) findExpiryValue() Value { return m.findHiddenValue(HiddenExpiryKey) }

// findHiddenValue is FindValue for a key that starts with #. Few keys sort before it, so it usually reads one.
func (m Metadata) findHiddenValue(hiddenKey string) Value {
	for reader := wire.NewReader(m); reader.Len() > 0; {
		key := reader.ReadBytes()
		if string(key) > hiddenKey {
			break
		}
		if value := reader.ReadBytes(); string(key) == hiddenKey {
			return value
		}
	}
	return nil
}

func (m Metadata) hasExpired(unixSeconds float64) bool {
	value := m.findExpiryValue()
	return value.IsNumber() && value.GetNumber() <= unixSeconds
}

// GetExpiry returns 0 if a record with the metadata does not expire.
func (m Metadata) GetExpiry() collection.ExpirySecond {
	if value := m.findExpiryValue(); value.IsNumber() {
		return collection.RoundExpiryTime(value.GetNumber())
	}
	return 0
}

// GetExpiry is Metadata.GetExpiry for the merged fields.
func (m PatchedMetadata) GetExpiry() collection.ExpirySecond {
	for _, patch := range slices.Backward(m.Patches[:m.countExpiryPatches()]) {
		if patch.findExpiryValue() != nil {
			return patch.GetExpiry()
		}
	}
	return m.Base.GetExpiry()
}

// TTL is the effect of a collection's TTL on one batch. The zero value has none.
type TTL struct {
	// DefaultTime, unless nil, is the expiry time of a record that may be inserted, lacks HiddenExpiryKey and is not permanent.
	DefaultTime Value
	// MakesNullPermanent replaces a null expiry time with PermanentMetadata.
	MakesNullPermanent bool
}

// ActivateExpiry returns a copy of one batch with the effect of ttl, whose header has its first expiry. The copy has the
// offsets and the dimension of the batch. ReplaceExpiredRecords may precede a call with a TTL, but must not follow it:
// it would delete a permanent record for an expired default time.
func ActivateExpiry(encoded []byte, ttl TTL) ([]byte, error) {
	const addedRecordBytes, spareBytes = 72, 256
	batch, _, err := ReadBatch(encoded)
	if err != nil {
		return nil, err
	}
	destination := make([]byte, 0, len(encoded)+addedRecordBytes*batch.RecordCount+spareBytes)
	builder := StartBatch(destination, batch.Operation, batch.Filter)
	builder.setDimension(batch.Dimension)
	var firstExpiry collection.ExpirySecond
	var merged Metadata
	fields := []Field{{[]byte(HiddenExpiryKey), ttl.DefaultTime}, {[]byte(ExpiresAtKey), ttl.DefaultTime}}
	if batch.Operation.CanMerge() {
		fields = append(fields, Field{[]byte(defaultExpiryKey), AppendNullValue(nil)})
	}
	defaults := AppendMetadata(nil, fields)
	reader := wire.NewReader(batch.records)
	for range batch.RecordCount {
		operand := ReadRecord(&reader)
		canInsert := operand.ID != nil && GetEffect(batch.GetOperation(&operand), false) == EffectInsert
		if ttl.DefaultTime != nil && canInsert && operand.Metadata.findExpiryValue() == nil {
			merged = CombineMetadata(merged[:0], operand.Metadata, defaults)
			operand.Metadata = merged
		} else if ttl.MakesNullPermanent && operand.Metadata.removesExpiry() {
			merged = CombineMetadata(merged[:0], operand.Metadata, PermanentMetadata)
			operand.Metadata = merged
		}
		firstExpiry = firstExpiry.SelectEarlier(operand.Metadata.GetExpiry())
		builder.AddRecord(&operand)
	}
	return builder.finishExpiringBatch(firstExpiry), nil
}

func (b *BatchBuilder) setDimension(dimension int) {
	binary.LittleEndian.PutUint32(b.data[b.startIndex+dimensionIndex:], uint32(dimension))
}

// finishExpiringBatch is FinishBatch for a batch at the start of its destination. firstExpiry may be 0.
func (b *BatchBuilder) finishExpiringBatch(firstExpiry collection.ExpirySecond) []byte {
	if firstExpiry != 0 {
		b.data = slices.Insert(b.data, expiryIndex, wire.AppendUint32(nil, uint32(firstExpiry))...)
		b.data[formatIndex] = expiryFormat
	}
	return b.FinishBatch()
}

// ReplaceExpiredRecords returns a copy of one batch in which each operand that has expired at unixSeconds is replaced by
// its effect together with that of its expiry: an add by nothing, and an upsert or update by a delete. No read can then
// fall between the two. An operand stays if a later one replaces its time. The copy has the offsets
// and the dimension of the batch.
func ReplaceExpiredRecords(encoded []byte, unixSeconds float64) ([]byte, error) {
	const spareBytes = 256
	batch, _, err := ReadBatch(encoded)
	if err != nil {
		return nil, err
	}
	builder := StartBatch(make([]byte, 0, len(encoded)+spareBytes), OperationTransaction, nil)
	builder.setDimension(batch.Dimension)
	renewedIndexes := findRenewedOperands(&batch, unixSeconds)
	var firstExpiry collection.ExpirySecond
	reader := wire.NewReader(batch.records)
	for recordIndex := range batch.RecordCount {
		operand := ReadRecord(&reader)
		operation := batch.GetOperation(&operand)
		switch isExpired := operand.Metadata.hasExpired(unixSeconds) && !renewedIndexes[recordIndex]; {
		case operand.ID == nil, isExpired && operation == OperationAdd:
			operand = Record{}
		case isExpired:
			operand = Record{ID: operand.ID, Operation: OperationDelete}
		default:
			operand.Operation, firstExpiry = operation, firstExpiry.SelectEarlier(operand.Metadata.GetExpiry())
		}
		builder.AddRecord(&operand)
	}
	return builder.finishExpiringBatch(firstExpiry), nil
}

// findRenewedOperands returns the indexes of the expired operands whose time a later update or upsert removes or postpones,
// with only updates and expired operands of that ID in between.
func findRenewedOperands(batch *Batch, unixSeconds float64) map[int]bool {
	renewedIndexes, expiredIndexes := map[int]bool{}, map[string][]int{}
	for recordIndex, operand := range batch.IterateRecords() {
		operation := batch.GetOperation(&operand)
		switch {
		case operand.Metadata.hasExpired(unixSeconds):
			expiredIndexes[string(operand.ID)] = append(expiredIndexes[string(operand.ID)], recordIndex)
		case operation.CanMerge() && operand.Metadata.findExpiryValue() != nil:
			for _, expiredIndex := range expiredIndexes[string(operand.ID)] {
				renewedIndexes[expiredIndex] = true
			}
			fallthrough
		case operation != OperationUpdate:
			delete(expiredIndexes, string(operand.ID))
		}
	}
	return renewedIndexes
}
