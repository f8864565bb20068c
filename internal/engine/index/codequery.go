package index

import (
	"math"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

// The error model. For a Gaussian residual, the standard deviation of the estimated score is the row's
// scale times |query - centroid| times one of the first three constants. See journal/decisions/search-cascade.md.
const (
	signErrorFactor   = 0.603
	twoBitErrorFactor = 0.322
	nibbleErrorFactor = 0.323
	// nibbleMagnitude is the root mean square of a decoded 4-bit code.
	nibbleMagnitude = 2.97

	// The only error in the estimate of a row for its own vector is the quantization of the query. A
	// margin of 7 standard deviations of that error misses the row with probability 1e-12.
	queryDeviationCount = 7
	// relativeRoundingError bounds the float32 rounding of a sum over one vector.
	relativeRoundingError = 2e-6
	// cosineRoundingError bounds the float32 rounding of an exact cosine distance, which is a difference from 1.
	cosineRoundingError = 4e-7
)

// codeQuery is a query in the code space of one quantizer. It is read-only during a scan.
type codeQuery struct {
	isInnerProduct bool
	transformed    []float32
	// uncentered is transformed + origin, and originProduct its dot product with origin (inner product only).
	uncentered                    []float32
	originProduct, uncenteredNorm float64
	// distance = distanceScale*score
	distanceScale float64
	// distanceError bounds the rounding error of a score that remains if its terms cancel.
	distanceError float64
	// transformError bounds the norm of the error of query - row in the code space, for a row near the query.
	transformError float64

	narrowDeviationCounts deviationCounts

	tables     vector.SignTables
	secondBits vector.SecondBitQuery
	bytes      []int8
	byteSum    int
	// The dot product with a decoded 4-bit code is byteStep*(product of bytes and nibbles) - nibbleOffset.
	byteStep, nibbleOffset, byteErrorDeviation float64
}

// prepareQuery transforms values. It returns false if the query cannot be represented in the code space.
func (c *codeQuery) prepareQuery(q *quantizer, values []float32, needsTables, isCopyLookup bool) bool {
	scale := getRowScale(q.space, q.inputScale, values)
	c.isInnerProduct, c.distanceScale = q.space == collection.SpaceInnerProduct, 1
	c.distanceError, c.narrowDeviationCounts = 0, wideDeviationCounts
	switch q.space {
	case collection.SpaceL2:
		c.distanceScale = 2 / (scale * scale)
	case collection.SpaceInnerProduct:
		// The ranking does not depend on the query's norm, and the error is least near that of the rows.
		// The estimate of a copy is exact only at its own norm.
		if !isCopyLookup {
			scale = getRowScale(collection.SpaceCosine, 1, values) * max(q.rowNorm, minResidualNorm)
		}
		c.distanceScale = 1 / (scale * q.inputScale)
	case collection.SpaceCosine:
		c.distanceError = cosineRoundingError
	}
	c.transformed, c.uncentered = resizeSlice(c.transformed, q.paddedDimension), resizeSlice(c.uncentered, q.paddedDimension)
	if scale == 0 || !q.transformVector(c.transformed, c.uncentered, values, scale) {
		return false
	}
	c.transformError = minResidualNorm + relativeRoundingError*vector.ComputeNorm(c.transformed)
	if c.isInnerProduct {
		for index, value := range c.transformed {
			c.uncentered[index] = value + q.origin[index]
		}
		c.originProduct = float64(vector.ComputeDotProduct(c.uncentered, q.origin))
		c.uncenteredNorm = vector.ComputeNorm(c.uncentered)
		// The error of a dot product is relative to the norms of its operands, also if the product is 0.
		operandNorm := c.uncenteredNorm + vector.ComputeNorm(q.origin)
		c.distanceError = relativeRoundingError * operandNorm * operandNorm
	}
	if needsTables {
		c.tables.Build(c.transformed)
	}
	c.bytes = resizeSlice(c.bytes, q.paddedDimension)
	step, errorNorm := vector.QuantizeToBytes(c.bytes, c.transformed)
	byteSum := 0
	for _, value := range c.bytes {
		byteSum += int(value)
	}
	c.byteStep, c.byteErrorDeviation = float64(step), float64(errorNorm)*nibbleMagnitude
	c.byteSum, c.nibbleOffset = byteSum, c.byteStep*vector.NibbleMidpoint*float64(byteSum)
	return true
}

// scoreCentroid returns the score that a row equal to centroid would have.
func (c *codeQuery) scoreCentroid(centroid []float32) float64 {
	if c.isInnerProduct {
		return -c.originProduct - float64(vector.ComputeDotProduct(c.uncentered, centroid))
	}
	return float64(vector.ComputeSquaredDistance(c.transformed, centroid)) / 2
}

func (c *codeQuery) convertToScore(distance float64) float64 {
	return distance / c.distanceScale
}

// centroidTerms are the parts of a row's score bounds that depend only on the query and the centroid.
type centroidTerms struct {
	base, roundingError float64
	// codeMargins are the wide margins. narrow equals them unless codeQuery.narrowDeviationCounts are lower.
	codeMargins
	narrow codeMargins
}

// codeMargins bound the errors of the estimates, per unit of the row's scale. Only an Index without lists has twoBitMargin.
type codeMargins struct{ signMargin, twoBitMargin, nibbleMargin float64 }

func (c *codeQuery) computeCentroidTerms(centroid []float32) centroidTerms {
	base := c.scoreCentroid(centroid)
	squaredDistance := 2 * base
	if c.isInnerProduct {
		squaredDistance = float64(vector.ComputeSquaredDistance(c.transformed, centroid))
	}
	return c.deriveTerms(base, squaredDistance, vector.EstimateRedundancy(c.transformed, centroid))
}

// deriveTerms returns the terms of a centroid with the score base, at squaredDistance from the query. redundancy is
// the vector.EstimateRedundancy of their difference.
func (c *codeQuery) deriveTerms(base, squaredDistance, redundancy float64) centroidTerms {
	terms := centroidTerms{
		base:          base,
		roundingError: c.distanceError + relativeRoundingError*math.Abs(base) + c.transformError*(c.transformError+math.Sqrt(squaredDistance)),
	}
	marginScale, nibbleFactor := math.Sqrt(redundancy), getNibbleErrorFactor(float64(len(c.transformed))/redundancy)
	terms.signMargin, terms.narrow.signMargin =
		computeMargins(signErrorFactor, squaredDistance, c.tables.GetErrorDeviation(), marginScale, c.narrowDeviationCounts.scan)
	terms.nibbleMargin, terms.narrow.nibbleMargin =
		computeMargins(nibbleFactor, squaredDistance, c.byteErrorDeviation, marginScale, c.narrowDeviationCounts.nibble)
	return terms
}

// computeMargins bounds the error of a code, for a query at squaredDistance from the centroid, and that of the query.
func computeMargins(errorFactor, squaredDistance, queryDeviation, marginScale, narrowDeviationCount float64) (wide, narrow float64) {
	deviation, minMargin := math.Sqrt(errorFactor*errorFactor*squaredDistance+queryDeviation*queryDeviation), queryDeviationCount*queryDeviation
	return marginScale * max(marginDeviationCount*deviation, minMargin), marginScale * max(narrowDeviationCount*deviation, minMargin)
}

// computeSecondBitTerms is computeCentroidTerms for an Index without lists, whose centroid is zero.
func (c *codeQuery) computeSecondBitTerms(x *Index) centroidTerms {
	terms, norm, tableDeviation := c.computeCentroidTerms(x.getCentroid(0)), vector.ComputeNorm(c.transformed), c.tables.GetErrorDeviation()
	queryDeviation := math.Hypot(vector.FirstBitLevel*tableDeviation, vector.SecondBitLevel*max(tableDeviation, c.byteErrorDeviation/nibbleMagnitude))
	marginScale := math.Sqrt(vector.EstimateRedundancy(c.transformed, x.getCentroid(0)))
	terms.twoBitMargin, terms.narrow.twoBitMargin = computeMargins(twoBitErrorFactor, norm*norm, queryDeviation, marginScale, c.narrowDeviationCounts.scan)
	return terms
}

// getScoreLimit returns the value that bias - scale*(product+margin) does not exceed for a row whose
// lower bound is at most threshold.
func (c *codeQuery) getScoreLimit(terms *centroidTerms, threshold float64) float32 {
	limit := c.convertToScore(threshold) - terms.base + terms.roundingError
	return float32(limit + relativeRoundingError*math.Abs(limit))
}

// boundDistance returns bounds on the distance of a row from its factors and its nibble product.
func (c *codeQuery) boundDistance(terms *centroidTerms, nibbleMargin float64, factors []byte, product float32) (lower, upper float64) {
	scale, bias := readFloat(factors), readFloat(factors[4:])
	if bias < -math.MaxFloat32 {
		return -infinity, infinity
	}
	distance := c.distanceScale * (terms.base + bias - scale*(c.byteStep*float64(product)-c.nibbleOffset))
	margin := c.distanceScale * (scale*nibbleMargin + terms.roundingError)
	return distance - margin, distance + margin
}
