package table

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// OrderSource is the property of a row that an OrderKey compares. The values are transmitted.
type OrderSource uint8

// The sources of an OrderKey.
const (
	OrderByMetadata OrderSource = iota
	OrderByID
	OrderByInsertion
	OrderByLastWrite
)

// OrderKey is one key of an Order.
type OrderKey struct {
	Source OrderSource `cbor:"1,keyasint,omitempty"`
	// MetadataKey is set for OrderByMetadata. Rows without a scalar under it are last in both directions.
	MetadataKey  []byte `cbor:"2,keyasint,omitempty"`
	IsDescending bool   `cbor:"3,keyasint,omitempty"`
}

// Order sorts rows by their sort keys, which compare as bytes: a field for each of Keys, and then the insertion offset.
// A sort key does not depend on the part that holds its row.
type Order struct {
	Keys []OrderKey `cbor:"1,keyasint"`
	// After is empty, or the sort key after which the result starts.
	After []byte `cbor:"2,keyasint,omitempty"`
}

const (
	// tagNoScalar follows the first byte of every scalar's sort key, also an inverted one.
	tagNoScalar = 0xff
	// These bound the rows up to the end of an ordered page, and their sort keys.
	maxOrderedRowCount = 1 << 20
	maxSortKeyBytes    = 128 << 20
	// A sort key has up to two bytes per byte of its values, and is copied once.
	bufferBytesPerValueByte = 4
)

// CheckOrderedSize returns errcode.TooLarge if the rows up to the end of an ordered page exceed a limit.
func CheckOrderedSize(rowCount, sortKeyBytes int) error {
	if rowCount <= maxOrderedRowCount && sortKeyBytes <= maxSortKeyBytes {
		return nil
	}
	return errcode.Errorf(errcode.TooLarge,
		"order_by: the records up to the end of the page exceed the limit of %d records or %d bytes of sort keys; use a cursor and a smaller limit",
		maxOrderedRowCount, maxSortKeyBytes)
}

// applyDirection inverts the field that starts at startIndex if the key is descending.
func (k *OrderKey) applyDirection(sortKey []byte, startIndex int) []byte {
	for index := startIndex; k.IsDescending && index < len(sortKey); index++ {
		sortKey[index] = ^sortKey[index]
	}
	return sortKey
}

// appendScalar appends the field of a scalar, or of nil.
func (k *OrderKey) appendScalar(sortKey []byte, scalar record.Value) []byte {
	if scalar == nil {
		return append(sortKey, tagNoScalar)
	}
	return k.applyDirection(filter.AppendSortKey(sortKey, scalar), len(sortKey))
}

func (k *OrderKey) appendOffset(sortKey []byte, offset collection.Offset) []byte {
	return k.applyDirection(binary.BigEndian.AppendUint64(sortKey, uint64(offset)), len(sortKey))
}

// getColumns returns the columns that appendFields reads.
func (o *Order) getColumns() (columns segment.Columns) {
	for index := range o.Keys {
		switch o.Keys[index].Source {
		case OrderByMetadata:
			columns |= segment.ColumnMetadata.GetMask()
		case OrderByID:
			columns |= segment.ColumnID.GetMask()
		}
	}
	return columns
}

// appendFields appends the sort key of a row without its final insertion offset.
func (o *Order) appendFields(sortKey []byte, p *part, row uint32, stored *storedRow) []byte {
	for index := range o.Keys {
		switch key := &o.Keys[index]; key.Source {
		case OrderByMetadata:
			sortKey = key.appendScalar(sortKey, findScalar(stored.getMetadata(), key.MetadataKey))
		case OrderByID:
			sortKey = key.applyDirection(filter.AppendStringSortKey(sortKey, stored.values[segment.ColumnID]), len(sortKey))
		case OrderByLastWrite:
			sortKey = key.appendOffset(sortKey, p.getWriteOffset(row))
		default:
			sortKey = key.appendOffset(sortKey, p.getInsertionOffset(row))
		}
	}
	return sortKey
}

