package collection

import (
	"encoding/binary"

	"github.com/google/uuid"
)

// A data shard knows a collection's tenant only by name, so the ID names the incarnation. It is a UUID of version 8,
// whose last four bytes are the first four XOR the big-endian low bits of the incarnation. The other 90 bits are random.
const stampedIDVersion = 8

// StampID sets the version, the variant and the incarnation of a random id.
func StampID(id uuid.UUID, incarnation uint64) ID {
	id[8] = 0x80 | id[8]&0x3f
	id[6] = stampedIDVersion<<4 | id[6]&0x0f
	binary.BigEndian.PutUint32(id[12:], binary.BigEndian.Uint32(id[:])^uint32(incarnation))
	return ID(id)
}

// GetIncarnationBits returns the low bits of the argument of StampID. An ID of version 4 names no incarnation.
func (id ID) GetIncarnationBits() (lowBits uint32, namesIncarnation bool) {
	if uuid.UUID(id).Version() != stampedIDVersion {
		return 0, false
	}
	return binary.BigEndian.Uint32(id[12:]) ^ binary.BigEndian.Uint32(id[:]), true
}
