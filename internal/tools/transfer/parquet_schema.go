package transfer

import (
	"fmt"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// valueType is what an import converts a column to.
type valueType uint8

const (
	typeUnsupported valueType = iota
	typeBoolean
	typeSigned
	typeUnsigned
	typeFloat16
	typeFloat32
	typeFloat64
	typeText
	typeUUID
	typeStruct
	typeList
	typeMap
)

// parquetSchema has the file's own description of each column. parquet.Column.Type omits an annotation that the
// library does not implement, so it cannot distinguish FLOAT16 from two arbitrary bytes.
type parquetSchema map[*parquet.Column]*format.SchemaElement

func readSchema(file *parquet.File) parquetSchema {
	schema, elements := parquetSchema{}, file.Metadata().Schema
	var addColumn func(*parquet.Column)
	addColumn = func(column *parquet.Column) {
		schema[column], elements = &elements[0], elements[1:] // The elements are in depth-first order.
		for _, child := range column.Columns() {
			addColumn(child)
		}
	}
	addColumn(file.Root())
	return schema
}

const jsonTypeName = "JSON in BYTE_ARRAY"

// acceptedTypes lists every type that an import converts, by the name that formatType returns.
var acceptedTypes = map[string]valueType{
	"BOOLEAN": typeBoolean,
	"INT32":   typeSigned, "INT in INT32": typeSigned, "UINT in INT32": typeUnsigned,
	"INT64": typeSigned, "INT in INT64": typeSigned, "UINT in INT64": typeUnsigned,
	"FLOAT16 in FIXED_LEN_BYTE_ARRAY(2)": typeFloat16, "FLOAT": typeFloat32, "DOUBLE": typeFloat64,
	"BYTE_ARRAY": typeText, "STRING in BYTE_ARRAY": typeText, "ENUM in BYTE_ARRAY": typeText, jsonTypeName: typeText,
	"UUID in FIXED_LEN_BYTE_ARRAY(16)": typeUUID,
	"group":                            typeStruct, "LIST in group": typeList, "MAP in group": typeMap,
}

// convertedTypeNames names the annotations of writers that predate logical types.
var convertedTypeNames = map[deprecated.ConvertedType]string{
	deprecated.UTF8: "STRING", deprecated.Enum: "ENUM", deprecated.Json: "JSON", deprecated.Bson: "BSON",
	deprecated.List: "LIST", deprecated.Map: "MAP", deprecated.MapKeyValue: "MAP",
	deprecated.Int8: "INT", deprecated.Int16: "INT", deprecated.Int32: "INT", deprecated.Int64: "INT",
	deprecated.Uint8: "UINT", deprecated.Uint16: "UINT", deprecated.Uint32: "UINT", deprecated.Uint64: "UINT",
	deprecated.Decimal: "DECIMAL", deprecated.Date: "DATE", deprecated.Interval: "INTERVAL",
	deprecated.TimeMillis: "TIME", deprecated.TimeMicros: "TIME", deprecated.TimestampMillis: "TIMESTAMP", deprecated.TimestampMicros: "TIMESTAMP",
}

// formatType returns the annotation, if any, and the physical type of column.
func (s parquetSchema) formatType(column *parquet.Column) string {
	element, physicalName := s[column], "group"
	if element.Type.Valid {
		if physicalName = element.Type.V.String(); element.Type.V == format.FixedLenByteArray {
			physicalName += fmt.Sprintf("(%d)", element.TypeLength.V)
		}
	}
	switch integerType, isInteger := element.LogicalType.Value.(*format.IntType); {
	case isInteger && integerType.IsSigned:
		return "INT in " + physicalName
	case isInteger:
		return "UINT in " + physicalName
	case element.LogicalType.Value != nil:
		return fmt.Sprint(element.LogicalType.Value, " in ", physicalName)
	case element.ConvertedType.Valid:
		return convertedTypeNames[element.ConvertedType.V] + " in " + physicalName
	}
	return physicalName
}

// isBinary reports whether column has one value of bytes per row, without an annotation.
func (s parquetSchema) isBinary(column *parquet.Column) bool {
	name := s.formatType(column)
	return !column.Repeated() && (name == "BYTE_ARRAY" || strings.HasPrefix(name, "FIXED_LEN_BYTE_ARRAY"))
}

func (s parquetSchema) getType(column *parquet.Column) valueType {
	return acceptedTypes[s.formatType(column)]
}

// findElement returns the repeated column and the element of a list or a map, or nil for any other column.
func (s parquetSchema) findElement(column *parquet.Column) (repeated, element *parquet.Column) {
	columnType, children := s.getType(column), column.Columns()
	if (columnType != typeList && columnType != typeMap) || len(children) != 1 || !children[0].Repeated() {
		if column.Repeated() {
			return column, column
		}
		return nil, nil
	}
	repeated = children[0]
	// By the format's compatibility rules, a repeated group with one of these names is itself the element.
	if name := repeated.Name(); columnType == typeList && len(repeated.Columns()) == 1 && name != "array" && name != column.Name()+"_tuple" {
		return repeated, repeated.Columns()[0]
	}
	return repeated, repeated
}

// listContainerLeaves returns the element of a list of scalars, the key and value of a map of scalars, or nil for
// any other column. Polars writes a map as a list of structs with the fields key and value.
func (s parquetSchema) listContainerLeaves(column *parquet.Column) (_ *parquet.Column, leaves []*parquet.Column) {
	repeated, element := s.findElement(column)
	if repeated == nil {
		return nil, nil
	}
	isScalar := func(leaf *parquet.Column) bool { return leaf.Leaf() && leaf.MaxRepetitionLevel() == 1 }
	switch fields := element.Columns(); {
	case isScalar(element):
		return repeated, []*parquet.Column{element}
	case len(fields) == 2 && isScalar(fields[0]) && isScalar(fields[1]) && s.getType(fields[0]) == typeText &&
		(s.getType(column) == typeMap || (fields[0].Name() == "key" && fields[1].Name() == "value")):
		return repeated, fields
	}
	return nil, nil
}
