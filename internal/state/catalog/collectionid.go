package catalog

import (
	"encoding/binary"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/tenant"
)

func generateCollectionID(owner *tenant.Tenant) collection.ID {
	return collection.StampID(uuid.New(), owner.Incarnation)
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
	slot, id := source.GetHashSlot(slotCount), collection.StampID(uuid.NewSHA1(seed, source[:]), incarnation)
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

// NamesOtherIncarnation reports whether id was generated for another tenant than owner. It is false for an ID of version 4,
// which names no incarnation.
func NamesOtherIncarnation(id collection.ID, owner *tenant.Tenant) bool {
	incarnationBits, namesIncarnation := id.GetIncarnationBits()
	return namesIncarnation && incarnationBits != uint32(owner.Incarnation)
}
