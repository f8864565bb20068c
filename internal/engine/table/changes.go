package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"sort"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// ErrDeletionsNotRetained says that the read needs a table with Config.KeepsDeletions.
var ErrDeletionsNotRetained = errcode.Errorf(errcode.Unavailable, "the table has dropped deletions after the cursor")

// ChangeKey orders changes as bytes: the big-endian offset of the write or the deletion, and the record ID. All
// deletions of one filter have the same offset.
type ChangeKey []byte

// MinChangeKeyBytes is the length of a key without an ID, which precedes every change at its offset.
const MinChangeKeyBytes = 8

// AppendChangeKey appends the key of a change. id may be nil.
func AppendChangeKey(destination ChangeKey, offset collection.Offset, id []byte) ChangeKey {
	return append(binary.BigEndian.AppendUint64(destination, uint64(offset)), id...)
}

// GetOffset returns the offset of the change.
func (k ChangeKey) GetOffset() collection.Offset {
	return collection.Offset(binary.BigEndian.Uint64(k))
}

// GetID returns the record ID.
func (k ChangeKey) GetID() []byte { return k[MinChangeKeyBytes:] }

// Change is the last write of a live row, or a deletion. A later change may have the ID of a deletion.
type Change struct {
	Key        ChangeKey
	IsDeletion bool
}

// deletionLocation stands for the row of a deletion in an orderedPage.
var deletionLocation = rowLocation{partIndex: math.MaxUint32}

// changeScan collects the changes below endOffset in a page whose sort keys are ChangeKeys.
type changeScan struct {
	*orderedPage
	endOffset collection.Offset
	key       ChangeKey
	idBuffer  [segment.IDBufferSize]byte
}

// GetChanges returns the first request.Limit changes after a key, a row for each that is no deletion, and the offset of
// the read. The Selector of request may have only an offset.
func (g Group) GetChanges(
	ctx context.Context, request *GetRequest, after ChangeKey,
) (_ Rows, changes []Change, readOffset collection.Offset, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := g.acquireVersion(&request.Selector)
	if err != nil {
		return nil, nil, 0, err
	}
	defer g.releaseVersion(v)
	s := acquireScratch()
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, &request.Selector)
	scan := changeScan{orderedPage: newOrderedPage(&Order{Keys: []OrderKey{{Source: OrderByLastWrite}}, After: after}, request, overload.GetMeter(ctx))}
	if scan.endOffset, scan.err = v.offset, err; request.HasOffset {
		scan.endOffset = request.AtOffset
	}
	for index := 0; index < len(g) && scan.err == nil; index++ {
		scan.offerDeletions(g[index], v, len(g) > 1)
	}
	for index := 0; index < len(selections) && scan.err == nil; index++ {
		scan.offerLiveRows(s, &v.parts[index], uint32(index), &selections[index])
	}
	if scan.err != nil {
		return nil, nil, 0, scan.err
	}
	for _, row := range scan.rows.sortValues() {
		if changes = append(changes, Change{row.sortKey, row.location == deletionLocation}); row.location != deletionLocation {
			s.locations = append(s.locations, row.location)
		}
	}
	encoded, err := v.encodeLocations(ctx, s, request)
	return encoded, changes, scan.endOffset, err
}

// offerChange returns false if the change follows the page.
func (c *changeScan) offerChange(offset collection.Offset, id []byte, location rowLocation) bool {
	c.key = AppendChangeKey(c.key[:0], offset, id)
	return c.offerRow(c.key, location)
}

// isBeyondPage reports whether no change from offset on can be in the page, or the scan has failed.
func (c *changeScan) isBeyondPage(offset collection.Offset) bool {
	_, high := c.getOffsetBounds()
	return offset > high || offset >= c.endOffset || c.err != nil
}

func (c *changeScan) overlapsSegment(s *openSegment) bool {
	low, _ := c.getOffsetBounds()
	return low < s.entry.Offsets.End && !c.isBeyondPage(s.entry.Offsets.Start)
}

