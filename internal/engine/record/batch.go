package record

import (
	"encoding/binary"
	"iter"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A batch is one atomic write request. The WAL, barrier replies and delta segments hold the same bytes,
// and a range of a log is a concatenation of batches. The enclosing format carries the checksum.
//
//	uint32 length of the whole batch
//	uint8  format version: 3 if a record expires, else 2 for OperationTransaction, and otherwise 1
//	uint8  Operation
//	uint32 record count
//	uint32 dimension of every vector in the batch; 0 if it has none
//	uint32 first expiry of the records; only in format 3
//	bytes  filter, length-prefixed; empty except for OperationDeleteWhere
//	       the records, as AppendRecord writes them
const (
	baseFormat, transactionFormat, expiryFormat = 1, 2, 3
	formatIndex                                 = 4
	recordCountIndex                            = 6
	dimensionIndex                              = 10
	expiryIndex                                 = 14
)

func getFormat(operation Operation) byte {
	if operation == OperationTransaction {
		return transactionFormat
	}
	return baseFormat
}

// BatchBuilder encodes one batch. The caller has validated every record.
type BatchBuilder struct {
	data        []byte
	startIndex  int
	recordCount uint32
}

// StartBatch begins a batch at the end of destination. encodedFilter is nil except for OperationDeleteWhere.
func StartBatch(destination []byte, operation Operation, encodedFilter []byte) BatchBuilder {
	startIndex := len(destination)
	destination = append(destination, 0, 0, 0, 0, getFormat(operation), byte(operation), 0, 0, 0, 0, 0, 0, 0, 0)
	return BatchBuilder{data: wire.AppendBytes(destination, encodedFilter), startIndex: startIndex}
}

// AddRecord appends record to the batch.
func (b *BatchBuilder) AddRecord(record *Record) {
	if len(record.Vector) > 0 {
		binary.LittleEndian.PutUint32(b.data[b.startIndex+dimensionIndex:], uint32(len(record.Vector)))
	}
	b.data = AppendRecord(b.data, record)
	b.recordCount++
}

// FinishBatch returns the destination of StartBatch with the batch appended.
func (b *BatchBuilder) FinishBatch() []byte {
	batch := b.data[b.startIndex:]
	binary.LittleEndian.PutUint32(batch, uint32(len(batch)))
	binary.LittleEndian.PutUint32(batch[recordCountIndex:], b.recordCount)
	return b.data
}

// Batch is a decoded batch header. It aliases its input.
type Batch struct {
	Operation   Operation
	RecordCount int
	Dimension   int
	FirstExpiry collection.ExpirySecond
	Filter      []byte
	records     []byte
}

// ReadBatch decodes the header of the first batch of data in constant time, and returns the bytes after the batch.
func ReadBatch(data []byte) (Batch, []byte, error) {
	lengthReader := wire.NewReader(data)
	length := int(lengthReader.ReadUint32())
	reader := wire.NewReader(lengthReader.ReadFixed(length - 4))
	format := reader.ReadUint8()
	if format > expiryFormat {
		return Batch{}, nil, version.CheckFormat("a record batch", format, expiryFormat)
	}
	batch := Batch{
		Operation:   Operation(reader.ReadUint8()),
		RecordCount: int(reader.ReadUint32()),
		Dimension:   int(reader.ReadUint32()),
	}
	if format == expiryFormat {
		batch.FirstExpiry = collection.ExpirySecond(reader.ReadUint32())
	}
	batch.Filter, batch.records = reader.ReadBytes(), reader.PeekRemaining()
	isFormatValid := format == getFormat(batch.Operation) || batch.FirstExpiry != 0
	if reader.Err() != nil || !isFormatValid || batch.RecordCount > len(batch.records) ||
		batch.Operation < OperationAdd || batch.Operation > OperationTransaction {
		return Batch{}, nil, errcode.Errorf(errcode.Corruption,
			"malformed batch: length=%d of %d bytes, version=%d, operation=%d, record_count=%d",
			length, len(data), format, batch.Operation, batch.RecordCount)
	}
	return batch, lengthReader.PeekRemaining(), nil
}

// GetOffsetCount returns the number of log offsets that the batch takes.
func (b *Batch) GetOffsetCount() collection.Offset {
	if b.Operation == OperationDeleteWhere {
		return 1
	}
	return collection.Offset(b.RecordCount)
}

// GetRecordOffset returns the offset of the record at recordIndex, in a batch that starts at startOffset.
func (b *Batch) GetRecordOffset(startOffset collection.Offset, recordIndex int) collection.Offset {
	return startOffset + min(collection.Offset(recordIndex), b.GetOffsetCount()-1)
}

// GetOperation returns the operation that applies one of the batch's records.
func (b *Batch) GetOperation(operand *Record) Operation {
	if b.Operation == OperationTransaction {
		return operand.Operation
	}
	return b.Operation
}

// HasFilter reports whether the batch's fold evaluates a filter. Any other batch affects only the IDs that it lists.
func (b *Batch) HasFilter() bool { return len(b.Filter) > 0 }

// ContainsFilter reports whether any of the concatenated batches has a filter. It is also true for malformed batches,
// which their fold then reports.
func ContainsFilter(batches []byte) bool {
	for len(batches) > 0 {
		batch, remaining, err := ReadBatch(batches)
		if err != nil || batch.HasFilter() {
			return true
		}
		batches = remaining
	}
	return false
}

// IterateRecords yields each record with its index in the batch, omitting those that FilterBatches removed.
func (b *Batch) IterateRecords() iter.Seq2[int, Record] {
	return func(yield func(int, Record) bool) {
		reader := wire.NewReader(b.records)
		for index := range b.RecordCount {
			if record := ReadRecord(&reader); record.ID != nil && !yield(index, record) {
				return
			}
		}
	}
}

// IterateIDsInPrefix yields the IDs of the complete records in the first bytes of one batch.
func IterateIDsInPrefix(prefix []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		reader := wire.NewReader(prefix)
		if header := reader.ReadFixed(expiryIndex); reader.Err() == nil && header[formatIndex] == expiryFormat {
			reader.ReadUint32()
		}
		for reader.ReadBytes(); reader.Len() > 0 && reader.Err() == nil; {
			if id := ReadRecord(&reader).ID; id != nil && reader.Err() == nil && !yield(id) {
				return
			}
		}
	}
}

