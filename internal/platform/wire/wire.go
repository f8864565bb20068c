// Package wire holds the encoding primitives of every stored format and RPC message.
//
// Hot messages use the Append functions and Reader: fixed-width integers are little-endian, and byte
// strings have a uvarint length prefix. Control messages use Marshal and Unmarshal.
package wire

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"unsafe"
)

// ErrMalformed reports input that ends early, or has a length or count that the input cannot hold.
var ErrMalformed = errors.New("malformed binary encoding")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// UpdateChecksum extends a CRC-32C with data.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// AppendUvarint appends a variable-length unsigned integer.
func AppendUvarint(destination []byte, value uint64) []byte {
	return binary.AppendUvarint(destination, value)
}

// AppendUint32 appends four bytes.
func AppendUint32(destination []byte, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(destination, value)
}

// AppendUint64 appends eight bytes.
func AppendUint64(destination []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(destination, value)
}

// AppendBool appends one byte.
func AppendBool(destination []byte, value bool) []byte {
	if value {
		return append(destination, 1)
	}
	return append(destination, 0)
}

// AppendBytes appends a length-prefixed byte string.
func AppendBytes(destination, value []byte) []byte {
	return append(AppendUvarint(destination, uint64(len(value))), value...)
}

// AppendString appends a length-prefixed string.
func AppendString(destination []byte, value string) []byte {
	return append(AppendUvarint(destination, uint64(len(value))), value...)
}

// Number is a fixed-width element type that can alias bytes.
type Number interface {
	~int8 | ~uint16 | ~int32 | ~uint32 | ~int64 | ~uint64 | ~float32 | ~float64
}

// CastToBytes returns the little-endian memory of values, without copying.
func CastToBytes[T Number](values []T) []byte {
	var zero T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(zero)))
}

// CastFromBytes returns data as little-endian elements, without copying. The result may be
// unaligned, which amd64 and arm64 permit.
func CastFromBytes[T Number](data []byte) []T {
	var zero T
	count := len(data) / int(unsafe.Sizeof(zero))
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(data))), count)
}

// Reader decodes a byte slice. After the first failure every read returns a zero value, so a decoder
// checks Err once at its end. Returned slices alias the input.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader returns a Reader over data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// PeekRemaining returns the unread bytes without consuming them.
func (r *Reader) PeekRemaining() []byte { return r.data }

// ReadFixed returns the next length bytes.
func (r *Reader) ReadFixed(length int) []byte {
	if uint(length) > uint(len(r.data)) {
		r.Fail()
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if value := r.ReadFixed(1); value != nil {
		return value[0]
	}
	return 0
}

// ReadBool reads one byte.
func (r *Reader) ReadBool() bool { return r.ReadUint8() != 0 }

// ReadUint32 reads four bytes.
func (r *Reader) ReadUint32() uint32 {
	if value := r.ReadFixed(4); value != nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

// ReadUint64 reads eight bytes.
func (r *Reader) ReadUint64() uint64 {
	if value := r.ReadFixed(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint reads a variable-length unsigned integer.
func (r *Reader) ReadUvarint() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[length:]
	return value
}

// ReadCount reads the uvarint count of elements that each take at least one byte. It fails if the
// remaining input is shorter, so the result is safe as an allocation size.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(len(r.data)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads a length-prefixed byte string.
func (r *Reader) ReadBytes() []byte {
	// Most lengths take one byte.
	if data := r.data; len(data) > 0 && int(data[0]) < min(len(data), 0x80) {
		end := 1 + int(data[0])
		r.data = data[end:]
		return data[1:end:end]
	}
	return r.ReadFixed(r.ReadCount())
}

// ReadString reads a length-prefixed string into a copy.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }
