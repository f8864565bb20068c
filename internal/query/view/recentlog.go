package view

import (
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// maxRecentRangeCount barriers are retained. A search needs those that end while its own is pending, which are two.
	maxRecentRangeCount = 8
	// maxRecentStateAge makes it likely that the partitions still have the offset of a state, and that one barrier covers the later writes.
	maxRecentStateAge = time.Second
)

// loggedRange holds the batches of offsets.
type loggedRange struct {
	offsets collection.OffsetRange
	batches []byte
}

// recentLog holds the batches of a coordinator's latest barriers. It is safe for concurrent use.
type recentLog struct {
	mutex sync.Mutex // guards ranges
	// ranges are adjacent, and hold at most maxSnapshotBytes.
	ranges []loggedRange
}

// addSnapshot returns the retained bytes.
func (l *recentLog) addSnapshot(snapshot *Snapshot) (sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := len(l.ranges); count > 0 && l.ranges[count-1].offsets.End != snapshot.BatchOffset {
		l.ranges = nil
	}
	if len(snapshot.Batches) > 0 {
		l.ranges = append(l.ranges, loggedRange{collection.OffsetRange{Start: snapshot.BatchOffset, End: snapshot.HeadOffset}, snapshot.Batches})
	}
	for index, retained := range slices.Backward(l.ranges) {
		if sizeBytes+len(retained.batches) > maxSnapshotBytes || len(l.ranges)-index > maxRecentRangeCount {
			l.ranges = slices.Delete(l.ranges, 0, index+1)
			break
		}
		sizeBytes += len(retained.batches)
	}
	return sizeBytes
}

// listBatches returns the log from the head of one barrier to that of another, in parts, or false if it is not retained.
func (l *recentLog) listBatches(offsets collection.OffsetRange) (parts [][]byte, isRetained bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, retained := range l.ranges {
		if retained.offsets.Start == offsets.Start && retained.offsets.End <= offsets.End {
			parts, offsets.Start = append(parts, retained.batches), retained.offsets.End
		}
	}
	return parts, offsets.Start == offsets.End
}

// HasRecentState reports whether the view is a coordinator's, and State.ListBatchesAfter will probably succeed for its
// last state after the next barrier.
func (v *View) HasRecentState() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.state.isContinuous && v.barrierErr == nil && time.Since(v.barrierTime) < maxRecentStateAge
}

// ListBatchesAfter returns the log between an earlier state of the same coordinator and s, in parts, or false if it is not known.
func (s *State) ListBatchesAfter(earlier *State) (parts [][]byte, isKnown bool) {
	if s.deliveries == nil || s.deliveries != earlier.deliveries {
		return nil, false
	}
	return s.deliveries.log.listBatches(collection.OffsetRange{Start: earlier.HeadOffset, End: s.HeadOffset})
}
