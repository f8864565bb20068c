package segment

import (
	"context"
	"encoding/binary"
)

// Column is one field of a record. The values are stored.
type Column uint8

// The columns of an indexed segment.
const (
	ColumnVector Column = iota
	ColumnDocument
	ColumnURI
	ColumnMetadata
	ColumnID
	columnCount
)

// Columns is a set of columns.
type Columns uint8

// AllColumns holds every Column.
const AllColumns Columns = 1<<columnCount - 1

// GetMask returns the set that holds only the column.
func (c Column) GetMask() Columns { return 1 << c }

// HasColumn reports whether column is in the set.
func (c Columns) HasColumn(column Column) bool { return c&column.GetMask() != 0 }

// hasPresenceByte reports whether an empty value of the column differs from an absent one.
func (c Column) hasPresenceByte() bool { return c == ColumnDocument || c == ColumnURI }

// GetValue returns the value of a fetched column, or nil if it is absent. A vector is returned as its
// little-endian bytes. The result aliases the segment.
func (s *Indexed) GetValue(row uint32, column Column) []byte {
	location, _ := s.locateValue(row, column)
	if location.length == 0 {
		return nil
	}
	return column.removePresenceByte(s.file.getBytes(location))
}

// GetUnfetchedValue returns the slice that GetValue would, after FetchValueLocations. Its contents are valid only once the row is fetched.
func (s *Indexed) GetUnfetchedValue(row uint32, column Column) []byte {
	location, _ := s.locateValue(row, column)
	if location.length == 0 {
		return nil
	}
	end := location.position + location.length
	return column.removePresenceByte(s.file.body[location.position:end:end])
}

func (c Column) removePresenceByte(stored []byte) []byte {
	if c.hasPresenceByte() {
		return stored[1:]
	}
	return stored
}

func (s *Indexed) locateVector(row uint32) extent {
	size := 4 * s.directory.dimension
	return extent{s.directory.columns[ColumnVector].values.position + int(row)*size, size}
}

// locateEnds returns the part of the ends section that locateValue reads.
func (s *Indexed) locateEnds(row uint32, column Column) extent {
	sections := &s.directory.columns[column]
	endSize := getEndSize(sections.values.length)
	if row == 0 {
		return extent{sections.ends.position, endSize}
	}
	return extent{sections.ends.position + int(row-1)*endSize, 2 * endSize}
}

func (s *Indexed) locateValue(row uint32, column Column) (location extent, isValid bool) {
	if column == ColumnVector {
		return s.locateVector(row), true
	}
	return s.decodeEnds(row, column, s.file.getBytes(s.locateEnds(row, column)))
}

func (s *Indexed) decodeEnds(row uint32, column Column, ends []byte) (location extent, isValid bool) {
	values := s.directory.columns[column].values
	var start, end uint64
	switch getEndSize(values.length) {
	case 4:
		start, end = uint64(binary.LittleEndian.Uint32(ends)), uint64(binary.LittleEndian.Uint32(ends[len(ends)-4:]))
	case 8:
		start, end = binary.LittleEndian.Uint64(ends), binary.LittleEndian.Uint64(ends[len(ends)-8:])
	}
	if row == 0 {
		start = 0
	}
	if start > end || end > uint64(values.length) {
		return extent{}, false
	}
	return extent{values.position + int(start), int(end - start)}, true
}

func (s *Indexed) newValueError(row uint32, column Column) error {
	return newCorruptionError(&s.file.entry, "value of row=%d lies outside column=%d", row, column)
}

// GetMissingColumns returns those of columns that are not fetched whole.
func (s *Indexed) GetMissingColumns(columns Columns) Columns {
	return columns &^ Columns(s.fetchedColumns.Load())
}

// FetchColumns makes every value of columns readable.
func (s *Indexed) FetchColumns(ctx context.Context, columns Columns) error {
	return s.fetchColumnsAndExtents(ctx, s.GetMissingColumns(columns))
}

func (s *Indexed) fetchColumnsAndExtents(ctx context.Context, columns Columns, extents ...extent) error {
	var plan fetchPlan
	for _, e := range extents {
		plan.addExtent(&s.file, e)
	}
	for column := range columnCount {
		if sections := &s.directory.columns[column]; sections.values.length == 0 {
			columns |= column.GetMask()
		} else if columns.HasColumn(column) {
			plan.addExtent(&s.file, sections.values)
			plan.addExtent(&s.file, sections.ends)
		}
	}
	if err := plan.runPlan(ctx); err != nil {
		return err
	}
	for column := range columnCount {
		if column == ColumnVector || !columns.HasColumn(column) || s.directory.columns[column].values.length == 0 {
			continue
		}
		for row := range uint32(s.directory.countValues(column)) {
			if _, isValid := s.locateValue(row, column); !isValid {
				return s.newValueError(row, column)
			}
		}
	}
	s.fetchedColumns.Or(uint32(columns))
	return nil
}

// RowRequest names values that FetchRows makes readable.
type RowRequest struct {
	Segment *Indexed
	Row     uint32
	Columns Columns
}

// FetchRows makes the requested values readable and resident, in at most two parallel rounds over all segments.
// ColumnID includes the insertion offset.
func FetchRows(ctx context.Context, requests []RowRequest) error {
	var round readRound
	for column := range columnCount {
		for _, request := range requests {
			if s := request.Segment; column != ColumnVector && request.Columns.HasColumn(column) {
				if round.addExtent(&s.file, s.locateEnds(request.Row, column)); column == ColumnID {
					round.addExtent(&s.file, extent{s.directory.insertionOffsets.position + 8*int(request.Row), 8})
				}
			}
		}
	}
	if err := round.finishRound(ctx); err != nil {
		return err
	}
	for column := range columnCount {
		for _, request := range requests {
			if s := request.Segment; request.Columns.HasColumn(column) {
				location, isValid := s.locateValue(request.Row, column)
				if !isValid {
					return s.newValueError(request.Row, column)
				}
				round.addExtent(&s.file, location)
			}
		}
	}
	return round.finishRound(ctx)
}

// readRound is one round of FetchRows.
type readRound struct {
	plan  fetchPlan
	pages pageReader
}

func (r *readRound) addExtent(file *blockFile, e extent) {
	if !r.plan.addExtent(file, e) {
		r.pages.addExtent(file, e)
	}
}

func (r *readRound) finishRound(ctx context.Context) error {
	if len(r.pages.requested)+len(r.plan.ranges) > 0 {
		_ = ctx.Done() // This frees the processor slot of an overload.Meter while the disk is read.
	}
	defer r.pages.waitForPages()
	return r.plan.runPlan(ctx)
}
