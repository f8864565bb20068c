package index

import (
	"bytes"
	"unsafe"

	"github.com/nerola/logvec/internal/engine/vector"
)

// VerifyFunc panics unless used equals the serialized index at position. It is called concurrently.
type VerifyFunc func(position int, used []byte)

// OpenMapped is Open for data that can change, unless verify is nil. The Index copies all but the codes, and passes
// each range of those to verify after it has read the range.
func OpenMapped(data []byte, verify VerifyFunc) (*Index, error) {
	if verify == nil {
		return Open(data)
	}
	copyPrefix := func(length int) []byte {
		prefix := bytes.Clone(data[:min(length, len(data))])
		verify(0, prefix)
		return prefix
	}
	header, err := decodeHeader(copyPrefix(sectionAlignment), len(data))
	if err != nil {
		return nil, err
	}
	tables := copyPrefix(header.getSectionOffsets()[signSection])
	x := mapSections(&header, tables, data)
	x.verify, x.copiedBytes = verify, len(tables)
	if err := x.openLists(); err != nil {
		return nil, err
	}
	if x.HasLists() {
		x.verifyCodes(x.records) // The radii of the lists derive from them.
	}
	return x, nil
}

// hasMappedCodes accepts a nil Index.
func (x *Index) hasMappedCodes() bool { return x != nil && x.verify != nil }

// verifyCodes takes a slice of the serialized index.
func (x *Index) verifyCodes(used []byte) {
	if x.hasMappedCodes() && len(used) > 0 {
		x.verify(int(uintptr(unsafe.Pointer(&used[0]))-uintptr(unsafe.Pointer(&x.data[0]))), used)
	}
}

// verifyRecords verifies the records at the given indexes of records.
func (x *Index) verifyRecords(records []byte, indexes []uint32) {
	if x.hasMappedCodes() {
		recordSize := x.getRecordSize()
		for _, index := range indexes {
			x.verifyCodes(records[int(index)*recordSize:][:recordSize])
		}
	}
}

// verifyPlanes verifies the signs of the rows [firstRow, endRow), which are multiples of 8, in all planes.
func (x *Index) verifyPlanes(firstRow, endRow int) {
	planeSize := vector.GetPlaneSize(x.rowCount)
	for plane := 0; x.hasMappedCodes() && plane < x.paddedDimension; plane++ {
		x.verifyCodes(x.planes[plane*planeSize:][firstRow/8 : endRow/8])
	}
}
