package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/x448/float16"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

// errValueKind precedes any access to a value, which the library does not check against its kind.
var errValueKind = errors.New("the file is damaged: a value does not have the type of its column")

// valueEncoder appends one field of a row as JSON. columns holds the row's values by leaf column.
type valueEncoder func(destination []byte, columns [][]parquet.Value) ([]byte, error)

// isEmpty reports whether the values of a leaf below repeated stand for a null or an empty container.
func isEmpty(repeated *parquet.Column, values []parquet.Value) bool {
	return values[0].DefinitionLevel() < repeated.MaxDefinitionLevel()
}

// createEncoder writes null for an empty list or map, as pandas and Spark cannot always tell the two apart.
func (s parquetSchema) createEncoder(column *parquet.Column) valueEncoder {
	outer, element := s.findElement(column)
	switch repeated, leaves := s.listContainerLeaves(column); {
	case len(leaves) == 1:
		return s.createContainerEncoder(repeated, leaves, '[', ']')
	case len(leaves) == 2:
		return s.createContainerEncoder(repeated, leaves, '{', '}')
	case outer != nil:
		return s.createNestedListEncoder(outer, element, s.getType(column) == typeMap)
	case s.formatType(column) == jsonTypeName:
		return createJSONEncoder(column)
	case column.Leaf():
		return s.createLeafEncoder(column)
	case s.getType(column) == typeStruct:
		return s.createStructEncoder(column)
	}
	return func(destination []byte, _ [][]parquet.Value) ([]byte, error) {
		return destination, s.newTypeError(column)
	}
}

// createNestedListEncoder writes a list of any elements. A map becomes an object if its keys are strings, and else a list of its pairs.
func (s parquetSchema) createNestedListEncoder(repeated, element *parquet.Column, isMap bool) valueEncoder {
	var encodeElement valueEncoder
	opening, closing := byte('['), byte(']')
	switch pair := element.Columns(); {
	case isMap && len(pair) == 2 && s.getType(pair[0]) == typeText && !pair[0].Repeated():
		encodeKey, encodeValue := s.createLeafEncoder(pair[0]), s.createEncoder(pair[1])
		opening, closing, encodeElement = '{', '}', func(destination []byte, columns [][]parquet.Value) ([]byte, error) {
			destination, err := encodeKey(destination, columns)
			if err != nil {
				return destination, err
			}
			return encodeValue(append(destination, ':'), columns)
		}
	case element != repeated:
		encodeElement = s.createEncoder(element)
	case element.Leaf():
		encodeElement = s.createLeafEncoder(element)
	default:
		encodeElement = s.createStructEncoder(element)
	}
	leaves := listLeaves(repeated)
	return func(destination []byte, columns [][]parquet.Value) (_ []byte, err error) {
		if len(leaves) == 0 || columns[leaves[0].Index()][0].DefinitionLevel() < repeated.MaxDefinitionLevel()-1 {
			return append(destination, "null"...), nil
		} else if isEmpty(repeated, columns[leaves[0].Index()]) {
			return append(destination, opening, closing), nil
		}
		remaining, current := slices.Clone(columns), make([][]parquet.Value, len(columns))
		for separator := opening; len(remaining[leaves[0].Index()]) > 0; separator = ',' {
			for _, leaf := range leaves {
				// An element ends before the next value that repeats this list.
				values, length := remaining[leaf.Index()], 1
				for length < len(values) && values[length].RepetitionLevel() > repeated.MaxRepetitionLevel() {
					length++
				}
				if len(values) == 0 {
					return destination, errors.New("the file is damaged: the fields of a list have different lengths")
				}
				current[leaf.Index()], remaining[leaf.Index()] = values[:length], values[length:]
			}
			if destination, err = encodeElement(append(destination, separator), current); err != nil {
				return destination, err
			}
		}
		return append(destination, closing), nil
	}
}

func (s parquetSchema) createLeafEncoder(column *parquet.Column) valueEncoder {
	encodeScalar := s.createScalarEncoder(column)
	return func(destination []byte, columns [][]parquet.Value) ([]byte, error) {
		return encodeScalar(destination, columns[column.Index()][0])
	}
}

