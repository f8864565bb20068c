package table

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// A block below maxRebuiltBlockBytes is built again together with new rows, unless it has over twice as many. A
	// memtable that grows between queries thus has few blocks, and a query tokenizes for a few milliseconds at most.
	maxRebuiltBlockBytes = 64 << 10
	// maxRebuiltTokenCount also applies, because the size of a restricted block does not depend on the length of its documents.
	maxRebuiltTokenCount = 64 << 10
	// indexByteCost estimates the time to index one byte of a document or a sparse vector.
	indexByteCost = 10 * time.Nanosecond
)

// IndexBudget is the memory that all tables of a node share. No method waits.
type IndexBudget interface {
	// TryReserveIndexMemory precedes the retention of a block. tableBytes is the size of the version that the read uses, which
	// the table may have replaced. A restricted block may take memory that a complete one does not get.
	TryReserveIndexMemory(sizeBytes, tableBytes int64, isRestricted bool) bool
	// ReleaseIndexMemory reverses reservations of sizeBytes, and charges the present size of the table instead.
	ReleaseIndexMemory(sizeBytes int64)
}

// indexReservation is what one read holds of the IndexBudget. It is safe for concurrent use.
type indexReservation struct {
	tables    Group
	version   *version
	sizeBytes atomic.Int64
	// tableBytes is 0 until the first reservation.
	tableBytes atomic.Int64
}

// tryReserveBlock reports whether the read may retain a block. A small one is charged only when its view is released.
func (r *indexReservation) tryReserveBlock(sizeBytes int, isRestricted bool) bool {
	budget := r.tables[0].config.IndexBudget
	if budget == nil || sizeBytes <= overload.SmallAllocationBytes {
		return true
	}
	if r.tableBytes.Load() == 0 {
		r.tableBytes.Store(r.version.getMemoryBytes())
	}
	if !budget.TryReserveIndexMemory(int64(sizeBytes), r.tableBytes.Load(), isRestricted) {
		return false
	}
	r.sizeBytes.Add(int64(sizeBytes))
	return true
}

func (r *indexReservation) releaseBlocks() {
	if sizeBytes := r.sizeBytes.Load(); sizeBytes > 0 {
		for _, other := range r.tables[1:] {
			other.config.IndexBudget.ReleaseIndexMemory(0)
		}
		r.tables[0].config.IndexBudget.ReleaseIndexMemory(sizeBytes)
	}
}

// termIndexBuild provides the inverted index of one part to one read.
type termIndexBuild struct {
	part        *part
	query       *text.Query
	reader      *rowReader
	reservation *indexReservation
	// visitUnretained takes the blocks for which the budget has no space, while the builder slot is held.
	visitUnretained func(block text.Block, firstRow int) error
	cache           *termIndexCache
	// reservedBytes covers the builder and one block. refusedBytes is the increase that caused errBuilderRefused.
	reservedBytes, refusedBytes int
	// hasVisitedBlocks is set once visitUnretained has been called. The build can then not be repeated.
	hasVisitedBlocks bool
}

// errBuilderRefused ends a build that must wait for memory, which it may not while it holds the builder slot.
var errBuilderRefused = errors.New("the builder of an inverted index needs more memory")

// reserveBuilder requires the builder slot, and makes reservedBytes at least neededBytes.
func (b *termIndexBuild) reserveBuilder(ctx context.Context, meter *overload.Meter, neededBytes int) (err error) {
	if meter == nil || neededBytes <= max(b.reservedBytes, overload.SmallAllocationBytes) {
		return nil
	}
	addedBytes := neededBytes + min(neededBytes, 4<<20) - b.reservedBytes
	if request := overload.GetRequest(ctx); b.hasVisitedBlocks || request.IsLockHeld() {
		err = meter.ReserveMemory(addedBytes)
	} else if err = request.ReserveMemory(ctx, addedBytes); overload.IsMemoryShortage(err) {
		b.refusedBytes = addedBytes
		return errBuilderRefused
	}
	if err == nil {
		b.reservedBytes += addedBytes
	}
	return err
}

// waitForBuilderMemory follows errBuilderRefused. It polls while another part's build keeps the request from waiting.
func (b *termIndexBuild) waitForBuilderMemory(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	for {
		err := overload.GetRequest(ctx).ReserveMemory(ctx, b.refusedBytes)
		if err == nil {
			b.reservedBytes += b.refusedBytes
		}
		if !overload.IsMemoryShortage(err) {
			return err
		}
		clock.SleepFor(ctx, pollInterval)
		if err := overload.GetMeter(ctx).Charge(pollInterval); err != nil { // This fails at the deadline.
			return err
		}
	}
}

