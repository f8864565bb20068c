package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/x448/float16"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/gateway/payload"
)

const (
	// pandasIndexPrefix starts the name of the column in which pandas stores an unnamed index.
	pandasIndexPrefix = "__index_level_"
	readRowCount      = 64
)

// errValueKind precedes any access to a value, which the library does not check against its kind.
var errValueKind = errors.New("the file is damaged: a value does not have the type of its column")

// valueEncoder appends one field of a row as JSON. columns holds the row's values by leaf column.
type valueEncoder func(destination []byte, columns [][]parquet.Value) ([]byte, error)

type parquetReader struct {
	input io.ReaderAt
	file  *parquet.File
	// leaves are those of the imported columns.
	leaves         []*parquet.Column
	nextGroupIndex int
	// groupEnd is the value of rowCount at the end of the current group.
	groupEnd int64
	// rows reads the current group. It is nil between two groups.
	rows            parquet.Rows
	buffer          []parquet.Row
	pending         []parquet.Row
	columns         [][]parquet.Value
	encodeRecord    valueEncoder
	partitionFields []partitionField
	rowCount        int64
}

// OpenParquet reads the columns of a Parquet file as the fields of JSON Lines.
func OpenParquet(input io.ReaderAt, size int64, options *ImportOptions) (*Source, error) {
	return openParquetPartition(input, size, options, nil)
}

// openParquetPartition adds those of partitionFields to each record that the file has no column for.
func openParquetPartition(input io.ReaderAt, size int64, options *ImportOptions, partitionFields []partitionField) (_ *Source, err error) {
	defer recoverDecoderPanic(&err)
	file, err := parquet.OpenFile(input, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(1<<20))
	if err != nil {
		return nil, fmt.Errorf("not a complete Parquet file: %w", err)
	}
	var names []string
	var selected []*parquet.Column
	for _, column := range file.Root().Columns() {
		names = append(names, column.Name())
		if slices.Contains(options.Fields[:], column.Name()) || column.Name() == spaceKey || column.Name() == settingsKey ||
			(options.OtherFields != IgnoreOtherFields && !strings.HasPrefix(column.Name(), pandasIndexPrefix)) {
			selected = append(selected, column)
		}
	}
	partitionFields = slices.DeleteFunc(slices.Clone(partitionFields), func(field partitionField) bool { return slices.Contains(names, field.name) })
	for _, field := range partitionFields {
		names = append(names, field.name)
	}
	embeddingName, metadataName := options.Fields[1], options.Fields[4]
	for index, name := range options.Fields {
		isRequired := index < 2 || slices.Contains(options.NamedFields, name)
		// An empty data frame has no columns.
		if isRequired && !slices.Contains(names, name) && file.NumRows() > 0 {
			return nil, fmt.Errorf("the file has no column %q; set --%s-field to one of %q", name, payload.DefaultLineFields[index], names)
		}
	}
	reader := &parquetReader{input: input, file: file, buffer: make([]parquet.Row, readRowCount), columns: make([][]parquet.Value, len(file.Schema().Columns()))}
	reader.partitionFields = partitionFields
	for _, column := range selected {
		reader.leaves = append(reader.leaves, listLeaves(column)...)
	}
	schema := readSchema(file)
	reader.encodeRecord = createObjectEncoder(selected, func(column *parquet.Column) valueEncoder {
		switch repeated, leaves := schema.listContainerLeaves(column); {
		case column.Name() == embeddingName && len(leaves) == 1:
			return schema.createVectorEncoder(repeated, leaves[0])
		case column.Name() == metadataName && schema.getType(column) == typeText && !column.Repeated():
			return createJSONEncoder(column)
		}
		return schema.createEncoder(column)
	})
	source := &Source{unit: "row", appendLine: reader.appendLine, getPosition: func() int64 { return reader.rowCount }, total: file.NumRows()}
	source.Space, _ = file.Lookup(spaceKey)
	source.hasSpaceColumn = slices.Contains(names, spaceKey)
	source.peekCollectionFields()
	if text, exists := file.Lookup(settingsKey); exists && (file.NumRows() == 0 || source.settingsText == settingsReference) {
		source.settingsText = text
	}
	return source, nil
}

