package table

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
)

// part is a segment or a memtable, and the liveness of its rows in one version.
type part struct {
	// Exactly one of segment and memtable is set.
	segment  *openSegment
	memtable *memtable
	rowCount int
	dead     deadSet
	// history lists, in ascending offset, the dead rows that a read at an earlier offset may still see.
	history []rowRemoval
	// uncheckedDeadBytes is the size of the memtable rows that died since reclaimLargeRows measured the part.
	uncheckedDeadBytes int
}

// rowRemoval records that the operation at offset replaced or deleted row.
type rowRemoval struct {
	offset collection.Offset
	row    uint32
}

func (p *part) getLiveCount() int { return p.rowCount - p.dead.rowCount }

// forkPart returns a copy of a published segment part that can change independently of later versions.
func (p *part) forkPart() part {
	forked := *p
	forked.dead.markShared()
	forked.history = slices.Clip(p.history)
	return forked
}

// selectFileColumns returns those of columns in which the value of row is in a file, so that only a rowReader reads it.
func (p *part) selectFileColumns(row uint32, columns segment.Columns) (fileColumns segment.Columns) {
	if p.memtable == nil {
		if p.segment.file == nil {
			return 0
		}
		return columns
	}
	for columns &= p.memtable.deferredColumns; columns != 0; columns &= columns - 1 {
		column := getFirstColumn(columns)
		if source := p.memtable.findLargeValue(row, column).source; source != nil && source.file != nil {
			fileColumns |= column.GetMask()
		}
	}
	return fileColumns
}

// getValue returns a segment.ValueRequest.Value that is not in a file. Metadata lacks the result of getPatches.
func (p *part) getValue(row uint32, column segment.Column) []byte {
	if p.memtable != nil {
		return p.memtable.getValue(row, column)
	}
	return p.segment.GetValue(row, column)
}

func (p *part) getPatches(row uint32) []record.Metadata {
	if p.memtable == nil {
		return nil
	}
	return p.memtable.getPatches(row)
}

// readID returns the ID of row, which aliases buffer or the part.
func (p *part) readID(buffer []byte, row uint32) []byte {
	if p.memtable != nil {
		return p.memtable.getValue(row, segment.ColumnID)
	}
	return p.segment.ReadID(buffer, row)
}

func (p *part) getInsertionOffset(row uint32) collection.Offset {
	if p.memtable != nil {
		return p.memtable.GetInsertionOffset(row)
	}
	return p.segment.GetInsertionOffset(row)
}

// getWriteOffset returns the offset of the last write of row, or an upper bound for a segment of an earlier release.
func (p *part) getWriteOffset(row uint32) collection.Offset {
	if p.memtable != nil {
		return p.memtable.rows[row].writeOffset
	}
	return p.segment.GetWriteOffset(row)
}

// findRow returns the newest row of id below rowCount, live or dead.
func (p *part) findRow(hash uint64, id []byte, rowCount int) (uint32, bool) {
	if p.memtable != nil {
		return p.memtable.findRow(id, rowCount)
	}
	return p.segment.FindRow(hash, id)
}

// removeRow marks row dead from offset on.
func (p *part) removeRow(row uint32, offset collection.Offset, keepsHistory bool) {
	if !p.dead.addRow(row) {
		return
	}
	if p.memtable != nil {
		p.uncheckedDeadBytes += p.memtable.getRowBytes(row)
	}
	if keepsHistory {
		p.history = append(p.history, rowRemoval{offset, row})
	}
}

// getHistoryFrom returns the removals at or after offset.
func (p *part) getHistoryFrom(offset collection.Offset) []rowRemoval {
	if len(p.history) == 0 || p.history[len(p.history)-1].offset < offset {
		return nil
	}
	return p.history[sort.Search(len(p.history), func(index int) bool { return p.history[index].offset >= offset }):]
}

// removeRowsBefore removes the rows of a memtable that were written before offset, also from history.
func (p *part) removeRowsBefore(offset collection.Offset) {
	endRow := uint32(p.memtable.countRowsBefore(offset))
	for row := range endRow {
		p.dead.addRow(row)
	}
	p.history = slices.DeleteFunc(slices.Clone(p.history), func(removal rowRemoval) bool { return removal.row < endRow })
}

func (p *part) getMemoryBytes() int64 {
	size := int64(int(unsafe.Sizeof(*p)) + p.rowCount/8 + cap(p.history)*int(unsafe.Sizeof(rowRemoval{})))
	if p.memtable != nil {
		return size + p.memtable.getMemoryBytes() + int64(p.memtable.termIndexes.getMemoryBytes())
	}
	size += int64(p.segment.keyColumns.Load().getMemoryBytes() + p.segment.termIndexes.getMemoryBytes() + p.segment.getExpiringRowBytes())
	if p.segment.isShared {
		return size + p.segment.GetMemoryBytes()/2 + p.segment.vectorMemoryBytes
	}
	return size + p.segment.GetMemoryBytes() + p.segment.vectorMemoryBytes
}
