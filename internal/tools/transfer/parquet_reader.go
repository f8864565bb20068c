package transfer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/nerola/logvec/internal/gateway/payload"
)

const readRowCount = 64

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
	// index has a name only if it is imported.
	index           rangeIndex
	shadowedIndexes []shadowedIndex
	rowCount        int64
}

// OpenParquet reads the columns of a Parquet file as the fields of JSON Lines.
func OpenParquet(input io.ReaderAt, size int64, options *ImportOptions) (*Source, error) {
	source, err := openParquetPartition(input, size, options, nil)
	if err != nil {
		return nil, err
	}
	return source, source.omittedIndex.checkOmission(source.total, options)
}

// openParquetPartition adds those of partitionFields to each record that the file has no column for.
func openParquetPartition(input io.ReaderAt, size int64, options *ImportOptions, partitionFields []partitionField) (_ *Source, err error) {
	defer recoverDecoderPanic(&err)
	file, err := parquet.OpenFile(input, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(1<<20))
	if err != nil {
		return nil, fmt.Errorf("not a complete Parquet file: %w", err)
	}
	var names []string
	for _, column := range file.Root().Columns() {
		names = append(names, column.Name())
	}
	options = options.matchFieldCase(names)
	schema, pandasColumns := readSchema(file), readPandasColumns(file)
	selected := slices.DeleteFunc(slices.Clone(file.Root().Columns()), func(column *parquet.Column) bool {
		return options.ignoresField(column.Name()) || schema.skipsIndexColumn(file, column, pandasColumns[column.Name()].Label, options)
	})
	partitionFields = slices.DeleteFunc(slices.Clone(partitionFields), func(field partitionField) bool { return slices.Contains(names, field.name) })
	for _, field := range partitionFields {
		names = append(names, field.name)
	}
	pandasIndex, omittedIndex := readNamedRangeIndex(file), rangeIndex{}
	indexName := string(pandasIndex.Label)
	if slices.Contains(names, indexName) || options.ignoresField(indexName) {
		pandasIndex.Label = ""
	} else if indexName == "" {
		if pandasIndex.Step != 0 && (pandasIndex.Start != 0 || pandasIndex.Step != 1) {
			options.reportNotice("Skipped an unnamed pandas index of integers. To import it, write the data frame after reset_index().")
		}
	} else if !pandasIndex.hasLength(file.NumRows()) {
		pandasIndex, omittedIndex = rangeIndex{}, pandasIndex
	} else {
		names = append(names, indexName)
	}
	reportAbsentColumns(pandasColumns, names, options)
	embeddingName, metadataName := options.Fields[1], options.Fields[4]
	for index, name := range options.Fields {
		isRequired := index < 2 || slices.Contains(options.NamedFields, name)
		// An empty data frame has no columns.
		if isRequired && !slices.Contains(names, name) && file.NumRows() > 0 {
			return nil, fmt.Errorf("the file has no column %q; set --%s-field to one of %q", name, payload.DefaultLineFields[index], names)
		}
	}
	reader := &parquetReader{input: input, file: file, buffer: make([]parquet.Row, readRowCount), columns: make([][]parquet.Value, len(file.Schema().Columns()))}
	reader.partitionFields, reader.index = partitionFields, pandasIndex
	reader.shadowedIndexes = slices.DeleteFunc(listShadowedIndexes(file), func(index shadowedIndex) bool {
		return options.OtherFields == IgnoreOtherFields || options.ignoresField(index.column.Name())
	})
	for _, column := range selected {
		reader.leaves = append(reader.leaves, listLeaves(column)...)
	}
	reader.encodeRecord = createObjectEncoder(selected, func(column *parquet.Column) valueEncoder {
		switch repeated, leaves := schema.listContainerLeaves(column); {
		case column.Name() == embeddingName && len(leaves) == 1:
			return schema.createVectorEncoder(repeated, leaves[0])
		case column.Name() == embeddingName && schema.isBinary(column):
			return createBinaryVectorEncoder(column)
		case column.Name() == metadataName && schema.getType(column) == typeText && !column.Repeated():
			return createJSONEncoder(column)
		case slices.Contains(options.Fields[:], column.Name()) && column.Leaf() && !column.Repeated():
			return schema.createLeafEncoder(column) // A document of the type JSON stays text.
		case strings.HasPrefix(pandasColumns[column.Name()].Type, "period["):
			return func(destination []byte, _ [][]parquet.Value) ([]byte, error) {
				return destination, errors.New("pandas stores a Period as its ordinal; convert the column to strings or timestamps")
			}
		}
		return schema.createEncoder(column)
	})
	source := &Source{unit: "row", appendLine: reader.appendLine, getPosition: func() int64 { return reader.rowCount }, total: file.NumRows()}
	source.Space, _ = file.Lookup(spaceKey)
	source.hasSpaceColumn, source.omittedIndex, source.fieldNames = slices.Contains(names, spaceKey), omittedIndex, names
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
	for _, index := range r.shadowedIndexes {
		if err := index.checkRow(r.columns); err != nil {
			return destination, err
		}
	}
	line, err := r.encodeRecord(destination, r.columns)
	if err != nil {
		return line, err
	}
	fields := r.partitionFields
	if r.index.Label != "" {
		fields = append(slices.Clip(fields), partitionField{name: string(r.index.Label), value: r.index.formatValue(r.rowCount - 1), isLiteral: true})
	}
	return appendPartitionFields(line, len(line)-len(destination) == len("{}"), fields), nil
}

// readRows replaces pending, possibly with no row. It returns io.EOF only after the last group.
func (r *parquetReader) readRows() error {
	if r.rows == nil {
		groupIndex := r.nextGroupIndex
		if isEnd := groupIndex == len(r.file.RowGroups()); isEnd && r.rowCount < r.file.NumRows() {
			return fmt.Errorf("the file is damaged: its row groups have %d rows, expected %d", r.rowCount, r.file.NumRows())
		} else if isEnd {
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
