package transfer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// pandasIndexPrefix starts the name of the column in which pandas stores an index that has no name, or a column's.
const pandasIndexPrefix = "__index_level_"

// unnamedIndexField is the field of the first such index, also in CSV.
const unnamedIndexField = pandasIndexPrefix + "0__"

func reportUnnamedIndex(options *ImportOptions, field string, isSkipped bool) {
	if isSkipped {
		options.reportNotice("Skipped an unnamed index of integers. To import it, give it a name, or set --id-field=%s.", field)
	} else {
		options.reportNotice("The unnamed index is read as the field %s.", field)
	}
}

// skipsIndexColumn reports whether column is an index that repeats another column, or is the only index, without a name and of integers.
func (s parquetSchema) skipsIndexColumn(file *parquet.File, column *parquet.Column, label pandasLabel, options *ImportOptions) bool {
	if !strings.HasPrefix(column.Name(), pandasIndexPrefix) || options.isRecordField(column.Name()) {
		return false
	} else if label != "" && string(label) != column.Name() && file.Root().Column(string(label)) != nil {
		return true
	}
	isInteger := s.getType(column) == typeSigned || s.getType(column) == typeUnsigned
	isSkipped := file.NumRows() == 0 || isInteger && column.Name() == unnamedIndexField && file.Root().Column(pandasIndexPrefix+"1__") == nil
	if file.NumRows() > 0 {
		reportUnnamedIndex(options, column.Name(), isSkipped)
	}
	return isSkipped
}

// reportAbsentColumns names the columns of the data frame that fileNames lacks. A writer of partitions moves their values to the path.
func reportAbsentColumns(columns map[string]pandasColumn, fileNames []string, options *ImportOptions) {
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		if name != "" && !slices.Contains(fileNames, name) && !options.ignoresField(name) {
			options.reportNotice("The data frame had the column %.80q, which is not in the file. If it is a partition key, "+
				"import the data set's top directory, with --directory-fields unless the names are KEY=VALUE.", name)
		}
	}
}

// pandasLabel is the name of a column or an index in a data frame. It need not be a string.
type pandasLabel string

func (l *pandasLabel) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, (*string)(l)) != nil {
		*l = pandasLabel(text)
	}
	return nil
}

type pandasColumn struct {
	Label     pandasLabel `json:"name"`
	FieldName string      `json:"field_name"`
	Type      string      `json:"numpy_type"`
}

// readPandasColumns describes the columns of a file from pandas, by their names in the file.
func readPandasColumns(file *parquet.File) map[string]pandasColumn {
	var described struct{ Columns []pandasColumn }
	text, _ := file.Lookup("pandas")
	_ = json.Unmarshal([]byte(text), &described) // Other writers omit the key.
	columns := map[string]pandasColumn{}
	for _, column := range described.Columns {
		columns[column.FieldName] = column
	}
	return columns
}

// rangeIndex is a pandas index of evenly spaced integers, which has no column.
type rangeIndex struct {
	Kind              string
	Label             pandasLabel `json:"name"`
	Start, Stop, Step int64
}

func (i rangeIndex) formatValue(rowIndex int64) string {
	return strconv.FormatInt(i.Start+rowIndex*i.Step, 10)
}

// hasLength reports whether the index describes rowCount rows. Otherwise a tool has filtered or split them.
func (i rangeIndex) hasLength(rowCount int64) bool {
	return i.Step != 0 && i.getLength() == rowCount
}

func (i rangeIndex) getLength() int64 {
	return (i.Stop - i.Start + i.Step - int64(cmp.Compare(i.Step, 0))) / i.Step
}

// checkOmission takes an index whose values cannot be assigned to the rowCount rows of a source. Fewer rows are the result of a
// filter, which has lost the index. Otherwise the data frame was written in chunks or as several files.
func (i rangeIndex) checkOmission(rowCount int64, options *ImportOptions) error {
	const remedy = "write the data frame after reset_index()"
	switch {
	case i.Label == "":
	case i.Step != 0 && i.getLength() > rowCount:
		options.reportNotice("Skipped the pandas index %.80q, which describes more rows than the input has. To import it, %s.", i.Label, remedy)
	default:
		return fmt.Errorf("the pandas index %q spans several files or chunks, which have no column for it; %s, or set --ignore-fields=%s", i.Label, remedy, i.Label)
	}
	return nil
}

// hasValue also accepts an integer in the notation of a float.
func (i rangeIndex) hasValue(text string) bool {
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		number, err := strconv.ParseFloat(text, 64)
		if value = int64(number); err != nil || float64(value) != number {
			return false
		}
	}
	return (value-i.Start)%i.Step == 0 && (i.Start <= value && value < i.Stop || i.Stop < value && value <= i.Start)
}

// readNamedRangeIndex returns the zero value if the file has none.
func readNamedRangeIndex(file *parquet.File) rangeIndex {
	var described struct {
		Indexes []rangeIndex `json:"index_columns"`
	}
	text, _ := file.Lookup("pandas")
	_ = json.Unmarshal([]byte(text), &described) // An index with a column is a string, and is decoded as the zero value.
	for _, index := range described.Indexes {
		if index.Kind == "range" {
			return index
		}
	}
	return rangeIndex{}
}

// shadowedIndex is an index with the name of a column, as after set_index with drop=False. It is omitted, so its values
// must be those of the column.
type shadowedIndex struct {
	column *parquet.Column
	// indexColumn is nil if rangeIndex has the values.
	indexColumn *parquet.Column
	rangeIndex  rangeIndex
}

func listShadowedIndexes(file *parquet.File) (indexes []shadowedIndex) {
	root, described := file.Root(), readPandasColumns(file)
	if index := readNamedRangeIndex(file); index.Label != "" && index.hasLength(file.NumRows()) {
		indexes = append(indexes, shadowedIndex{column: root.Column(string(index.Label)), rangeIndex: index})
	}
	for _, indexColumn := range root.Columns() {
		if label := string(described[indexColumn.Name()].Label); strings.HasPrefix(indexColumn.Name(), pandasIndexPrefix) && label != "" {
			indexes = append(indexes, shadowedIndex{column: root.Column(label), indexColumn: indexColumn})
		}
	}
	return slices.DeleteFunc(indexes, func(index shadowedIndex) bool { return index.column == nil })
}

// checkRow takes the values of each leaf in one row. A tool that reorders the rows keeps their range, so any of its values is accepted.
func (i shadowedIndex) checkRow(values [][]parquet.Value) error {
	formatColumn := func(column *parquet.Column) (texts []string) {
		for _, leaf := range listLeaves(column) {
			for _, value := range values[leaf.Index()] {
				texts = append(texts, value.String())
			}
		}
		return texts
	}
	texts := formatColumn(i.column)
	if i.indexColumn == nil && !i.rangeIndex.hasValue(strings.Join(texts, ",")) || i.indexColumn != nil && !slices.Equal(formatColumn(i.indexColumn), texts) {
		return fmt.Errorf("the pandas index %q differs from the column with that name; rename it, or set --other-fields to ignore", i.column.Name())
	}
	return nil
}