// recoverDecoderPanic reports the panics with which the Parquet library meets some malformed files.
func recoverDecoderPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("malformed or unsupported Parquet data: %v", cause)
	}
}

func (r *parquetReader) appendLine(destination []byte) (_ []byte, err error) {
	defer recoverDecoderPanic(&err)
	for len(r.pending) == 0 {
		if err := r.readRows(); err != nil {
			return destination, err
		}
	}
	clear(r.columns)
	r.pending[0].Range(func(index int, values []parquet.Value) bool {
		r.columns[index] = values
		return true
	})
	for _, leaf := range r.leaves {
		if len(r.columns[leaf.Index()]) == 0 {
			return destination, fmt.Errorf("the file is damaged: column %q ends before its row group", strings.Join(leaf.Path(), "."))
		}
	}
	r.pending = r.pending[1:]
	r.rowCount++
	line, err := r.encodeRecord(destination, r.columns)
	if err != nil {
		return line, err
	}
	return appendPartitionFields(line, len(line)-len(destination) == len("{}"), r.partitionFields), nil
}

// readRows replaces pending, possibly with no row. It returns io.EOF only after the last group.
func (r *parquetReader) readRows() error {
	if r.rows == nil {
		groupIndex := r.nextGroupIndex
		if groupIndex == len(r.file.RowGroups()) {
			return io.EOF
		}
		group := r.file.RowGroups()[groupIndex]
		// pyarrow writes a row group without data pages for an empty table, which the library cannot read.
		if r.nextGroupIndex++; group.NumRows() == 0 {
			return nil
		}
		if err := checkDeltaWidths(r.input, &r.file.Metadata().RowGroups[groupIndex], r.leaves); err != nil {
			return err
		}
		r.rows, r.groupEnd = group.Rows(), r.rowCount+group.NumRows()
	}
	// The rows alias the reader, so it is closed only after they were used.
	count, err := r.rows.ReadRows(r.buffer)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case count > 0 || err == nil:
		r.pending = r.buffer[:count]
		return nil
	case r.rowCount != r.groupEnd:
		return fmt.Errorf("the file is damaged: its row group ends at row %d, expected row %d", r.rowCount, r.groupEnd)
	}
	err, r.rows = r.rows.Close(), nil
	return err
}

func listLeaves(column *parquet.Column) (leaves []*parquet.Column) {
	if column.Leaf() {
		return []*parquet.Column{column}
	}
	for _, child := range column.Columns() {
		leaves = append(leaves, listLeaves(child)...)
	}
	return leaves
}

// isEmpty reports whether the values of a leaf below repeated stand for a null or an empty container.
func isEmpty(repeated *parquet.Column, values []parquet.Value) bool {
	return values[0].DefinitionLevel() < repeated.MaxDefinitionLevel()
}

// createEncoder writes null for an empty list or map, as pandas and Spark cannot always tell the two apart.
func (s parquetSchema) createEncoder(column *parquet.Column) valueEncoder {
	err := errors.New("only lists of scalars and maps from strings to scalars are supported")
	switch repeated, leaves := s.listContainerLeaves(column); {
	case len(leaves) == 1:
		return s.createContainerEncoder(repeated, leaves, '[', ']')
	case len(leaves) == 2:
		return s.createContainerEncoder(repeated, leaves, '{', '}')
	case column.Leaf():
		encodeScalar := s.createScalarEncoder(column)
		return func(destination []byte, columns [][]parquet.Value) ([]byte, error) {
			return encodeScalar(destination, columns[column.Index()][0])
		}
	case s.getType(column) == typeStruct && !column.Repeated():
		return createObjectEncoder(column.Columns(), s.createEncoder)
	case s.getType(column) == typeUnsupported:
		err = s.newTypeError(column)
	}
	return func(destination []byte, _ [][]parquet.Value) ([]byte, error) { return destination, err }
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
		destination = append(destination, decoder.SkipValue()...)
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
		return payload.AppendBase64Vector(destination, vector), nil
	}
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
