package vector

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

func TestDerivedCodesMatchThoseOfTheResidual(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 9))
	for _, dimension := range paddedDimensions {
		encoded, derived := make([]byte, GetSignBlockSize(dimension)), make([]byte, GetSignBlockSize(dimension))
		for row := range BlockRowCount {
			residual, nibbles, record := generateValues(random, dimension), make([]byte, dimension/2), make([]byte, dimension/8)
			for index, value := range residual {
				if math.Abs(float64(value)) < 1e-5 { // The signs of the two codes may differ here.
					residual[index] = 0
				}
			}
			norm := ComputeNorm(residual)
			products := EncodeResidual(encoded, row, nibbles, residual, residual, float32(norm))
			DeriveSigns(derived, row, nibbles)
			ratios, twoBitProduct := DeriveSecondBits(record, encoded, row, nibbles), 0.0
			for index, value := range residual {
				firstSign, secondSign := math.Copysign(1, float64(value)), 2*float64(record[index/8]>>(index%8)&1)-1
				if remainder := float64(value)/norm*math.Sqrt(float64(dimension)) - 3*nibbleStep*firstSign; remainder*secondSign < -1e-4 {
					t.Fatalf("dimension=%d component=%d: second_sign=%g for remainder=%g", dimension, index, secondSign, remainder)
				}
				twoBitProduct += float64(value) * (FirstBitLevel*firstSign + SecondBitLevel*secondSign)
			}
			if scale := float64(ComputeTwoBitScale(residual)); !isClose(scale*twoBitProduct/(norm*norm), 1, 1e-3) {
				t.Errorf("dimension=%d: two_bit_scale=%g, expected %g", dimension, scale, norm*norm/twoBitProduct)
			}
			// The margin of a 2-bit estimate is 1.3/sqrt(dimension) of the product of the norms.
			tolerance := 0.6 / math.Sqrt(float64(dimension))
			if !isClose(float64(ratios.Sign*products.SignResidual/products.NibbleResidual), 1, tolerance) ||
				!isClose(float64(ratios.TwoBits/products.NibbleResidual)*twoBitProduct, 1, tolerance) {
				t.Errorf("dimension=%d: ratios=%+v for products=%+v two_bit_product=%g", dimension, ratios, products, twoBitProduct)
			}
		}
		if !bytes.Equal(derived, encoded) {
			t.Errorf("dimension=%d: the derived signs differ from the encoded ones", dimension)
		}
	}
}

func TestSumSelectedCodes(t *testing.T) {
	runWithInstructionSets(func(name string) {
		random := rand.New(rand.NewPCG(1, 10))
		for _, dimension := range paddedDimensions {
			stride, rows := GetSecondBitSize(dimension), []uint32{4, 0, 2}
			codes, records, sums := make([]int8, dimension), make([]byte, 5*stride+1)[1:], make([]float32, len(rows))
			expected := make([]float32, 5)
			for index := range codes {
				codes[index] = int8(random.IntN(255) - 127)
				for row := range expected {
					if row == 0 || random.IntN(2) == 0 {
						records[row*stride+index/8] |= 1 << (index % 8)
						expected[row] += float32(codes[index])
					}
				}
			}
			var query SecondBitQuery
			query.SetCodes(codes)
			query.SumSelectedCodes(sums, records, rows)
			for index, row := range rows {
				if sums[index] != expected[row] {
					t.Errorf("%s dimension=%d row=%d: sum=%g, expected %g", name, dimension, row, sums[index], expected[row])
				}
			}
		}
	})
}

// BenchmarkSecondBitTest lists 3% of the rows of a tile, and tests their second bits in the CPU cache.
func BenchmarkSecondBitTest(b *testing.B) {
	const dimension, rowCount = 384, 2048
	random, masks := rand.New(rand.NewPCG(1, 1)), make([]uint64, 1<<16)
	for index := range masks {
		masks[index] = random.Uint64() & random.Uint64() & random.Uint64() & random.Uint64() & random.Uint64()
	}
	var query SecondBitQuery
	query.SetCodes(make([]int8, dimension))
	records, buffer, sums := make([]byte, rowCount*GetSecondBitSize(dimension)), make([]uint32, rowCount), make([]float32, rowCount)
	b.Run("list", func(b *testing.B) {
		for start := 0; b.Loop(); start = (start + rowCount/64) % len(masks) {
			ListPositions(buffer, masks[start:][:rowCount/64])
		}
	})
	b.Run("sum", func(b *testing.B) {
		for rows := ListPositions(buffer, masks[:rowCount/64]); b.Loop(); {
			query.SumSelectedCodes(sums[:len(rows)], records, rows)
		}
	})
}
