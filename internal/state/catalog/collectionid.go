package catalog

import (
	"encoding/binary"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/tenant"
)

// A data shard knows a collection's tenant only by name, so the ID names the incarnation. It is a UUID of version 8,
// whose last four bytes are the first four XOR the big-endian low bits of the incarnation. The other 90 bits are random.
const collectionIDVersion = 8

func generateCollectionID(owner *tenant.Tenant) collection.ID {
	id := uuid.New()
	id[6] = collectionIDVersion<<4 | id[6]&0x0f
	binary.BigEndian.PutUint32(id[12:], binary.BigEndian.Uint32(id[:])^uint32(owner.Incarnation))
	return collection.ID(id)
}

// NamesOtherIncarnation reports whether id was generated for another tenant than owner. It is false for an ID of version 4,
// which names no incarnation.
func NamesOtherIncarnation(id collection.ID, owner *tenant.Tenant) bool {
	return uuid.UUID(id).Version() == collectionIDVersion && binary.BigEndian.Uint32(id[12:])^binary.BigEndian.Uint32(id[:]) != uint32(owner.Incarnation)
}
