package shard

import (
	"sync"
	"weak"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// minSplitBatchBytes is the size from which reading a batch once per partition costs more than its reply.
	minSplitBatchBytes = 64 << 10
	// splitCacheLength batches of 1,000 records cover half a second at 130,000 records per second.
	splitCacheLength = 64
)

// splitCache lets all partitions of a collection share one read of a large batch. It holds weak pointers,
// so the garbage collector bounds its memory, and the time for which it keeps a deleted record.
type splitCache struct {
	mutex     sync.Mutex // guards the fields below
	entries   [splitCacheLength]splitCacheEntry
	nextIndex int
}

type splitCacheEntry struct {
	location      statemachine.PayloadLocation
	partitionBits uint8
	batch         weak.Pointer[splitBatch]
}

// splitBatch is one batch filtered for each partition.
type splitBatch struct {
	// isRead is closed when the other fields are set.
	isRead     chan struct{}
	partitions [][]byte
	err        error
}

// appendFilteredBatch appends the records in hashes of the batch at location.
func (c *splitCache) appendFilteredBatch(
	destination []byte,
	payloads statemachine.PayloadReader,
	location statemachine.PayloadLocation,
	hashes collection.HashRange,
) ([]byte, error) {
	if location.Length >= minSplitBatchBytes && hashes.Bits <= manifest.MaxPartitionBits &&
		hashes.Prefix < 1<<hashes.Bits {
		split, isNew := c.findOrAddBatch(location, hashes.Bits)
		if isNew {
			var batch []byte
			if batch, split.err = payloads.AppendPayload(nil, location); split.err == nil {
				split.partitions, split.err = record.SplitBatch(batch, hashes.Bits)
			}
			close(split.isRead)
		}
		if <-split.isRead; split.err == nil {
			return wire.AppendLarge(destination, split.partitions[hashes.Prefix]), nil
		}
	}
	batch, err := payloads.AppendPayload(nil, location)
	if err != nil {
		return nil, err
	}
	return record.FilterBatches(destination, batch, hashes)
}

func (c *splitCache) findOrAddBatch(
	location statemachine.PayloadLocation,
	partitionBits uint8,
) (split *splitBatch, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.entries {
		if entry := &c.entries[index]; entry.location == location && entry.partitionBits == partitionBits {
			if split = entry.batch.Value(); split != nil {
				return split, false
			}
		}
	}
	split = &splitBatch{isRead: make(chan struct{})}
	c.entries[c.nextIndex] = splitCacheEntry{location, partitionBits, weak.Make(split)}
	c.nextIndex = (c.nextIndex + 1) % splitCacheLength
	return split, true
}
