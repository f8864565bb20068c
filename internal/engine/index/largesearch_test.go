package index

import (
	"math"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

func TestLargeSearchNarrowsOnlyTheLowerBoundsOfDistinctRows(t *testing.T) {
	data := getUniformDataset()
	part := data.buildUnpartitionedPart(t, collection.SpaceL2)
	// measureBounds returns the distances of the bounds from the estimate, per unit of scale.
	measureBounds := func(partCount int) (lowerMargin, upperMargin float64) {
		state, scratch := new(search), new(scanScratch)
		parts := slices.Repeat([]Part{part}, partCount)
		if err := state.collectCandidates(t.Context(), nil, Query{Vector: data.queries[0], Count: 10}, parts, infinity); err != nil {
			t.Fatal(err)
		}
		c := state.scans[0]
		c.boundPendingRow(&c.terms, 0, 1, 0, 0, c.terms.twoBitMargin, scratch)
		estimate := c.query.distanceScale * c.terms.base
		return estimate - scratch.bounded[0].lower, scratch.bounded[0].upper - estimate
	}
	smallLower, smallUpper := measureBounds(1)
	largeLower, largeUpper := measureBounds(minLargeSearchRowCount/data.rowCount + 1)
	// A narrower upper bound repeats the scan of over 1% of the searches.
	if largeLower > 0.9*smallLower || math.Abs(largeUpper/smallUpper-1) > 0.01 {
		t.Errorf("lower_margin=%g upper_margin=%g, expected less than %g and the same as %g", largeLower, largeUpper, smallLower, smallUpper)
	}
	if margins := defaultMargins.selectForSearch(minLargeSearchRowCount); margins != defaultMargins {
		t.Errorf("similar rows have margins=%v, expected %v", margins, defaultMargins)
	}
}
