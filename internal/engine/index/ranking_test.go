package index

import (
	"math"
	"slices"
	"testing"
)

// A power of two scales every vector exactly, and so leaves the order of the distances unchanged.
func TestRankingDoesNotDependOnTheScaleOfTheVectors(t *testing.T) {
	for _, space := range allSpaces {
		for _, rowCount := range []int{30, 300, MinIndexedRowCount} {
			searchScaledRows := func(exponent int) (rows []uint32) {
				data := newDataset("uniform", rowCount, 48, 5)
				for _, values := range append(data.queries, data.vectors) {
					for index := range values {
						values[index] = float32(math.Ldexp(float64(values[index]), exponent))
					}
				}
				for _, part := range []Part{data.buildSetPart(space), data.buildIndexPart(t, space)} {
					for _, values := range data.queries {
						for _, result := range searchParts(t, nil, Query{Space: space, Vector: values, Count: 10}, part) {
							rows = append(rows, result.Row)
						}
					}
				}
				return rows
			}
			expected := searchScaledRows(0)
			for _, exponent := range []int{-90, -45, -12, 45, 90} {
				if !slices.Equal(searchScaledRows(exponent), expected) {
					t.Errorf("space=%s row_count=%d: the results change with the scale 2^%d", spaceNames[space], rowCount, exponent)
				}
			}
		}
	}
}

func TestDistanceLimitAppliesToTheReportedDistance(t *testing.T) {
	data := newDataset("uniform", 300, 48, 1)
	for _, space := range allSpaces {
		part, query := data.buildSetPart(space), Query{Space: space, Vector: data.queries[0], Count: 10}
		unlimited := searchParts(t, nil, query, part)
		query.MergeHints = MergeHints{DistanceLimit: (unlimited[4].Distance + unlimited[5].Distance) / 2, HasDistanceLimit: true}
		if results := searchParts(t, nil, query, part); !slices.Equal(results, unlimited[:5]) {
			t.Errorf("space=%s: results=%v, expected %v", spaceNames[space], results, unlimited[:5])
		}
	}
}
