package table

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
)

// minReclaimedRowCount is the number of unreadable rows below which no rewrite is worth its allocations.
const minReclaimedRowCount = 8

// releaseDeadVectors lets new rows overwrite the vectors of the rows that are dead in locked, the writer's version. If the
// writer is the only user, every other read will acquire locked or a later version, where those rows are dead too.
func (t *Table) releaseDeadVectors(locked *version) {
	if len(locked.parts) == locked.segmentCount || t.userCount.Load() > 1 {
		return
	}
	if last := &locked.parts[len(locked.parts)-1]; len(last.history) == 0 {
		last.memtable.vectors.ReleaseRows(0, nil)
		for pageIndex, page := range last.dead.pages {
			last.memtable.vectors.ReleaseRows(pageIndex*deadPageWordCount, page)
		}
	}
}

// reclaimRows drops empty memtables, and rewrites those with many unreadable rows.
//
// A rewrite delays the writer by up to 2 microseconds per kept row, so it is limited to a few thousand.
// Larger memtables are dropped whole when a manifest covers them.
func (v *version) reclaimRows(space collection.Space) {
	maxKeptRowCount := index.MinIndexedRowCount
	if v.segmentCount > 0 {
		maxKeptRowCount /= 4
	}
	for partIndex := len(v.parts) - 1; partIndex >= v.segmentCount; partIndex-- {
		p := &v.parts[partIndex]
		keptCount := p.getLiveCount() + len(p.history)
		if keptCount == 0 {
			v.parts = slices.Delete(v.parts, partIndex, partIndex+1)
		} else if keptCount <= maxKeptRowCount && p.memtable.shouldRewrite(keptCount, p.rowCount-keptCount) {
			*p = v.rewriteMemtable(space, p)
		}
	}
}

// shouldRewrite allows two copied rows per removed row, and up to eight in a memtable that changes slowly. Those have most
// of a node's rows, but few of its writes.
func (m *memtable) shouldRewrite(keptCount, removedCount int) bool {
	const slowChangeAge = 20 * time.Second
	return removedCount >= minReclaimedRowCount && (removedCount >= keptCount/2 ||
		(removedCount >= keptCount/4 || m.hasExcessVectors(keptCount)) && time.Since(m.creationTime) >= slowChangeAge)
}

// hasExcessVectors reports whether the vector storage is an eighth larger than keptCount rows need.
func (m *memtable) hasExcessVectors(keptCount int) bool {
	return m.vectors.GetSlotCount()-keptCount >= max(minReclaimedRowCount, keptCount/8)
}

// rewriteMemtable returns p without the dead rows that no read can see.
func (v *version) rewriteMemtable(space collection.Space, p *part) part {
	rewritten := part{rowCount: p.getLiveCount() + len(p.history), history: slices.Clone(p.history)}
	keptRows, isReadable := make([]uint32, 0, rewritten.rowCount), p.getReadablePredicate()
	for row := range uint32(p.rowCount) {
		if isReadable(row) {
			keptRows = append(keptRows, row)
		}
	}
	for historyIndex, removal := range p.history {
		rewrittenRow, _ := slices.BinarySearch(keptRows, removal.row)
		rewritten.history[historyIndex].row = uint32(rewrittenRow)
		rewritten.dead.addRow(uint32(rewrittenRow))
	}
	var vectors *index.Set
	if p.memtable.vectors != nil && !p.memtable.hasExcessVectors(len(keptRows)) {
		vectors = p.memtable.vectors.SelectRows(keptRows)
	}
	if vectors == nil {
		vectors = v.createVectorSet(space)
	}
	rewritten.memtable = newMemtable(vectors, len(keptRows))
	for _, row := range keptRows {
		stored, inherited := p.inheritValues(row, &record.Record{}, v)
		offsets := &p.memtable.rows[row]
		rewritten.memtable.appendRow(&stored, &inherited, offsets.insertionOffset, offsets.writeOffset)
	}
	rewritten.memtable.largeValueBytes = rewritten.memtable.sumLargeValueBytes(func(uint32) bool { return true })
	return rewritten
}
