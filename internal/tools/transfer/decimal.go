package transfer

import (
	"bytes"
	"fmt"
	"math/big"
	"strconv"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// maxDecimalDigits bounds the arithmetic on one value. It exceeds the 76 digits of Arrow's widest decimal.
const maxDecimalDigits = 100

// appendDecimalCell appends an integer, or else the float64 that prints as the same number.
func appendDecimalCell(destination, cell []byte) ([]byte, error) {
	if integer, err := strconv.ParseInt(string(cell), 10, 64); err == nil {
		return strconv.AppendInt(destination, integer, 10), nil
	}
	appended, err := appendFloatCell(destination, cell)
	if err != nil || string(cell) == "NaN" {
		return appended, err
	}
	if len(cell) <= maxDecimalDigits && !bytes.ContainsAny(cell, "eEpP") {
		exact, isExactValid := new(big.Rat).SetString(string(cell))
		printed, isPrintedValid := new(big.Rat).SetString(string(appended[len(destination):]))
		if isExactValid && isPrintedValid && exact.Cmp(printed) == 0 {
			return appended, nil
		}
	}
	return destination, fmt.Errorf("the decimal %.40s has more digits than a float64; round it, or convert the column to strings", cell)
}

// createDecimalEncoder returns nil unless leaf has decimals.
func createDecimalEncoder(leaf *parquet.Column) scalarEncoder {
	annotation := leaf.Type().LogicalType()
	if annotation == nil {
		return nil
	}
	decimal, isDecimal := annotation.Value.(*format.DecimalType)
	if !isDecimal || decimal.Scale < 0 || decimal.Scale > maxDecimalDigits {
		return nil
	}
	denominator := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(decimal.Scale)), nil)
	return func(destination []byte, value parquet.Value) ([]byte, error) {
		unscaled := new(big.Int)
		switch kind := value.Kind(); {
		case kind == parquet.Int32:
			unscaled.SetInt64(int64(value.Int32()))
		case kind == parquet.Int64:
			unscaled.SetInt64(value.Int64())
		case kind != parquet.ByteArray && kind != parquet.FixedLenByteArray || len(value.ByteArray()) > maxDecimalDigits:
			return destination, errValueKind
		default:
			// The bytes are big-endian, in two's complement.
			if bitCount := 8 * len(value.ByteArray()); unscaled.SetBytes(value.ByteArray()).BitLen() == bitCount && bitCount > 0 {
				unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(bitCount)))
			}
		}
		return appendDecimalCell(destination, []byte(new(big.Rat).SetFrac(unscaled, denominator).FloatString(int(decimal.Scale))))
	}
}
