package segment

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/overload"
)

// Stored postings hash strings. A string order holds the same postings sorted by value, with the rank of the value as its
// sort key. A query node builds one in memory in place of a scan, at 12 bytes per row.
const (
	maxStringOrderCount = 4
	// maxOrderedStringBytes covers times and identifiers. A key with a longer value gets no string order.
	maxOrderedStringBytes = 64
)

// stringOrders holds those of one segment. The zero value is empty.
type stringOrders struct {
	mutex sync.Mutex // guards byKey and its elements
	byKey map[string]*stringOrder
}

type stringOrder struct {
	// field is nil until isDone is closed, and stays nil if the key can have no string order.
	field  *fieldIndex
	isDone chan struct{}
}

// FindStringOrder returns the strings of key in ascending order, or false unless BuildStringOrder has built that.
func (s *Indexed) FindStringOrder(key []byte) (PostingRange, bool) {
	s.stringOrders.mutex.Lock()
	defer s.stringOrders.mutex.Unlock()
	if order := s.stringOrders.byKey[string(key)]; order != nil && order.field != nil {
		return PostingRange{order.field, 0, order.field.rows.getLength()}, true
	}
	return PostingRange{}, false
}

// findOrStartOrder returns nil at maxStringOrderCount. The caller that gets isNew with mayStart must call finishOrder.
func (o *stringOrders) findOrStartOrder(key []byte, mayStart bool) (_ *stringOrder, isNew bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.byKey == nil {
		o.byKey = map[string]*stringOrder{}
	}
	if isNew = o.byKey[string(key)] == nil && len(o.byKey) < maxStringOrderCount; isNew && mayStart {
		o.byKey[string(key)] = &stringOrder{isDone: make(chan struct{})}
	}
	return o.byKey[string(key)], isNew
}

// finishOrder lets a later query try again unless isFinal is set.
func (o *stringOrders) finishOrder(key []byte, field *fieldIndex, isFinal bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if close(o.byKey[string(key)].isDone); isFinal {
		o.byKey[string(key)].field = field
	} else {
		delete(o.byKey, string(key))
	}
}

// LacksStringOrder reports whether BuildStringOrder may have work to do.
func (s *Indexed) LacksStringOrder(key []byte) bool {
	fieldNumber, isFound := s.findField(classText, key)
	_, isBuilt := s.FindStringOrder(key)
	return isFound && !isBuilt && !s.directory.fields[fieldNumber].hasCollisions
}

// BuildStringOrder builds the string order of key if it can have one, or waits for a concurrent call that does.
func (s *Indexed) BuildStringOrder(ctx context.Context, key []byte) error {
	const rowBytes = 48 + maxOrderedStringBytes
	if !s.LacksStringOrder(key) {
		return nil
	}
	// Other calls wait for the builder while they hold memory, so the wait for its own precedes the start.
	request, sizeBytes := overload.GetRequest(ctx), s.directory.rowCount*rowBytes
	order, isNew := s.stringOrders.findOrStartOrder(key, false)
	if isNew {
		if err := request.ReserveMemory(ctx, sizeBytes); err != nil {
			return err
		}
		if order, isNew = s.stringOrders.findOrStartOrder(key, true); !isNew {
			request.ReleaseMemory(sizeBytes)
		}
	}
	if order != nil && !isNew {
		select {
		case <-order.isDone:
		case <-ctx.Done():
		}
	}
	if !isNew {
		return ctx.Err()
	}
	defer request.ReleaseMemory(sizeBytes)
	var sorted *fieldIndex
	isFinal := false
	defer func() { s.stringOrders.finishOrder(key, sorted, isFinal) }()
	fieldNumber, _ := s.findField(classText, key)
	err := request.RunWithoutMemoryWaits(func() error {
		hashed, err := s.fetchField(ctx, fieldNumber)
		if err == nil {
			sorted, err = s.sortStrings(ctx, hashed, key)
		}
		return err
	})
	isFinal = err == nil
	return err
}

// stringRun is the postings of one value in a hashed field.
type stringRun struct {
	start, end, firstRow uint32
	valueLength          uint32
	valuePosition        int
	leadingBytes         uint64
}

// listRuns returns the runs in the order of their first rows.
func (f *fieldIndex) listRuns(rows []uint32) []stringRun {
	runsByRow := make([]stringRun, f.segment.directory.rowCount)
	var run *stringRun
	var runKey uint64
	for start, sortKeys := range f.sortKeys.iterateRanges(0, len(rows)) {
		for index, sortKey := range sortKeys {
			if row := rows[start+index]; run == nil || sortKey != runKey {
				run, runKey = &runsByRow[row], sortKey
				run.start, run.firstRow = uint32(start+index), row
			}
			run.end = uint32(start + index + 1)
		}
	}
	return slices.DeleteFunc(runsByRow, func(run stringRun) bool { return run.end == 0 })
}