// errBlockRefused ends the build of complete blocks.
var errBlockRefused = errors.New("the index budget has refused a complete block")

// buildMissingBlocks returns the result of getTermBlocks. It requires the builder slot.
func (b *termIndexBuild) buildMissingBlocks(ctx context.Context) ([]text.Block, error) {
	index := b.cache.getIndex(b.query)
	if sumBlockRows(index.blocks) >= b.part.rowCount {
		return index.blocks, nil
	}
	if !index.hasRestrictedBlocks() {
		earlierTerms := index.terms
		index.terms = nil
		if err := b.extendIndex(ctx, &index); !errors.Is(err, errBlockRefused) {
			return index.blocks, err
		}
		index.terms = uniteTerms(earlierTerms, b.query)
	}
	err := b.extendIndex(ctx, &index)
	return index.blocks, err
}

// extendIndex appends the blocks of the remaining rows to index, which are complete if index.terms is nil.
func (b *termIndexBuild) extendIndex(ctx context.Context, index *termIndex) error {
	isRestricted, startRow, rebuildable := index.terms != nil, sumBlockRows(index.blocks), index.blocks
	indexedRowCount, isRetained := startRow, true
	if isRestricted {
		rebuildable = index.blocks[index.completeCount:]
	}
	for _, last := range slices.Backward(rebuildable) {
		isLarge := last.GetSizeBytes() >= maxRebuiltBlockBytes || last.TokenCount >= maxRebuiltTokenCount
		if isLarge || last.RowCount > 2*(b.part.rowCount-startRow) || last.RowCount == text.MaxBlockRowCount {
			break
		}
		index.blocks, startRow = index.blocks[:len(index.blocks)-1], startRow-last.RowCount
	}
	index.completeCount = min(index.completeCount, len(index.blocks))
	return b.buildBlocks(ctx, startRow, index.terms, func(block text.Block, firstRow int) error {
		if isRetained = isRetained && b.reservation.tryReserveBlock(block.GetSizeBytes(), isRestricted); !isRetained {
			if !isRestricted {
				return errBlockRefused
			}
			b.hasVisitedBlocks = true
			return b.visitUnretained(block, firstRow)
		}
		if index.blocks = append(slices.Clip(index.blocks), block); !isRestricted {
			index.completeCount++
		}
		if firstRow+block.RowCount > indexedRowCount {
			b.cache.storeIndex(b.query, *index)
		}
		return nil
	})
}

// buildBlocks passes the blocks of the rows from startRow on to visit.
func (b *termIndexBuild) buildBlocks(ctx context.Context, startRow int, onlyTerms map[text.Term]bool, visit func(block text.Block, firstRow int) error) error {
	p, column, key := b.part, segment.ColumnDocument, []byte(b.query.SparseKey)
	if len(key) > 0 {
		column = segment.ColumnMetadata
	}
	if err := p.fetchColumnsForScan(ctx, p.rowCount-startRow, column.GetMask()); err != nil {
		return err
	}
	rows := func(yield func(uint32) bool) {
		for row := startRow; row < p.rowCount && yield(uint32(row)); row++ {
		}
	}
	builder := text.Builder{Analyzer: b.query.Analyzer, MakesSmallBlocks: true, OnlyTerms: onlyTerms}
	meter := overload.GetMeter(ctx)
	return p.scanRows(ctx, b.reader, rows, column.GetMask(), func(row uint32, stored *storedRow) error {
		value := stored.values[column]
		if len(key) > 0 {
			value = stored.getMetadata().FindValue(key)
		}
		if err := b.reserveBuilder(ctx, meter, builder.EstimateMemoryBytes(len(value))); err != nil {
			return err
		}
		if len(key) > 0 {
			builder.AddSparseVector(value)
		} else if err := builder.AddDocument(meter, value); err != nil {
			return err
		}
		if builder.IsFull() || int(row) == p.rowCount-1 {
			header, data := builder.FinishBlock()
			if err := visit(text.Block{Header: header, Source: data}, int(row)+1-header.RowCount); err != nil {
				return err
			}
		}
		return meter.Charge(time.Duration(len(value)) * indexByteCost)
	})
}
