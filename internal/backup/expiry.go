package backup

import (
	"maps"
	"sync"
	"time"
)

// expiryTracker decides when the entries of the registry expire, during one leadership. Their stored times come from
// a wall clock, which may be wrong on the creator or on this node. All times in the tracker are monotonic.
type expiryTracker map[ID]entryTimes

type entryTimes struct {
	// beginTime is never before the entry really began.
	beginTime time.Time
	// deadline is the entry's ExpireTime at the first observation, or zero if that had already passed.
	deadline time.Time
	// renewalTime is never before the last renewal of the entry's lease.
	renewalTime    time.Time
	isLeaseExpired bool
}

// The ExpireTime of an entry without a manifest also stores its timeout, because replicas of earlier releases would drop
// a new field: the fraction of its second is timeoutMarker, plus one nanosecond per second of the timeout.
// An entry with a lease has leaseMarker instead.
const timeoutMarker, leaseMarker = 999 * time.Millisecond, 998 * time.Millisecond

func getMarker(deadline time.Time) time.Duration {
	return time.Duration(deadline.Nanosecond()).Truncate(time.Millisecond)
}

func encodeDeadline(timeout time.Duration) time.Time {
	fraction := min(timeoutMarker+(timeout-1)/time.Second+1, time.Second-1)
	return time.Now().UTC().Add(timeout).Truncate(time.Second).Add(fraction)
}

// decodeTimeout is not positive for a deadline without a marker.
func decodeTimeout(deadline time.Time) time.Duration {
	return (time.Duration(deadline.Nanosecond()) - max(getMarker(deadline), leaseMarker)) * time.Second
}

func (t expiryTracker) observeRegistry(state *registry) {
	maps.DeleteFunc(t, func(id ID, _ entryTimes) bool { return state.isDropped(id) })
	for _, entry := range state.Entries {
		if _, isKnown := t[entry.ID]; !isKnown {
			times := entryTimes{beginTime: time.Now(), renewalTime: time.Now()}
			if remaining := entry.ExpireTime.Sub(times.beginTime); remaining > 0 {
				times.deadline = times.beginTime.Add(remaining)
			}
			t[entry.ID] = times
		}
	}
}

// observeRenewals follows observeRegistry, and empties renewedIDs.
func (t expiryTracker) observeRenewals(renewedIDs *sync.Map, leaseDuration time.Duration) {
	isRenewed := map[any]bool{}
	for id := range renewedIDs.Range {
		renewedIDs.Delete(id)
		isRenewed[id] = true
	}
	for id, times := range t {
		if isRenewed[id] {
			times.renewalTime = time.Now()
		}
		times.isLeaseExpired = time.Since(times.renewalTime) > leaseDuration
		t[id] = times
	}
}

// listSilentIDs returns the entries whose commands have stopped renewing their leases. It follows observeRenewals.
func (t expiryTracker) listSilentIDs(state *registry) (ids []ID) {
	for _, entry := range state.Entries {
		if entry.hasLease() && time.Since(t[entry.ID].renewalTime) > maxSilenceDuration {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// observeHold takes the age of a hold in shard time, which survives elections and never exceeds the real age.
func (t expiryTracker) observeHold(id ID, age time.Duration) {
	if times, isKnown := t[id]; isKnown && age > time.Since(times.beginTime) {
		times.beginTime = time.Now().Add(-age)
		t[id] = times
	}
}

// isExpired follows observeRegistry.
func (t expiryTracker) isExpired(entry registryEntry) bool {
	times, now := t[entry.ID], time.Now()
	if manifest := entry.Manifest; manifest != nil {
		duration := min(max(manifest.EndTime.Sub(manifest.StartTime), 0), creationTimeout)
		return now.Sub(times.beginTime)-duration > manifest.ExpireTime.Sub(manifest.EndTime)
	}
	if times.isLeaseExpired && entry.hasLease() {
		return true
	}
	// An entry of an earlier release has no timeout, or timeoutMarker by chance, so the wall clock must agree with the monotonic one.
	if timeout := decodeTimeout(entry.ExpireTime); timeout > 0 {
		times.deadline = times.beginTime.Add(timeout)
	} else if times.deadline.IsZero() {
		times.deadline = times.beginTime.Add(creationTimeout)
	}
	return now.After(times.deadline) && now.After(entry.ExpireTime)
}

// selectSurplusBackup returns a scheduled backup if the registry is nearly full, and otherwise nil. It is the one
// with the closest neighbors, so the recovery points keep spanning the whole retention.
func (r *registry) selectSurplusBackup() (surplus *registryEntry) {
	if len(r.Entries) < maxRegistryEntries-reservedRegistryEntries {
		return nil
	}
	var scheduled []*registryEntry
	for index, entry := range r.Entries {
		if entry.IsScheduled && entry.Manifest != nil {
			scheduled = append(scheduled, &r.Entries[index])
		}
	}
	var minGap ID
	for index := 1; index < len(scheduled)-1; index++ {
		if gap := scheduled[index+1].ID - scheduled[index-1].ID; surplus == nil || gap < minGap {
			surplus, minGap = scheduled[index], gap
		}
	}
	return surplus
}
