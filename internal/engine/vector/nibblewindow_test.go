package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The recall of a plane scan relies on this error model too.
func TestWindowFilterKeepsThePredictedShare(t *testing.T) {
	const rowCount, cosine = 1500, 0.25
	for _, dimension := range []int{192, 256, 384, 1600} {
		random, stride := rand.New(rand.NewPCG(1, 11)), dimension/2+8
		values, codes, records, rows := drawGaussian(random, dimension), make([]int8, dimension), make([]byte, rowCount*stride+1)[1:], []uint32{}
		for row := range rowCount {
			residual := drawAtCosine(random, values, cosine)
			EncodeResidual(make([]byte, GetSignBlockSize(dimension)), 0, records[row*stride:][:dimension/2], residual, residual, float32(ComputeNorm(residual)))
			rows = append(rows, uint32(row))
		}
		QuantizeToBytes(codes, values)
		var query WindowQuery
		query.Build(codes)
		for deviationCount, expectedShare := range map[float64]float64{-1: 0.159, 0: 0.5, 1: 0.841, 5: 1} {
			if dimension < 256 {
				expectedShare = 1
			}
			var expected []uint32
			runWithInstructionSets(func(name string) {
				kept := query.FilterRows(slices.Clone(rows), records, stride, cosine, deviationCount)
				if expected == nil {
					expected = kept
				}
				if !slices.Equal(kept, expected) || !isClose(float64(len(kept))/rowCount, expectedShare, 0.04) {
					t.Errorf("%s dimension=%d: kept %d of %d rows and the portable filter %d, expected a share of %g",
						name, dimension, len(kept), rowCount, len(expected), expectedShare)
				}
			})
		}
	}
}
