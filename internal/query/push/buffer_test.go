package push

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

func TestFullBufferKeepsTheNewestBatches(t *testing.T) {
	const batchCount, keptCount = 40, 24
	var buffer Buffer
	batch := make([]byte, maxBufferBytes/keptCount)
	for offset := range collection.Offset(batchCount) {
		buffer.AddMessage(Message{Token: uint64(offset), Batch: batch})
		buffer.AddMessage(Message{Token: uint64(offset), Offsets: collection.OffsetRange{Start: offset, End: offset + 1}})
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for offset := range collection.Offset(batchCount) {
		isKept := buffer.WaitForBatch(ctx, collection.Reference{}, collection.HashRange{}, offset) != nil
		if isKept != (offset >= batchCount-keptCount) {
			t.Errorf("batch at offset=%d: is_kept=%v", offset, isKept)
		}
	}
}
