package segment

import (
	"context"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A field is the values of one metadata key that have one fieldClass. Its name is the class byte and
// then the key. Its section holds one posting per value, ordered by sort key and then by row:
//
//	uint64 sort key of each posting
//	uint32 row of each posting
//
// Sort keys are lossy, so a reader confirms a run of equal keys against the metadata column: one row of
// the run, or every row if the writer saw two different values share a key in this field.
type fieldSection struct {
	name          string
	postings      extent
	hasCollisions bool
}

// fieldClass determines the sort key of a value. The values are stored.
type fieldClass uint8

const (
	// classNumber is a scalar number. The sort key is its nearest float64, mapped to preserve order.
	classNumber fieldClass = iota
	// classText is a scalar string or boolean. The sort key is the XXH64 of the record.Value.
	classText
	// classElement is an element of an array. The sort key is the XXH64 of the canonical record.Value.
	classElement
)

const (
	postingSize = 12
	// maxFieldCount and maxFieldKeySize bound the directory. Filters on other keys scan the metadata column.
	maxFieldCount   = 256
	maxFieldKeySize = 512
	// minPostingsRowCount is the row count below which a scan of the metadata column takes tens of microseconds.
	minPostingsRowCount = 1024
	// A query of a partitioned collection pays that for the recent segments of every partition.
	minPartitionPostingsRowCount = 32
)

func classifyScalar(value record.Value) fieldClass {
	if valueType := value.GetType(); valueType == record.TypeInt || valueType == record.TypeFloat {
		return classNumber
	}
	return classText
}

// computeSortKey returns the sort key of a canonical value.
func computeSortKey(class fieldClass, value record.Value) uint64 {
	if class != classNumber {
		return xxhash.Sum64(value)
	}
	number := value.GetFloat()
	if value.GetType() == record.TypeInt {
		number = float64(value.GetInt())
	}
	if number < 0 {
		return ^math.Float64bits(number)
	}
	return math.Float64bits(number) | 1<<63
}

// fieldPostings is a fetched field. The zero value is a field without postings.
type fieldPostings struct {
	sortKeys      []uint64
	rows          []uint32
	hasCollisions bool
}

// findRun returns the bounds of the postings whose sort key is sortKey.
func (p *fieldPostings) findRun(sortKey uint64) (start, end int) {
	start, _ = slices.BinarySearch(p.sortKeys, sortKey)
	// Most runs are short, and doubling their bound stays within the cache lines that were just read.
	maxLength := 8
	for start+maxLength < len(p.sortKeys) && p.sortKeys[start+maxLength] == sortKey {
		maxLength *= 2
	}
	return start, start + sort.Search(min(maxLength, len(p.sortKeys)-start), func(index int) bool { return p.sortKeys[start+index] > sortKey })
}

func (s *Indexed) fetchField(ctx context.Context, class fieldClass, key []byte) (postings fieldPostings, isIndexed bool, err error) {
	var nameBuffer [32]byte
	name := string(append(append(nameBuffer[:0], byte(class)), key...))
	fields := s.directory.fields
	fieldIndex, isFound := sort.Find(len(fields), func(index int) int { return strings.Compare(name, fields[index].name) })
	if !isFound {
		return fieldPostings{}, s.directory.hasAllFields, nil
	}
	field := &fields[fieldIndex]
	data := s.file.getBytes(field.postings)
	rowsPosition := len(data) / postingSize * 8
	postings = fieldPostings{wire.CastFromBytes[uint64](data[:rowsPosition]), wire.CastFromBytes[uint32](data[rowsPosition:]), field.hasCollisions}
	if !s.isFieldFetched[fieldIndex].Load() {
		if err := s.file.fetchExtents(ctx, field.postings); err != nil {
			return fieldPostings{}, false, err
		}
		if len(data) == 0 || len(data)%postingSize != 0 || int(slices.Max(postings.rows)) >= s.directory.rowCount {
			return fieldPostings{}, false, newCorruptionError(&s.file.entry, "malformed postings: field=%q size=%d", field.name, len(data))
		}
		s.isFieldFetched[fieldIndex].Store(true)
	}
	return postings, true, nil
}

// AppendPostings appends lists of rows whose union is exactly the rows that match the metadata leaf,
// disregarding its IsNegated. The lists alias the segment, are unordered and may overlap. isIndexed is
// false if the segment has no postings for the leaf's key.
//
// With allowsSuperset, the lists may also hold rows whose value only has the same sort key as a value of the
// leaf. That saves a random read of the metadata column.
func (s *Indexed) AppendPostings(ctx context.Context, destination [][]uint32, leaf *filter.Filter, allowsSuperset bool) (lists [][]uint32, isIndexed bool, err error) {
	var runBuffer [4][]uint32
	unconfirmedRuns := runBuffer[:0]
	for _, value := range leaf.Values {
		class := classElement
		if leaf.Kind != filter.KindArrayContains {
			class = classifyScalar(value)
		}
		postings, isIndexed, err := s.fetchField(ctx, class, leaf.Key)
		if !isIndexed {
			return nil, false, err
		}
		start, end := postings.findRun(computeSortKey(class, value))
		if postings.hasCollisions {
			unconfirmedRuns = slices.AppendSeq(unconfirmedRuns, slices.Chunk(postings.rows[start:end], 1))
		} else if start < end && allowsSuperset && leaf.Kind != filter.KindRange {
			destination = append(destination, postings.rows[start:end])
		} else if start < end {
			unconfirmedRuns = append(unconfirmedRuns, postings.rows[start:end])
		}
		if leaf.Kind == filter.KindRange {
			if leaf.Comparison == filter.Less || leaf.Comparison == filter.LessOrEqual {
				destination = append(destination, postings.rows[:start])
			} else {
				destination = append(destination, postings.rows[end:])
			}
		}
	}
	lists, err = s.appendConfirmedRuns(ctx, destination, unconfirmedRuns, leaf)
	return lists, err == nil, err
}

// appendConfirmedRuns appends the runs whose first row matches leaf.
func (s *Indexed) appendConfirmedRuns(ctx context.Context, destination, runs [][]uint32, leaf *filter.Filter) ([][]uint32, error) {
	var requestBuffer [4]RowRequest
	requests := requestBuffer[:0]
	for _, run := range runs {
		requests = append(requests, RowRequest{s, run[0], ColumnMetadata.GetMask()})
	}
	if err := FetchRows(ctx, requests); err != nil {
		return nil, err
	}
	for _, run := range runs {
		if leaf.MatchValue(record.Metadata(s.GetValue(run[0], ColumnMetadata)).FindValue(leaf.Key)) != leaf.IsNegated {
			destination = append(destination, run)
		}
	}
	return destination, nil
}
