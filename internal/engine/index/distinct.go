package index

import (
	"context"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// The 1-bit errors of two residuals with similarCosine have a correlation of 0.13.
	similarCosine = 0.7
	// If 1% of the rows have a similar row, a sample of distinctSampleRowCount includes one with a probability of 0.92.
	distinctSampleRowCount = 256
	// Below about 128 dimensions some unrelated rows pass the 1-bit test. If too many do, the result is false.
	minRowsPerPassedRow = 64
)

// similarityProbe compares 4-bit records with one residual.
type similarityProbe struct {
	codes []int8
	// A similar row's scale, times its product less productOffset, is at least minProduct.
	productOffset, minProduct float64
}

func newSimilarityProbe(residual []float32) similarityProbe {
	probe := similarityProbe{codes: make([]int8, len(residual))}
	step, _ := vector.QuantizeToBytes(probe.codes, residual)
	for _, code := range probe.codes {
		probe.productOffset += vector.NibbleMidpoint * float64(code)
	}
	probe.minProduct = similarCosine * float64(vector.ComputeDotProduct(residual, residual)) / float64(step)
	return probe
}

func (p *similarityProbe) isSimilar(x *Index, position uint32) bool {
	var products [1]float32
	vector.ComputeNibbleProducts(products[:], p.codes, x.records, x.recordStride, []uint32{position})
	return !(readFloat(getRecordFactors(x.records, x.recordStride, position))*(float64(products[0])-p.productOffset) < p.minProduct)
}

// thinSample returns distinctSampleRowCount evenly spaced elements of sample.
func thinSample[T any](sample []T) []T {
	kept := make([]T, distinctSampleRowCount)
	for index := range kept {
		kept[index] = sample[index*len(sample)/len(kept)]
	}
	return kept
}

// hasDistinctRows reports whether no sampled row of x, which has no lists, has a similar row in x.
func (b *builder) hasDistinctRows(ctx context.Context, x *Index, rows []uint32, sample [][]float32) (bool, error) {
	if b.RowCount < minPartitionedRowCount {
		return false, nil
	}
	scans := make([]vector.SignScan, distinctSampleRowCount)
	residual, sums := b.encoder.transformed, make([]uint16, tileRowCount)
	probes, positions, passedCount := make([]similarityProbe, len(rows)), make([]uint32, tileRowCount), 0
	for index := range rows {
		b.encoder.transformRow(residual, sample[index])
		_, bias := vector.GetSignFactors(x.locateSigns(int(rows[index])))
		scans[index] = vector.SignScan{
			Tables: new(vector.SignTables), Masks: make([]uint64, tileBlockCount),
			Limit: bias - similarCosine*vector.ComputeDotProduct(residual, residual),
		}
		scans[index].Tables.Build(residual)
		probes[index] = newSimilarityProbe(residual)
	}
	for start := 0; start < x.rowCount; start += tileRowCount {
		rowCount := min(tileRowCount, x.rowCount-start)
		blockCount := countBlocks(rowCount)
		blocks := x.blocks[start/vector.BlockRowCount*x.getBlockSize():][:blockCount*x.getBlockSize()]
		for first := 0; first < len(scans); first += vector.MaxScanCount {
			group := scans[first:min(first+vector.MaxScanCount, len(scans))]
			for index := range group {
				masks := append(group[index].Masks[:0], fullMasks[:blockCount]...)
				masks[blockCount-1] = getLowBits(rowCount - (blockCount-1)*vector.BlockRowCount)
				if ownOffset := int(rows[first+index]) - start; 0 <= ownOffset && ownOffset < rowCount {
					masks[ownOffset/64] &^= 1 << (ownOffset % 64)
				}
				group[index].Masks, group[index].Sums = masks, sums[:blockCount*vector.BlockRowCount]
			}
			vector.ScanBlocks(group, blocks, &vector.ScanPrefetch{})
			for index := range group {
				for _, offset := range vector.ListPositions(positions, group[index].Masks) {
					passedCount++
					if passedCount > (start+tileRowCount)/minRowsPerPassedRow || probes[first+index].isSimilar(x, uint32(start)+offset) {
						return false, nil
					}
				}
			}
		}
		if err := overload.YieldProcessor(ctx); err != nil {
			return false, err
		}
	}
	return true, nil
}
