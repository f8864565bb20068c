package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// The rotation spreads the float32 rounding error of one large component over all components.
func TestLargeComponentDoesNotLowerRecall(t *testing.T) {
	const dimension, queryCount = 64, 8
	getZero := func(float32) float32 { return 0 }
	getGroupOffset := func(step float32) func(float32) float32 {
		return func(progress float32) float32 { return step * float32(int(4*progress)) }
	}
	for _, test := range []struct {
		name  string
		space collection.Space
		// These return component 0 for progress, which is the vector's index divided by the vector count.
		getRowComponent, getQueryComponent func(progress float32) float32
	}{
		{"timestamps", collection.SpaceInnerProduct, func(progress float32) float32 { return 2e8 + 400*progress }, getZero},
		{"groups", collection.SpaceInnerProduct, getGroupOffset(1e8), getZero},
		{"queries_in_groups", collection.SpaceInnerProduct, getGroupOffset(1e8), getGroupOffset(1e8)},
		{"queries_near_groups", collection.SpaceL2, getGroupOffset(1e8), func(progress float32) float32 { return getGroupOffset(1e8)(progress) + 64 }},
	} {
		t.Run(fmt.Sprintf("%s/%s", test.name, spaceNames[test.space]), func(t *testing.T) {
			t.Parallel()
			data := newDataset("uniform", minPartitionedRowCount, dimension, queryCount)
			for row := range data.rowCount {
				data.vectors[row*dimension] = test.getRowComponent(float32(row) / float32(data.rowCount))
			}
			for index, query := range data.queries {
				query[0] = test.getQueryComponent(float32(index) / queryCount)
			}
			indexPart := data.buildIndexPart(t, test.space)
			scenarios := []recallScenario{{"k10", 10, data.chooseRows(1)}, {"filtered", 10, data.chooseRows(0.02)}}
			if recalls := data.measureRecall(t, test.space, scenarios, indexPart, data.buildSetPart(test.space)); slices.Min(slices.Concat(recalls...)) < minRecall {
				t.Errorf("has_lists=%t: recall by part and scenario=%.2f, expected at least %.2f", indexPart.Index.HasLists(), recalls, minRecall)
			}
		})
	}
}