// FilterBatches appends batches without the records outside hashes. A removed record leaves one byte,
// so that record counts and offsets do not change.
func FilterBatches(destination, batches []byte, hashes collection.HashRange) ([]byte, error) {
	return SelectRecords(destination, batches, hashes.ContainsHash)
}

// SelectRecords is FilterBatches for any set of record ID hashes.
func SelectRecords(destination, batches []byte, containsHash func(hash uint64) bool) ([]byte, error) {
	for len(batches) > 0 {
		batch, remaining, err := ReadBatch(batches)
		if err != nil {
			return nil, err
		}
		startIndex := len(destination)
		destination = append(destination, batches[:len(batches)-len(remaining)-len(batch.records)]...)
		reader := wire.NewReader(batch.records)
		for range batch.RecordCount {
			encoded := reader.PeekRemaining()
			if record := ReadRecord(&reader); record.ID != nil && containsHash(collection.HashRecordID(record.ID)) {
				destination = append(destination, encoded[:len(encoded)-reader.Len()]...)
			} else {
				destination = append(destination, 0)
			}
		}
		binary.LittleEndian.PutUint32(destination[startIndex:], uint32(len(destination)-startIndex))
		batches = remaining
	}
	return destination, nil
}

// RemoveRecords is SelectRecords of one batch for the empty set. It reads only the header.
func RemoveRecords(destination, data []byte) ([]byte, error) {
	batch, remaining, err := ReadBatch(data)
	if err != nil {
		return nil, err
	}
	startIndex := len(destination)
	destination = append(destination, data[:len(data)-len(remaining)-len(batch.records)]...)
	destination = append(destination, make([]byte, batch.RecordCount)...)
	binary.LittleEndian.PutUint32(destination[startIndex:], uint32(len(destination)-startIndex))
	return destination, nil
}

// SplitBatch returns FilterBatches of one batch for each of the 2^partitionBits hash ranges, in one pass.
func SplitBatch(data []byte, partitionBits uint8) ([][]byte, error) {
	batch, remaining, err := ReadBatch(data)
	if err != nil {
		return nil, err
	}
	header, partitions := data[:len(data)-len(remaining)-len(batch.records)], make([][]byte, 1<<partitionBits)
	expectedBytes := len(header) + batch.RecordCount + len(batch.records)>>partitionBits*5/4
	// writtenCounts holds, per partition, the number of records and placeholders.
	writtenCounts := make([]int, len(partitions))
	for prefix := range partitions {
		partitions[prefix] = append(make([]byte, 0, expectedBytes), header...)
	}
	reader := wire.NewReader(batch.records)
	for index := range batch.RecordCount {
		encoded := reader.PeekRemaining()
		if record := ReadRecord(&reader); record.ID != nil {
			prefix := collection.HashRecordID(record.ID) >> (64 - partitionBits)
			padded := append(partitions[prefix], make([]byte, index-writtenCounts[prefix])...)
			partitions[prefix], writtenCounts[prefix] = append(padded, encoded[:len(encoded)-reader.Len()]...), index+1
		}
	}
	for prefix := range partitions {
		partitions[prefix] = append(partitions[prefix], make([]byte, batch.RecordCount-writtenCounts[prefix])...)
		binary.LittleEndian.PutUint32(partitions[prefix], uint32(len(partitions[prefix])))
	}
	return partitions, nil
}