// createStructEncoder writes null for a struct without values. It keeps the empty lists of a sparse vector.
func (s parquetSchema) createStructEncoder(column *parquet.Column) valueEncoder {
	isSparseVector := column.Column("indices") != nil && column.Column("values") != nil
	encodeObject := createObjectEncoder(column.Columns(), func(field *parquet.Column) valueEncoder {
		encode := s.createEncoder(field)
		repeated, leaves := s.listContainerLeaves(field)
		if !isSparseVector || len(leaves) != 1 {
			return encode
		}
		return func(destination []byte, columns [][]parquet.Value) ([]byte, error) {
			if columns[leaves[0].Index()][0].DefinitionLevel() == repeated.MaxDefinitionLevel()-1 {
				return append(destination, "[]"...), nil
			}
			return encode(destination, columns)
		}
	})
	return func(destination []byte, columns [][]parquet.Value) ([]byte, error) {
		appended, err := encodeObject(destination, columns)
		if err == nil && len(appended)-len(destination) == len("{}") {
			return append(destination, "null"...), nil
		}
		return appended, err
	}
}

func (s parquetSchema) newTypeError(column *parquet.Column) error {
	return fmt.Errorf("the Parquet type %s has no equivalent; convert the column to strings or numbers", s.formatType(column))
}

func createObjectEncoder(fields []*parquet.Column, createFieldEncoder func(*parquet.Column) valueEncoder) valueEncoder {
	encoders := make([]valueEncoder, len(fields))
	for index, field := range fields {
		encoders[index] = createFieldEncoder(field)
	}
	return func(destination []byte, columns [][]parquet.Value) (_ []byte, err error) {
		objectStart := len(destination)
		for index, encode := range encoders {
			fieldStart := len(destination)
			destination = append(jsoncodec.AppendString(append(destination, ','), []byte(fields[index].Name())), ':')
			valueStart := len(destination)
			if destination, err = encode(destination, columns); err != nil {
				return destination, fmt.Errorf("%s: %w", fields[index].Name(), err)
			}
			if string(destination[valueStart:]) == "null" {
				destination = destination[:fieldStart]
			}
		}
		if len(destination) == objectStart {
			return append(destination, "{}"...), nil
		}
		destination[objectStart] = '{'
		return append(destination, '}'), nil
	}
}

// createContainerEncoder writes a list from one leaf, or a map from two.
func (s parquetSchema) createContainerEncoder(repeated *parquet.Column, leaves []*parquet.Column, opening, closing byte) valueEncoder {
	var encoders []scalarEncoder
	for _, leaf := range leaves {
		encoders = append(encoders, s.createScalarEncoder(leaf))
	}
	return func(destination []byte, columns [][]parquet.Value) (_ []byte, err error) {
		if isEmpty(repeated, columns[leaves[0].Index()]) {
			return append(destination, "null"...), nil
		}
		separator := opening
		for elementIndex := range columns[leaves[0].Index()] {
			for leafIndex, leaf := range leaves {
				if destination, err = encoders[leafIndex](append(destination, separator), columns[leaf.Index()][elementIndex]); err != nil {
					return destination, err
				}
				separator = ':'
			}
			separator = ','
		}
		return append(destination, closing), nil
	}
}

// createJSONEncoder copies a column of JSON text.
func createJSONEncoder(column *parquet.Column) valueEncoder {
	var decoder jsoncodec.Decoder
	return func(destination []byte, columns [][]parquet.Value) ([]byte, error) {
		value := columns[column.Index()][0]
		if !value.IsNull() && value.Kind() != parquet.ByteArray {
			return destination, errValueKind
		} else if value.IsNull() || len(value.ByteArray()) == 0 {
			return append(destination, "null"...), nil
		}
		decoder.Reset(value.ByteArray())
		destination = append(destination, decoder.SkipValueWithNaN()...)
		if err := decoder.Finish(); err != nil {
			return destination, fmt.Errorf("the string is not JSON: %w", err)
		}
		return destination, nil
	}
}

// createVectorEncoder writes floating-point lists in base64, which costs far less than decimal text.
func (s parquetSchema) createVectorEncoder(repeated, leaf *parquet.Column) valueEncoder {
	readFloat := createFloatReader(s.getType(leaf))
	if readFloat == nil {
		return s.createContainerEncoder(repeated, []*parquet.Column{leaf}, '[', ']')
	}
	var vector []float32
	kind := leaf.Type().Kind()
	return func(destination []byte, columns [][]parquet.Value) ([]byte, error) {
		values := columns[leaf.Index()]
		if isEmpty(repeated, values) {
			return append(destination, "null"...), nil
		}
		vector = vector[:0]
		for index := range values {
			if values[index].IsNull() {
				return destination, fmt.Errorf("element %d is null or NaN", index)
			} else if values[index].Kind() != kind {
				return destination, errValueKind
			}
			number := readFloat(&values[index])
			if vector = append(vector, float32(number)); vector[index]-vector[index] != 0 {
				return destination, fmt.Errorf("element %d is %v, expected a finite float32", index, number)
			}
		}
		return appendTypedVector(destination, vector), nil
	}
}

