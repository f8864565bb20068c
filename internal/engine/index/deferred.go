package index

import (
	"context"
	"slices"
)

// deferredRows holds the candidates of one part that exceeded maxCandidateCount, at one bit per row of the part.
type deferredRows struct {
	bitmap []uint64
	// minDistance is the smallest lower bound of the rows.
	minDistance float64
}

func (c *candidateSet) deferRowLocked(row scoredRow) {
	for int(row.partIndex) >= len(c.deferred) {
		c.deferred = append(c.deferred, deferredRows{minDistance: infinity})
	}
	deferred := &c.deferred[row.partIndex]
	if missingCount := int(row.row/64) + 1 - len(deferred.bitmap); missingCount > 0 {
		deferred.bitmap = append(deferred.bitmap, make([]uint64, missingCount)...)
	}
	deferred.bitmap[row.row/64] |= 1 << (row.row % 64)
	deferred.minDistance = min(deferred.minDistance, row.distance)
}

// rerankDeferredRows reranks the deferred rows that can improve the result, one batch at a time. It computes
// their 4-bit bounds again, which is cheaper than reading their vectors.
func (s *search) rerankDeferredRows(ctx context.Context) error {
	// An upper bound must not count twice.
	s.candidates.hasFixedThreshold = true
	for partIndex, deferred := range s.candidates.deferred {
		scanIndex := slices.IndexFunc(s.scans, func(scan *codeScan) bool { return scan.partIndex == partIndex })
		filter, buffer := rowFilter{rowCount: s.filters[partIndex].rowCount, bitmap: deferred.bitmap}, make([]uint32, batchRowCount)
		for cursor := 0; max(deferred.minDistance, s.candidates.minDistance) <= s.nearest.limit; {
			batch := rowFilter{rowCount: filter.rowCount, rows: filter.readBatch(&cursor, buffer)}
			if len(batch.rows) == 0 {
				break
			}
			if s.candidates.rows = s.candidates.rows[:0]; scanIndex < 0 {
				s.addUnboundedRows(partIndex, &batch, &s.scratch)
			} else {
				gather := &codeScan{scanTarget: s.scans[scanIndex].scanTarget}
				gather.filter, gather.method = batch, gatherAllowedRows
				runWholeScan([]*codeScan{gather}, &s.scratch)
			}
			if err := s.rerankCandidates(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
