package segment

import (
	"math"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// The body of an indexed segment is a series of sections, then the directory that locates them, then
// the uint32 size of the directory. Rows are numbered in ascending insertion offset. Tombstones take
// the numbers after the rows, and have only an ID.
//
//	column values      the values of one Column, concatenated. A present document or URI has one leading
//	                   zero byte, which distinguishes empty from absent.
//	column ends        the end of each value: uint32, or uint64 if the values exceed 4 GiB. Empty for
//	                   vectors, and for a column without values.
//	insertion offsets  uint64 per row
//	ID index           uint64 per row and tombstone, ascending: the high 32 bits of
//	                   collection.HashRecordID, then the row number
//	vector index       the output of index.Build; empty below index.MinIndexedRowCount rows
//	postings           one section per field, described in postings.go
//
// The directory is a series of uvarints, in which a section is its position and its length:
//
//	space, dimension, row count, tombstone count, start offset, end offset
//	values section and ends section of each Column
//	insertion offsets section, ID index section, vector index section
//	whether every field has postings (0 or 1), field count
//	per field: length-prefixed name, postings section, whether it has collisions (0 or 1)
//	from format 2, the typed sections: their count, and per section its sectionType, its position and length,
//	and length-prefixed parameters
type directory struct {
	space                    collection.Space
	dimension                int
	rowCount, tombstoneCount int
	offsets                  collection.OffsetRange
	columns                  [columnCount]columnSections
	insertionOffsets         extent
	idIndex, vectorIndex     extent
	hasAllFields             bool
	fields                   []fieldSection
	hasValueChecksums        bool
	checksumSalt             uint32
	writeOffsets             writeOffsetSection
	optionalSections         []*optionalSection
	covering                 coveringSection
	// unsupportedSection is 0, or the type of a required section that this release does not know.
	unsupportedSection sectionType
}

// sectionType identifies a typed section. The values are stored. A reader skips an unknown even type. An odd type
// is required, because it changes the meaning of other sections: an unknown one is errcode.NewerFormat.
// journal/decisions/segment-format-2.md reserves further values.
type sectionType uint64

// sectionValueChecksums is empty, and its parameter is a uint32 salt. Each present vector, document, URI and metadata
// value is then followed by its uint32 CRC-32C, which its end includes. See getInitialChecksum.
const sectionValueChecksums sectionType = 1

func appendTypedSections(destination []byte, d *directory) []byte {
	countIndex := len(destination)
	destination = append(destination, 0) // The count is below 128.
	appendSection := func(kind sectionType, location extent, parameters []byte) {
		destination[countIndex]++
		destination = wire.AppendBytes(appendExtent(wire.AppendUvarint(destination, uint64(kind)), location), parameters)
	}
	if d.hasValueChecksums {
		appendSection(sectionValueChecksums, extent{}, wire.AppendUint32(nil, d.checksumSalt))
	}
	if d.writeOffsets.elementSize > 0 {
		appendSection(sectionWriteOffsets, d.writeOffsets.extent, []byte{byte(d.writeOffsets.elementSize)})
	}
	if d.covering.entryCount > 0 {
		appendSection(d.covering.kind, d.covering.extent, []byte(d.covering.fieldName))
	}
	for _, section := range d.optionalSections {
		appendSection(section.kind, section.extent, section.parameters)
	}
	if _, overflow := d.splitFields(); overflow != nil {
		appendSection(sectionOverflowPostings, overflow.postings, wire.AppendBool(nil, overflow.hasCollisions))
	}
	return destination
}

func (d *directory) readTypedSections(reader *wire.Reader, bodySize int) {
	for range reader.ReadCount() {
		kind := sectionType(reader.ReadUvarint())
		location := readExtent(reader, bodySize)
		parameters := wire.NewReader(reader.ReadBytes())
		switch {
		case kind == sectionValueChecksums:
			d.hasValueChecksums, d.checksumSalt = true, parameters.ReadUint32()
		case kind == sectionWriteOffsets:
			d.writeOffsets = writeOffsetSection{location, int(parameters.ReadUint8())}
		case kind == sectionCoveringIndex || kind == sectionSeededCoveringIndex:
			d.covering = coveringSection{extent: location, kind: kind, fieldName: string(parameters.PeekRemaining())}
		case kind == sectionOverflowPostings:
			d.fields = append(d.fields, fieldSection{overflowFieldName, location, parameters.ReadBool()})
		case kind == sectionTextPostings || kind == sectionSparsePostings || kind == sectionDocumentSignatures:
			d.addOptionalSection(kind, location, parameters.PeekRemaining())
		case kind%2 == 1:
			d.unsupportedSection = kind
		}
		if parameters.Err() != nil {
			reader.Fail()
		}
	}
}

// getChecksumSize returns the size of the checksum after each present value of column.
func (d *directory) getChecksumSize(column Column) int {
	if d.hasValueChecksums && column < ColumnID || column == columnChecksummedRecord {
		return checksumSize
	}
	return 0
}

// getVectorStride returns the stored size of one vector.
func (d *directory) getVectorStride() int { return 4*d.dimension + d.getChecksumSize(ColumnVector) }

type columnSections struct{ values, ends extent }

const directorySizeBytes = 4

func appendExtent(destination []byte, e extent) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(destination, uint64(e.position)), uint64(e.length))
}

