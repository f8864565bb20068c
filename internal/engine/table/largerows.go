package table

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
)

// Each merge copies its row's vector and metadata, so a stream of tiny updates leaves dead copies that no limit on
// the log counts. These limits apply to one memtable.
const (
	// deadByteCheckInterval is the size of the rows that die between two checks.
	deadByteCheckInterval = 16 << 20
	// minReclaimedBytes is the size of unreadable rows from which they are reclaimed, whatever their number.
	minReclaimedBytes = 64 << 20
	// maxHistoryBytes is the size of superseded rows above which reads at earlier offsets must be retried.
	maxHistoryBytes = 128 << 20
)

// getCopiedBytes returns the size of a row's values that a rewrite copies.
func (m *memtable) getCopiedBytes(row uint32) int {
	if m.vectors == nil {
		return m.rows[row].getArenaBytes()
	}
	return m.rows[row].getArenaBytes() + 4*len(m.vectors.GetVector(row))
}

// getRowBytes includes large values, which other rows may share.
func (m *memtable) getRowBytes(row uint32) int {
	byteCount := m.getCopiedBytes(row)
	for _, size := range m.rows[row].valueSizes {
		if size >= minLargeValueBytes {
			byteCount += int(size)
		}
	}
	return byteCount
}

// measureRows returns the memory of the rows for which isIncluded is true, and the part of it that a rewrite copies.
func (m *memtable) measureRows(isIncluded func(row uint32) bool) (totalBytes, copiedBytes int) {
	for row := range uint32(len(m.rows)) {
		if isIncluded(row) {
			copiedBytes += m.getCopiedBytes(row)
		}
	}
	return copiedBytes + m.sumLargeValueBytes(isIncluded), copiedBytes
}

func (p *part) isLiveRow(row uint32) bool { return !p.dead.containsRow(row) }

// getReadablePredicate returns a test for the rows that are live or in the part's history.
func (p *part) getReadablePredicate() func(row uint32) bool {
	isInHistory := make(map[uint32]bool, len(p.history))
	for _, removal := range p.history {
		isInHistory[removal.row] = true
	}
	return func(row uint32) bool { return p.isLiveRow(row) || isInHistory[row] }
}

// reclaimLargeRows rewrites the memtables whose unreadable rows outweigh the others, which copies at most
// one byte per reclaimed byte. v must be at a batch boundary.
func (v *version) reclaimLargeRows(space collection.Space) {
	for partIndex := len(v.parts) - 1; partIndex >= v.segmentCount; partIndex-- {
		p := &v.parts[partIndex]
		if p.uncheckedDeadBytes < deadByteCheckInterval {
			continue
		}
		p.uncheckedDeadBytes = 0
		liveBytes, liveCopiedBytes := p.memtable.measureRows(p.isLiveRow)
		keptBytes, copiedBytes := p.memtable.measureRows(p.getReadablePredicate())
		if keptBytes-liveBytes > maxHistoryBytes {
			v.historyOffset, p.history, keptBytes, copiedBytes = v.offset, nil, liveBytes, liveCopiedBytes
		}
		if totalBytes, _ := p.memtable.measureRows(func(uint32) bool { return true }); totalBytes-keptBytes < max(minReclaimedBytes, copiedBytes) {
			continue
		}
		if *p = v.rewriteMemtable(space, p); p.rowCount == 0 {
			v.parts = slices.Delete(v.parts, partIndex, partIndex+1)
		}
	}
}

// sumLargeValueBytes returns the heap size of the distinct large values of the rows for which isIncluded is true.
func (m *memtable) sumLargeValueBytes(isIncluded func(row uint32) bool) (byteCount int) {
	isCounted := map[*byte]bool{}
	countBytes := func(data []byte) {
		if data != nil && !isCounted[&data[0]] {
			isCounted[&data[0]], byteCount = true, byteCount+len(data)
		}
	}
	for index := range m.largeValues {
		if value := &m.largeValues[index]; isIncluded(value.row) {
			countBytes(value.data)
			for _, patch := range value.patches {
				countBytes(patch)
			}
		}
	}
	return byteCount
}
