package table

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// Rows is a self-contained encoded result. The enclosing message carries the version. Each row is:
//
//	uint32  length of the rest
//	uint64  insertion offset
//	float32 distance; 0 for Get
//	        the record, as record.AppendRecord writes it
type Rows []byte

const rowHeaderBytes = 4 + 8 + 4

// Row is a decoded row. It aliases its Rows, and fields that were not included are nil.
type Row struct {
	record.Record
	InsertionOffset collection.Offset
	Distance        float32
}

// AppendRow appends the encoding of row.
func AppendRow(destination Rows, row *Row) Rows {
	startIndex := len(destination)
	destination = wire.AppendUint64(wire.AppendUint32(destination, 0), uint64(row.InsertionOffset))
	destination = record.AppendRecord(wire.AppendUint32(destination, math.Float32bits(row.Distance)), &row.Record)
	binary.LittleEndian.PutUint32(destination[startIndex:], uint32(len(destination)-startIndex-4))
	return destination
}

// readRow returns the first row without its record, a reader at that record, and the following rows.
func (r Rows) readRow() (Row, wire.Reader, Rows) {
	reader := wire.NewReader(r)
	rowReader := wire.NewReader(reader.ReadFixed(int(reader.ReadUint32())))
	row := Row{InsertionOffset: collection.Offset(rowReader.ReadUint64()), Distance: math.Float32frombits(rowReader.ReadUint32())}
	return row, rowReader, reader.PeekRemaining()
}

// IterateRows yields the rows in order.
func (r Rows) IterateRows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for remaining := r; len(remaining) > 0; {
			row, recordReader, following := remaining.readRow()
			row.Record, remaining = record.ReadRecord(&recordReader), following
			if !yield(row) {
				return
			}
		}
	}
}

// CountRows returns the number of rows.
func (r Rows) CountRows() int {
	rowCount := 0
	for ; len(r) > 0; rowCount++ {
		_, _, r = r.readRow()
	}
	return rowCount
}

// MergeByDistance returns the resultCount nearest rows of search results.
func MergeByDistance(results []Rows, resultCount int) Rows {
	return mergeRows(results, 0, resultCount, func(left, right *Row) bool { return left.Distance < right.Distance })
}

// MergeByInsertion returns one page of the union of get results. limit may be NoLimit.
func MergeByInsertion(results []Rows, skipCount, limit int) Rows {
	return mergeRows(results, skipCount, limit, func(left, right *Row) bool { return left.InsertionOffset < right.InsertionOffset })
}

func mergeRows(results []Rows, skipCount, limit int, isBefore func(left, right *Row) bool) Rows {
	type input struct {
		row                  Row
		remaining, following Rows
	}
	inputs := make([]input, len(results))
	for index, result := range results {
		inputs[index].remaining = result
		inputs[index].row, _, inputs[index].following = result.readRow()
	}
	var merged Rows
	for limit != 0 {
		var first *input
		for index := range inputs {
			if candidate := &inputs[index]; len(candidate.remaining) > 0 && (first == nil || isBefore(&candidate.row, &first.row)) {
				first = candidate
			}
		}
		if first == nil {
			break
		}
		if skipCount > 0 {
			skipCount--
		} else {
			merged = append(merged, first.remaining[:len(first.remaining)-len(first.following)]...)
			limit--
		}
		first.remaining = first.following
		first.row, _, first.following = first.remaining.readRow()
	}
	return merged
}
