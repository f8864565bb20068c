package table

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
)

// Selector chooses rows. The zero value selects all current rows.
type Selector struct {
	// IDs is nil for no restriction. Duplicate and missing IDs are allowed.
	IDs    [][]byte
	Filter *filter.Filter
	// AtOffset, if HasOffset, is a batch boundary that the table has reached. The answer reflects exactly
	// the operations before it.
	AtOffset  collection.Offset
	HasOffset bool
	// InsertionOffsets restricts Get and Count to the rows inserted in the range. An End of 0 is no upper bound.
	InsertionOffsets collection.OffsetRange
	// isExpiry says that Filter is a result of filter.EncodeExpiry, and that the selection is at the table's offset.
	isExpiry bool
}

// selectRows returns the selected rows of each part. They may include rows outside InsertionOffsets.
func (v *version) selectRows(ctx context.Context, s *scratch, selector *Selector) ([]rowSet, error) {
	readOffset := v.offset
	if selector.HasOffset {
		readOffset = selector.AtOffset
		if readOffset > v.offset {
			return nil, errcode.Errorf(errcode.Internal, "read_offset=%d is beyond table_offset=%d", readOffset, v.offset)
		}
		if readOffset < v.historyOffset {
			if !v.isAbsentSince(selector.IDs, readOffset) {
				return nil, fmt.Errorf("read_offset=%d, oldest_offset=%d: %w", readOffset, v.historyOffset, ErrOffsetNotRetained)
			}
			readOffset = v.offset // The selection is empty at both offsets.
		}
	}
	if selector.Filter != nil {
		if s.meter = overload.GetMeter(ctx); selector.IDs == nil {
			if err := v.fetchPostings(ctx, selector.Filter); err != nil {
				return nil, err
			}
		}
	}
	for _, id := range selector.IDs {
		s.hashes = append(s.hashes, collection.HashRecordID(id))
	}
	isConcurrent := v.shouldFilterConcurrently(selector)
	for partIndex := range v.parts {
		p := &v.parts[partIndex]
		s.selections = append(s.selections, rowSet{rowCount: p.rowCount})
		selection := &s.selections[partIndex]
		if p.memtable != nil && readOffset < v.offset {
			selection.rowCount = p.memtable.countRowsBefore(readOffset)
		}
		if selector.IDs != nil {
			var hashes collection.HashRange
			if v.partHashes != nil {
				hashes = v.partHashes[partIndex]
			}
			// Each part tests every ID's hash, and looks up those of its range.
			const idCost = 20 * time.Nanosecond
			if err := overload.GetMeter(ctx).Charge(time.Duration(len(selector.IDs)) * idCost); err != nil {
				return nil, err
			}
			p.selectIDs(s, selection, selector.IDs, hashes)
		} else if selector.Filter != nil && selector.InsertionOffsets.End != 0 {
			p.selectInsertionRange(s, selection, selector.InsertionOffsets)
		} else if selector.isExpiry && p.segment != nil {
			if err := p.selectExpiryCandidates(ctx, s, selection, selector.Filter); err != nil {
				return nil, err
			}
		}
		if selector.Filter != nil && !isConcurrent {
			if err := p.applyFilter(ctx, s, selection, selector.Filter); err != nil {
				return nil, err
			}
		}
	}
	if isConcurrent {
		if err := v.applyFilterConcurrently(ctx, s, selector.Filter); err != nil {
			return nil, err
		}
	}
	for partIndex := range v.parts {
		p, selection := &v.parts[partIndex], &s.selections[partIndex]
		if sharers := v.sharers[partIndex]; sharers != nil {
			removeSharedDeadRows(s, selection, sharers, readOffset)
		} else {
			p.removeDeadRows(s, selection, readOffset)
		}
	}
	return s.selections, nil
}

// selectInsertionRange reduces a full selection to a superset of the rows in offsets, so that a filter skips the others.
func (p *part) selectInsertionRange(s *scratch, selection *rowSet, offsets collection.OffsetRange) {
	if p.memtable != nil {
		selection.removeRows(s, func(row uint32) bool {
			offset := p.getInsertionOffset(row)
			return offset < offsets.Start || offset >= offsets.End
		})
		return
	}
	allRows := cursor{part: p, end: selection.rowCount}
	selection.convertToBitmap(s)
	clear(selection.bitmap[:allRows.findPosition(offsets.Start)/64])
	clear(selection.bitmap[(allRows.findPosition(offsets.End)+63)/64:])
}

