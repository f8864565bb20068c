package registry

import (
	"bytes"
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// hashBucketCount is about the number of hash slots, which a shard does not know before its first move.
const hashBucketCount = 8192

// hashIndex finds the collections of a hash slot. It is built at its first use, so it costs nothing without moves.
type hashIndex struct {
	// buildOnce is needed because reads run concurrently.
	buildOnce sync.Once
	// The order within a bucket differs between replicas.
	buckets map[collection.HashSlot][]Slot
}

func (h *hashIndex) addCollection(id collection.ID, index Slot) {
	if h.buckets != nil {
		bucket := id.GetHashSlot(hashBucketCount)
		h.buckets[bucket] = append(h.buckets[bucket], index)
	}
}

func (h *hashIndex) removeCollection(c *Collection) {
	if h.buckets == nil {
		return
	}
	bucket := c.ID.GetHashSlot(hashBucketCount)
	members := h.buckets[bucket]
	members[slices.Index(members, c.Slot)] = members[len(members)-1]
	if h.buckets[bucket] = members[:len(members)-1]; len(members) == 1 {
		delete(h.buckets, bucket)
	}
}

func (t *collectionTable) buildHashIndex() {
	t.byHash.buckets = map[collection.HashSlot][]Slot{}
	// The writes of a move may wait for this, so it reads the chunks in order.
	for index := Slot(1); index < t.slotCount; index++ {
		if c := t.getSlot(index); c.table != nil {
			t.byHash.addCollection(c.ID, index)
		}
	}
}

// ListCollectionsInSlots returns the collections of hashSlots among slotCount slots in ID order, also those of deleted
// databases.
func (r *Registry) ListCollectionsInSlots(hashSlots slottable.Range, slotCount int) (listed []*Collection) {
	r.collections.byHash.buildOnce.Do(r.collections.buildHashIndex)
	lastBucket := int(hashSlots.End) * hashBucketCount / slotCount
	for bucket := int(hashSlots.Start) * hashBucketCount / slotCount; bucket <= lastBucket; bucket++ {
		for _, index := range r.collections.byHash.buckets[collection.HashSlot(bucket)] {
			if c := r.GetSlot(index); hashSlots.ContainsSlot(c.ID.GetHashSlot(slotCount)) {
				listed = append(listed, c)
			}
		}
	}
	slices.SortFunc(listed, func(left, right *Collection) int { return bytes.Compare(left.ID[:], right.ID[:]) })
	return listed
}
