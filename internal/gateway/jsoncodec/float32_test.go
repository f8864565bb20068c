package jsoncodec

import (
	"bytes"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

var floatStride = flag.Uint("float-stride", 997, "distance between the tested float32 bit patterns; 1 is exhaustive")

func TestAppendFloat32MatchesStrconv(t *testing.T) {
	var actual, expected []byte
	checkValue := func(value float32) {
		actual, expected = AppendFloat32(append(actual[:0], '['), value), AppendFloat(append(expected[:0], '['), float64(value), 32)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("bits=%#x: got %s, expected %s", math.Float32bits(value), actual, expected)
		}
	}
	for valueBits := math.Float32bits(0x1p-21); valueBits < math.Float32bits(32); valueBits += uint32(*floatStride) {
		checkValue(math.Float32frombits(valueBits | valueBits<<31))
	}
	// Short decimals end in zeros, and short binary fractions include the ties.
	for numerator := range 10_000 {
		checkValue(float32(numerator) / 1000)
		checkValue(-float32(numerator) / 4096)
	}
	checkValue(math.MaxFloat32)
	checkValue(math.SmallestNonzeroFloat32)
}

func TestAppendVectorMatchesAppendFloat32(t *testing.T) {
	var values []float32
	var actual, expected []byte
	checkValues := func() {
		expected = append(expected[:0], '[')
		for _, value := range values {
			expected = append(AppendFloat32(expected, value), ',')
		}
		expected = append(bytes.TrimSuffix(expected, []byte(",")), ']')
		if actual = AppendVector(slices.Clip(actual[:0]), values); !bytes.Equal(actual, expected) {
			t.Fatalf("got %s, expected %s", actual, expected)
		}
		values = values[:0]
	}
	random := rand.New(rand.NewPCG(1, 1))
	addValue := func(value float32) {
		if values = append(values, value); random.IntN(100) == 0 {
			checkValues()
		}
	}
	checkValues()
	for valueBits := math.Float32bits(0x1p-21); valueBits < math.Float32bits(32); valueBits += uint32(*floatStride) {
		addValue(math.Float32frombits(valueBits | random.Uint32()<<31))
	}
	for numerator := range 10_000 {
		addValue(float32(numerator) / 1000)
		addValue(-float32(numerator) / 4096)
		addValue(math.Float32frombits(random.Uint32N(math.Float32bits(math.MaxFloat32)) | random.Uint32()<<31))
	}
	checkValues()
}

func BenchmarkAppendVector(b *testing.B) {
	values := make([]float32, 256*384)
	for index := range values {
		values[index] = float32(rand.NormFloat64() / 20)
	}
	var text []byte
	b.Run("strconv", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			text = text[:0]
			for _, value := range values[index%256*384:][:384] {
				text = append(AppendFloat(text, float64(value), 32), ',')
			}
		}
	})
	b.Run("integer", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			text = AppendVector(text[:0], values[index%256*384:][:384])
		}
	})
}
