package index

import "context"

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
	parts := s.candidates.deferred
	s.candidates.deferred = nil
	for partIndex, deferred := range parts {
		s.candidates.hasFixedThreshold = true // An upper bound must not count twice.
		filter, buffer := rowFilter{rowCount: s.filters[partIndex].rowCount, bitmap: deferred.bitmap}, make([]uint32, batchRowCount)
		for cursor := 0; max(deferred.minDistance, s.candidates.minDistance) <= s.nearest.limit; {
			batch := rowFilter{rowCount: filter.rowCount, rows: filter.readBatch(&cursor, buffer)}
			if len(batch.rows) == 0 {
				break
			}
			if err := s.boundDeferredRows(ctx, partIndex, batch); err != nil {
				return err
			}
			if err := s.rerankCandidates(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// boundDeferredRows adds the rows of batch to the candidates. It overwrites batch.rows.
func (s *search) boundDeferredRows(ctx context.Context, partIndex int, batch rowFilter) error {
	switch scan := s.partScans[partIndex]; {
	case scan == nil:
		s.addUnboundedRows(partIndex, &batch)
	case scan.index == nil:
		scan.filter = batch
		scan.gatherSetRows(&s.scratch)
	default:
		for index, row := range batch.rows {
			batch.rows[index] = scan.index.getPosition(row)
		}
		return s.refinePartPositions(ctx, partIndex, batch.rows)
	}
	return nil
}
