package table

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"

	"github.com/nerola/logvec/internal/engine/index"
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
//	float64 ranking distance; absent for Get
//	uint8   index.Mark; absent if it is 0
//	7 bytes version, only with IncludeVersion
type Rows []byte

const rowHeaderBytes, rankingDistanceBytes, versionBytes = 4 + 8 + 4, 8, 7

// RowVersion is the offset of a row's last write, plus 1.
type RowVersion uint64

// Row is a decoded row. It aliases its Rows, and fields that were not included are nil.
type Row struct {
	record.Record
	InsertionOffset collection.Offset
	Version         RowVersion
	Distance        float32
	// RankingDistance, if HasRankingDistance is set, is the value from which vector.RoundRankingDistance gave Distance.
	HasRankingDistance bool
	RankingDistance    float64
	Mark               index.Mark
}

// CompareByDistance defines the order of search results: by unrounded distance, and then by insertion.
func CompareByDistance(left, right *Row) int {
	return cmp.Or(compareDistances(left, right), cmp.Compare(left.InsertionOffset, right.InsertionOffset))
}

func compareDistances(left, right *Row) int {
	if left.HasRankingDistance && right.HasRankingDistance {
		return cmp.Compare(left.RankingDistance, right.RankingDistance)
	}
	return cmp.Compare(left.Distance, right.Distance)
}

// AppendRow appends the encoding of row.
func AppendRow(destination Rows, row *Row) Rows { return appendPatchedRow(destination, row, nil) }

// appendPatchedRow is AppendRow for a row whose Metadata is the base of patches.
func appendPatchedRow(destination Rows, row *Row, patches []record.Metadata) Rows {
	startIndex := len(destination)
	destination = wire.AppendUint64(wire.AppendUint32(destination, 0), uint64(row.InsertionOffset))
	destination = record.AppendPatchedRecord(wire.AppendUint32(destination, math.Float32bits(row.Distance)), &row.Record, patches)
	if row.HasRankingDistance {
		destination = wire.AppendUint64(destination, math.Float64bits(row.RankingDistance))
		if row.Mark != 0 {
			destination = append(destination, byte(row.Mark))
		}
	}
	if row.Version != 0 {
		var encoded [8]byte
		destination = append(destination, wire.AppendUint64(encoded[:0], uint64(row.Version))[:versionBytes]...)
	}
	binary.LittleEndian.PutUint32(destination[startIndex:], uint32(len(destination)-startIndex-4))
	return destination
}

// splitFirstRow returns the first row without its length, and the following rows.
func (r Rows) splitFirstRow() (encoded []byte, following Rows) {
	reader := wire.NewReader(r)
	return reader.ReadFixed(int(reader.ReadUint32())), reader.PeekRemaining()
}

// CutFirstRow returns the first row and the following rows.
func (r Rows) CutFirstRow() (first, following Rows) {
	_, following = r.splitFirstRow()
	return r[:len(r)-len(following)], following
}

// decodeFirstRow sets row, and returns the following rows.
func (r Rows) decodeFirstRow(row *Row) Rows {
	encoded, following := r.splitFirstRow()
	reader := wire.NewReader(encoded)
	row.InsertionOffset, row.Distance = collection.Offset(reader.ReadUint64()), math.Float32frombits(reader.ReadUint32())
	row.Record = record.ReadRecord(&reader)
	row.HasRankingDistance, row.RankingDistance = reader.Len() >= rankingDistanceBytes, 0
	if row.HasRankingDistance {
		row.RankingDistance = math.Float64frombits(reader.ReadUint64())
	}
	row.Mark = 0
	if reader.Len()%versionBytes > 0 {
		row.Mark = index.Mark(reader.ReadUint8())
	}
	if row.Version = 0; reader.Len() >= versionBytes {
		var encoded [8]byte
		copy(encoded[:], reader.ReadFixed(versionBytes))
		row.Version = RowVersion(binary.LittleEndian.Uint64(encoded[:]))
	}
	return following
}

// IterateRows yields the rows in order.
func (r Rows) IterateRows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		var row Row
		for remaining := r; len(remaining) > 0; {
			remaining = remaining.decodeFirstRow(&row)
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
		_, r = r.splitFirstRow()
	}
	return rowCount
}

// MergeByDistance returns the resultCount nearest rows of search results. The last one gets index.MarkOmittedTie if
// the next has its distance.
func MergeByDistance(results []Rows, resultCount int) Rows {
	merged := mergeRows(results, 0, resultCount+1, nil, func(left, right *Row) bool { return CompareByDistance(left, right) < 0 })
	fromLast, omitted := Rows(nil), merged
	for rowCount := 0; rowCount < resultCount && len(omitted) > 0; rowCount++ {
		fromLast = omitted
		_, omitted = omitted.splitFirstRow()
	}
	var last, next Row
	fromLast.decodeFirstRow(&last)
	omitted.decodeFirstRow(&next)
	isTied := last.HasRankingDistance && next.HasRankingDistance && last.RankingDistance == next.RankingDistance
	if isTied && last.Mark == 0 {
		last.Mark = index.MarkOmittedTie
		return append(merged[:len(merged)-len(fromLast)], AppendRow(nil, &last)...)
	}
	return merged[:len(merged)-len(omitted)]
}

// MergeByInsertion returns one page of the union of get results. limit may be NoLimit.
func MergeByInsertion(results []Rows, skipCount, limit int) Rows {
	return mergeRows(results, skipCount, limit, nil, func(left, right *Row) bool { return left.InsertionOffset < right.InsertionOffset })
}

// MergeCollections returns the resultCount nearest rows of the search results of at most 256 collections, and the index
// of each row's result. Equal distances are in the order of results.
func MergeCollections(results []Rows, resultCount int) (merged Rows, resultIndexes []byte) {
	merged = mergeRows(results, 0, resultCount, &resultIndexes, func(left, right *Row) bool { return compareDistances(left, right) < 0 })
	return merged, resultIndexes
}

// mergeRows prefers the earlier result at a tie. If resultIndexes is not nil, it appends the index of each row's result.
func mergeRows(results []Rows, skipCount, limit int, resultIndexes *[]byte, isBefore func(left, right *Row) bool) Rows {
	type input struct {
		row                  Row
		remaining, following Rows
		index                int
	}
	inputs := make([]input, len(results))
	for index, result := range results {
		inputs[index].remaining, inputs[index].index = result, index
		inputs[index].following = result.decodeFirstRow(&inputs[index].row)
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
			if limit--; resultIndexes != nil {
				*resultIndexes = append(*resultIndexes, byte(first.index))
			}
		}
		first.remaining = first.following
		first.following = first.remaining.decodeFirstRow(&first.row)
	}
	return merged
}
