package segment

import (
	"encoding/binary"

	"github.com/nerola/logvec/internal/platform/wire"
)

// The kernel may drop a page of a mapped file at any time, and read it from a damaged disk again. So a read copies its
// bytes first, and then verifies the copy, with the narrowest checksum that covers them:
//
//	a value's   stored after the value, if the segment has sectionValueChecksums
//	a chunk's   in memory, derived from the verified blocks of a loaded section
//	a block's   in the trailer
//
// See journal/decisions/verified-reads.md.
const (
	chunkSize      = 256
	chunksPerBlock = blockSize / chunkSize
)

// chunkChecksums are those of one block.
type chunkChecksums [chunksPerBlock]uint32

const chunkChecksumsSize = chunksPerBlock * checksumSize

func (c *chunkChecksums) computeChecksums(block []byte) {
	for index := 0; index*chunkSize < len(block); index++ {
		chunk := block[index*chunkSize : min((index+1)*chunkSize, len(block))]
		c[index] = wire.ComputeChecksum(chunk)
	}
}

func getBlockChecksum(trailer []byte, block int) uint32 {
	return binary.LittleEndian.Uint32(trailer[block*checksumSize:])
}

// findChunkChecksums returns nil unless the block at position is in a loaded section of a mapped file.
func (f *blockFile) findChunkChecksums(position int) *chunkChecksums {
	if !f.isMapped {
		return nil
	}
	return f.derivedChecksums[position/blockSize].Load()
}

// getUnitSize returns the size of the chunk or block that verifyCopy reads for a short range at position.
func (f *blockFile) getUnitSize(position int) int {
	if f.findChunkChecksums(position) != nil {
		return chunkSize
	}
	return blockSize
}

// getInitialChecksum returns the CRC-32C that the checksum of the value at position continues. It binds the value to
// its segment and its position.
func getInitialChecksum(salt uint32, position int) uint32 { return salt + uint32(position) }

// verifyValue reports whether stored is the value at position, followed by its checksum.
func (s *Indexed) verifyValue(position int, stored []byte) bool {
	end, initial := len(stored)-checksumSize, getInitialChecksum(s.directory.checksumSalt, position)
	return wire.UpdateChecksum(initial, stored[:end]) == binary.LittleEndian.Uint32(stored[end:])
}

// verifyCopy reports whether data equals the bytes of the segment at position, whose blocks must have been fetched.
func (f *blockFile) verifyCopy(position int, data []byte) bool {
	for len(data) > 0 {
		length, unitSize := min(len(data), blockSize-position%blockSize), blockSize
		var expected uint32
		// One long checksum is about three times as fast per byte as many short ones.
		if checksums := f.findChunkChecksums(position); checksums != nil && length <= blockSize/3 {
			length, unitSize = min(length, chunkSize-position%chunkSize), chunkSize
			expected = checksums[position%blockSize/chunkSize]
		} else {
			expected = getBlockChecksum(f.trailer, position/blockSize)
		}
		if f.computeUnitChecksum(unitSize, position, data[:length]) != expected {
			return false
		}
		position, data = position+length, data[length:]
	}
	return true
}

// computeUnitChecksum returns the checksum of the chunk or block around position, in which data replaces the body.
func (f *blockFile) computeUnitChecksum(unitSize, position int, data []byte) (checksum uint32) {
	unit := f.alignExtent(extent{position, len(data)}, unitSize)
	if unit.position < position {
		checksum = wire.UpdateChecksum(checksum, f.body[unit.position:position])
	}
	checksum = wire.UpdateChecksum(checksum, data)
	if end := position + len(data); end < unit.getEnd() {
		checksum = wire.UpdateChecksum(checksum, f.body[end:unit.getEnd()])
	}
	return checksum
}

// alignExtent extends e to multiples of unitSize, a power of two, within the body.
func (f *blockFile) alignExtent(e extent, unitSize int) extent {
	start := e.position &^ (unitSize - 1)
	return extent{start, min((e.getEnd()+unitSize-1)&^(unitSize-1), len(f.body)) - start}
}
