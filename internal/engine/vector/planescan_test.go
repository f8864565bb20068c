package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func buildPlaneQuery(values []float32, groupCount, planeSize int) *PlaneQuery {
	codes, query := make([]int8, len(values)), new(PlaneQuery)
	QuantizeToBytes(codes, values)
	query.Build(codes, groupCount, planeSize)
	return query
}

func countMismatches(query *PlaneQuery, values, row []float32) (count int) {
	for index, term := range query.terms {
		if component := term.offset / query.planeSize; (values[component] < 0) != (row[component] < 0) {
			count += 1 << query.getWeightShift(index/PlaneGroupSize)
		}
	}
	return count
}

func TestScanPlanesKeepsRowsWithinTheLimit(t *testing.T) {
	const rowCount = (planePrefetchLineCount + 3) * PlaneLineRowCount
	for _, dimension := range []int{64, 384, 1600} {
		random, blockSize := rand.New(rand.NewPCG(1, 9)), GetSignBlockSize(dimension)
		values, blocks := generateValues(random, dimension), make([]byte, rowCount/BlockRowCount*blockSize)
		query, counts := buildPlaneQuery(values, dimension/40, GetPlaneSize(rowCount)), make([]int, rowCount)
		components := generateValues(random, dimension+rowCount)
		for row := range counts {
			residual := components[row:][:dimension]
			EncodeResidual(blocks[row/BlockRowCount*blockSize:][:blockSize], row%BlockRowCount, make([]byte, dimension/2), residual, residual, 1)
			counts[row] = countMismatches(query, values, residual)
		}
		planes := make([]byte, dimension*GetPlaneSize(rowCount)+1)[1:]
		TransposeBlocks(planes, blocks, dimension)
		var scanner PlaneScanner
		runWithInstructionSets(func(name string) {
			for index, limit := range []int{counts[0], slices.Max(counts), slices.Min(counts), 0, counts[1]} {
				firstRow := 2 * index * PlaneLineRowCount
				allowed := random.Uint64() | random.Uint64()
				masks := slices.Repeat([]uint64{allowed}, (rowCount-firstRow)/64)
				scanner.ScanPlanes(masks, query, planes, firstRow, limit)
				for offset, count := range counts[firstRow:] {
					if isKept := masks[offset/64]>>(offset%64)&1 == 1; isKept != (count <= limit && allowed>>(offset%64)&1 == 1) {
						t.Fatalf("%s dimension=%d row=%d: mismatch_count=%d limit=%d kept=%t", name, dimension, firstRow+offset, count, limit, isKept)
					}
				}
			}
		})
	}
}

func drawGaussian(random *rand.Rand, dimension int) []float32 {
	values := make([]float32, dimension)
	for index := range values {
		values[index] = float32(random.NormFloat64())
	}
	return values
}

func drawAtCosine(random *rand.Rand, values []float32, cosine float64) []float32 {
	row, norm := drawGaussian(random, len(values)), ComputeNorm(values)
	parallel := float64(ComputeDotProduct(row, values)) / norm
	orthogonal := math.Sqrt(float64(ComputeDotProduct(row, row)) - parallel*parallel)
	for index, value := range values {
		row[index] += value * float32((orthogonal*cosine/math.Sqrt(1-cosine*cosine)-parallel)/norm)
	}
	return row
}

// The recall of a plane scan relies on this error model.
func TestMismatchCountsMatchTheirPrediction(t *testing.T) {
	const dimension, sampleCount = 384, 2000
	random := rand.New(rand.NewPCG(1, 10))
	for _, cosine := range []float64{0, 0.25, 0.6} {
		var sum, squareSum float64
		for range sampleCount {
			values := drawGaussian(random, dimension)
			row := drawAtCosine(random, values, cosine)
			query := buildPlaneQuery(values, 10, 1)
			mean, deviation := query.PredictMismatches(cosine)
			normalized := (float64(countMismatches(query, values, row)) - mean) / deviation
			sum, squareSum = sum+normalized, squareSum+normalized*normalized
		}
		if mean, meanSquare := sum/sampleCount, squareSum/sampleCount; !isClose(mean, 0, 0.15) || !isClose(meanSquare, 1, 0.15) {
			t.Errorf("cosine=%g: normalized count has mean=%.3f mean_square=%.3f, expected 0 and 1", cosine, mean, meanSquare)
		}
	}
}
