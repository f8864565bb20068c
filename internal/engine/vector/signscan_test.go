package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestScanBlocksKeepsRowsBelowTheLimit(t *testing.T) {
	const blockCount = 4
	runWithInstructionSets(func(name string) {
		for _, dimension := range paddedDimensions {
			random, blockSize := rand.New(rand.NewPCG(1, 5)), GetSignBlockSize(dimension)
			blocks, scans := make([]byte, blockCount*blockSize+1)[1:], make([]SignScan, MaxScanCount)
			queries, scores, allowed := make([][]float32, len(scans)), make([][]float32, len(scans)), make([][]uint64, len(scans))
			for index := range scans {
				queries[index], allowed[index] = generateValues(random, dimension), []uint64{math.MaxUint64, 0, random.Uint64(), uint64(index)}
				scans[index] = SignScan{Tables: new(SignTables), Margin: float32(2 - index), Limit: float32(index - 1)}
				scans[index].Sums = make([]uint16, blockCount*BlockRowCount)
				scans[index].Tables.Build(queries[index])
			}
			for row := range blockCount * BlockRowCount {
				block, residual := blocks[row/BlockRowCount*blockSize:][:blockSize], generateValues(random, dimension)
				if row < len(queries) {
					residual = queries[row] // the largest possible sum of table entries
				}
				scale, bias := float32(1+row%2)/2, float32(row%16-8)
				SetSignFactors(block, row%BlockRowCount, scale, bias)
				for index, query := range queries {
					products := EncodeResidual(block, row%BlockRowCount, make([]byte, dimension/2), residual, query, 1)
					scores[index] = append(scores[index], bias-scale*(products.SignCentroid+scans[index].Margin))
				}
			}
			for scanCount := 1; scanCount <= len(scans); scanCount++ {
				for index := range scans {
					scans[index].Masks = slices.Clone(allowed[index])
				}
				ScanBlocks(scans[:scanCount], blocks, &ScanPrefetch{blocks[:scanCount%2*blockSize], blocks, 10, []uint32{5, 1, 9, 0, 7}[:scanCount-1]})
				for index, scan := range scans[:scanCount] {
					positions := ListPositions(make([]uint32, blockCount*BlockRowCount), scan.Masks)
					for row, score := range scores[index] {
						isAllowed, isKept := allowed[index][row/64]>>(row%64)&1 == 1, slices.Contains(positions, uint32(row))
						if isKept != (isAllowed && score <= scan.Limit) && (!isAllowed || !isClose(float64(score), float64(scan.Limit), 5*scan.Tables.GetErrorDeviation())) {
							t.Errorf("%s dimension=%d scan %d of %d, row=%d: score=%g allowed=%t kept=%t", name, dimension, index, scanCount, row, score, isAllowed, isKept)
						}
					}
					products := make([]float32, len(positions))
					scan.GetProducts(products, positions)
					for productIndex, row := range positions {
						scale, bias := GetSignFactors(blocks[int(row/BlockRowCount)*blockSize:][:blockSize], int(row%BlockRowCount))
						score, expected := bias-scale*(products[productIndex]+scan.Margin), scores[index][row]
						if !isClose(float64(score), float64(expected), 5*scan.Tables.GetErrorDeviation()) {
							t.Errorf("%s dimension=%d row=%d: the product gives score=%g, expected %g", name, dimension, row, score, expected)
						}
					}
					if keptCount, _ := slices.BinarySearch(positions, 64); keptCount < 16 || keptCount > 48 || !slices.IsSorted(positions) {
						t.Errorf("%s dimension=%d: kept %d of 64 rows, expected about half", name, dimension, keptCount)
					}
				}
			}
		}
	})
}

// The margin that makes a query find its own vector relies on this error model.
func TestSignTableErrorMatchesItsDeviation(t *testing.T) {
	const dimension, sampleCount = 384, 2000
	runWithInstructionSets(func(name string) {
		random, block := rand.New(rand.NewPCG(1, 8)), make([]byte, GetSignBlockSize(dimension))
		var tables SignTables
		var sum, squareSum float64
		for range sampleCount {
			query := generateValues(random, dimension)
			tables.Build(query)
			products := EncodeResidual(block, 0, make([]byte, dimension/2), query, query, 1)
			SetSignFactors(block, 0, 1, 0)
			// Bisection finds the limit at which the row starts to pass, in deviations from its exact score.
			low, high := -8.0, 8.0
			for high-low > 0.02 {
				middle := (low + high) / 2
				scans := []SignScan{{Tables: &tables, Masks: []uint64{1}, Limit: float32(middle*tables.GetErrorDeviation()) - products.SignCentroid}}
				scans[0].Sums = make([]uint16, BlockRowCount)
				if ScanBlocks(scans, block, &ScanPrefetch{}); scans[0].Masks[0] == 1 {
					high = middle
				} else {
					low = middle
				}
			}
			sum, squareSum = sum+high, squareSum+high*high
		}
		if mean, meanSquare := sum/sampleCount, squareSum/sampleCount; !isClose(mean, 0, 0.15) || !isClose(meanSquare, 1, 0.15) {
			t.Errorf("%s: normalized error has mean=%.3f mean_square=%.3f, expected 0 and 1", name, mean, meanSquare)
		}
	})
}
