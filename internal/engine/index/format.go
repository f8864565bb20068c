package index

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A serialized index is little-endian, and each section starts at a multiple of 64 bytes. It has no
// checksum: the segment that contains it has. P is the dimension padded to a multiple of 64.
//
//	header     the fields of indexHeader, in order
//	center     dimension float32
//	centroids  listCount x P float32, in the code space
//	spreads    listCount float32: see listCentroids
//	listEnds   listCount uint32: the end position of each list, ascending; the last is rowCount
//	rows       rowCount uint32: the row at each position    (absent with one list, where
//	positions  rowCount uint32: the position of each row     position and row are equal)
//	signs      version 1: ceil(rowCount/64) sign blocks (see vector.BlockRowCount): P/8 + 4 bytes per position
//	           version 2, which has one list: P sign planes (see vector.GetPlaneSize)
//	records    per position: P/2 bytes of 4-bit codes, float32 scale, float32 bias
const (
	formatMagic        = 0x5849564c // "LVIX"
	blockFormatVersion = 1
	planeFormatVersion = 2
	sectionAlignment   = 64
	sectionCount       = 8
	signSection        = 6
	// maxDimension keeps a dot product of int8 codes within 32 bits.
	maxDimension = 1 << 17
)

type indexHeader struct {
	Magic, Version, Space, Dimension, RowCount, ListCount uint32
	ProbeRowCounts                                        [len(calibratedCounts)]uint32
	InputScale, RowNorm                                   float64
	// PlaneBounds is zero in version 1.
	PlaneBounds planeBounds
}

// getSectionOffsets returns the start of each section after the header, and then the total size.
func (h *indexHeader) getSectionOffsets() (offsets [sectionCount + 1]int) {
	rowCount, listCount, paddedDimension := int(h.RowCount), int(h.ListCount), vector.PadDimension(int(h.Dimension))
	mapSize := 0
	if listCount > 1 {
		mapSize = 4 * rowCount
	}
	signSize := (rowCount + vector.BlockRowCount - 1) / vector.BlockRowCount * vector.GetSignBlockSize(paddedDimension)
	if h.Version == planeFormatVersion {
		signSize = paddedDimension * vector.GetPlaneSize(rowCount)
	}
	offsets[0] = sectionAlignment
	for index, size := range [...]int{
		4 * int(h.Dimension), 4 * listCount * paddedDimension, 4 * listCount, 4 * listCount, mapSize, mapSize,
		signSize, rowCount * (paddedDimension/2 + recordFactorBytes),
	} {
		offsets[index+1] = offsets[index] + (size+sectionAlignment-1)&^(sectionAlignment-1)
	}
	return offsets
}

// Index is an immutable index that uses its serialized bytes in place.
type Index struct {
	*quantizer
	codeArray
	listCentroids
	data []byte
	// verify and copiedBytes are set by OpenMapped.
	verify      VerifyFunc
	copiedBytes int
	// planes is nil unless it replaces the sign blocks.
	planes              []byte
	planeBounds         planeBounds
	rowCount, listCount int
	// probeRowCounts holds, for each of calibratedCounts, the rows to scan for the calibrated recall.
	probeRowCounts            [len(calibratedCounts)]uint32
	listEnds, rows, positions []uint32
	// listRadii bounds the residual norms of each list. It is +Inf for a list with a row that is too large to encode.
	listRadii []float64
}

// mapIndex returns an Index that aliases the sections of data, whose size matches header.
func mapIndex(header *indexHeader, data []byte) *Index { return mapSections(header, data, data) }

// mapSections is mapIndex that takes the sections before the codes from tables.
func mapSections(header *indexHeader, tables, data []byte) *Index {
	offsets := header.getSectionOffsets()
	getSection := func(index int) []byte {
		if index < signSection {
			return tables[offsets[index]:offsets[index+1]]
		}
		return data[offsets[index]:offsets[index+1]]
	}
	center := wire.CastFromBytes[float32](getSection(0))[:header.Dimension]
	x := &Index{
		data:      data,
		quantizer: newQuantizer(collection.Space(header.Space), header.InputScale, header.RowNorm, center),
		codeArray: codeArray{blocks: getSection(signSection), records: getSection(7)},
		rowCount:  int(header.RowCount), listCount: int(header.ListCount), probeRowCounts: header.ProbeRowCounts,
		listCentroids: listCentroids{centroids: wire.CastFromBytes[float32](getSection(1)), spreads: wire.CastFromBytes[float32](getSection(2))[:header.ListCount]},
		listEnds:      wire.CastFromBytes[uint32](getSection(3))[:header.ListCount],
	}
	if header.Version == planeFormatVersion {
		x.planes, x.blocks, x.planeBounds = x.blocks, nil, header.PlaneBounds
	}
	if x.listCount > 1 {
		x.rows = wire.CastFromBytes[uint32](getSection(4))[:x.rowCount]
		x.positions = wire.CastFromBytes[uint32](getSection(5))[:x.rowCount]
	}
	return x
}