func (c *changeScan) offerLiveRows(s *scratch, p *part, partIndex uint32, selection *rowSet) {
	if p.segment != nil && !c.overlapsSegment(p.segment) {
		return
	}
	selection.convertToBitmap(s)
	offerRow := func(row uint32) {
		if hasBit(selection.bitmap, row) {
			c.offerChange(p.getWriteOffset(row), p.readID(c.idBuffer[:], row), rowLocation{partIndex, row})
		}
	}
	if p.segment != nil {
		c.scanWriteOffsets(p.segment, 0, p.rowCount, &collection.OffsetRange{End: c.endOffset}, offerRow)
		return
	}
	low, _ := c.getOffsetBounds()
	for row := uint32(p.memtable.countRowsBefore(low)); int(row) < selection.rowCount && !c.isBeyondPage(p.getWriteOffset(row)); row++ {
		offerRow(row)
	}
}

// scanWriteOffsets calls visit for the rows or tombstones whose offset is within the page and offsets, which visit may narrow.
func (c *changeScan) scanWriteOffsets(s *openSegment, startRow, endRow int, offsets *collection.OffsetRange, visit func(row uint32)) {
	const batchRowCount = 512
	var rows []uint32
	for buffer := make([]byte, 8*batchRowCount); startRow < endRow && c.err == nil; startRow += batchRowCount {
		low, high := c.getOffsetBounds()
		if low = max(low, offsets.Start); low >= offsets.End || low > high {
			return
		}
		rows = s.AppendRowsWrittenIn(rows[:0], buffer, startRow, min(startRow+batchRowCount, endRow), low, min(high, offsets.End-1))
		for _, row := range rows {
			visit(row)
		}
		c.err = cmp.Or(c.err, c.meter.Charge(batchRowCount*stepCost+time.Duration(len(rows))*idReadCost))
	}
}

// idReadCost estimates the time to read, hash and compare the ID of one change.
const idReadCost = 30 * time.Nanosecond

// offerDeletions offers those of t. v is the version of the read. A union has no deletion log.
func (c *changeScan) offerDeletions(t *Table, v *version, isUnion bool) {
	if isUnion {
		if v, c.err = t.acquireVersion(); c.err != nil {
			return
		}
		defer t.releaseVersion(v)
	}
	low, _ := c.getOffsetBounds()
	switch {
	case c.endOffset < v.historyOffset:
		c.err = ErrOffsetNotRetained
	case v.segmentCount == 0 && low < v.deletionLogOffset:
		c.err = ErrDeletionsNotRetained
	default:
		c.err = c.meter.Charge(time.Duration(len(v.deletionLog)) * time.Nanosecond)
	}
	for index := range v.getSegmentParts() {
		if p := &v.parts[index]; p.segment.entry.TombstoneCount > 0 && c.overlapsSegment(p.segment) {
			c.offerTombstones(p, t.config.Hashes)
		}
	}
	for offset, id := range v.iterateDeletions(low) {
		if c.isBeyondPage(offset) {
			break
		}
		c.offerChange(offset, id, deletionLocation)
	}
}

// offerTombstones relies on their order by ID, so that a page within one large deletion reads few other IDs.
func (c *changeScan) offerTombstones(p *part, hashes collection.HashRange) {
	after, tombstoneCount := ChangeKey(c.After), int(p.segment.entry.TombstoneCount)
	splitRow := p.rowCount + sort.Search(tombstoneCount, func(index int) bool {
		return bytes.Compare(p.readID(c.idBuffer[:], uint32(p.rowCount+index)), after.GetID()) > 0
	})
	offerRange := func(startRow, endRow int, startOffset collection.Offset) {
		offsets := collection.OffsetRange{Start: startOffset, End: c.endOffset}
		c.scanWriteOffsets(p.segment, startRow, endRow, &offsets, func(row uint32) {
			offset, id := p.getWriteOffset(row), p.readID(c.idBuffer[:], row)
			if hashes.ContainsHash(collection.HashRecordID(id)) && !c.offerChange(offset, id, deletionLocation) {
				offsets.End = min(offsets.End, offset)
			}
		})
	}
	offerRange(splitRow, p.rowCount+tombstoneCount, after.GetOffset())
	offerRange(p.rowCount, splitRow, after.GetOffset()+1)
}
