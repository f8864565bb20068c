package index

import (
	"encoding/binary"
	"math"

	"github.com/nerola/logvec/internal/engine/vector"
)

const (
	// Shorter planes are read no faster than sign blocks, and the mismatch counts of fewer components are too coarse.
	minPlaneRowCount, minPlaneDimension = 16384, 128
	// maxPlaneSpread bounds the range of the rows' biases and half squared norms, in standard deviations of the product
	// of two residuals. Unit vectors without a common direction have about 0.3, from the sampling error of their centre.
	maxPlaneSpread = 0.5
)

// valueRange is the smallest interval that contains some values.
type valueRange struct{ low, high float32 }

var emptyRange = valueRange{float32(infinity), float32(-infinity)}

func (r *valueRange) addValue(value float32) { r.low, r.high = min(r.low, value), max(r.high, value) }

// getPlaneBounds returns the bounds of the encoded rows, or false if they differ too much for sign planes.
func (e *rowEncoder) getPlaneBounds() (planeBounds, bool) {
	maxSpread := maxPlaneSpread * e.squaredNorms.low / float32(math.Sqrt(float64(e.dimension)))
	return planeBounds{e.biases.low, float32(math.Sqrt(float64(e.squaredNorms.high)))},
		e.squaredNorms.low > minResidualNorm && max(e.biases.high-e.biases.low, (e.squaredNorms.high-e.squaredNorms.low)/2) < maxSpread
}

// convertToPlanes returns the consecutive parts of the serialized index data, with sign planes in place of its sign blocks
// if its rows allow that. It overwrites the header in data.
func (b *builder) convertToPlanes(data []byte) ([][]byte, error) {
	var header indexHeader
	_, err := binary.Decode(data, binary.LittleEndian, &header)
	bounds, isEligible := b.encoder.getPlaneBounds()
	if err != nil || !isEligible || header.ListCount > 1 || b.RowCount < minPlaneRowCount || b.Dimension < minPlaneDimension {
		return [][]byte{data}, err
	}
	offsets, planes := header.getSectionOffsets(), make([]byte, b.encoder.paddedDimension*vector.GetPlaneSize(b.RowCount))
	start, end := offsets[signSection], offsets[signSection+1]
	vector.TransposeBlocks(planes, data[start:end], b.encoder.paddedDimension)
	header.Version, header.PlaneBounds = planeFormatVersion, bounds
	_, err = binary.Encode(data, binary.LittleEndian, &header)
	return [][]byte{data[:start], planes, data[end:]}, err
}
