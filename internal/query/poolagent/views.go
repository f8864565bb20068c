package poolagent

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	// A standby of a queried collection is kept in memory if it and the node's other queried slices fit in standbyMemoryShare
	// of the budget, and the collection gets no bulk load, whose log reads the standby would double.
	standbyMemoryShare = 0.75
	// A standby starts only while fewer than maxInitialLoadCount followers are in their first load.
	maxInitialLoadCount = 4
	// Standbys leave memory for standbySuspension after the open files have exceeded maxOpenDiskShare of the disk cache.
	maxOpenDiskShare  = 0.95
	standbySuspension = 2 * time.Minute

	// moveRefreshInterval and standbyRefreshInterval are the shortest and the longest pause between the log reads of a follower.
	moveRefreshInterval, standbyRefreshInterval = 50 * time.Millisecond, 2 * time.Second
	maxStandbyLagRecords                        = 256
	followerRetryDelay                          = time.Second
	// releaseDelay lets every node learn of a move before the previous owner frees its views. It exceeds standbyRefreshInterval.
	releaseDelay = 3 * time.Second
	// unqueriedReleaseDelay lets a collection's first query reach the placement map.
	unqueriedReleaseDelay = 30 * time.Second
)

// followerPlan describes a slice that this node keeps in memory without owning it.
type followerPlan struct {
	key                 view.Key
	partitionBits       uint8
	isMoving, isPartial bool
}

// follower is the goroutine of a followerPlan.
type follower struct {
	plan       followerPlan
	cancel     context.CancelFunc
	isCaughtUp atomic.Bool
}

// isWarm reports whether the node could own the slice without reading the object store.
func (f *follower) isWarm() bool { return f.isCaughtUp.Load() && !f.plan.isPartial }

// updateViews starts and stops followers, finds the warm slices, and releases the views that are no longer needed.
func (a *Agent) updateViews(ctx context.Context) {
	table, localName := a.config.GetAssignments()
	a.suspendStandbysIfDiskIsFull(table, localName)
	plans := a.planFollowers(table, localName)
	for key, running := range a.followers {
		if plans[key] != running.plan {
			running.cancel()
			delete(a.followers, key)
			// A warm standby stays warm when a move begins. A report without it would make the planner undo that move.
			if plan, isPlanned := plans[key]; isPlanned && plan.partitionBits == running.plan.partitionBits {
				a.followers[key] = a.startFollower(ctx, plan, running.isWarm())
			}
		}
	}
	var warmSlices []pool.SliceKey
	hasColdSlice := map[collection.ID]bool{}
	for _, assignment := range table {
		for index, slice := range assignment.Slices {
			if slice.Owner == localName && a.config.Views.IsWarm(getViewKey(assignment, index), assignment.Demand.PartitionBits) {
				warmSlices = append(warmSlices, assignment.GetSliceKey(index))
			} else if slice.Owner == localName {
				hasColdSlice[assignment.Collection.ID] = true
			}
		}
	}
	for key, running := range a.followers {
		// A standby is warm by the same test as an owner. Otherwise a slice that both evict would change its owner at every plan.
		// A move still ends after one load.
		if plan := running.plan; running.isWarm() && (plan.isMoving || a.config.Views.IsWarm(plan.key, plan.partitionBits)) {
			warmSlices = append(warmSlices, key)
		}
	}
	a.startMissingFollowers(ctx, plans, hasColdSlice)
	if a.warmSlices.Store(&warmSlices); len(table) == 0 {
		return
	}
	a.config.Views.ReleaseLargeViews(func(key view.Key, idleDuration time.Duration) bool {
		assignment := table[key.Collection.ID]
		if assignment != nil && assignment.FindSlice(key.Hashes).Owner == localName {
			return !assignment.Demand.IsQueried && idleDuration >= unqueriedReleaseDelay
		}
		for slice := range a.displacedSlices {
			if slice.ID == key.Collection.ID && slice.Hashes.ContainsRange(key.Hashes) {
				return true
			}
		}
		return assignment != nil && idleDuration >= releaseDelay
	})
}

// suspendStandbysIfDiskIsFull releases the standbys even if hedges use them. The disk cache cannot evict an open
// file, and downloads none whole while they do not all fit, so the owned slices would read the object store.
func (a *Agent) suspendStandbysIfDiskIsFull(table pool.Table, localName string) {
	maps.DeleteFunc(a.displacedSlices, func(_ pool.SliceKey, startTime time.Time) bool {
		return time.Since(startTime) > releaseDelay
	})
	_, capacityBytes := a.config.Blobs.GetUsage()
	if len(table) == 0 || capacityBytes == 0 ||
		float64(a.config.Blobs.GetOpenBytes()) <= maxOpenDiskShare*float64(capacityBytes) {
		return
	}
	a.standbyResumeTime = time.Now().Add(standbySuspension)
	for key, running := range a.followers {
		assignment := table[key.ID]
		if assignment != nil && !running.plan.isMoving && assignment.FindSlice(key.Hashes).Owner != localName {
			a.displacedSlices[key] = time.Now()
		}
	}
}

