// Package table holds the state of one hash range of one collection: indexed segments, and the rows
// written after them. It is the only place where logged operations are folded; query nodes use it to
// answer reads, and compactors to write indexed segments.
//
// Invariants:
//  1. A published version is immutable. Readers take no lock, and see a batch whole or not at all.
//  2. An ID has at most one live row among the parts of a version.
//  3. Every fallible read that a batch needs precedes the first change that the batch makes.
//  4. Results never alias table memory.
//  5. The vector of a dead row is overwritten only when no read can see that row: see releaseDeadVectors.
//  6. Nothing aliases a mapped file. Its values are verified copies from a rowReader.
package table

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
)

var (
	// ErrClosed reports a call after Close.
	ErrClosed = errcode.Errorf(errcode.Unavailable, "table is closed")
	// ErrOffsetNotRetained reports a Selector.AtOffset that is too old, or a hidden version. Retry at a newer offset.
	ErrOffsetNotRetained = errcode.Errorf(errcode.Unavailable, "read offset is no longer retained: retry at a newer offset")
)

// Config describes a table.
type Config struct {
	Space collection.Space
	// Dimension is 0 if unknown: it is then taken from the first segment or batch that has a vector.
	Dimension int
	// Hashes is one partition, or part of one. Records outside it are ignored.
	Hashes collection.HashRange
	// HistoryDuration is how long superseded rows stay readable with Selector.AtOffset. Zero keeps none.
	HistoryDuration time.Duration
	Fetcher         Fetcher
	// IsLookupOnly loads no vector index, so the table must not be searched.
	IsLookupOnly bool
	// KeepsDeletions lets GetChanges of a small table start at any offset. Its memory then grows with its deletions.
	KeepsDeletions bool
	// Searcher may be nil, which runs every scan on the calling goroutine.
	Searcher *index.Searcher
	// Scheduler, if not nil, charges the CPU time of folds to Tenant.
	Scheduler *overload.Scheduler
	Tenant    string
	// IndexBudget, if not nil, bounds the inverted indexes that searches build and retain.
	IndexBudget IndexBudget
	// maxWholeReadBytes, if not 0, lets tests read smaller indexed segments on demand.
	maxWholeReadBytes uint64
	// indexedBatches holds Compaction.IndexedBatches by start offset.
	indexedBatches map[collection.Offset]*record.IndexedBatch
}

// isReadWhole reports whether an indexed segment is read with Fetcher.ReadRange.
func (c *Config) isReadWhole(entry *collection.Segment) bool {
	return segment.IsSmall(entry) && (c.maxWholeReadBytes == 0 || entry.Length <= c.maxWholeReadBytes)
}

// Table is the state of one hash range of a collection. It is safe for concurrent use.
type Table struct {
	config Config
	// current is nil after Close, and during ReopenSegments. It holds one reference to each of its segments.
	current  atomic.Pointer[version]
	isClosed atomic.Bool
	// replacedSegmentCount counts the segments that ReopenSegments has replaced, and that running calls still use.
	replacedSegmentCount atomic.Int32
	// offset outlives current.
	offset atomic.Uint64
	// hiddenEndOffset is the argument of HideVersionsBefore.
	hiddenEndOffset atomic.Uint64
	// keptDeletionOffset is the argument of KeepDeletionsFrom.
	keptDeletionOffset atomic.Uint64
	// leases is nil until LeaseOffset.
	leases atomic.Pointer[leaseSet]
	// userCount is the number of acquired versions.
	userCount atomic.Int32
	// writerSlot serializes writers. It is not a mutex, because a writer may wait for a fetch.
	writerSlot chan struct{}
}

// New returns an empty table at offset 0.
func New(config Config) *Table {
	t := &Table{config: config, writerSlot: make(chan struct{}, 1)}
	t.current.Store(&version{dimension: config.Dimension})
	t.KeepDeletionsFrom(math.MaxUint64)
	return t
}