func appendDirectory(destination []byte, d *directory, format byte) []byte {
	startIndex := len(destination)
	for _, value := range [...]uint64{
		uint64(d.space), uint64(d.dimension), uint64(d.rowCount), uint64(d.tombstoneCount), uint64(d.offsets.Start), uint64(d.offsets.End),
	} {
		destination = wire.AppendUvarint(destination, value)
	}
	for _, column := range d.columns {
		destination = appendExtent(appendExtent(destination, column.values), column.ends)
	}
	destination = appendExtent(appendExtent(appendExtent(destination, d.insertionOffsets), d.idIndex), d.vectorIndex)
	namedFields, _ := d.splitFields()
	destination = wire.AppendUvarint(wire.AppendBool(destination, d.hasAllFields), uint64(len(namedFields)))
	for _, field := range namedFields {
		destination = wire.AppendBool(appendExtent(wire.AppendString(destination, field.name), field.postings), field.hasCollisions)
	}
	if format >= sectionFormat {
		destination = appendTypedSections(destination, d)
	}
	return wire.AppendUint32(destination, uint32(len(destination)-startIndex))
}

func readBoundedInt(reader *wire.Reader, maximum int) int {
	value := reader.ReadUvarint()
	if value > uint64(maximum) {
		reader.Fail()
		return 0
	}
	return int(value)
}

func readExtent(reader *wire.Reader, bodySize int) extent {
	position := readBoundedInt(reader, bodySize)
	return extent{position, readBoundedInt(reader, bodySize-position)}
}

// decodeDirectory reports whether data is well formed, with sections that lie inside the body and whose
// sizes agree with the row count.
func (d *directory) decodeDirectory(data []byte, bodySize int, format byte) bool {
	reader := wire.NewReader(data)
	d.space = collection.Space(readBoundedInt(&reader, int(collection.SpaceInnerProduct)))
	d.dimension = readBoundedInt(&reader, 1<<24)
	d.rowCount, d.tombstoneCount = readBoundedInt(&reader, math.MaxInt32), readBoundedInt(&reader, math.MaxInt32)
	d.offsets = collection.OffsetRange{Start: collection.Offset(reader.ReadUvarint()), End: collection.Offset(reader.ReadUvarint())}
	for column := range d.columns {
		d.columns[column] = columnSections{readExtent(&reader, bodySize), readExtent(&reader, bodySize)}
	}
	d.insertionOffsets, d.idIndex, d.vectorIndex = readExtent(&reader, bodySize), readExtent(&reader, bodySize), readExtent(&reader, bodySize)
	d.hasAllFields = reader.ReadBool()
	d.fields = make([]fieldSection, readBoundedInt(&reader, maxFieldCount))
	for index := range d.fields {
		d.fields[index] = fieldSection{name: reader.ReadString(), postings: readExtent(&reader, bodySize), hasCollisions: reader.ReadBool()}
	}
	if format >= sectionFormat {
		d.readTypedSections(&reader, bodySize)
	}
	for column := range columnCount {
		sections := d.columns[column]
		if column != ColumnVector && sections.ends.length != d.countValues(column)*getEndSize(sections.values.length) {
			return false
		}
	}
	return reader.Err() == nil && reader.Len() == 0 && (d.dimension > 0 || d.rowCount == 0) &&
		d.columns[ColumnVector].values.length == d.getVectorStride()*d.rowCount &&
		(!d.hasValueChecksums || d.vectorIndex.length > 0) && d.writeOffsets.isValid(d.countValues(ColumnID)) &&
		(d.covering.fieldName == "" || d.resolveCoveringSection() == d.covering.length) &&
		d.insertionOffsets.length == 8*d.rowCount && d.idIndex.length == 8*d.countValues(ColumnID)
}

func (d *directory) countValues(column Column) int {
	if column == ColumnID {
		return d.rowCount + d.tombstoneCount
	}
	return d.rowCount
}

// getEndSize returns the size of one element of a column's ends section.
func getEndSize(valuesSize int) int {
	switch {
	case valuesSize == 0:
		return 0
	case valuesSize <= math.MaxUint32:
		return 4
	default:
		return 8
	}
}
