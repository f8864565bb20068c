package table

import (
	"slices"

	"github.com/nerola/logvec/internal/engine/collection"
)

// Each merge copies its row, so a stream of tiny updates of a large row leaves dead copies that no limit on
// the log counts. These limits apply to one memtable, and rows of up to 2 KiB reach none of them.
const (
	// deadByteCheckInterval is the size of the rows that die between two checks.
	deadByteCheckInterval = 16 << 20
	// minReclaimedBytes is the size of unreadable rows from which they are reclaimed, whatever their number.
	minReclaimedBytes = 64 << 20
	// maxHistoryBytes is the size of superseded rows above which reads at earlier offsets must be retried.
	maxHistoryBytes = 128 << 20
)

func (r *memtableRow) getArenaBytes() int {
	return int(r.idSize) + int(r.metadataSize) + int(max(r.documentSize, 0)) + int(max(r.uriSize, 0))
}

// measureRows returns the arena bytes of a memtable's live rows, dead rows, and the dead rows in its history.
func (p *part) measureRows() (liveBytes, deadBytes, historyBytes int) {
	for row := range uint32(p.rowCount) {
		if sizeBytes := p.memtable.rows[row].getArenaBytes(); p.dead.containsRow(row) {
			deadBytes += sizeBytes
		} else {
			liveBytes += sizeBytes
		}
	}
	for _, removal := range p.history {
		historyBytes += p.memtable.rows[removal.row].getArenaBytes()
	}
	return liveBytes, deadBytes, historyBytes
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
		liveBytes, deadBytes, historyBytes := p.measureRows()
		if historyBytes > maxHistoryBytes {
			v.historyOffset, p.history, historyBytes = v.offset, nil, 0
		}
		if deadBytes-historyBytes < max(minReclaimedBytes, liveBytes+historyBytes) {
			continue
		}
		if *p = p.rewriteMemtable(v.createVectorSet(space)); p.rowCount == 0 {
			v.parts = slices.Delete(v.parts, partIndex, partIndex+1)
		}
	}
}
