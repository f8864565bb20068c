// Package record defines records, the logged operations on them, and the fold that applies one to the other.
package record

import (
	"math/bits"

	"github.com/nerola/logvec/internal/platform/wire"
)

// Record is a stored row, or the operand of an operation. A nil field is absent, which for Document
// and URI differs from empty. Decoded records alias their input.
type Record struct {
	ID       []byte
	Vector   []float32
	Document []byte
	URI      []byte
	Metadata Metadata
}

// A record is encoded as a flags byte and then the present fields, each length-prefixed, in the order
// of these flags. Flags of zero mark a record that FilterBatches removed.
const (
	flagID = 1 << iota
	flagVector
	flagDocument
	flagURI
	flagMetadata
)

// AppendRecord appends the encoding of record.
func AppendRecord(destination []byte, record *Record) []byte {
	flagsIndex := len(destination)
	destination = append(destination, 0)
	var vector []byte
	if len(record.Vector) > 0 {
		vector = wire.CastToBytes(record.Vector)
	}
	for fieldIndex, field := range [...][]byte{record.ID, vector, record.Document, record.URI, record.Metadata} {
		if field != nil {
			destination[flagsIndex] |= 1 << fieldIndex
			destination = wire.AppendBytes(destination, field)
		}
	}
	return destination
}

// GetEncodedSize returns the number of bytes that AppendRecord appends.
func (r *Record) GetEncodedSize() int {
	sizeBytes := 1
	if len(r.Vector) > 0 {
		sizeBytes += getFieldSize(4 * len(r.Vector))
	}
	for _, field := range [...][]byte{r.ID, r.Document, r.URI, r.Metadata} {
		if field != nil {
			sizeBytes += getFieldSize(len(field))
		}
	}
	return sizeBytes
}

// getFieldSize returns the size of length bytes with their length prefix.
func getFieldSize(length int) int { return (bits.Len(uint(length)|1)+6)/7 + length }

// ReadRecord decodes a record written by AppendRecord.
func ReadRecord(reader *wire.Reader) Record {
	var record Record
	flags := reader.ReadUint8()
	if flags&flagID != 0 {
		record.ID = reader.ReadBytes()
	}
	if flags&flagVector != 0 {
		record.Vector = wire.CastFromBytes[float32](reader.ReadBytes())
	}
	if flags&flagDocument != 0 {
		record.Document = reader.ReadBytes()
	}
	if flags&flagURI != 0 {
		record.URI = reader.ReadBytes()
	}
	if flags&flagMetadata != 0 {
		record.Metadata = reader.ReadBytes()
	}
	return record
}
