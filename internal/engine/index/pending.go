package index

import (
	"math"

	"github.com/nerola/logvec/internal/engine/vector"
)

// bfloat16Error bounds the relative rounding error of a sign block's factors.
const bfloat16Error = 1.0 / 128

// getScanThreshold returns the distance above which scans reject rows.
func (s *search) getScanThreshold() float64 {
	return min(s.candidates.getThreshold(), s.pending.getThreshold())
}

// addPendingRows takes the positions firstPosition+offsets[i] of an Index that have passed a 1-bit scan, and their sign
// products. It adds those that the codes in memory cannot reject to search.pending.
func (c *codeScan) addPendingRows(terms *centroidTerms, firstPosition int, offsets []uint32, products []float32, scratch *scanScratch) {
	scratch.bounded = scratch.bounded[:0]
	if c.index.HasLists() {
		for index, offset := range offsets {
			position := uint32(firstPosition) + offset
			scale, bias := vector.GetSignFactors(c.index.locateSigns(int(position)))
			c.boundPendingRow(terms, position, float64(scale), float64(bias), float64(products[index]), terms.signMargin, scratch)
		}
	} else {
		c.testSecondBits(terms, firstPosition, offsets, products, scratch)
	}
	c.search.pending.addRows(c.partIndex, scratch.bounded)
}

func (c *codeScan) testSecondBits(terms *centroidTerms, firstPosition int, offsets []uint32, products []float32, scratch *scanScratch) {
	stride, query := vector.GetSecondBitSize(c.quantizer.paddedDimension), &c.query
	records, sums := c.index.secondBits[firstPosition*stride:], scratch.products[:len(offsets)]
	query.secondBits.SumSelectedCodes(sums, records, offsets)
	// The product with the second signs is byteStep*(2*sum - byteSum).
	sumWeight := float32(2 * vector.SecondBitLevel * query.byteStep)
	productOffset, margin := -sumWeight/2*float32(query.byteSum), float32(terms.twoBitMargin)
	limit := query.getScoreLimit(terms, c.search.getScanThreshold())
	products = products[:len(offsets)]
	for index, offset := range offsets {
		factors := getRecordFactors(records, stride, offset)
		scale, bias := readFloat32(factors), readFloat32(factors[4:])
		product := vector.FirstBitLevel*products[index] + sumWeight*sums[index] + productOffset
		if bias-scale*(product+margin) <= limit {
			c.boundPendingRow(terms, uint32(firstPosition)+offset, float64(scale), float64(bias), float64(product), terms.twoBitMargin, scratch)
		}
	}
	if c.index.hasMappedCodes {
		for _, offset := range offsets {
			c.index.verifyCodes(records[int(offset)*stride:][:stride])
		}
	}
}

// boundPendingRow appends the bounds of position to scratch.bounded. margin is per unit of scale.
func (c *codeScan) boundPendingRow(terms *centroidTerms, position uint32, scale, bias, product, margin float64, scratch *scanScratch) {
	row := boundedRow{-infinity, infinity, position}
	if bias >= -math.MaxFloat32 {
		rowScore, magnitude := bias-scale*product, math.Abs(bias)+math.Abs(scale*product)
		roundingError := terms.roundingError + relativeRoundingError*magnitude
		row.lower = c.query.distanceScale * (terms.base + rowScore - scale*margin - roundingError)
		if c.index.HasLists() {
			roundingError += bfloat16Error * magnitude
		}
		row.upper = c.query.distanceScale * (terms.base + rowScore + c.index.margins.upperShare*scale*margin + roundingError)
	}
	// An excluded row must not lower the threshold. refineRows tests the others.
	if c.filter.isExcluded == nil || row.upper >= c.search.pending.getThreshold() || !c.filter.isExcluded(c.index.getRow(position)) {
		scratch.bounded = append(scratch.bounded, row)
	}
}
