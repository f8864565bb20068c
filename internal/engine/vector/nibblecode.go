package vector

import "math"

// NibbleMidpoint is subtracted from a 4-bit code to decode it.
const NibbleMidpoint = 7.5

// nibbleStep is the uniform 16-level step with the least squared error for a unit Gaussian.
const nibbleStep = 0.3352

// CodeProducts holds the dot products of a row's decoded codes (signs as +-1, nibbles minus
// NibbleMidpoint) with its residual and its centroid.
type CodeProducts struct {
	SignResidual, SignCentroid, NibbleResidual, NibbleCentroid float32
}

// EncodeResidual writes the sign code of residual, whose norm is residualNorm, to row blockRow of
// the sign block, and its 4-bit code to nibbles.
//
// Of each 64 components, component i < 32 is the low nibble of byte i, and component i+32 its high nibble.
func EncodeResidual(block []byte, blockRow int, nibbles []byte, residual, centroid []float32, residualNorm float32) (products CodeProducts) {
	count := len(residual)
	checkLength(count, PadDimension(count))
	checkLength(len(centroid), count)
	checkLength(len(nibbles), count/2)
	checkLength(len(block), GetSignBlockSize(count))
	signs := block[getSignColumn(blockRow):]
	inverseStep := float32(math.Sqrt(float64(count))/nibbleStep) / max(residualNorm, minQuantizedMagnitude)
	if activeInstructionSet >= avx2 {
		products.SignResidual, products.SignCentroid, products.NibbleResidual, products.NibbleCentroid =
			encodeResidualAVX2(&signs[0], &nibbles[0], &residual[0], &centroid[0], count, inverseStep)
		return products
	}
	clear(nibbles)
	for index, value := range residual {
		signBit := math.Float32bits(value) >> 31
		signs[index/8*BlockRowCount] = signs[index/8*BlockRowCount]&^(1<<(index%8)) | byte(signBit<<(index%8))
		sign := 1 - 2*float32(signBit)
		code := byte(max(0, min(float32(value*inverseStep)+8, 15)))
		nibbles[index/64*32+index%32] |= code << (index & 32 / 8)
		decoded := float32(code) - NibbleMidpoint
		products.SignResidual += sign * value
		products.SignCentroid += sign * centroid[index]
		products.NibbleResidual += decoded * value
		products.NibbleCentroid += decoded * centroid[index]
	}
	return products
}

// ComputeNibbleProducts sets products[i] to the dot product of query and the 4-bit codes (0 to 15) at
// the start of record rows[i]. Records are stride bytes long, and are prefetched whole.
func ComputeNibbleProducts(products []float32, query []int8, records []byte, stride int, rows []uint32) {
	checkLength(len(query), PadDimension(len(query)))
	if !checkGather(products, records, len(query)/2, stride, rows) {
		return
	}
	if activeInstructionSet >= avx2 {
		computeNibbleProductsAVX2(&products[0], &query[0], len(query), &records[0], stride, &rows[0], len(rows))
		return
	}
	for index, row := range rows {
		if usesNEON() {
			products[index] = float32(computeNibbleProductNEON(&query[0], &records[int(row)*stride], len(query)))
			continue
		}
		var product int32
		for byteIndex, codes := range records[int(row)*stride:][:len(query)/2] {
			component := byteIndex/32*64 + byteIndex%32
			product += int32(codes&15)*int32(query[component]) + int32(codes>>4)*int32(query[component+32])
		}
		products[index] = float32(product)
	}
}
