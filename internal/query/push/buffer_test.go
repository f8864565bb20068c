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

// A view waits for a batch that follows a buffered one, so dropping the newest would delay its queries.
func TestEntryLimitKeepsTheNewestBatches(t *testing.T) {
	const excessCount = 10
	var buffer Buffer
	for offset := range collection.Offset(maxEntryCount + excessCount) {
		buffer.AddMessage(Message{Token: uint64(offset), Batch: []byte{1}})
		buffer.AddMessage(Message{Token: uint64(offset), Offsets: collection.OffsetRange{Start: offset, End: offset + 1}})
		if batch, _ := buffer.findBatch(collection.Reference{}, collection.HashRange{}, offset); batch == nil {
			t.Fatalf("the newest batch, at offset=%d, is missing", offset)
		}
	}
	batch, changed := buffer.findBatch(collection.Reference{}, collection.HashRange{}, excessCount-1)
	if batch != nil || changed != nil {
		t.Errorf("evicted batch: is_kept=%t is_awaited=%t", batch != nil, changed != nil)
	}
}
