package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/nerola/logvec/internal/platform/wire"
)

// A file is named NUMBER-SALT.wal and holds batches, each at a multiple of batchAlignment:
//
//	batch  = version:u32 bodyLength:u32 sequence:u64 checksum:u32 record*
//	record = length:u32 chunk+
//	chunk  = data:[1..4096]byte checksum:u32
//
// Integers are little-endian. Every checksum is a CRC-32C whose initial value is the file's random salt
// XOR the offset of the covered bytes. Stale contents of a recycled file, misdirected writes and
// payloads that imitate a batch therefore fail verification. Chunks let a ranged read verify only the
// bytes near its range.
//
// A seal is the header of the next batch with sealBodyLength, which no valid body has. It is written after each sync, and
// the next batch overwrites it. Recovery takes it for a torn write, which proves that its predecessor was synced.
const (
	formatVersion     = 1
	batchAlignment    = 512
	batchHeaderBytes  = 20
	sealBodyLength    = 1
	recordHeaderBytes = 4
	chunkDataBytes    = 4096
	checksumBytes     = 4
	chunkBytes        = chunkDataBytes + checksumBytes

	fileNameFormat = "%010d-%08x.wal"
	spareSuffix    = ".spare"
)

func formatFileName(number FileNumber, salt uint32) string {
	return fmt.Sprintf(fileNameFormat, number, salt)
}

func parseFileName(name string) (number FileNumber, salt uint32, ok bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &number, &salt)
	return number, salt, err == nil && name == formatFileName(number, salt)
}

func alignOffset(offset int) int { return (offset + batchAlignment - 1) &^ (batchAlignment - 1) }

// getChunkedSize returns the size of length bytes of data with their checksums.
func getChunkedSize(length int) int {
	return length + (length+chunkDataBytes-1)/chunkDataBytes*checksumBytes
}

func computeChecksum(salt uint32, offset int, data []byte) uint32 {
	return wire.UpdateChecksum(salt^uint32(offset), data)
}

// encodeBatch returns the padded encoding of b, reusing the capacity of buffer.
func encodeBatch(buffer []byte, b *batch, salt uint32) []byte {
	buffer = wire.AppendUint32(buffer[:0], formatVersion)
	buffer = wire.AppendUint32(buffer, uint32(b.end-b.offset-batchHeaderBytes))
	buffer = wire.AppendUint64(buffer, uint64(b.sequence))
	buffer = wire.AppendUint32(buffer, computeChecksum(salt, b.offset, buffer))
	prefixes := b.prefixes
	for _, record := range b.records {
		prefix, body := prefixes[:record.prefixLength], record.body
		prefixes = prefixes[record.prefixLength:]
		buffer = wire.AppendUint32(buffer, uint32(len(prefix)+len(body)))
		for len(prefix)+len(body) > 0 {
			start := len(buffer)
			bodyLength := min(len(body), chunkDataBytes-len(prefix))
			buffer = append(append(buffer, prefix...), body[:bodyLength]...)
			buffer = wire.AppendUint32(buffer, computeChecksum(salt, b.offset+start, buffer[start:]))
			prefix, body = nil, body[bodyLength:]
		}
	}
	return append(buffer, make([]byte, alignOffset(len(buffer))-len(buffer))...)
}

// encodeSeal returns the seal of b and its offset, reusing the capacity of buffer.
func encodeSeal(buffer []byte, b *batch, salt uint32) (seal []byte, offset int) {
	offset = alignOffset(b.end)
	next := batch{sequence: b.sequence + 1, offset: offset, end: offset + batchHeaderBytes + sealBodyLength}
	return encodeBatch(buffer, &next, salt)[:batchHeaderBytes], offset
}

type batchHeader struct {
	version    uint32
	bodyLength int
	sequence   Sequence
}

// decodeBatchHeader returns false unless contents, which were read from offset, start with a valid batch header.
func decodeBatchHeader(contents []byte, offset int, salt uint32) (batchHeader, bool) {
	if batchHeaderBytes > len(contents) {
		return batchHeader{}, false
	}
	data := contents[:batchHeaderBytes]
	header := batchHeader{
		version:    binary.LittleEndian.Uint32(data),
		bodyLength: int(binary.LittleEndian.Uint32(data[4:])),
		sequence:   Sequence(binary.LittleEndian.Uint64(data[8:])),
	}
	return header, header.version != 0 && verifyChunk(data, offset, salt)
}

// verifyChunk checks data followed by its checksum, read from offset.
func verifyChunk(chunk []byte, offset int, salt uint32) bool {
	dataLength := len(chunk) - checksumBytes
	return computeChecksum(salt, offset, chunk[:dataLength]) == binary.LittleEndian.Uint32(chunk[dataLength:])
}

// decodeRecords appends the locations of the records in the batch contents[:end], which was read from batchOffset, without
// their file number. It returns false if any record is invalid.
func decodeRecords(locations []Location, contents []byte, batchOffset, end int, salt uint32) ([]Location, bool) {
	if end > len(contents) {
		return locations, false
	}
	offset := batchHeaderBytes
	for offset+recordHeaderBytes <= end {
		length := binary.LittleEndian.Uint32(contents[offset:])
		offset += recordHeaderBytes
		recordEnd := offset + getChunkedSize(int(length))
		if length == 0 || recordEnd > end {
			return locations, false
		}
		locations = append(locations, Location{Offset: uint32(batchOffset + offset), Length: length})
		for ; offset < recordEnd; offset = min(offset+chunkBytes, recordEnd) {
			if !verifyChunk(contents[offset:min(offset+chunkBytes, recordEnd)], batchOffset+offset, salt) {
				return locations, false
			}
		}
	}
	return locations, offset == end
}
