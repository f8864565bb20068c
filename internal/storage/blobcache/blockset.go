package blobcache

import (
	"math/bits"
	"sync/atomic"
)

// blockBytes is the unit of fetching. It is that of a segment's checksums, so one row costs no further bytes.
const blockBytes = 16 << 10

func countBlocks(sizeBytes int64) int64 { return (sizeBytes + blockBytes - 1) / blockBytes }

// blockRange is the half-open range [first, end).
type blockRange struct{ first, end int64 }

// blockSet has one bit per block of a file. It is safe for concurrent use.
type blockSet []atomic.Uint64

func newBlockSet(sizeBytes int64) blockSet { return make(blockSet, countBlocks(sizeBytes)/64+1) }

func (s blockSet) hasBlock(block int64) bool { return s[block/64].Load()&(1<<(block%64)) != 0 }

func (s blockSet) countRange(blocks blockRange) (count int64) {
	for block := blocks.first; block < blocks.end; block++ {
		if block%64 == 0 && block+64 <= blocks.end {
			count, block = count+int64(bits.OnesCount64(s[block/64].Load())), block+63
		} else if s.hasBlock(block) {
			count++
		}
	}
	return count
}

func (s blockSet) addRange(blocks blockRange) {
	for block := blocks.first; block < blocks.end; block++ {
		s[block/64].Or(1 << (block % 64))
	}
}

func (s blockSet) removeBlock(block int64) (wasPresent bool) {
	mask := uint64(1) << (block % 64)
	return s[block/64].And(^mask)&mask != 0
}