// selectIDs sets selection to the rows of ids, whose hashes are s.hashes. The part has no live row outside hashes.
func (p *part) selectIDs(s *scratch, selection *rowSet, ids [][]byte, hashes collection.HashRange) {
	list := s.rows.allocateSlice(len(ids))[:0]
	for idIndex, id := range ids {
		if !hashes.ContainsHash(s.hashes[idIndex]) {
			continue
		}
		if row, isFound := p.findRow(s.hashes[idIndex], id, selection.rowCount); isFound {
			list = append(list, row)
		}
	}
	s.rows.usedCount -= len(ids) - len(list) // Otherwise memory grows with the IDs times the parts.
	list = slices.Clip(list)
	slices.Sort(list)
	selection.list = slices.Compact(list)
}

// canDeferDeadRows reports whether a search of selection refines fewer dead rows of the part than a bitmap would cost.
func (p *part) canDeferDeadRows(s *scratch, selection *rowSet, liveCount, laterRemovalCount int) bool {
	const minLiveShare, maxLaterRemovalCount = 0.75, 256
	return s.defersDeadRows && selection.isFull() && p.segment != nil && p.segment.vectors.Index != nil &&
		float64(liveCount) >= minLiveShare*float64(p.rowCount) && laterRemovalCount <= maxLaterRemovalCount
}

// isDeadAt reports whether row was dead at readOffset.
func (p *part) isDeadAt(row uint32, readOffset collection.Offset) bool {
	return p.dead.containsRow(row) && !slices.ContainsFunc(p.getHistoryFrom(readOffset), func(removal rowRemoval) bool { return removal.row == row })
}

// removeSharedDeadRows removes the rows of one segment that were dead at readOffset in all the tables that share it.
func removeSharedDeadRows(s *scratch, selection *rowSet, sharers []*part, readOffset collection.Offset) {
	liveCount, laterRemovalCount := 0, 0
	for _, p := range sharers {
		liveCount, laterRemovalCount = liveCount+p.getLiveCount(), laterRemovalCount+len(p.getHistoryFrom(readOffset))
	}
	if sharers[0].canDeferDeadRows(s, selection, liveCount, laterRemovalCount) {
		selection.isDead = func(row uint32) bool {
			return !slices.ContainsFunc(sharers, func(p *part) bool { return !p.isDeadAt(row, readOffset) })
		}
		return
	}
	if selection.isFull() {
		selection.convertToBitmap(s)
	}
	liveRows := makeBitmap(s, selection.rowCount)
	for _, p := range sharers {
		mark := s.markAllocations()
		own := selection.cloneRows(s)
		p.removeDeadRows(s, &own, readOffset)
		own.markRows(s, liveRows)
		s.freeAllocations(mark)
	}
	selection.intersectBitmap(s, liveRows, false)
}

// removeDeadRows removes the rows that were dead at readOffset.
func (p *part) removeDeadRows(s *scratch, selection *rowSet, readOffset collection.Offset) {
	laterRemovals := p.getHistoryFrom(readOffset)
	if p.dead.rowCount == len(laterRemovals) {
		return
	}
	if p.canDeferDeadRows(s, selection, p.getLiveCount(), len(laterRemovals)) {
		selection.isDead = func(row uint32) bool { return p.isDeadAt(row, readOffset) }
		return
	}
	restoredRows := s.rows.allocateSlice(len(laterRemovals))[:0]
	if selection.list != nil {
		for _, removal := range laterRemovals {
			if _, isSelected := slices.BinarySearch(selection.list, removal.row); isSelected {
				restoredRows = append(restoredRows, removal.row)
			}
		}
		selection.list = p.dead.removeFromList(selection.list)
		if len(restoredRows) > 0 {
			selection.list = append(selection.list, restoredRows...)
			slices.Sort(selection.list)
		}
		return
	}
	selection.convertToBitmap(s)
	for _, removal := range laterRemovals {
		if int(removal.row) < selection.rowCount && hasBit(selection.bitmap, removal.row) {
			restoredRows = append(restoredRows, removal.row)
		}
	}
	p.dead.clearRows(selection.bitmap)
	for _, row := range restoredRows {
		selection.bitmap[row/64] |= 1 << (row % 64)
	}
}