// startMissingFollowers limits the loads of followers, which are not paced, and would delay those that queries wait for.
// A standby waits for the owned slices of its collection, and for the end of a congestion of the object store.
func (a *Agent) startMissingFollowers(
	ctx context.Context, plans map[pool.SliceKey]followerPlan, hasColdSlice map[collection.ID]bool,
) {
	isCongested := a.config.Blobs.IsStoreCongested()
	for key, plan := range plans {
		canStart := !isCongested && !hasColdSlice[key.ID] && a.initialLoadCount.Load() < maxInitialLoadCount
		if plan.isMoving {
			canStart = !isCongested || a.initialLoadCount.Load() == 0
		}
		if canStart && a.followers[key] == nil {
			a.followers[key] = a.startFollower(ctx, plan, false)
		}
	}
}

func getViewKey(assignment *pool.Assignment, index int) view.Key {
	return view.Key{Collection: assignment.Collection, Hashes: assignment.GetHashes(index)}
}

// planFollowers returns the slices that move to this node, and the standbys that it keeps in memory.
func (a *Agent) planFollowers(table pool.Table, localName string) map[pool.SliceKey]followerPlan {
	type standby struct {
		plan        followerPlan
		memoryBytes int64
	}
	var standbys []standby
	plans, freeBytes := map[pool.SliceKey]followerPlan{}, int64(standbyMemoryShare*float64(a.config.Capacity.MemoryBytes))
	for _, assignment := range table {
		demand := &assignment.Demand
		memoryBytes := demand.MemoryBytes / int64(len(assignment.Slices))
		for index, slice := range assignment.Slices {
			switch plan := (followerPlan{getViewKey(assignment, index), demand.PartitionBits, slice.IsMoving, slice.IsPartial}); {
			case slice.Owner == localName && demand.IsQueried:
				freeBytes -= memoryBytes
			case slice.Standby != localName || demand.IsSplitting:
			case slice.IsMoving:
				plans[assignment.GetSliceKey(index)], freeBytes = plan, freeBytes-memoryBytes
			case demand.IsQueried && !demand.IsLoading() && time.Now().After(a.standbyResumeTime):
				standbys = append(standbys, standby{plan, memoryBytes})
			}
		}
	}
	// The order is stable over calls, so that the same standbys fit.
	slices.SortStableFunc(standbys, func(left, right standby) int {
		return cmp.Or(cmp.Compare(right.memoryBytes, left.memoryBytes), slices.Compare(left.plan.key.Collection.ID[:], right.plan.key.Collection.ID[:]))
	})
	for _, candidate := range standbys {
		if key := candidate.plan.key; candidate.memoryBytes <= freeBytes {
			plans[pool.SliceKey{ID: key.Collection.ID, Hashes: key.Hashes}], freeBytes = candidate.plan, freeBytes-candidate.memoryBytes
		}
	}
	return plans
}

func (a *Agent) startFollower(ctx context.Context, plan followerPlan, isCaughtUp bool) *follower {
	ctx, cancel := context.WithCancel(ctx)
	started := &follower{plan: plan, cancel: cancel}
	started.isCaughtUp.Store(isCaughtUp)
	a.initialLoadCount.Add(1)
	finishInitialLoad := sync.OnceFunc(func() { a.initialLoadCount.Add(-1) })
	a.config.Views.StartTask(func(context.Context) {
		defer finishInitialLoad()
		var headOffset collection.Offset
		for delay, isFailing := time.Duration(0), false; clock.SleepFor(ctx, delay); {
			previousOffset := headOffset
			var err error
			headOffset, err = a.config.Views.LoadPartitions(ctx, plan.key, plan.partitionBits)
			finishInitialLoad()
			if code := errcode.GetCode(err); err != nil && !isFailing && ctx.Err() == nil && code != errcode.NotFound && code != errcode.Fenced {
				a.config.Logger.Warn("cannot load an assigned slice; retrying", "collection_id", plan.key.Collection.ID, "error", err)
			}
			isFailing = err != nil
			switch started.isCaughtUp.Store(!isFailing); {
			case isFailing:
				delay = followerRetryDelay
			case plan.isMoving:
				delay = moveRefreshInterval
			default:
				// The pause follows the write rate, so that a failover finds about maxStandbyLagRecords unread.
				delay = max(delay, moveRefreshInterval) * maxStandbyLagRecords / time.Duration(max(1, headOffset-min(headOffset, previousOffset)))
				delay = min(max(delay, moveRefreshInterval), standbyRefreshInterval)
			}
		}
	})
	return started
}