// GetOrdered is Get in order, which has at least one key. It also returns the sort key of each row.
func (g Group) GetOrdered(ctx context.Context, request *GetRequest, order *Order) (_ Rows, sortKeys [][]byte, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := g.acquireVersion(&request.Selector)
	if err != nil {
		return nil, nil, err
	}
	defer g.releaseVersion(v)
	s := acquireScratch()
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, &request.Selector)
	if err != nil || request.Limit == 0 {
		return nil, nil, err
	}
	if err := v.buildStringOrders(ctx, selections, &order.Keys[0]); err != nil {
		return nil, nil, err
	}
	s.meter = overload.GetMeter(ctx)
	page := newOrderedPage(order, request, s.meter)
	for partIndex := range selections {
		if order.Keys[0].IsDescending { // Times rise with the age of a part, and an early threshold excludes most rows.
			partIndex = len(selections) - 1 - partIndex
		}
		walk := orderedWalk{page: page, s: s, part: &v.parts[partIndex], partIndex: uint32(partIndex), selection: &selections[partIndex]}
		if err := walk.offerCandidates(ctx); err != nil {
			return nil, nil, err
		}
	}
	rows := page.rows.sortValues()
	if err := CheckOrderedSize(len(rows), sumSortKeyBytes(rows)); err != nil {
		return nil, nil, err
	}
	for _, row := range rows[min(request.SkipCount, len(rows)):] {
		s.locations, sortKeys = append(s.locations, row.location), append(sortKeys, row.sortKey)
	}
	encoded, err := v.encodeLocations(ctx, s, request)
	return encoded, sortKeys, err
}

// buildStringOrders prepares the segments in which key would scan many strings.
func (v *version) buildStringOrders(ctx context.Context, selections []rowSet, key *OrderKey) error {
	var segments []*openSegment
	for partIndex, p := range v.getSegmentParts() {
		if p.needsStringOrder(key, &selections[partIndex]) {
			segments = append(segments, p.segment)
		}
	}
	return v.runTasks(ctx, len(segments), func(ctx context.Context, _ *scratch, index int) error {
		return segments[index].BuildStringOrder(ctx, key.MetadataKey)
	})
}

// needsStringOrder reports whether key would scan many strings of a segment.
func (p *part) needsStringOrder(key *OrderKey, selection *rowSet) bool {
	return key.Source == OrderByMetadata && p.segment.LacksStringOrder(key.MetadataKey) && p.shouldBuildStringOrder(selection.countRows())
}

type orderedRow struct {
	sortKey  []byte
	location rowLocation
}

func sumSortKeyBytes(rows []orderedRow) (sizeBytes int) {
	for index := range rows {
		sizeBytes += len(rows[index].sortKey)
	}
	return sizeBytes
}

// orderedPage collects the rows from Order.After to the end of a page.
type orderedPage struct {
	*Order
	rows  topK[orderedRow]
	meter *overload.Meter
	// sortKeyBytes is an upper bound on the sort keys in rows. They are measured when their memory may exceed reservedBytes.
	sortKeyBytes, reservedBytes int
	// bufferBytes covers the longest sort key so far, and its copy.
	bufferBytes int
	err         error
	// tiePage is the last result of startTiePage, or nil.
	tiePage *orderedPage
}

func newOrderedPage(order *Order, request *GetRequest, meter *overload.Meter) *orderedPage {
	page := &orderedPage{Order: order, meter: meter, reservedBytes: overload.SmallAllocationBytes}
	page.rows.compare = func(left, right orderedRow) int { return bytes.Compare(left.sortKey, right.sortKey) }
	if page.rows.limit = maxOrderedRowCount + 1; request.Limit != NoLimit {
		page.rows.limit = min(page.rows.limit, request.SkipCount+request.Limit)
	}
	return page
}

