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
	return stampCollectionID(uuid.New(), owner.Incarnation)
}

// markRestrictedFilters replaces 24 random bits of id with a constant, so that queries of other collections need not look up a schema.
func markRestrictedFilters(id collection.ID) collection.ID {
	id[4], id[5], id[7] = 0x5c, 0x4e, 0xa1
	return id
}

// MayRestrictFilters is true for a collection that was created with CreateRequest.RestrictsFilters, for its forks, and for
// one in 2^24 others.
func MayRestrictFilters(id collection.ID) bool { return id == markRestrictedFilters(id) }

// deriveForkID returns an ID in the hash slot of source. Stored intents depend on the result for equal arguments.
func deriveForkID(source collection.ID, seed [16]byte, incarnation uint64, shardCount int) collection.ID {
	slotCount := collection.CountHashSlots(shardCount)
	slot, id := source.GetHashSlot(slotCount), stampCollectionID(uuid.NewSHA1(seed, source[:]), incarnation)
	if MayRestrictFilters(source) {
		id = markRestrictedFilters(id)
	}
	// The search varies bytes 9 to 11, which the stamp leaves free. They give about 2,000 IDs per slot.
	secondHalf := binary.LittleEndian.Uint64(id[8:])
	for counter := uint64(1); id.GetHashSlot(slotCount) != slot; counter++ {
		binary.LittleEndian.PutUint64(id[8:], secondHalf^counter<<8)
	}
	return id
}

// stampCollectionID sets the version, the variant and the incarnation of a random id.
func stampCollectionID(id uuid.UUID, incarnation uint64) collection.ID {
	id[8] = 0x80 | id[8]&0x3f
	id[6] = collectionIDVersion<<4 | id[6]&0x0f
	binary.BigEndian.PutUint32(id[12:], binary.BigEndian.Uint32(id[:])^uint32(incarnation))
	return collection.ID(id)
}

// NamesOtherIncarnation reports whether id was generated for another tenant than owner. It is false for an ID of version 4,
// which names no incarnation.
func NamesOtherIncarnation(id collection.ID, owner *tenant.Tenant) bool {
	incarnationBits, namesIncarnation := getIncarnationBits(id)
	return namesIncarnation && incarnationBits != uint32(owner.Incarnation)
}

func getIncarnationBits(id collection.ID) (lowBits uint32, namesIncarnation bool) {
	if uuid.UUID(id).Version() != collectionIDVersion {
		return 0, false
	}
	return binary.BigEndian.Uint32(id[12:]) ^ binary.BigEndian.Uint32(id[:]), true
}
