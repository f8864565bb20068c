package table_test

import (
	"math/rand/v2"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

// The 1-bit and 4-bit codes of a row are smaller than its int8 code, which shows which of them a part has.
func TestSmallPartsOfALargeTableHaveSignCodes(t *testing.T) {
	const dimension, smallRowCount, largeRowCount = 64, 2048, 1 << 16
	random := rand.New(rand.NewPCG(1, 1))
	makeBatch := func(firstRow, rowCount int) []byte {
		records := make([]record.Record, rowCount)
		for index := range records {
			records[index] = record.Record{ID: formatID(firstRow + index), Vector: makeVector(random, dimension)}
		}
		return appendBatch(nil, record.OperationUpsert, nil, records...)
	}
	measureSmallParts := func(rowCount int) (segmentBytes, memtableBytes int64) {
		c := newStoredCollection()
		c.flushIndexed(t, makeBatch(0, rowCount))
		loaded := c.loadTable(t)
		initialBytes := loaded.GetMemoryBytes()
		c.flushIndexed(t, makeBatch(largeRowCount, smallRowCount))
		requireNoError(t, loaded.ApplyManifest(t.Context(), &c.manifest))
		segmentBytes = loaded.GetMemoryBytes() - initialBytes
		requireNoError(t, loaded.ApplyBatches(t.Context(), c.manifest.CompactedOffset, makeBatch(2*largeRowCount, smallRowCount)))
		return segmentBytes, loaded.GetMemoryBytes() - initialBytes - segmentBytes
	}
	exactSegmentBytes, exactMemtableBytes := measureSmallParts(2 * smallRowCount)
	segmentBytes, memtableBytes := measureSmallParts(largeRowCount)
	if minSavedBytes := int64(16 * smallRowCount); segmentBytes > exactSegmentBytes-minSavedBytes || memtableBytes > exactMemtableBytes-minSavedBytes {
		t.Errorf("segment_bytes=%d memtable_bytes=%d, expected %d less than the %d and %d of a small table",
			segmentBytes, memtableBytes, minSavedBytes, exactSegmentBytes, exactMemtableBytes)
	}
}
