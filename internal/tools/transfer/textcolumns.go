package transfer

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/gateway/payload"
)

// cellEncoder appends the JSON value of a cell that is not null.
type cellEncoder func(destination, cell []byte) ([]byte, error)

// encodersByType has the values of ImportOptions.ColumnTypes.
var encodersByType = map[string]cellEncoder{
	"string": appendStringCell, "int": appendIntegerCell, "float": appendFloatCell, "bool": appendBooleanCell, "json": appendJSONCell,
}

// textColumn is a column of a format whose values are all text. Its encode is nil if the import skips it.
type textColumn struct {
	name   string
	encode cellEncoder
	// isIndex marks the unnamed first column of CSV, whose encoder skips integers.
	isIndex bool
}

// bindColumns replaces the encoders of the columns whose type the options determine.
func bindColumns(columns []textColumn, options *ImportOptions) error {
	typesByColumn, typesErr := matchColumnTypes(listTextColumnNames(columns), options)
	var names []string
	for index := range columns {
		column := &columns[index]
		if column.name == "" {
			continue
		} else if slices.Contains(names, column.name) {
			return fmt.Errorf("two columns have the name %.80q", column.name)
		}
		names = append(names, column.name)
		switch typeName, hasType := typesByColumn[column.name]; {
		case column.name == options.Fields[4]:
			column.encode = appendJSONCell
		case options.ignoresField(column.name):
			column.encode = nil
		case options.isRecordField(column.name), options.OtherFields == RejectOtherFields && !column.isIndex:
			column.encode = appendStringCell
		case hasType:
			column.encode = encodersByType[typeName]
		}
	}
	for index, name := range options.Fields {
		if (index < 2 || slices.Contains(options.NamedFields, name)) && !slices.Contains(names, name) {
			return fmt.Errorf("no column has the name %q; set --%s-field to one of %.80q",
				name, payload.DefaultLineFields[index], names[:min(len(names), maxListedFieldCount)])
		}
	}
	return typesErr
}

func listTextColumnNames(columns []textColumn) (names []string) {
	for _, column := range columns {
		names = append(names, column.name)
	}
	return names
}

// matchColumnTypes returns options.ColumnTypes with the letter case of names.
func matchColumnTypes(names []string, options *ImportOptions) (map[string]string, error) {
	typesByColumn := map[string]string{}
	for name, typeName := range options.ColumnTypes {
		index := slices.Index(names, name)
		if index < 0 {
			index = slices.IndexFunc(names, func(other string) bool { return strings.EqualFold(name, other) })
		}
		if index < 0 || slices.Contains(options.Fields[:], names[index]) || encodersByType[typeName] == nil {
			return nil, fmt.Errorf("--column-types %s=%s: expected a column that becomes metadata, and string, int, float, bool or json", name, typeName)
		}
		typesByColumn[names[index]] = typeName
	}
	return typesByColumn, nil
}

// openTextColumns returns the Source of the rows of readCells, in which a nil cell is null.
func openTextColumns(lines *lineReader, columns []textColumn, options *ImportOptions, readCells func() ([][]byte, error)) (*Source, error) {
	names := listTextColumnNames(columns)
	if err := bindColumns(columns, options.matchFieldCase(names)); err != nil {
		return nil, err
	}
	source := lines.createSource("row", func(destination []byte) ([]byte, error) {
		cells, err := readCells()
		if err != nil {
			return destination, err
		} else if len(cells) != len(columns) {
			return destination, fmt.Errorf("has %d values, expected %d", len(cells), len(columns))
		}
		line := append(destination, '{')
		for index, column := range columns {
			if cells[index] != nil && column.encode != nil {
				extended, err := column.encode(append(jsoncodec.AppendString(line, []byte(column.name)), ':'), cells[index])
				if err == nil {
					line = append(extended, ',')
				} else if len(cells[index]) > 0 { // A writer that quotes every value has "" for a missing number.
					return destination, fmt.Errorf("%s: %w", cmp.Or(column.name, `""`), err)
				}
			}
		}
		return append(bytes.TrimSuffix(line, []byte(",")), '}'), nil
	})
	source.hasSpaceColumn, source.fieldNames = slices.Contains(names, spaceKey), names
	source.peekCollectionFields()
	return source, nil
}

func appendStringCell(destination, cell []byte) ([]byte, error) {
	if !utf8.Valid(cell) {
		return destination, fmt.Errorf("%.40q is not UTF-8; %s", cell, encodingRemedy)
	}
	return jsoncodec.AppendString(destination, cell), nil
}

// ambiguousCell matches what pandas, DuckDB or PostgreSQL write for a number, a boolean, a list or a structure.
var ambiguousCell = regexp.MustCompile(`(?is)^\s*([-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)?|true|false|t|f|\[.*\]|\{.*\})\s*$`)

func appendUntypedCell(destination, cell []byte) ([]byte, error) {
	if ambiguousCell.Match(cell) {
		return destination, fmt.Errorf("the type of %.40q is ambiguous; set --column-types COLUMN=TYPE to string, int, float, bool or json", cell)
	}
	return appendStringCell(destination, cell)
}

// appendIntegerCell accepts 2.0, which pandas writes for a column of integers with missing values.
func appendIntegerCell(destination, cell []byte) ([]byte, error) {
	number, err := strconv.ParseInt(string(bytes.TrimSuffix(bytes.TrimSpace(cell), []byte(".0"))), 10, 64)
	if err != nil {
		return destination, fmt.Errorf("expected an integer of 64 bits, got %.40q", cell)
	}
	return strconv.AppendInt(destination, number, 10), nil
}

func appendFloatCell(destination, cell []byte) ([]byte, error) {
	switch number, err := strconv.ParseFloat(string(bytes.TrimSpace(cell)), 64); {
	case err != nil || math.IsInf(number, 0):
		return destination, fmt.Errorf("expected a finite number, got %.40q", cell)
	case math.IsNaN(number):
		return append(destination, "null"...), nil
	default:
		return jsoncodec.AppendFloat(destination, number, 64), nil
	}
}

func appendBooleanCell(destination, cell []byte) ([]byte, error) {
	value, err := strconv.ParseBool(string(bytes.TrimSpace(cell)))
	if err != nil {
		return destination, fmt.Errorf("expected true or false, got %.40q", cell)
	}
	return strconv.AppendBool(destination, value), nil
}

func appendJSONCell(destination, cell []byte) ([]byte, error) {
	var decoder jsoncodec.Decoder
	decoder.Reset(cell)
	if decoder.SkipValueWithNaN(); decoder.Finish() != nil {
		return destination, fmt.Errorf("%.40q is not JSON; write the column with json.dumps in pandas, or to_json in DuckDB", cell)
	}
	return append(destination, cell...), nil
}
