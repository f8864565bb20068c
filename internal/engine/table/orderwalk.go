package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
)

// The numbers strictly between these have distinct sort keys in postings.
var minExactBits, maxExactBits = filter.ComputeOrderedBits(-1 << 53), filter.ComputeOrderedBits(1 << 53)

// orderedWalk offers the selected rows of one part to a page. Where the part lists rows in the order of the first key,
// it stops at the end of the page.
type orderedWalk struct {
	page      *orderedPage
	s         *scratch
	part      *part
	partIndex uint32
	selection *rowSet
	sortKey   []byte
	tiedRows  []uint32
}

func (w *orderedWalk) offerCandidates(ctx context.Context) error {
	p, first, selectedCount := w.part, &w.page.Keys[0], w.selection.countRows()
	// If the selected rows are spread evenly, a walk passes this many rows.
	walkedCount := min(p.rowCount, w.page.rows.limit*(p.rowCount/max(1, selectedCount)))
	if p.segment != nil && walkedCount+p.rowCount/64 < selectedCount*postingsPerRowMatch {
		if err := w.s.meter.Charge(time.Duration(walkedCount+p.rowCount/64) * stepCost); err != nil {
			return err
		}
		switch {
		case first.Source == OrderByInsertion && p.segment.IsInInsertionOrder():
			return w.readAndOfferRows(ctx, w.iterateByInsertion())
		case first.Source == OrderByLastWrite:
			return w.offerByLastWrite(ctx)
		case first.Source == OrderByMetadata:
			postings, isIndexed, err := p.segment.FetchScalarPostings(ctx, first.MetadataKey)
			if err != nil {
				return err
			}
			if isIndexed {
				return w.offerIndexedRows(ctx, postings)
			}
		}
	}
	return w.scanAndOfferRows(ctx, w.selection)
}

// scanAndOfferRows offers all of rows.
func (w *orderedWalk) scanAndOfferRows(ctx context.Context, rows *rowSet) error {
	if err := w.part.fetchColumnsForScan(ctx, rows.countRows(), w.page.getColumns()); err != nil {
		return err
	}
	if w.page.Keys[0].IsDescending && (w.part.memtable != nil || w.part.segment.file == nil) {
		rows.convertToBitmap(w.s)
		return w.readAndOfferRows(ctx, iterateBits(rows.bitmap, rows.rowCount-1, -1))
	}
	return w.readAndOfferRows(ctx, rows.iterateRows())
}

func (w *orderedWalk) readAndOfferRows(ctx context.Context, rows iter.Seq[uint32]) error {
	return w.part.scanRows(ctx, &w.s.reader, rows, w.page.getColumns(), func(row uint32, stored *storedRow) error {
		if err := w.page.prepareSortKey(stored); err != nil {
			return err
		}
		w.offerRow(w.page.appendFields(w.sortKey[:0], w.part, row, stored), row)
		return w.page.err
	})
}

// offerRow completes the sort key that starts with fields.
func (w *orderedWalk) offerRow(fields []byte, row uint32) bool {
	w.sortKey = binary.BigEndian.AppendUint64(fields, uint64(w.part.getInsertionOffset(row)))
	return w.page.offerRow(w.sortKey, rowLocation{w.partIndex, row})
}

// iterateBits yields the set bits from first on, in the direction step, which is 1 or -1.
func iterateBits(bitmap []uint64, first, step int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for row := first; row >= 0 && row < 64*len(bitmap); row += step {
			if bitmap[row/64] == 0 {
				row = row&^63 + 63*max(step, 0)
			} else if hasBit(bitmap, uint32(row)) && !yield(uint32(row)) {
				return
			}
		}
	}
}

// iterateByInsertion yields the rows of a segment that can be in a page whose first key is OrderByInsertion.
func (w *orderedWalk) iterateByInsertion() iter.Seq[uint32] {
	key, origin, step := &w.page.Keys[0], 0, 1
	if key.IsDescending {
		origin, step = w.part.rowCount-1, -1
	}
	skipCount := sort.Search(w.part.rowCount, func(distance int) bool {
		w.sortKey = key.appendOffset(w.sortKey[:0], w.part.getInsertionOffset(uint32(origin+step*distance)))
		return bytes.Compare(w.sortKey, w.page.After[:min(len(w.sortKey), len(w.page.After))]) >= 0
	})
	w.selection.convertToBitmap(w.s)
	return func(yield func(uint32) bool) {
		remainingCount := w.page.rows.limit + 1 // The first row may be that of After.
		for row := range iterateBits(w.selection.bitmap, origin+step*skipCount, step) {
			if remainingCount--; remainingCount < 0 || !yield(row) {
				return
			}
		}
	}
}

