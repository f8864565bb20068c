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
	// Operation is set only in a batch of OperationTransaction, and is at most OperationDelete.
	Operation Operation
}

// A record is encoded as a flags byte and then the present fields, each length-prefixed, in the order
// of these flags. Flags of zero mark a record that FilterBatches removed. The upper three bits are Operation.
const (
	flagID = 1 << iota
	flagVector
	flagDocument
	flagURI
	flagMetadata

	operationShift = iota
)

// AppendRecord appends the encoding of record.
func AppendRecord(destination []byte, record *Record) []byte {
	flagsIndex := len(destination)
	destination = append(destination, byte(record.Operation)<<operationShift)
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

// AppendPatchedRecord is AppendRecord for a record whose Metadata is the base of patches. It merges them into destination.
func AppendPatchedRecord(destination []byte, record *Record, patches []Metadata) []byte {
	if len(patches) == 0 {
		return AppendRecord(destination, record)
	}
	flagsIndex, withoutMetadata, metadata := len(destination), *record, PatchedMetadata{Base: record.Metadata, Patches: patches}
	withoutMetadata.Metadata = nil
	destination = AppendRecord(destination, &withoutMetadata)
	if sizeBytes := metadata.GetSize(); sizeBytes > 0 {
		destination[flagsIndex] |= flagMetadata
		destination = wire.AppendUvarint(destination, uint64(sizeBytes))
		for key, value := range metadata.IterateFields() {
			destination = appendField(destination, Field{key, value})
		}
	}
	return destination
}

// HeaderSize is the encoded size of a record without fields.
const HeaderSize = 1

// GetFieldSize returns the size of length bytes with their length prefix, or 0 for the length -1 of an absent field.
func GetFieldSize(length int) int {
	if length < 0 {
		return 0
	}
	return (bits.Len(uint(length)|1)+6)/7 + length
}

// ReadRecord decodes a record written by AppendRecord.
func ReadRecord(reader *wire.Reader) Record {
	flags := reader.ReadUint8()
	record := Record{Operation: Operation(flags >> operationShift)}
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
