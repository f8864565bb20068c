package cachesync

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// The fill skips a segment whose rows are in memory for at most deferralMultiple times the shard's merge delay: ten minutes
// by default. Most flushes are merged by then, and the limit bounds what a restart leaves uncached.
const deferralMultiple = 2

// pendingSegments holds the owned segments of one shard that the cache lacks.
type pendingSegments struct {
	// recent segments may evict others: their collection was just in memory, or they replace cached segments.
	recent []collection.Segment
	// speculative segments are fetched only into free space. Each is tried once, so eviction causes no fetch.
	speculative []collection.Segment
	// deferred holds the segments of collections that are in memory, or were at their last flush.
	deferred map[collection.ID][]deferredSegment
}

type deferredSegment struct {
	entry   collection.Segment
	dueTime time.Time
}

type segmentLocation struct {
	object   collection.ObjectID
	position uint64
}

func getLocation(entry *collection.Segment) segmentLocation {
	return segmentLocation{entry.Object, entry.Position}
}

func (p *pendingSegments) deferSegment(id collection.ID, entry collection.Segment, mergeDelay time.Duration) {
	if p.deferred == nil {
		p.deferred = map[collection.ID][]deferredSegment{}
	}
	p.deferred[id] = append(p.deferred[id], deferredSegment{entry, time.Now().Add(deferralMultiple * mergeDelay)})
}

// removeDeferred removes the deferred segments of a collection for which shouldRemove returns true.
func (p *pendingSegments) removeDeferred(id collection.ID, shouldRemove func(deferredSegment) bool) {
	if remaining := slices.DeleteFunc(p.deferred[id], shouldRemove); len(remaining) > 0 {
		p.deferred[id] = remaining
	} else {
		delete(p.deferred, id)
	}
}

// resumeDeferred queues the deferred segments that are due, or whose collection has left memory. A collection with a
// deferred delta waits for its merge, which replaces all its segments.
func (p *pendingSegments) resumeDeferred(getResidentOffset func(collection.ID) collection.Offset, now time.Time) {
	for id, segments := range p.deferred {
		residentOffset := getResidentOffset(id)
		hasDelta := slices.ContainsFunc(segments, func(deferred deferredSegment) bool { return deferred.entry.Kind == collection.SegmentDelta })
		p.removeDeferred(id, func(deferred deferredSegment) bool {
			isDue := now.After(deferred.dueTime) || (!hasDelta && residentOffset < deferred.entry.Offsets.End)
			if isDue {
				p.recent = append(p.recent, deferred.entry)
			}
			return isDue
		})
	}
}

// removeQueued removes segments that no manifest lists from the two queues.
func (p *pendingSegments) removeQueued(removed []collection.Segment) {
	if len(removed) == 0 || len(p.recent)+len(p.speculative) == 0 {
		return
	}
	locations := make(map[segmentLocation]bool, len(removed))
	for index := range removed {
		locations[getLocation(&removed[index])] = true
	}
	isRemoved := func(entry collection.Segment) bool { return locations[getLocation(&entry)] }
	p.recent, p.speculative = slices.DeleteFunc(p.recent, isRemoved), slices.DeleteFunc(p.speculative, isRemoved)
}