// startTiePage returns an empty page for the later keys of the rows whose first field is field. It reuses the previous
// one, with its reservation.
func (o *orderedPage) startTiePage(field []byte) *orderedPage {
	if o.tiePage == nil {
		o.tiePage = newOrderedPage(&Order{Keys: o.Keys[1:]}, &GetRequest{Limit: o.rows.limit}, o.meter)
	}
	ties := o.tiePage
	ties.After, ties.rows.values, ties.rows.isFull, ties.sortKeyBytes = nil, ties.rows.values[:0], false, 0
	if after, hasPrefix := bytes.CutPrefix(o.After, field); hasPrefix {
		ties.After = after
	}
	return ties
}

// isAfterPage reports whether every sort key that starts with prefix follows the page, or collecting has failed.
func (o *orderedPage) isAfterPage(prefix []byte) bool {
	return o.err != nil || o.rows.isFull && bytes.Compare(prefix, o.rows.getThreshold().sortKey) > 0
}

func (o *orderedPage) isOutsidePage(prefix []byte) bool {
	return o.isAfterPage(prefix) || o.isBeforePage(prefix)
}

// isBeforePage reports whether every sort key that starts with prefix precedes After.
func (o *orderedPage) isBeforePage(prefix []byte) bool {
	return bytes.Compare(prefix, o.After[:min(len(prefix), len(o.After))]) < 0
}

// getOffsetBounds returns the lowest and the highest offset that the page can have, if its first key is an offset.
func (o *orderedPage) getOffsetBounds() (low, high collection.Offset) {
	if high = math.MaxUint64; o.rows.isFull {
		high = collection.Offset(binary.BigEndian.Uint64(o.rows.getThreshold().sortKey))
	}
	if len(o.After) >= 8 {
		low = collection.Offset(binary.BigEndian.Uint64(o.After))
	}
	if o.Keys[0].IsDescending {
		return ^high, ^low
	}
	return low, high
}

// offerRow copies sortKey. It returns false if isAfterPage is true for it.
func (o *orderedPage) offerRow(sortKey []byte, location rowLocation) bool {
	const compareCost, sortCost = 30 * time.Nanosecond, 500 * time.Nanosecond
	if o.isAfterPage(sortKey) {
		return false
	}
	if bytes.Compare(sortKey, o.After) <= 0 {
		o.err = o.meter.Charge(compareCost)
		return true
	}
	o.rows.addValue(orderedRow{bytes.Clone(sortKey), location})
	o.sortKeyBytes += len(sortKey)
	if o.err = o.meter.Charge(sortCost); o.err == nil {
		o.err = o.reserveMemory()
	}
	return true
}

// prepareSortKey precedes Order.appendFields, so that a request holds no long sort key while it waits for memory.
func (o *orderedPage) prepareSortKey(stored *storedRow) error {
	metadataBytes := len(stored.values[segment.ColumnMetadata]) + sumPatchBytes(stored.patches)
	if o.err != nil || bufferBytesPerValueByte*len(o.Keys)*metadataBytes <= overload.SmallAllocationBytes {
		return o.err
	}
	valueBytes := 0
	for index := range o.Keys {
		if key := &o.Keys[index]; key.Source == OrderByMetadata {
			valueBytes += len(findScalar(stored.getMetadata(), key.MetadataKey))
		}
	}
	o.bufferBytes = max(o.bufferBytes, bufferBytesPerValueByte*valueBytes)
	if o.err = o.reserveMemory(); o.err == nil {
		o.err = o.meter.Charge(time.Duration(valueBytes) * time.Nanosecond)
	}
	return o.err
}

func (o *orderedPage) reserveMemory() error {
	const rowBytes = 128
	if o.bufferBytes+o.sortKeyBytes+rowBytes*len(o.rows.values) <= o.reservedBytes {
		return nil
	}
	o.sortKeyBytes = sumSortKeyBytes(o.rows.values)
	// rows holds at most twice the rows of the page.
	err := CheckOrderedSize(0, o.sortKeyBytes/2)
	if neededBytes := o.bufferBytes + 2*(o.sortKeyBytes+rowBytes*len(o.rows.values)); err == nil && neededBytes > o.reservedBytes {
		err, o.reservedBytes = o.meter.ReserveMemory(neededBytes-o.reservedBytes), neededBytes
	}
	return err
}
