package index

import (
	"context"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// Copies are rows with equal vectors. Their codes, and so their errors, differ between parts and between tiles, so a
// scan can miss the earliest copies and find later ones. A copy lookup searches for the vector itself, for which the
// estimate of a copy has no error from its code. See journal/decisions/ranking-order.md.

// CopyLookupHints make a search return the first Query.Count copies of Query.Vector, each with MarkCopy. Earlier
// releases disregard the negative share, and return rows without that mark.
var CopyLookupHints = MergeHints{KeptShare: -1}

// IsCopyLookup reports whether h is CopyLookupHints.
func (h MergeHints) IsCopyLookup() bool { return h.KeptShare < 0 }

// Mark describes a result to a caller that merges it with others. The values are transmitted.
type Mark uint8

const (
	// MarkOmittedTie is set on the last result if a later row at its distance may have been omitted.
	MarkOmittedTie Mark = iota + 1
	// MarkCopy is set on the results of a copy lookup.
	MarkCopy
)

// CanMissCopies reports whether a scan for query can miss some copies of a vector at rankingDistance.
func CanMissCopies(space collection.Space, query []float32, rankingDistance float64) bool {
	return rankingDistance > getMinDistance(space, vector.ComputeNorm(query))
}

// getMinDistance returns the smallest ranking distance that a row can have.
func getMinDistance(space collection.Space, queryNorm float64) float64 {
	switch {
	case space != collection.SpaceL2 && queryNorm == 0:
		return 1 - vector.GetDistanceOffset(space)
	case space == collection.SpaceInnerProduct:
		return -math.MaxFloat64
	}
	return 0
}

// CopyDetector selects the vectors of a result that need a copy lookup. The zero value is empty.
type CopyDetector struct{ isSelected map[string]bool }

// AddVector takes the vector of a result that ties with another row. It returns true at most once per vector: at its
// second occurrence, or if hasOmittedTie is set.
func (d *CopyDetector) AddVector(values []float32, hasOmittedTie bool) bool {
	wasSelected, isRepeated := d.isSelected[string(wire.CastToBytes(values))]
	if wasSelected {
		return false
	}
	if d.isSelected == nil {
		d.isSelected = map[string]bool{}
	}
	d.isSelected[string(wire.CastToBytes(values))] = isRepeated || hasOmittedTie
	return isRepeated || hasOmittedTie
}

// addMissedCopies runs a copy lookup for each vector that a CopyDetector selects, and offers its rows to the result.
func (s *search) addMissedCopies(ctx context.Context, searcher *Searcher) error {
	// A caller that keeps a share of the results runs the lookups after its merge.
	if len(s.scans) == 0 || s.query.KeptShare != 0 {
		return nil
	}
	rows := append(s.candidates.rows[:0], s.nearest.rows...)
	s.candidates.rows = rows
	slices.SortFunc(rows, s.nearest.compareRows)
	var detector CopyDetector
	var copies []Result
	isLastRowTied := s.nearest.hasOmittedTie()
	for index, row := range rows {
		hasOmittedTie := isLastRowTied && index == len(rows)-1
		isTied := hasOmittedTie || index > 0 && rows[index-1].distance == row.distance ||
			index+1 < len(rows) && rows[index+1].distance == row.distance
		if !isTied || row.distance <= s.candidates.minDistance {
			continue
		}
		values, err := s.readVector(ctx, row)
		if err != nil {
			return err
		}
		if !detector.AddVector(values, hasOmittedTie) {
			continue
		}
		lookup := s.query
		lookup.Vector, lookup.MergeHints = values, CopyLookupHints
		if copies, err = searcher.Search(ctx, lookup, s.parts, copies[:0]); err != nil {
			return err
		}
		tiedRows := make([]scoredRow, len(copies))
		for copyIndex, found := range copies {
			tiedRows[copyIndex] = scoredRow{row.distance, int32(found.PartIndex), found.Row}
		}
		s.nearest.mergeRows(tiedRows)
	}
	return nil
}

// readVector returns the vector of row. It may alias s.fetched.
func (s *search) readVector(ctx context.Context, row scoredRow) ([]float32, error) {
	part := &s.parts[row.partIndex]
	if part.Index == nil {
		return part.Set.GetVector(row.row), nil
	}
	s.fetched = resizeSlice(s.fetched, len(s.query.Vector))
	return s.fetched, part.Fetch(ctx, append(s.scratch.rows[:0], row.row), s.fetched)
}