// Open returns the index that Build serialized to data. The caller has verified the checksum of data,
// and keeps it valid and unchanged while a Search runs. An address that is a multiple of 64 is fastest.
func Open(data []byte) (*Index, error) {
	header, err := decodeHeader(data, len(data))
	if err != nil {
		return nil, err
	}
	x := mapIndex(&header, data)
	if err := x.openLists(); err != nil {
		return nil, err
	}
	return x, nil
}

// decodeHeader validates the header at the start of prefix, for an index of sizeBytes.
func decodeHeader(prefix []byte, sizeBytes int) (header indexHeader, _ error) {
	if _, err := binary.Decode(prefix, binary.LittleEndian, &header); err != nil || header.Magic != formatMagic {
		return header, errcode.Errorf(errcode.Corruption, "open index: no header in size_bytes=%d", sizeBytes)
	}
	if err := version.CheckFormat("a vector index", header.Version, planeFormatVersion); err != nil {
		return header, err
	}
	if header.Space > uint32(collection.SpaceInnerProduct) || header.Dimension == 0 || header.Dimension > maxDimension ||
		header.Version == planeFormatVersion && (header.ListCount > 1 || !(header.PlaneBounds.MaxResidualNorm > 0)) ||
		header.ListCount == 0 || header.ListCount > header.RowCount || slices.Contains(header.ProbeRowCounts[:], 0) ||
		!(header.InputScale > 0 && header.InputScale <= math.MaxFloat64) ||
		header.getSectionOffsets()[sectionCount] != sizeBytes {
		return header, errcode.Errorf(errcode.Corruption,
			"open index: header=%+v is invalid for size_bytes=%d", header, sizeBytes)
	}
	return header, nil
}

func (x *Index) openLists() error {
	if !slices.IsSorted(x.listEnds) || x.listEnds[x.listCount-1] != uint32(x.rowCount) ||
		x.listCount > 1 && max(slices.Max(x.rows), slices.Max(x.positions)) >= uint32(x.rowCount) {
		return errcode.Errorf(errcode.Corruption,
			"open index: list_count=%d lists do not partition row_count=%d rows", x.listCount, x.rowCount)
	}
	if x.HasLists() {
		x.encodeCentroids(x.quantizer)
		x.computeListRadii()
	}
	return nil
}

// GetRowCount returns the number of rows.
func (x *Index) GetRowCount() int { return x.rowCount }

// HasLists reports whether the index has several IVF lists.
func (x *Index) HasLists() bool { return x.listCount > 1 }

// GetDimension returns the vector dimension.
func (x *Index) GetDimension() int { return x.dimension }

// GetMemorySize returns the heap bytes used beside the serialized data.
func (x *Index) GetMemorySize() int64 {
	listBytes := len(x.centroidRecords) + 8*len(x.listRadii)
	return int64(int(unsafe.Sizeof(*x)) + x.getMemorySize() + listBytes + x.copiedBytes)
}

func (x *Index) getCentroid(listIndex int) []float32 {
	return x.centroids[listIndex*x.paddedDimension:][:x.paddedDimension]
}

func (x *Index) getList(listIndex int) codeList {
	list := codeList{codeArray: x.codeArray, centroid: x.getCentroid(listIndex), end: int(x.listEnds[listIndex]), rows: x.rows}
	if listIndex > 0 {
		list.start = int(x.listEnds[listIndex-1])
	}
	return list
}

// findList returns the index of the list that holds position. The search has no branch that depends on position.
func (x *Index) findList(position uint32) (listIndex int) {
	for length := x.listCount; length > 1; length -= length / 2 {
		listIndex += length / 2 &^ int((int64(position)-int64(x.listEnds[listIndex+length/2-1]))>>63)
	}
	return listIndex
}