// sortRuns sorts by value. It compares the 8 bytes after the common prefix first, which are not a cache miss.
func sortRuns(runs []stringRun, values []byte, meter *overload.Meter) {
	const comparisonCost = 10 * time.Nanosecond
	getValue := func(run stringRun) []byte { return values[run.valuePosition:][:run.valueLength] }
	prefix := getValue(runs[0])
	for _, run := range runs {
		for !bytes.HasPrefix(getValue(run), prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	for index, run := range runs {
		var leadingBytes [8]byte
		copy(leadingBytes[:], getValue(run)[len(prefix):])
		runs[index].leadingBytes = binary.BigEndian.Uint64(leadingBytes[:])
	}
	slices.SortFunc(runs, func(left, right stringRun) int {
		switch {
		case meter.Charge(comparisonCost) != nil:
			return 0 // Equal elements end the sort quickly.
		case left.leadingBytes != right.leadingBytes:
			return cmp.Compare(left.leadingBytes, right.leadingBytes)
		default:
			return bytes.Compare(getValue(left), getValue(right))
		}
	})
}

// sortStrings reads one row per value of hashed. It returns nil if there is no string, or one is too long.
func (s *Indexed) sortStrings(ctx context.Context, hashed *fieldIndex, key []byte) (*fieldIndex, error) {
	const postingCost = 100 * time.Nanosecond
	postingCount, meter := hashed.rows.getLength(), overload.GetMeter(ctx)
	if err := cmp.Or(s.FetchColumns(ctx, ColumnMetadata.GetMask()), meter.Charge(time.Duration(postingCount)*postingCost)); err != nil {
		return nil, err
	}
	hashedRows := hashed.rows.readRange(nil, 0, postingCount)
	runs, isTooLong := hashed.listRuns(hashedRows), false
	var values []byte
	for batch := range slices.Chunk(runs, 4096) {
		rows := make([]uint32, len(batch))
		for index := range batch {
			rows[index] = batch[index].firstRow
		}
		err := s.visitColumn(ctx, rows, ColumnMetadata, func(index int, metadata []byte) {
			_ = meter.Charge(postingCost + time.Duration(len(metadata)))
			value := record.Metadata(metadata).FindValue(key)
			if isTooLong = isTooLong || len(value) > 1+maxOrderedStringBytes; !isTooLong && value.GetType() == record.TypeString {
				batch[index].valuePosition, batch[index].valueLength, values = len(values), uint32(len(value)), append(values, value...)
			}
		})
		if err := cmp.Or(err, meter.GetError()); err != nil || isTooLong {
			return nil, err
		}
	}
	runs = slices.DeleteFunc(runs, func(run stringRun) bool { return run.valueLength == 0 })
	if len(runs) == 0 {
		return nil, nil
	}
	if sortRuns(runs, values, meter); meter.GetError() != nil {
		return nil, meter.GetError()
	}
	rows, ranks := make([]uint32, 0, postingCount), make([]uint64, 0, postingCount)
	for rank, run := range runs {
		for _, row := range hashedRows[run.start:run.end] {
			rows, ranks = append(rows, row), append(ranks, uint64(rank))
		}
	}
	sorted := &fieldIndex{segment: s, isScalar: true, sortKeys: numberArray[uint64]{unverified: ranks}, rows: numberArray[uint32]{unverified: rows}}
	sorted.buildSpans()
	s.fieldMemoryBytes.Add(int64(postingSize*postingCount + sorted.measureSpans()))
	return sorted, nil
}

// ReadFirstValue returns the value of key in the first row of the range.
func (r PostingRange) ReadFirstValue(ctx context.Context, key []byte) (value record.Value, _ error) {
	err := r.field.segment.visitColumn(ctx, []uint32{r.field.rows.readValue(r.start)}, ColumnMetadata, func(_ int, metadata []byte) {
		value = bytes.Clone(record.Metadata(metadata).FindValue(key))
	})
	return value, cmp.Or(err, overload.GetMeter(ctx).Charge(time.Microsecond))
}

// SplitByValue divides a string order of key before its first value for which isAfter is true.
func (r PostingRange) SplitByValue(ctx context.Context, key []byte, isAfter func(record.Value) bool) (before, after PostingRange, err error) {
	position := r.start + sort.Search(r.GetRowCount(), func(index int) bool {
		var value record.Value
		if err == nil {
			value, err = PostingRange{r.field, r.start + index, r.end}.ReadFirstValue(ctx, key)
		}
		return err != nil || isAfter(value)
	})
	return PostingRange{r.field, r.start, position}, PostingRange{r.field, position, r.end}, err
}

// appendStringRange is AppendPostings for a range on strings.
func (s *Indexed) appendStringRange(ctx context.Context, destination []PostingRange, leaf *filter.Filter) (_ []PostingRange, isIndexed bool, _ error) {
	strings, isIndexed := s.FindStringOrder(leaf.Key)
	if !isIndexed {
		return nil, false, nil
	}
	isLowerBound := leaf.Comparison >= filter.Greater
	before, after, err := strings.SplitByValue(ctx, leaf.Key, func(value record.Value) bool { return leaf.MatchValue(value) == isLowerBound })
	if isLowerBound {
		return append(destination, after), err == nil, err
	}
	return append(destination, before), err == nil, err
}
