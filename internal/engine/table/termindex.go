package table

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/overload"
)

// maxUnitedTermCount bounds the terms of earlier queries that restricted blocks keep. The searches of a repeated request
// then share one set of blocks, instead of replacing each other's.
const maxUnitedTermCount = 1024

// termIndex is an inverted index of a prefix of the rows of a part. Once the IndexBudget refuses a complete block, the
// later rows get restricted blocks, which have only the postings of some terms.
type termIndex struct {
	blocks []text.Block
	// The first completeCount blocks are complete, and the others are restricted to terms.
	completeCount int
	terms         map[text.Term]bool
}

// selectForQuery returns x without its restricted blocks if they lack a term of query.
func (x termIndex) selectForQuery(query *text.Query) termIndex {
	if x.hasRestrictedBlocks() && slices.ContainsFunc(query.Terms, func(term text.WeightedTerm) bool { return !x.terms[term.Term] }) {
		x.blocks = x.blocks[:x.completeCount]
	}
	return x
}

func (x termIndex) hasRestrictedBlocks() bool { return len(x.blocks) > x.completeCount }

func (x termIndex) getMemoryBytes() int {
	const termBytes = 32
	return sumBlockBytes(x.blocks) + termBytes*len(x.terms)
}

// uniteTerms returns the terms of query, and those of earlier if the sum is within maxUnitedTermCount.
func uniteTerms(earlier map[text.Term]bool, query *text.Query) map[text.Term]bool {
	terms := map[text.Term]bool{}
	if len(earlier)+len(query.Terms) <= maxUnitedTermCount {
		maps.Copy(terms, earlier)
	}
	for _, term := range query.Terms {
		terms[term.Term] = true
	}
	return terms
}

// termIndexCache holds the inverted indexes that queries have opened or built for a part. The zero value is empty. The snapshots
// of a memtable share one, so an index may cover more or fewer rows than a snapshot has.
type termIndexCache struct {
	current atomic.Pointer[termIndexes]
}

// termIndexes is immutable.
type termIndexes struct {
	byKey     map[text.IndexKey]termIndex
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

// storeIndex requires the builder slot.
func (c *termIndexCache) storeIndex(query *text.Query, index termIndex) {
	next := *c.current.Load()
	next.sizeBytes += index.getMemoryBytes() - next.byKey[query.GetIndexKey()].getMemoryBytes()
	next.byKey = maps.Clone(next.byKey)
	next.byKey[query.GetIndexKey()] = index
	c.current.Store(&next)
}

// getIndex returns the blocks that serve query.
func (c *termIndexCache) getIndex(query *text.Query) termIndex {
	return c.current.Load().byKey[query.GetIndexKey()].selectForQuery(query)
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

// getTermBlocks returns consecutive blocks for b.query from the first row of b.part on, and builds those that its segment does
// not store. They cover at least all rows that it has not passed to b.visitUnretained. Each finished block that fits the
// budget is kept, so a request that times out shortens the next one.
func (b *termIndexBuild) getTermBlocks(ctx context.Context) (blocks []text.Block, err error) {
	if b.part.memtable != nil {
		b.cache = b.part.memtable.termIndexes
	} else {
		b.cache = &b.part.segment.termIndexes
	}
	if b.cache.current.Load() == nil {
		b.cache.current.CompareAndSwap(nil, &termIndexes{byKey: map[text.IndexKey]termIndex{}, builderSlot: make(chan struct{}, 1)})
	}
	defer func() { overload.GetRequest(ctx).ReleaseMemory(b.reservedBytes) }()
	for err == nil {
		if blocks, err = b.tryGetTermBlocks(ctx); !errors.Is(err, errBuilderRefused) {
			return blocks, err
		}
		err = b.waitForBuilderMemory(ctx)
	}
	return nil, err
}

// tryGetTermBlocks is getTermBlocks that may return errBuilderRefused.
func (b *termIndexBuild) tryGetTermBlocks(ctx context.Context) (blocks []text.Block, err error) {
	if blocks = b.cache.getIndex(b.query).blocks; sumBlockRows(blocks) >= b.part.rowCount {
		return blocks, nil
	}
	select {
	case b.cache.current.Load().builderSlot <- struct{}{}:
		defer func() { <-b.cache.current.Load().builderSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	err = overload.GetRequest(ctx).RunWithoutMemoryWaits(func() error {
		if blocks, err = b.fetchStoredBlocks(ctx); err == nil && blocks == nil {
			blocks, err = b.buildMissingBlocks(ctx)
		}
		return err
	})
	return blocks, err
}

// fetchStoredBlocks returns nil if the part stores no index for the query. It requires the builder slot.
func (b *termIndexBuild) fetchStoredBlocks(ctx context.Context) ([]text.Block, error) {
	if b.part.segment == nil {
		return nil, nil
	}
	blocks, err := b.part.segment.FetchTermBlocks(ctx, b.query.GetIndexKey())
	if err == nil && blocks == nil && b.query.SparseKey == "" && b.part.segment.MayStoreTextIndex() {
		b.part.segment.needsTextIndex.Store(true)
	}
	// After remote blocks, the next read tries the disk cache again.
	if len(blocks) > 0 && blocks[0].Remote == nil {
		b.cache.storeIndex(b.query, termIndex{blocks: blocks, completeCount: len(blocks)})
	}
	return blocks, err
}
