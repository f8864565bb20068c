package segment

import (
	"encoding/binary"

	"github.com/nerola/logvec/internal/platform/wire"
)

// The kernel may drop a page of a mapped file at any time, and read it from a damaged disk again. So a read copies its
// bytes first, and then verifies the copy. To keep that cheap, a block has a checksum for each chunk:
//
//	uint32 CRC-32C of the chunk, continued from the block's checksum plus the chunk's index in the block
//
// That initial value binds the chunk to the verified trailer, so a chunk checksum needs no verification itself: if it
// does not match, the block's checksum decides. See journal/decisions/verified-reads.md.
const (
	chunkSize      = 256
	chunksPerBlock = blockSize / chunkSize
)

// chunkChecksums are those of one block.
type chunkChecksums [chunksPerBlock]uint32

const chunkChecksumsSize = chunksPerBlock * checksumSize

func (c *chunkChecksums) computeChecksums(block []byte, blockChecksum uint32) {
	for index := 0; index*chunkSize < len(block); index++ {
		chunk := block[index*chunkSize : min((index+1)*chunkSize, len(block))]
		c[index] = wire.UpdateChecksum(blockChecksum+uint32(index), chunk)
	}
}

func getBlockChecksum(trailer []byte, block int) uint32 {
	return binary.LittleEndian.Uint32(trailer[block*checksumSize:])
}

// findChunkChecksums returns nil if block has none that need no fetch. stored is empty unless they are in the body.
func (f *blockFile) findChunkChecksums(block int) (checksums []byte, stored extent) {
	if f.isMapped {
		if derived := f.derivedChecksums[block].Load(); derived != nil {
			return wire.CastToBytes(derived[:]), extent{}
		}
	}
	stored = extent{f.storedChecksums.position + block*chunkChecksumsSize, chunkChecksumsSize}
	if stored.getEnd() > f.storedChecksums.getEnd() || !f.hasExtent(stored) {
		return nil, extent{}
	}
	return f.getUnverifiedBytes(stored), stored
}

// verifyCopy reports whether data equals the bytes of the segment at position, whose blocks must have been fetched.
func (f *blockFile) verifyCopy(position int, data []byte) bool {
	for len(data) > 0 {
		block, length := position/blockSize, min(len(data), blockSize-position%blockSize)
		// One long checksum is about three times as fast per byte as many short ones.
		isVerified := length <= blockSize/3 && f.verifyChunks(position, data[:length])
		if !isVerified && f.computeUnitChecksum(0, blockSize, position, data[:length]) != getBlockChecksum(f.trailer, block) {
			return false
		}
		position, data = position+length, data[length:]
	}
	return true
}

// verifyChunks is verifyCopy within one block. It also returns false if the chunk checksums are absent or damaged.
func (f *blockFile) verifyChunks(position int, data []byte) bool {
	checksums, _ := f.findChunkChecksums(position / blockSize)
	blockChecksum := getBlockChecksum(f.trailer, position/blockSize)
	for checksums != nil && len(data) > 0 {
		index, length := position%blockSize/chunkSize, min(len(data), chunkSize-position%chunkSize)
		checksum := f.computeUnitChecksum(blockChecksum+uint32(index), chunkSize, position, data[:length])
		if checksum != binary.LittleEndian.Uint32(checksums[index*checksumSize:]) {
			return false
		}
		position, data = position+length, data[length:]
	}
	return checksums != nil
}

// computeUnitChecksum continues checksum over the chunk or block around position, in which data replaces the body.
func (f *blockFile) computeUnitChecksum(checksum uint32, unitSize, position int, data []byte) uint32 {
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
