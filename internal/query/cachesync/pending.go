package cachesync

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// The fill skips a segment whose rows are in memory for at most deferralMultiple times the shard's merge delay: ten minutes
// by default. Most flushes are merged by then, and the limit bounds what a restart leaves uncached.
const deferralMultiple = 2

// fillPriority orders the queued segments of a shard, and decides what they may evict.
type fillPriority int

const (
	// priorityRecent may evict any segment: its collection was just in memory, or it replaces cached segments.
	priorityRecent fillPriority = iota
	// prioritySpeculative evicts no owned segment. Each is tried once, so eviction causes no fetch.
	prioritySpeculative
	// priorityStandby is for the segments of another owner. They evict only their like, and are evicted first.
	priorityStandby
	priorityCount
)

// pendingSegments holds the segments of one shard that the cache should have, and lacks.
type pendingSegments struct {
	queues [priorityCount][]collection.Segment
	// deferred holds the segments of collections that are in memory, or were at their last flush, and the deltas of a standby.
	deferred map[collection.ID][]deferredSegment
}

type deferredSegment struct {
	entry   collection.Segment
	dueTime time.Time
	// priority applies once the deferral has ended.
	priority fillPriority
}

type segmentLocation struct {
	object   collection.ObjectID
	position uint64
}

func getLocation(entry *collection.Segment) segmentLocation {
	return segmentLocation{entry.Object, entry.Position}
}

func (p *pendingSegments) deferSegment(id collection.ID, entry collection.Segment, mergeDelay time.Duration, priority fillPriority) {
	if priority != priorityStandby {
		priority = priorityRecent
	}
	if p.deferred == nil {
		p.deferred = map[collection.ID][]deferredSegment{}
	}
	p.deferred[id] = append(p.deferred[id], deferredSegment{entry, time.Now().Add(deferralMultiple * mergeDelay), priority})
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
				p.queues[deferred.priority] = append(p.queues[deferred.priority], deferred.entry)
			}
			return isDue
		})
	}
}

func (p *pendingSegments) countQueued() (segmentCount int) {
	for _, queue := range p.queues {
		segmentCount += len(queue)
	}
	return segmentCount
}

// removeQueued removes segments that no manifest lists from the queues.
func (p *pendingSegments) removeQueued(removed []collection.Segment) {
	if len(removed) == 0 || p.countQueued() == 0 {
		return
	}
	locations := make(map[segmentLocation]bool, len(removed))
	for index := range removed {
		locations[getLocation(&removed[index])] = true
	}
	isRemoved := func(entry collection.Segment) bool { return locations[getLocation(&entry)] }
	for priority, queue := range p.queues {
		p.queues[priority] = slices.DeleteFunc(queue, isRemoved)
	}
}
