package segment

import (
	"context"
	"math"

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
// Sort keys other than those of numbers below 2^53 are lossy, so a reader confirms a run of equal keys against the metadata column: one row of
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
	// classOverflow is the one field that holds the values of all keys without a field of their own. It answers only
	// equality. It is stored as sectionOverflowPostings, whose parameter is hasCollisions.
	classOverflow
)

const overflowFieldName = string(rune(classOverflow))

// splitFields returns a nil overflow if the segment has no such field.
func (d *directory) splitFields() (named []fieldSection, overflow *fieldSection) {
	if last := len(d.fields) - 1; last >= 0 && d.fields[last].name == overflowFieldName {
		return d.fields[:last], &d.fields[last]
	}
	return d.fields, nil
}

// appendOverflowValue appends the bytes whose XXH64 is the sort key of a value in the field of classOverflow.
func appendOverflowValue(destination []byte, class fieldClass, key []byte, value record.Value) []byte {
	return filter.AppendCanonicalValue(wire.AppendBytes(append(destination, byte(class)), key), value)
}

const (
	postingSize = 12
	// maxFieldCount and maxFieldKeySize bound the directory. Ranges on other keys scan the metadata column.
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
	return filter.ComputeOrderedBits(convertToFloat(value))
}

func convertToFloat(number record.Value) float64 {
	if number.GetType() == record.TypeInt {
		return float64(number.GetInt())
	}
	return number.GetFloat()
}

func classifyOperand(leaf *filter.Filter, value record.Value) fieldClass {
	if leaf.Kind == filter.KindArrayContains {
		return classElement
	}
	return classifyScalar(value)
}

// PostingRange is consecutive postings of one field.
type PostingRange struct {
	field      *fieldIndex
	start, end int
}

// AppendRows appends the rows of the range, in no order.
func (r PostingRange) AppendRows(destination []uint32) []uint32 {
	for _, rows := range r.field.rows.iterateRanges(r.start, r.end) {
		destination = append(destination, rows...)
	}
	return destination
}

// GetRowCount returns the length of GetRows without reading them.
func (r PostingRange) GetRowCount() int { return r.end - r.start }

// IntersectRange reduces r to the rows that other holds too, or returns false if they do not form a range.
func (r *PostingRange) IntersectRange(other PostingRange) bool {
	if r.field != other.field || !r.field.isScalar {
		return false
	}
	r.start = max(r.start, other.start)
	r.end = max(r.start, min(r.end, other.end))
	return true
}

// visitFields calls visit with the field of the first value of each leaf of node, and returns false once visit does.
func (s *Indexed) visitFields(node *filter.Filter, visit func(fieldNumber int) bool) bool {
	if len(node.Values) > 0 && !node.IsStringRange() {
		fieldNumber, isFound := s.findField(classifyOperand(node, node.Values[0]), node.Key)
		return !isFound || visit(fieldNumber)
	}
	for _, child := range node.Children {
		if !s.visitFields(child, visit) {
			return false
		}
	}
	return true
}

// HasFetchedPostings reports whether FetchPostings would read nothing from the Source.
func (s *Indexed) HasFetchedPostings(node *filter.Filter) bool {
	return s.file.source == nil || s.visitFields(node, func(fieldNumber int) bool { return s.fields[fieldNumber].Load() != nil })
}

// FetchPostings fetches ahead what AppendPostings needs for the leaves of node.
func (s *Indexed) FetchPostings(ctx context.Context, node *filter.Filter) (err error) {
	s.visitFields(node, func(fieldNumber int) bool {
		_, err = s.fetchField(ctx, fieldNumber)
		return err == nil
	})
	return err
}

// AppendPostings appends ranges whose union is exactly the rows that match the metadata leaf, disregarding its
// IsNegated. They may overlap. isIndexed is false if the segment has no postings for the leaf's key.
//
// With allowsSuperset, the ranges may also hold rows whose value only has the same sort key as a value of the
// leaf. That saves a random read of the metadata column.
func (s *Indexed) AppendPostings(ctx context.Context, destination []PostingRange, leaf *filter.Filter, allowsSuperset bool) (ranges []PostingRange, isIndexed bool, err error) {
	if leaf.IsStringRange() {
		return s.appendStringRange(ctx, destination, leaf)
	}
	var runBuffer [4]PostingRange
	unconfirmedRuns := runBuffer[:0]
	// Many values of the leaf can have one sort key.
	isRunSplit := map[PostingRange]bool{}
	for _, value := range leaf.Values {
		class := classifyOperand(leaf, value)
		fieldNumber, isFound := s.findField(class, leaf.Key)
		if !isFound && !s.directory.hasAllFields && leaf.Kind != filter.KindRange {
			class, value = classOverflow, appendOverflowValue(nil, class, leaf.Key, value)
			fieldNumber, isFound = s.findField(class, nil)
		}
		if !isFound && !s.directory.hasAllFields {
			return nil, false, nil
		} else if !isFound {
			continue
		}
		field, err := s.fetchField(ctx, fieldNumber)
		if err != nil {
			return nil, false, err
		}
		start, end := field.findRun(computeSortKey(class, value))
		run, isExact := PostingRange{field, start, end}, class == classNumber && math.Abs(convertToFloat(value)) < 1<<53
		if leaf.Kind == filter.KindRange {
			destination = append(destination, run.selectSide(leaf.Comparison, isExact))
		}
		switch {
		case start == end || isExact && leaf.Kind == filter.KindRange:
		case isExact || allowsSuperset && !field.hasCollisions && leaf.Kind != filter.KindRange:
			destination = append(destination, run)
		case isRunSplit[run]:
		case field.hasCollisions:
			isRunSplit[run] = true
			for position := start; position < end; position++ {
				unconfirmedRuns = append(unconfirmedRuns, PostingRange{field, position, position + 1})
			}
		default:
			unconfirmedRuns = append(unconfirmedRuns, run)
		}
	}
	ranges, err = s.appendConfirmedRuns(ctx, destination, unconfirmedRuns, leaf)
	return ranges, err == nil, err
}

// selectSide returns the postings that satisfy comparison with the sort key of the run r. They include r only if isExact.
func (r PostingRange) selectSide(comparison filter.Comparison, isExact bool) PostingRange {
	if isExact && (comparison == filter.LessOrEqual || comparison == filter.GreaterOrEqual) {
		r.start, r.end = r.end, r.start
	}
	if comparison == filter.Less || comparison == filter.LessOrEqual {
		return PostingRange{r.field, 0, r.start}
	}
	return PostingRange{r.field, r.end, r.field.rows.getLength()}
}

// appendConfirmedRuns appends the runs whose first row matches leaf.
func (s *Indexed) appendConfirmedRuns(ctx context.Context, destination, runs []PostingRange, leaf *filter.Filter) ([]PostingRange, error) {
	if len(runs) == 0 {
		return destination, nil
	}
	var rowBuffer [4]uint32
	rows := rowBuffer[:0]
	for _, run := range runs {
		rows = append(rows, run.field.rows.readValue(run.start))
	}
	err := s.visitColumn(ctx, rows, ColumnMetadata, func(index int, metadata []byte) {
		if leaf.MatchValue(record.Metadata(metadata).FindValue(leaf.Key)) != leaf.IsNegated {
			destination = append(destination, runs[index])
		}
	})
	return destination, err
}