// offerByLastWrite scans the write offsets of a segment, in batches. They mostly ascend, so the first batch excludes most rows.
func (w *orderedWalk) offerByLastWrite(ctx context.Context) error {
	const batchRowCount = 512
	batchCount, buffer := (w.part.rowCount+batchRowCount-1)/batchRowCount, make([]byte, 8*batchRowCount)
	w.selection.convertToBitmap(w.s)
	var rows []uint32
	for batch := range batchCount {
		if w.page.Keys[0].IsDescending {
			batch = batchCount - 1 - batch
		}
		low, high := w.page.getOffsetBounds()
		rows = w.part.segment.AppendRowsWrittenIn(rows[:0], buffer, batch*batchRowCount, min((batch+1)*batchRowCount, w.part.rowCount), low, high)
		rows = slices.DeleteFunc(rows, func(row uint32) bool { return !hasBit(w.selection.bitmap, row) })
		err := w.s.meter.Charge(batchRowCount * stepCost)
		if err == nil && len(rows) > 0 {
			err = w.readAndOfferRows(ctx, slices.Values(rows))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// offerIndexedRows offers the rows of each type of the first key, unless the page excludes that type.
func (w *orderedWalk) offerIndexedRows(ctx context.Context, postings segment.ScalarPostings) error {
	w.selection.convertToBitmap(w.s)
	if postings.Numbers.GetRowCount() > 0 {
		if err := w.offerNumbers(ctx, postings.Numbers); err != nil {
			return err
		}
	}
	if postings.Texts.GetRowCount() > 0 {
		if err := w.offerTexts(ctx, postings.Texts); err != nil {
			return err
		}
	}
	field := []byte{tagNoScalar}
	if w.page.isOutsidePage(field) {
		return w.page.err
	}
	w.selection.intersectBitmap(w.s, w.markPostings(postings.Numbers, postings.Texts), true)
	return w.offerTies(ctx, field, w.selection.iterateRows())
}

func (w *orderedWalk) markPostings(ranges ...segment.PostingRange) []uint64 {
	bitmap := makeBitmap(w.s, w.part.rowCount)
	for _, postings := range ranges {
		if postings.GetRowCount() > 0 {
			w.page.err = cmp.Or(w.page.err, w.s.meter.Charge(time.Duration(postings.GetRowCount())*stepCost))
			postings.MarkRows(bitmap)
		}
	}
	return bitmap
}

// offerTies offers ascending rows of a segment whose first field is field.
func (w *orderedWalk) offerTies(ctx context.Context, field []byte, rows iter.Seq[uint32]) error {
	if len(w.page.Keys) > 1 {
		return cmp.Or(w.offerTiesByLaterKeys(ctx, field, rows), w.page.err)
	}
	for row := range rows {
		if !w.offerRow(append(w.sortKey[:0], field...), row) && w.part.segment.IsInInsertionOrder() {
			break
		}
	}
	return w.page.err
}

// offerTiesByLaterKeys reads few rows. It sorts many with a walk of their own, which can use the postings of the second key.
func (w *orderedWalk) offerTiesByLaterKeys(ctx context.Context, field []byte, rows iter.Seq[uint32]) error {
	if w.page.isOutsidePage(field) {
		return nil
	}
	defer w.s.freeAllocations(w.s.markAllocations())
	ties, maxReadCount := rowSet{rowCount: w.part.rowCount, list: w.tiedRows[:0]}, max(8*w.page.rows.limit, w.part.rowCount/1024)
	for row := range rows {
		if ties.bitmap != nil {
			ties.bitmap[row/64] |= 1 << (row % 64)
		} else if ties.list = append(ties.list, row); len(ties.list) > maxReadCount {
			ties.convertToBitmap(w.s)
		}
	}
	if ties.bitmap == nil {
		w.tiedRows = ties.list
		return w.readAndOfferRows(ctx, slices.Values(ties.list))
	}
	later := orderedWalk{page: w.page.startTiePage(field), s: w.s, part: w.part, partIndex: w.partIndex, selection: &ties}
	err := w.s.meter.Charge(time.Duration(ties.countRows()) * stepCost)
	if key := &later.page.Keys[0]; err == nil && w.part.needsStringOrder(key, &ties) {
		err = w.part.segment.BuildStringOrder(ctx, key.MetadataKey)
	}
	if err == nil {
		err = cmp.Or(later.offerCandidates(ctx), later.page.err)
	}
	for _, row := range later.page.rows.sortValues() {
		if w.sortKey = append(append(w.sortKey[:0], field...), row.sortKey...); err != nil || !w.page.offerRow(w.sortKey, row.location) {
			break
		}
	}
	return err
}

func (w *orderedWalk) offerNumbers(ctx context.Context, numbers segment.PostingRange) error {
	const prefixLength = 1 + 8 // The tag and the ordered bits.
	key := &w.page.Keys[0]
	field := key.applyDirection(append(make([]byte, 0, 2*prefixLength), filter.TagNumber), 0)
	if w.page.isOutsidePage(field) {
		return w.page.err
	}
	if field = field[:prefixLength]; bytes.HasPrefix(w.page.After, field[:1]) {
		copy(field, w.page.After)
	}
	firstBits := binary.BigEndian.Uint64(key.applyDirection(field, 1)[1:])
	for orderedBits, run := range numbers.SkipToSortKey(firstBits, key.IsDescending).IterateRuns(w.selection.bitmap, key.IsDescending) {
		field = key.applyDirection(filter.AppendNumberSortKey(field[:0], orderedBits, 0), 0)
		if w.page.isAfterPage(field[:prefixLength]) {
			break
		}
		var err error
		if rows := run.IterateRows(w.selection.bitmap); minExactBits < orderedBits && orderedBits < maxExactBits {
			err = w.offerTies(ctx, field, rows)
		} else {
			err = w.readAndOfferRows(ctx, rows)
		}
		if err != nil {
			return err
		}
	}
	return w.page.err
}

// offerTexts finds the booleans through their postings. Those of strings are hashed, so it needs a string order or a scan.
func (w *orderedWalk) offerTexts(ctx context.Context, texts segment.PostingRange) error {
	key := &w.page.Keys[0]
	if sorted, isFound := w.part.segment.FindStringOrder(key.MetadataKey); isFound && sorted.GetRowCount() == texts.GetRowCount() {
		return w.offerSortedStrings(ctx, sorted)
	}
	strings := w.selection.cloneRows(w.s)
	strings.intersectBitmap(w.s, w.markPostings(texts), false)
	for _, value := range [...]record.Value{record.AppendBoolValue(nil, key.IsDescending), record.AppendBoolValue(nil, !key.IsDescending)} {
		booleans := strings.cloneRows(w.s)
		if err := w.part.applyFilter(ctx, w.s, &booleans, filter.NewEquals(key.MetadataKey, value)); err != nil {
			return err
		}
		if field := key.appendScalar(nil, value); !w.page.isOutsidePage(field) {
			if err := w.offerTies(ctx, field, booleans.iterateRows()); err != nil {
				return err
			}
		}
		booleans.convertToBitmap(w.s)
		strings.intersectBitmap(w.s, booleans.bitmap, true)
	}
	if w.page.isOutsidePage(key.applyDirection([]byte{filter.TagString}, 0)) {
		return w.page.err
	}
	if sorted, isFound := w.part.segment.FindStringOrder(key.MetadataKey); isFound {
		return w.offerSortedStrings(ctx, sorted)
	}
	return w.scanAndOfferRows(ctx, &strings)
}

func (w *orderedWalk) offerSortedStrings(ctx context.Context, strings segment.PostingRange) error {
	key := &w.page.Keys[0]
	if len(w.page.After) > 0 {
		lower, upper, err := strings.SplitByValue(ctx, key.MetadataKey, func(value record.Value) bool {
			return w.page.isBeforePage(key.appendScalar(nil, value)) == key.IsDescending
		})
		if err != nil {
			return err
		}
		if strings = upper; key.IsDescending {
			strings = lower
		}
	}
	for _, run := range strings.IterateRuns(w.selection.bitmap, key.IsDescending) {
		value, err := run.ReadFirstValue(ctx, key.MetadataKey)
		field := key.appendScalar(nil, value)
		if err != nil || w.page.isAfterPage(field) {
			return cmp.Or(err, w.page.err)
		}
		if err := w.offerTies(ctx, field, run.IterateRows(w.selection.bitmap)); err != nil {
			return err
		}
	}
	return nil
}