// Load returns the table at manifest.CompactedOffset. It fetches all segments in parallel.
func Load(ctx context.Context, config Config, manifest *collection.Manifest) (*Table, error) {
	t := New(config)
	if err := t.ApplyManifest(ctx, manifest); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// GetOffset returns the next offset to apply.
func (t *Table) GetOffset() collection.Offset { return collection.Offset(t.offset.Load()) }

// KeepDeletionsFrom stops a small table from dropping the deletions at or after offset, up to maxKeptDeletionBytes.
func (t *Table) KeepDeletionsFrom(offset collection.Offset) {
	t.keptDeletionOffset.Store(uint64(offset))
}

// HideVersionsBefore makes a read without an offset return ErrOffsetNotRetained if it starts while the table is above
// its present offset and below endOffset.
func (t *Table) HideVersionsBefore(endOffset collection.Offset) {
	t.hiddenEndOffset.Store(uint64(endOffset))
}

// GetRowCount returns the number of live rows, or 0 after Close.
func (t *Table) GetRowCount() int {
	if v := t.current.Load(); v != nil {
		return v.getRowCount()
	}
	return 0
}

// GetMemoryBytes returns the heap size plus the mapped bytes that every search reads, or 0 after Close.
func (t *Table) GetMemoryBytes() int64 {
	if v := t.current.Load(); v != nil {
		return v.getMemoryBytes()
	}
	return 0
}

// Prefetch downloads the large segments whole, so that no later read waits for the object store.
func (t *Table) Prefetch(ctx context.Context) error {
	v, err := t.acquireVersion()
	if err != nil {
		return err
	}
	defer t.releaseVersion(v)
	for _, p := range v.getSegmentParts() {
		if err := p.segment.Prefetch(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the segment files once running calls have finished. It does not block.
func (t *Table) Close() {
	t.isClosed.Store(true)
	t.releaseLeasedVersions(nil)
	if v := t.current.Swap(nil); v != nil {
		releaseSegments(v.getSegmentParts())
	}
}

// IsClosed reports whether Close was called, which a change does itself after a page fault.
func (t *Table) IsClosed() bool { return t.isClosed.Load() }

// acquireVersion returns the current version with a reference to each of its segments. The caller passes it to releaseVersion.
func (t *Table) acquireVersion() (*version, error) {
	t.userCount.Add(1)
	for {
		v := t.current.Load()
		if v == nil {
			t.userCount.Add(-1)
			return nil, ErrClosed
		}
		if retainSegments(v.getSegmentParts()) {
			return v, nil
		}
	}
}

func (t *Table) releaseVersion(v *version) {
	releaseSegments(v.getSegmentParts())
	t.userCount.Add(-1)
}

// lockWriter excludes other writers, and acquires the current version.
func (t *Table) lockWriter(ctx context.Context) (*version, error) {
	select {
	case t.writerSlot <- struct{}{}:
	default:
		select {
		case t.writerSlot <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	v, err := t.acquireVersion()
	if err != nil {
		<-t.writerSlot
	}
	return v, err
}

func (t *Table) unlockWriter(locked *version) {
	t.releaseVersion(locked)
	<-t.writerSlot
}

// publishVersion replaces previous with next, which must not be modified afterwards. The caller is the writer.
func (t *Table) publishVersion(previous, next *version) error {
	if next.offset != previous.offset {
		next.isHidden = uint64(next.offset) < t.hiddenEndOffset.Load()
	}
	next.expireHistory(t.config.HistoryDuration)
	next.reclaimLargeRows(t.config.Space)
	next.reclaimRows(t.config.Space)
	if !t.config.KeepsDeletions {
		next.limitDeletionLog(collection.Offset(t.keptDeletionOffset.Load()))
	}
	if !t.current.CompareAndSwap(previous, next) {
		return ErrClosed
	}
	t.offset.Store(uint64(next.offset))
	return nil
}
