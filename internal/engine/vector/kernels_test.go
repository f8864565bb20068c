package vector

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
)

var paddedDimensions = []int{64, 128, 384, 1600, 4096, 4160, 20480}

func isClose[T float32 | float64](actual, expected, tolerance T) bool {
	return math.Abs(float64(actual-expected)) <= float64(tolerance)
}

func TestRotationIsOrthogonalAndSpreadsOneComponent(t *testing.T) {
	for _, dimension := range paddedDimensions {
		rotation, random := NewRotation(dimension, 0), rand.New(rand.NewPCG(1, 2))
		dense, unit := generateValues(random, dimension), make([]float32, dimension)
		unit[dimension/3] = 1
		var expected []float32
		runWithInstructionSets(func(name string) {
			rotatedDense, rotatedUnit := make([]float32, dimension), make([]float32, dimension)
			rotation.Rotate(rotatedDense, slices.Clone(dense))
			rotation.Rotate(rotatedUnit, slices.Clone(unit))
			if expected == nil {
				expected = rotatedDense
			}
			if !slices.Equal(rotatedDense, expected) {
				t.Errorf("%s dimension=%d: rotation differs from the portable one", name, dimension)
			}
			if !isClose(ComputeDotProduct(rotatedDense, rotatedUnit), dense[dimension/3], 1e-4) || !isClose(ComputeNorm(rotatedUnit), 1, 1e-5) {
				t.Errorf("%s dimension=%d: rotation does not preserve dot products", name, dimension)
			}
			if deviations := float64(findMaxMagnitude(rotatedUnit)) * math.Sqrt(float64(dimension)); deviations > 8 {
				t.Errorf("%s dimension=%d: largest component is %.1f standard deviations", name, dimension, deviations)
			}
		})
	}
}

func TestByteBoundsAreNarrowAndContainTheExactValue(t *testing.T) {
	runWithInstructionSets(func(name string) {
		random := rand.New(rand.NewPCG(1, 3))
		for _, dimension := range []int{1, 15, 16, 17, 100, 384, 4099} {
			const rowCount = len(consecutiveRows) + 8
			recordSize := PadDimension(dimension) + ByteFactorBytes
			// Equal components give the largest product of codes.
			vectors, records := [][]float32{slices.Repeat([]float32{1}, dimension)}, make([]byte, rowCount*recordSize)
			var rows []uint32
			for row, permutedRow := range random.Perm(rowCount) {
				step, errorNorm := QuantizeToBytes(wire.CastFromBytes[int8](records[row*recordSize:][:dimension]), vectors[row])
				copy(records[(row+1)*recordSize-ByteFactorBytes:], wire.CastToBytes([]float32{step, errorNorm, float32(ComputeNorm(vectors[row]))}))
				vectors, rows = append(vectors, generateValues(random, dimension)), append(rows, uint32(permutedRow))
			}
			for _, values := range [][]float32{vectors[0], vectors[rowCount]} {
				var query ByteQuery
				step, errorNorm := query.SetValues(values)
				norm := ComputeNorm(values)
				query.Weights = ByteWeights{float32(-2 * step), 1, float32(2 * (norm + errorNorm)), float32(2*errorNorm + 1e-5*norm), 1e-5}
				listed, consecutive := make([]Bounds, rowCount), make([]Bounds, rowCount)
				query.ComputeBounds(listed, records, rows)
				query.ComputeConsecutiveBounds(consecutive, records)
				for index, row := range rows {
					expected := ComputeDotProduct(vectors[row], vectors[row]) - 2*ComputeDotProduct(values, vectors[row])
					if bounds := listed[index]; bounds != consecutive[row] || expected < bounds.Lower || expected > bounds.Upper ||
						float64(bounds.Upper-bounds.Lower) > 0.06*norm*ComputeNorm(vectors[row]) {
						t.Fatalf("%s dimension=%d: listed=%v consecutive=%v, expected value=%g", name, dimension, bounds, consecutive[row], expected)
					}
				}
			}
		}
	})
}

func TestResidualCodesMatchThePortableKernels(t *testing.T) {
	for _, dimension := range paddedDimensions {
		var expectedBlock, expectedNibbles []byte
		var expectedProducts []float32
		runWithInstructionSets(func(name string) {
			random := rand.New(rand.NewPCG(1, 4))
			block, nibbles := make([]byte, GetSignBlockSize(dimension)), make([]byte, BlockRowCount*dimension/2)
			var products []float32
			for row := range BlockRowCount {
				residual := generateValues(random, dimension)
				sums := EncodeResidual(block, row, nibbles[row*dimension/2:][:dimension/2], residual, generateValues(random, dimension), float32(math.Sqrt(float64(dimension))))
				products = append(products, sums.SignResidual, sums.SignCentroid, sums.NibbleResidual, sums.NibbleCentroid)
			}
			query, queryProducts := make([]int8, dimension), make([]float32, 3)
			QuantizeToBytes(query, generateValues(random, dimension))
			ComputeNibbleProducts(queryProducts, query, nibbles, dimension/2, []uint32{63, 0, 7})
			products = append(products, queryProducts...)
			if expectedBlock == nil {
				expectedBlock, expectedNibbles, expectedProducts = block, nibbles, products
			}
			if !bytes.Equal(block, expectedBlock) || !bytes.Equal(nibbles, expectedNibbles) ||
				!slices.EqualFunc(products, expectedProducts, func(a, b float32) bool { return isClose(a, b, 2e-5*float32(dimension)) }) {
				t.Errorf("%s dimension=%d: codes or products differ from the portable ones", name, dimension)
			}
		})
	}
}

