package table

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// A subset of the rows exceeds these limits only if all rows do, so an error does not depend on partitioning.
	maxDistinctValueCount = 1 << 16
	maxDistinctValueBytes = 4 << 20
	// counterEntryBytes estimates the memory of one entry of a valueCounter, without its value.
	counterEntryBytes = 96
	// MaxValueCounterBytes bounds the memory of CountValues and of MergeValueCounts, without their results.
	MaxValueCounterBytes = maxDistinctValueCount*counterEntryBytes + maxDistinctValueBytes
)

// ValueCount is the number of rows that have Value under a metadata key.
type ValueCount struct {
	// Value is a scalar in canonical form, or empty for the rows without a scalar.
	Value    record.Value
	RowCount int
}

// CountValuesRequest asks for the number of selected rows with each value of the metadata key Key.
type CountValuesRequest struct {
	Selector
	Key []byte
}

// valueCounter sums row counts by value.
type valueCounter struct {
	rowCounts  map[string]*int
	valueBytes int
}

func (c *valueCounter) addRows(value record.Value, rowCount int) error {
	if sum := c.rowCounts[string(value)]; sum != nil {
		*sum += rowCount
		return nil
	}
	c.rowCounts[string(value)] = new(rowCount)
	c.valueBytes += len(value)
	if len(c.rowCounts) > maxDistinctValueCount || c.valueBytes > maxDistinctValueBytes {
		return errcode.Errorf(errcode.TooLarge,
			"group_by: the distinct values exceed the limit of %d values or %d bytes; use a more selective filter",
			maxDistinctValueCount, maxDistinctValueBytes)
	}
	return nil
}

func (c *valueCounter) getMemoryBytes() int { return len(c.rowCounts)*counterEntryBytes + c.valueBytes }

// encodeCounts returns each length-prefixed value and its uvarint row count, in unspecified order.
func (c *valueCounter) encodeCounts() []byte {
	encoded := make([]byte, 0, c.valueBytes+8*len(c.rowCounts))
	for value, rowCount := range c.rowCounts {
		encoded = wire.AppendUvarint(wire.AppendString(encoded, value), uint64(*rowCount))
	}
	return encoded
}

// findScalar returns the value of key, or nil if that is missing or not a scalar.
func findScalar(metadata record.PatchedMetadata, key []byte) record.Value {
	if value := metadata.FindValue(key); value.IsScalar() {
		return value
	}
	return nil
}

// CountValues returns an input of MergeValueCounts.
func (g Group) CountValues(ctx context.Context, request *CountValuesRequest) (_ []byte, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := g.acquireVersion(&request.Selector)
	if err != nil {
		return nil, err
	}
	defer g.releaseVersion(v)
	s := acquireScratch()
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, &request.Selector)
	counter, isReserved := valueCounter{rowCounts: map[string]*int{}}, false
	var value record.Value
	addRows := func(scalar record.Value, rowCount int) error {
		if !isReserved && counter.getMemoryBytes()+len(scalar) > overload.SmallAllocationBytes {
			isReserved = true
			if err := overload.GetMeter(ctx).ReserveMemory(MaxValueCounterBytes); err != nil {
				return err
			}
		}
		value = filter.AppendCanonicalValue(value[:0], scalar)
		return counter.addRows(value, rowCount)
	}
	for partIndex := 0; partIndex < len(selections) && err == nil; partIndex++ {
		err = v.parts[partIndex].countValues(ctx, s, &selections[partIndex], request.Key, addRows)
	}
	if err != nil {
		return nil, err
	}
	return counter.encodeCounts(), nil
}

// countValues passes the scalars under key to addRows, and nil for the other rows of selection. It reads the
// metadata of each row, unless the postings of key have far fewer values than selection has rows.
func (p *part) countValues(ctx context.Context, s *scratch, selection *rowSet, key []byte, addRows func(record.Value, int) error) error {
	// Reading the value of a run costs as much as scanning about this many rows.
	const minRowsPerValue = 32
	if selectedCount := selection.countRows(); p.segment != nil && selectedCount*postingsPerRowMatch > p.rowCount {
		postings, isIndexed, err := p.segment.FetchScalarPostings(ctx, key)
		if err != nil {
			return err
		}
		if maxCount := selectedCount / minRowsPerValue; isIndexed && postings.Numbers.HasFewValues(maxCount) && postings.Texts.HasFewValues(maxCount) {
			selection.convertToBitmap(s)
			return countPostedValues(ctx, postings, selection, key, addRows)
		}
	}
	return p.scanRows(ctx, &s.reader, selection.iterateRows(), segment.ColumnMetadata.GetMask(), func(_ uint32, stored *storedRow) error {
		return addRows(findScalar(stored.getMetadata(), key), 1)
	})
}

func countPostedValues(ctx context.Context, postings segment.ScalarPostings, selection *rowSet, key []byte, addRows func(record.Value, int) error) error {
	remainingCount := selection.countRows()
	for _, field := range [...]segment.PostingRange{postings.Numbers, postings.Texts} {
		if err := overload.GetMeter(ctx).Charge(time.Duration(field.GetRowCount()) * stepCost); err != nil {
			return err
		}
		for _, run := range field.IterateRuns(selection.bitmap, false) {
			value, err := run.ReadFirstValue(ctx, key)
			if err != nil {
				return err
			}
			rowCount := run.CountRows(selection.bitmap)
			if err := addRows(value, rowCount); err != nil {
				return err
			}
			remainingCount -= rowCount
		}
	}
	if remainingCount == 0 {
		return nil
	}
	return addRows(nil, remainingCount)
}

// MergeValueCounts sums the results of CountValues for disjoint sets of rows, into the same encoding.
func MergeValueCounts(results [][]byte) ([]byte, error) {
	counter := valueCounter{rowCounts: map[string]*int{}}
	for _, result := range results {
		for reader := wire.NewReader(result); reader.Len() > 0; {
			if err := counter.addRows(reader.ReadBytes(), int(reader.ReadUvarint())); err != nil {
				return nil, err
			}
		}
	}
	return counter.encodeCounts(), nil
}

// SortValueCounts decodes a result of CountValues or MergeValueCounts, by descending row count and then by value.
func SortValueCounts(encoded []byte) (counts []ValueCount) {
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		counts = append(counts, ValueCount{Value: reader.ReadBytes(), RowCount: int(reader.ReadUvarint())})
	}
	slices.SortFunc(counts, func(left, right ValueCount) int {
		return cmp.Or(cmp.Compare(right.RowCount, left.RowCount), filter.CompareScalars(left.Value, right.Value))
	})
	return counts
}
