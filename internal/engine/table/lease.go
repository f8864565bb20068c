package table

import (
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// leaseSet keeps offsets readable across a swap to newer segments, which have no history.
type leaseSet struct {
	mutex  sync.Mutex // guards the fields below
	leases []offsetLease
	// versions are acquired, and are those that swaps have replaced.
	versions []*version
}

// offsetLease says that a request may read at offset until endTime.
type offsetLease struct {
	offset  collection.Offset
	endTime time.Time
}

// LeaseOffset keeps offset, which the table has reached, readable until endTime, also if a manifest is applied meanwhile.
func (t *Table) LeaseOffset(offset collection.Offset, endTime time.Time) {
	if t.leases.Load() == nil {
		t.leases.CompareAndSwap(nil, new(leaseSet))
	}
	set, now := t.leases.Load(), time.Now()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.leases = append(slices.DeleteFunc(set.leases, func(other offsetLease) bool {
		return other.endTime.Before(now) || other.offset == offset && !other.endTime.After(endTime)
	}), offsetLease{offset, endTime})
}

// retainForLeases precedes the replacement of the current version, locked, by one whose history starts at historyOffset.
func (t *Table) retainForLeases(locked *version, historyOffset collection.Offset) {
	set := t.leases.Load()
	if set == nil {
		return
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	var duration time.Duration
	for _, lease := range set.leases {
		if locked.historyOffset <= lease.offset && lease.offset < historyOffset {
			duration = max(duration, time.Until(lease.endTime))
		}
	}
	if duration == 0 || t.IsClosed() {
		return
	}
	t.userCount.Add(1)
	retainSegments(locked.getSegmentParts())
	set.versions = append(set.versions, locked)
	time.AfterFunc(duration, func() { t.releaseLeasedVersions(locked) })
}

// releaseLeasedVersions releases selected, or all versions if it is nil.
func (t *Table) releaseLeasedVersions(selected *version) {
	if set := t.leases.Load(); set != nil {
		set.mutex.Lock()
		defer set.mutex.Unlock()
		set.versions = slices.DeleteFunc(set.versions, func(v *version) bool {
			isReleased := selected == nil || v == selected
			if isReleased {
				t.releaseVersion(v)
			}
			return isReleased
		})
	}
}

// acquireVersionFor is acquireVersion, but returns a leased version if only that has the offset of selector.
func (t *Table) acquireVersionFor(selector *Selector) (*version, error) {
	current, err := t.acquireVersion()
	set := t.leases.Load()
	if err != nil || set == nil || !selector.HasOffset || selector.AtOffset >= current.historyOffset {
		return current, err
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, leased := range set.versions {
		if leased.historyOffset <= selector.AtOffset && selector.AtOffset <= leased.offset {
			retainSegments(leased.getSegmentParts())
			releaseSegments(current.getSegmentParts())
			return leased, nil
		}
	}
	return current, nil
}