func TestAssignRowsFindsTheNearestCentroid(t *testing.T) {
	const dimension, rowCount = 64, 2*panelBatchRowCount + 5
	runWithInstructionSets(func(name string) {
		random := rand.New(rand.NewPCG(1, 6))
		for _, centroidCount := range []int{1, 32, 77} {
			centroids, rows := generateValues(random, centroidCount*dimension), generateValues(random, rowCount*dimension)
			nearest := make([]uint32, rowCount)
			NewCentroidMatrix(centroids, dimension).AssignRows(nearest, rows)
			for row, assigned := range nearest {
				var distances []float32
				for centroid := range slices.Chunk(centroids, dimension) {
					distances = append(distances, ComputeSquaredDistance(centroid, rows[row*dimension:][:dimension]))
				}
				if !isClose(distances[assigned], slices.Min(distances), 1e-3) {
					t.Fatalf("%s centroid_count=%d row=%d: centroid %d is not the nearest", name, centroidCount, row, assigned)
				}
			}
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	const dimension, rowCount = 384, 4096
	random := rand.New(rand.NewPCG(1, 7))
	values, output, rotation := slices.Clone(generateValues(random, dimension)), make([]float32, dimension), NewRotation(dimension, 0)
	blockSize, masks := GetSignBlockSize(dimension), slices.Repeat([]uint64{math.MaxUint64}, rowCount/BlockRowCount)
	blocks, records, products := make([]byte, len(masks)*blockSize), make([]byte, 64*400), make([]float32, 64)
	rows, nearest := make([]uint32, 64), make([]uint32, panelBatchRowCount)
	matrix, batch := NewCentroidMatrix(generateValues(random, 1024*dimension), dimension), generateValues(random, len(nearest)*dimension)
	codes, bounds, byteQuery := make([]int8, dimension), make([]Bounds, len(rows)), new(ByteQuery)
	byteQuery.SetValues(values)
	for row := range rowCount { // also replaces the shared zero page, which aliases in the L1 cache
		EncodeResidual(blocks[row/64*blockSize:][:blockSize], row%64, records[:dimension/2], values, values, 20)
	}
	runWithInstructionSets(func(name string) {
		var scans []SignScan
		for range MaxScanCount {
			scans = append(scans, SignScan{Tables: new(SignTables), Masks: slices.Clone(masks), Sums: make([]uint16, rowCount), Limit: 1})
			scans[len(scans)-1].Tables.Build(values)
		}
		measure := func(kernel string, rowCount int, function func()) {
			b.Run(kernel+"/"+name, func(b *testing.B) {
				for b.Loop() {
					function()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
			})
		}
		measure("scan", rowCount, func() { ScanBlocks(scans[:1], blocks, &ScanPrefetch{}) })
		measure("shared_scan", len(scans)*rowCount, func() { ScanBlocks(scans, blocks, &ScanPrefetch{}) })
		measure("tables", 1, func() { scans[0].Tables.Build(values) })
		measure("rotate", 2, func() { rotation.Rotate(output, values); rotation.Rotate(values, output) })
		measure("encode", 1, func() { EncodeResidual(blocks[:blockSize], 0, records[:dimension/2], values, values, 20) })
		measure("quantize", 1, func() { QuantizeToBytes(codes, values) })
		measure("byte_bounds", len(rows), func() { byteQuery.ComputeBounds(bounds, records, rows) })
		measure("nibble_products", len(rows), func() { ComputeNibbleProducts(products, codes, records, 200, rows) })
		measure("assign_1024", len(nearest), func() { matrix.AssignRows(nearest, batch) })
	})
}

func TestIntervalMarkersSetOnlyTheBitsInside(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 5, 64, 1000} {
		narrow, wide := make([]uint16, count), make([]uint64, count)
		for index := range narrow {
			narrow[index] = uint16(random.IntN(16)) * 0x1111
			wide[index] = uint64(narrow[index]) << 48
		}
		for _, interval := range [][2]uint16{{0, 0}, {0, 1}, {0x1111, 0x2222}, {0x7777, 0x1112}, {1, 0xffff}} {
			low, width := interval[0], interval[1]
			initial := slices.Repeat([]uint64{2}, (count+63)/64)
			expected := slices.Clone(initial)
			for index, value := range narrow {
				if low <= value && int(value) < int(low)+int(width) {
					SetBits(expected, []uint32{uint32(index)})
				}
			}
			runWithInstructionSets(func(name string) {
				narrowBitmap, wideBitmap := slices.Clone(initial), slices.Clone(initial)
				MarkInterval16(narrowBitmap, narrow, low, width)
				MarkInterval64(wideBitmap, wide, uint64(low)<<48, uint64(width)<<48)
				if !slices.Equal(narrowBitmap, expected) || !slices.Equal(wideBitmap, expected) {
					t.Errorf("%s count=%d low=%#x width=%#x: bitmaps %x and %x, expected %x", name, count, low, width, narrowBitmap, wideBitmap, expected)
				}
			})
		}
	}
}
