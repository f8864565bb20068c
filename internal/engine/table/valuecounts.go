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
	for fieldKey, value := range metadata.IterateFields() {
		if string(fieldKey) == string(key) && value.GetType() != record.TypeNull && value.GetType() != record.TypeArray {
			return value
		}
	}
	return nil
}

// CountValues reads the metadata of every selected row, and returns an input of MergeValueCounts.
func (g Group) CountValues(ctx context.Context, request *CountValuesRequest) (_ []byte, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	counter, isReserved := valueCounter{rowCounts: map[string]*int{}}, false
	var value record.Value
	err = g.visitMetadata(ctx, &request.Selector, func(metadata record.PatchedMetadata) error {
		if !isReserved && counter.getMemoryBytes() > overload.SmallAllocationBytes {
			isReserved = true
			if err := overload.GetMeter(ctx).ReserveMemory(MaxValueCounterBytes); err != nil {
				return err
			}
		}
		value = filter.AppendCanonicalValue(value[:0], findScalar(metadata, request.Key))
		return counter.addRows(value, 1)
	})
	if err != nil {
		return nil, err
	}
	return counter.encodeCounts(), nil
}

// visitMetadata passes the metadata of each selected row to visit, in unspecified order, and charges for a scan of it.
func (g Group) visitMetadata(ctx context.Context, selector *Selector, visit func(record.PatchedMetadata) error) error {
	const rowCost, byteCost = 100 * time.Nanosecond, time.Nanosecond
	v, err := g.acquireVersion(selector)
	if err != nil {
		return err
	}
	defer g.releaseVersion(v)
	s, meter := acquireScratch(), overload.GetMeter(ctx)
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, selector)
	if err != nil {
		return err
	}
	visitRow := func(_ int, stored *storedRow) error {
		metadata := stored.getMetadata()
		sizeBytes := len(metadata.Base)
		for _, patch := range metadata.Patches {
			sizeBytes += len(patch)
		}
		if err := meter.Charge(rowCost + time.Duration(sizeBytes)*byteCost); err != nil {
			return err
		}
		return visit(metadata)
	}
	columns := segment.ColumnMetadata.GetMask()
	for partIndex := range selections {
		for row := range selections[partIndex].iterateRows() {
			s.locations = append(s.locations, rowLocation{uint32(partIndex), row})
			if len(s.locations) < readBatchRowCount {
				continue
			}
			if err := s.reader.visitRows(ctx, v.parts, s.locations, columns, visitRow); err != nil {
				return err
			}
			s.locations = s.locations[:0]
		}
	}
	return s.reader.visitRows(ctx, v.parts, s.locations, columns, visitRow)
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
