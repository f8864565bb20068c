package table

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// A block below maxRebuiltBlockBytes is built again together with new rows, unless it has over twice as many. A
	// memtable that grows between queries thus has few blocks, and a query tokenizes for a few milliseconds at most.
	maxRebuiltBlockBytes = 64 << 10
	// indexByteCost estimates the time to index one byte of a document or a sparse vector.
	indexByteCost = 10 * time.Nanosecond
)

// termIndexCache holds the inverted indexes that queries have opened or built for a part. The zero value is empty. The snapshots
// of a memtable share one, so an index may cover more or fewer rows than a snapshot has.
type termIndexCache struct {
	current atomic.Pointer[termIndexes]
}

// termIndexes is immutable.
type termIndexes struct {
	// blocks maps a text.Query.SparseKey to the blocks of a prefix of the rows.
	blocks    map[string][]text.Block
	sizeBytes int
	// builderSlot serializes builders, so that concurrent queries index a row once.
	builderSlot chan struct{}
}

func (c *termIndexCache) getMemoryBytes() int {
	if indexes := c.current.Load(); indexes != nil {
		return indexes.sizeBytes
	}
	return 0
}

// forkCache returns the cache for a copy of a memtable that lacks values of dead rows. Earlier snapshots can still
// read those rows, so they must not use a block that the copy builds.
func (c *termIndexCache) forkCache() *termIndexCache {
	forked := new(termIndexCache)
	forked.current.Store(c.current.Load())
	return forked
}

// storeBlocks requires the builder slot.
func (c *termIndexCache) storeBlocks(sparseKey string, blocks []text.Block) {
	next := *c.current.Load()
	next.sizeBytes += sumBlockBytes(blocks) - sumBlockBytes(next.blocks[sparseKey])
	next.blocks = maps.Clone(next.blocks)
	next.blocks[sparseKey] = blocks
	c.current.Store(&next)
}

func sumBlockBytes(blocks []text.Block) (sizeBytes int) {
	for index := range blocks {
		if data, isOnHeap := blocks[index].Source.(text.Bytes); isOnHeap {
			sizeBytes += len(data)
		}
	}
	return sizeBytes
}

func sumBlockRows(blocks []text.Block) (rowCount int) {
	for index := range blocks {
		rowCount += blocks[index].RowCount
	}
	return rowCount
}

// getTermBlocks returns consecutive blocks that cover at least all rows of the part, and builds those that its segment
// does not store. Each finished block is kept, so a request that times out shortens the next one.
func (p *part) getTermBlocks(ctx context.Context, reader *rowReader, sparseKey string) ([]text.Block, error) {
	var cache *termIndexCache
	if p.memtable != nil {
		cache = p.memtable.termIndexes
	} else {
		cache = &p.segment.termIndexes
	}
	if cache.current.Load() == nil {
		cache.current.CompareAndSwap(nil, &termIndexes{blocks: map[string][]text.Block{}, builderSlot: make(chan struct{}, 1)})
	}
	indexes := cache.current.Load()
	if blocks := indexes.blocks[sparseKey]; sumBlockRows(blocks) >= p.rowCount {
		return blocks, nil
	}
	select {
	case indexes.builderSlot <- struct{}{}:
		defer func() { <-indexes.builderSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if p.segment != nil {
		if sparseKey == "" {
			p.segment.recordTextSearch()
		}
		if blocks, err := p.segment.FetchTermBlocks(ctx, sparseKey); err != nil {
			return nil, err
		} else if blocks != nil {
			cache.storeBlocks(sparseKey, blocks)
			return blocks, nil
		}
	}
	err := p.buildTermBlocks(ctx, reader, cache, sparseKey)
	return cache.current.Load().blocks[sparseKey], err
}

// buildTermBlocks requires the builder slot of cache.
func (p *part) buildTermBlocks(ctx context.Context, reader *rowReader, cache *termIndexCache, sparseKey string) error {
	blocks := cache.current.Load().blocks[sparseKey]
	startRow := sumBlockRows(blocks)
	indexedRowCount := startRow
	for _, last := range slices.Backward(blocks) {
		if last.GetSizeBytes() >= maxRebuiltBlockBytes || last.RowCount > 2*(p.rowCount-startRow) || last.RowCount == text.MaxBlockRowCount {
			break
		}
		blocks, startRow = blocks[:len(blocks)-1], startRow-last.RowCount
	}
	column, key := segment.ColumnDocument, []byte(sparseKey)
	if sparseKey != "" {
		column = segment.ColumnMetadata
	}
	if err := p.fetchColumnsForScan(ctx, p.rowCount-startRow, column.GetMask()); err != nil {
		return err
	}
	rows := func(yield func(uint32) bool) {
		for row := startRow; row < p.rowCount && yield(uint32(row)); row++ {
		}
	}
	var builder text.Builder
	meter, reservedBytes := overload.GetMeter(ctx), 0
	defer func() { overload.GetRequest(ctx).ReleaseMemory(reservedBytes) }()
	return p.scanRows(ctx, reader, rows, column.GetMask(), func(row uint32, stored *storedRow) error {
		value := stored.values[column]
		if sparseKey != "" {
			value = stored.getMetadata().FindValue(key)
		}
		if neededBytes := builder.EstimateMemoryBytes(len(value)); neededBytes > max(reservedBytes, overload.SmallAllocationBytes) {
			addedBytes := neededBytes + min(neededBytes, 4<<20) - reservedBytes
			if err := overload.GetRequest(ctx).ReserveMemory(ctx, addedBytes); err != nil {
				return err
			}
			reservedBytes += addedBytes
		}
		if sparseKey != "" {
			builder.AddSparseVector(value)
		} else if err := builder.AddDocument(meter, value); err != nil {
			return err
		}
		if builder.IsFull() || int(row) == p.rowCount-1 {
			header, data := builder.FinishBlock()
			if blocks = append(slices.Clip(blocks), text.Block{Header: header, Source: data}); int(row) >= indexedRowCount {
				cache.storeBlocks(sparseKey, blocks)
			}
		}
		return meter.Charge(time.Duration(len(value)) * indexByteCost)
	})
}
