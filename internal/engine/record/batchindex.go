package record

import (
	"iter"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// IndexedBatch is a batch with the position and the ID hash of each record. Parsing a large batch costs several
// cache misses per record, which the partitions of one flush would otherwise each pay.
type IndexedBatch struct {
	Batch
	// Data is the encoded batch.
	Data []byte
	// Hashes and positions have one element per record.
	Hashes    []uint64
	positions []uint32
}

// IndexBatches parses concatenated batches. The result aliases data.
func IndexBatches(data []byte) (batches []IndexedBatch, err error) {
	recordCount := 0
	for len(data) > 0 {
		batch, remaining, err := ReadBatch(data)
		if err != nil {
			return nil, err
		}
		recordCount += batch.RecordCount
		batches, data = append(batches, IndexedBatch{Batch: batch, Data: data[:len(data)-len(remaining)]}), remaining
	}
	hashes, positions := make([]uint64, recordCount), make([]uint32, recordCount)
	for batchIndex := range batches {
		batch, count := &batches[batchIndex], batches[batchIndex].RecordCount
		batch.Hashes, batch.positions, hashes, positions = hashes[:count:count], positions[:count:count], hashes[count:], positions[count:]
		reader := wire.NewReader(batch.records)
		for index := range count {
			batch.positions[index] = uint32(len(batch.records) - reader.Len())
			batch.Hashes[index] = collection.HashRecordID(ReadRecord(&reader).ID)
		}
	}
	return batches, nil
}

// IterateRange is IterateRecords for the records in hashes.
func (b *IndexedBatch) IterateRange(hashes collection.HashRange) iter.Seq2[int, Record] {
	return func(yield func(int, Record) bool) {
		for index, hash := range b.Hashes {
			if !hashes.ContainsHash(hash) {
				continue
			}
			reader := wire.NewReader(b.records[b.positions[index]:])
			if record := ReadRecord(&reader); record.ID != nil && !yield(index, record) {
				return
			}
		}
	}
}
