package segment

import "github.com/nerola/logvec/internal/model/collection"

// AppendRowsWrittenIn appends the rows from startRow to before endRow whose GetWriteOffset is from low to high.
func (s *Indexed) AppendRowsWrittenIn(rows []uint32, buffer []byte, startRow, endRow int, low, high collection.Offset) []uint32 {
	d := &s.directory
	if high < d.offsets.Start || low >= d.offsets.End {
		return rows
	}
	size, base := d.writeOffsets.elementSize, d.offsets.Start
	if size == 0 {
		base = d.offsets.End - 1
	}
	elements := s.file.readLoaded(buffer, extent{d.writeOffsets.position + size*startRow, size * (endRow - startRow)})
	for row := startRow; row < endRow; row++ {
		offset := base
		for index, element := range elements[(row-startRow)*size:][:size] {
			offset += collection.Offset(element) << (8 * index)
		}
		if low <= offset && offset <= high {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}
