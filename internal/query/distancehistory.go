package query

import (
	"hash/maphash"
	"math"
	"sync"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// A prediction is the largest of distanceWindowLength to twice as many distances, which about one search in 750 exceeds.
	distanceWindowLength = 512
	// minDistanceCount distances give the first prediction.
	minDistanceCount  = 128
	distanceSlotCount = 1024
)

var distanceSeed = maphash.MakeSeed()

// searchClass is a set of searches whose last results tend to be at similar distances.
type searchClass struct {
	id         collection.ID
	limit      int
	isFiltered bool
}

// distanceHistory predicts a limit on the distance of a search's last result from those of recent searches. A class replaces
// another that has the same slot. The zero value is empty. It is safe for concurrent use.
type distanceHistory struct {
	mutex sync.Mutex // guards slots
	slots [distanceSlotCount]distanceSlot
}

type distanceSlot struct {
	class                   searchClass
	distanceCount           int
	currentMax, previousMax float32
}

func (h *distanceHistory) findSlotLocked(class searchClass) *distanceSlot {
	return &h.slots[maphash.Comparable(distanceSeed, class)%distanceSlotCount]
}

// predictLimit returns a distance that exceeds all recent ones, or false if there are too few.
func (h *distanceHistory) predictLimit(class searchClass) (limit float32, isKnown bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slot := h.findSlotLocked(class)
	limit = math.Nextafter32(max(slot.currentMax, slot.previousMax), float32(math.Inf(1)))
	return limit, slot.class == class && slot.distanceCount >= minDistanceCount && limit <= math.MaxFloat32
}

// recordDistance adds the distance of a last result, which is +Inf if the result was short.
func (h *distanceHistory) recordDistance(class searchClass, distance float32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slot := h.findSlotLocked(class)
	if slot.class != class {
		*slot = distanceSlot{class: class, currentMax: distance}
	}
	if slot.distanceCount%distanceWindowLength == 0 {
		slot.currentMax, slot.previousMax = distance, slot.currentMax
	}
	slot.currentMax = max(slot.currentMax, distance)
	slot.distanceCount++
}
