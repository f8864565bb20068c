package lognode

import (
	"encoding/binary"
	"math/bits"

	"github.com/nerola/logvec/internal/log/logproto"
)

// resultIndex finds the records of a resultBucket by request ID, with linear probing. Every replica looks up and inserts
// each command, and a Go map takes four dependent cache misses for that instead of one.
type resultIndex struct {
	// slots has a power of two as its length, and is at most three quarters full.
	slots []resultSlot
	count int
}

// resultSlot is empty if hash is zero.
type resultSlot struct{ hash, position uint32 }

func newResultIndex(expectedCount int) resultIndex {
	return resultIndex{slots: make([]resultSlot, 1<<bits.Len(uint(expectedCount*3/2+3)))}
}

// hashRequestID needs no seed, because only nodes choose request IDs.
func hashRequestID(id logproto.RequestID) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((binary.LittleEndian.Uint64(id[:])^binary.BigEndian.Uint64(id[8:]))*multiplier>>32) | 1<<31
}

// findPosition returns the position of the record that starts with id.
func (x *resultIndex) findPosition(records []byte, id logproto.RequestID) (position int, isFound bool) {
	hash, mask := hashRequestID(id), uint32(len(x.slots)-1)
	for i := hash & mask; x.slots[i].hash != 0; i = (i + 1) & mask {
		if slot := x.slots[i]; slot.hash == hash && logproto.RequestID(records[slot.position:]) == id {
			return int(slot.position), true
		}
	}
	return 0, false
}

func (x *resultIndex) addPosition(id logproto.RequestID, position int) {
	if x.count++; 4*x.count > 3*len(x.slots) {
		previous := x.slots
		x.slots = make([]resultSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.hash != 0 {
				x.insertSlot(slot)
			}
		}
	}
	x.insertSlot(resultSlot{hashRequestID(id), uint32(position)})
}

func (x *resultIndex) insertSlot(slot resultSlot) {
	mask := uint32(len(x.slots) - 1)
	i := slot.hash & mask
	for x.slots[i].hash != 0 {
		i = (i + 1) & mask
	}
	x.slots[i] = slot
}