// createBinaryVectorEncoder reads a column of bytes without an annotation. Old writers store text in such a column too.
func createBinaryVectorEncoder(leaf *parquet.Column) valueEncoder {
	kind := leaf.Type().Kind()
	return func(destination []byte, columns [][]parquet.Value) ([]byte, error) {
		switch value := columns[leaf.Index()][0]; {
		case value.IsNull():
			return append(destination, "null"...), nil
		case value.Kind() != kind:
			return destination, errValueKind
		case isVectorText(value.ByteArray()):
			return jsoncodec.AppendString(destination, value.ByteArray()), nil
		default:
			return appendUntypedVector(destination, value.ByteArray()), nil
		}
	}
}

// isVectorText reports whether data is printable ASCII, and is either in brackets or too long to be that by chance.
func isVectorText(data []byte) bool {
	const minUnbracketedBytes = 32
	return len(data) > 0 && (len(data) >= minUnbracketedBytes || data[0] == '[' && data[len(data)-1] == ']') &&
		!slices.ContainsFunc(data, func(character byte) bool { return character > '~' || character < ' ' && character != '\n' })
}

// createFloatReader returns nil unless leafType is a floating-point type.
func createFloatReader(leafType valueType) func(*parquet.Value) float64 {
	switch leafType {
	case typeFloat32:
		return func(value *parquet.Value) float64 { return float64(value.Float()) }
	case typeFloat64:
		return func(value *parquet.Value) float64 { return value.Double() }
	case typeFloat16:
		return func(value *parquet.Value) float64 {
			return float64(float16.Frombits(binary.LittleEndian.Uint16(value.ByteArray())).Float32())
		}
	default:
		return nil
	}
}

type scalarEncoder func(destination []byte, value parquet.Value) ([]byte, error)

func (s parquetSchema) createScalarEncoder(leaf *parquet.Column) scalarEncoder {
	leafType, kind := s.getType(leaf), leaf.Type().Kind()
	readFloat, encodeTime, encodeDecimal := createFloatReader(leafType), createTimeEncoder(leaf), createDecimalEncoder(leaf)
	return func(destination []byte, value parquet.Value) ([]byte, error) {
		switch {
		case value.IsNull():
			return append(destination, "null"...), nil
		case value.Kind() != kind:
			return destination, errValueKind
		case leafType == typeBoolean:
			return strconv.AppendBool(destination, value.Boolean()), nil
		case leafType == typeUnsigned && kind == parquet.Int32:
			return strconv.AppendUint(destination, uint64(value.Uint32()), 10), nil
		case leafType == typeUnsigned:
			return strconv.AppendUint(destination, value.Uint64(), 10), nil
		case leafType == typeSigned && kind == parquet.Int32:
			return strconv.AppendInt(destination, int64(value.Int32()), 10), nil
		case leafType == typeSigned:
			return strconv.AppendInt(destination, value.Int64(), 10), nil
		case readFloat != nil:
			number := readFloat(&value)
			if math.IsInf(number, 0) {
				return destination, fmt.Errorf("%v is not a finite number", number)
			} else if math.IsNaN(number) {
				return append(destination, "null"...), nil // pandas marks a missing number with NaN.
			}
			return appendShortestFloat(destination, number, kind), nil
		case leafType == typeText && utf8.Valid(value.ByteArray()):
			return jsoncodec.AppendString(destination, value.ByteArray()), nil
		case leafType == typeText:
			return destination, fmt.Errorf("%.40q is not UTF-8", value.ByteArray())
		case encodeTime != nil:
			return encodeTime(destination, value)
		case encodeDecimal != nil:
			return encodeDecimal(destination, value)
		case leafType == typeUUID:
			return strconv.AppendQuote(destination, uuid.UUID(value.ByteArray()).String()), nil
		}
		return destination, s.newTypeError(leaf)
	}
}

// appendShortestFloat appends the shortest decimal that identifies number in its column's precision. Metadata is
// float64, so the exact value of a float32 0.7 would be less than a filter's 0.7.
func appendShortestFloat(destination []byte, number float64, kind parquet.Kind) []byte {
	switch {
	case kind == parquet.Float:
		return jsoncodec.AppendFloat(destination, number, 32)
	case kind != parquet.Double:
		const maxFloat16Digits = 5
		for digitCount := 1; digitCount <= maxFloat16Digits; digitCount++ {
			rounded, _ := strconv.ParseFloat(strconv.FormatFloat(number, 'g', digitCount, 64), 64)
			if float64(float16.Fromfloat32(float32(rounded)).Float32()) == number {
				return jsoncodec.AppendFloat(destination, rounded, 64)
			}
		}
	}
	return jsoncodec.AppendFloat(destination, number, 64)
}
