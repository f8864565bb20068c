// Package cachesync makes a node's disk cache follow the segment feeds of the shards that it owns or has cached. It
// erases the segments that manifests have dropped, and on a query node it fetches the new segments that the node owns, or would
// inherit as a standby.
//
// Invariants:
//  1. Nothing here changes an answer: readers fetch what the cache lacks, and verify what it has.
//  2. Work is proportional to the changes of manifests. A shard is scanned only after a start, a change of
//     ownership, or a gap in its feed.
//  3. A position advances only after the removals before it were applied, so no deleted blob stays cached.
//  4. Only a change of a manifest or a scan queues a segment, so a full cache does not evict and fetch in a cycle.
package cachesync

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const (
	pollInterval = 2 * time.Second
	// fetchDuration lets the last fetches of a poll end before the next one is due.
	fetchDuration = pollInterval * 7 / 8
	// scanPageRate is 50,000 collections per second, so a node scans 3 million in a minute.
	scanPageRate = 50
	// ownershipDelay is how long a new ownership must last before a scan, so that a restart causes none.
	ownershipDelay = 10 * time.Second
	// inheritanceDelay outlasts the restart of a zone, and a brief outage. Until then, the fill of an inherited shard
	// evicts nothing, because the node would have to download the evicted shards again when it gets them back.
	inheritanceDelay = 10 * time.Minute
	// unknownPosition is after the end of any feed.
	unknownPosition shardproto.FeedPosition = math.MaxUint64
)

// Ownership tells which segments a node should cache.
type Ownership interface {
	// GetShardOwnership returns a value that changes with what this node owns of a shard, or 0 if that is nothing.
	GetShardOwnership(shardID statemachine.ShardID) uint64
	// AppendOwnedSegments appends those segments of a collection whose partition this node owns.
	AppendOwnedSegments(destination []collection.Segment, id collection.ID, partitionBits uint8, segments []collection.Segment) []collection.Segment
	// IsStandby reports whether this node is the next owner of an unpartitioned collection.
	IsStandby(id collection.ID) bool
	// HasLocalReplica reports whether this node's machine replicates a shard, so that it owns the shard whenever it leads it.
	HasLocalReplica(shardID statemachine.ShardID) bool
}

// Views is the memory cache of a query node.
type Views interface {
	// GetResidentOffset returns the offset up to which an unpartitioned collection is in memory, or 0.
	GetResidentOffset(id collection.ID) collection.Offset
	// ReleaseFiles closes dropped segments, and the copies of other nodes' segments while owned segments need their disk space.
	ReleaseFiles()
}

// Config holds the dependencies of RunSynchronization.
type Config struct {
	Shards *shardclient.Client
	Blobs  *blobcache.Cache
	// Ownership is nil for a node that only erases.
	Ownership Ownership
	// Views, Controller and FillRate are zero on a node that answers no queries.
	Views      Views
	Controller *overload.Controller
	// FillRate is the highest rate of the fill in bytes per second.
	FillRate   int64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type synchronizer struct {
	config Config
	// scanSlot lets one shard be scanned at a time, so that its feed has the least time to overflow.
	scanSlot chan struct{}
	pageRate *rate.Limiter
	// filler is nil without Config.Ownership.
	filler    *filler
	scanCount prometheus.Counter
}

// RunSynchronization works until ctx is canceled. It returns at once for a cache without a directory.
func RunSynchronization(ctx context.Context, config Config) {
	if _, capacityBytes := config.Blobs.GetUsage(); capacityBytes == 0 {
		return
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	metrics := promauto.With(config.Registerer)
	s := &synchronizer{
		config: config, scanSlot: make(chan struct{}, 1), pageRate: rate.NewLimiter(scanPageRate, 1),
		scanCount: metrics.NewCounter(prometheus.CounterOpts{Name: "logvec_cache_shard_scans_total", Help: "Scans of all manifests of a shard."}),
	}
	if config.Ownership != nil {
		s.filler = newFiller(&config, metrics)
	}
	var followers []*follower
	var polls sync.WaitGroup
	defer polls.Wait()
	clock.RunPeriodically(ctx, pollInterval, func(context.Context) {
		cachedShards := config.Blobs.CountSegmentsByShard()
		// A shard without slots may still have blobs.
		lastShard := uint32(slices.Max(config.Shards.GetSlotTable().ListOwners()))
		for shard := range cachedShards {
			lastShard = max(lastShard, min(shard, uint32(statemachine.MaxShardID)))
		}
		for shardID := statemachine.ShardID(len(followers) + 1); uint32(shardID) <= lastShard; shardID++ {
			followers = append(followers, &follower{synchronizer: s, shardID: shardID, position: unknownPosition})
		}
		for _, f := range followers {
			isOwned := config.Ownership != nil && config.Ownership.GetShardOwnership(f.shardID) != 0
			if (isOwned || cachedShards[uint32(f.shardID)] > 0) && f.isPolling.CompareAndSwap(false, true) {
				polls.Go(func() {
					defer f.isPolling.Store(false)
					f.pollShard(ctx)
				})
			}
		}
		if config.Views != nil {
			config.Views.ReleaseFiles()
		}
	})
}

// follower is the state of one shard.
type follower struct {
	*synchronizer
	shardID statemachine.ShardID
	// isPolling is set while a goroutine owns the fields below.
	isPolling  atomic.Bool
	position   shardproto.FeedPosition
	pending    pendingSegments
	mergeDelay time.Duration
	// isStandby is set once the node has been the standby of a collection since the last scan, and wasStandby is its value before that.
	isStandby, wasStandby bool
	// owned is a buffer.
	owned []collection.Segment
	// scannedVersion is the ownership of the last scan, and seenVersion the one since seenTime.
	scannedVersion, seenVersion uint64
	seenTime                    time.Time
}

func (f *follower) pollShard(ctx context.Context) {
	err := f.applyChanges(ctx)
	if err == nil && f.filler != nil && f.seenVersion == f.scannedVersion {
		err = f.fetchPendingSegments(ctx)
	}
	if err != nil && ctx.Err() == nil {
		f.config.Logger.Warn("disk cache synchronization failed; retrying", "shard", f.shardID, "error", err)
	}
}

// updateSeenVersion records the current ownership, and when it was first seen.
func (f *follower) updateSeenVersion() {
	if f.config.Ownership == nil {
		return
	}
	if version := f.config.Ownership.GetShardOwnership(f.shardID); version != f.seenVersion {
		f.seenVersion, f.seenTime = version, time.Now()
	}
}

// hasOwnershipChanged reports an ownership that has differed from that of the last scan for ownershipDelay.
func (f *follower) hasOwnershipChanged() bool {
	return f.seenVersion != f.scannedVersion && time.Since(f.seenTime) >= ownershipDelay
}

func (f *follower) fetchPendingSegments(ctx context.Context) (err error) {
	now, pending := time.Now(), &f.pending
	pending.resumeDeferred(f.config.Views.GetResidentOffset, now)
	for priority := range priorityCount {
		queue := &pending.queues[priority]
		// A standby that has taken over has more load than usual, and often returns the shard soon.
		isThrottled := priority == priorityStandby || priority == prioritySpeculative && f.wasStandby
		if priority == prioritySpeculative && len(*queue) > 0 && f.config.Ownership.HasLocalReplica(f.shardID) && !f.filler.hasFreeSpace(0) {
			if isThrottled = true; now.Sub(f.seenTime) < inheritanceDelay {
				continue
			}
		}
		if *queue, err = f.filler.fetchSegments(ctx, *queue, priority, isThrottled, now.Add(fetchDuration)); len(*queue) > 0 {
			break
		}
	}
	return err
}

func (f *follower) applyChanges(ctx context.Context) error {
	f.updateSeenVersion()
	if f.hasOwnershipChanged() {
		f.position = unknownPosition
	}
	var removed []collection.Segment
	position, err := f.config.Shards.ReadSegmentFeed(ctx, f.shardID, f.position, shardclient.SegmentVisitor{
		VisitChange: func(change *shardclient.SegmentChange) {
			f.queueOwnedSegments(change)
			removed = append(removed, change.Removed...)
		},
		VisitDeletedBlob: f.config.Blobs.RemoveObject,
		SetMergeDelay:    func(delay time.Duration) { f.mergeDelay = delay },
	})
	f.config.Blobs.RemoveSegments(removed)
	f.pending.removeQueued(removed)
	if errcode.GetCode(err) == errcode.Truncated {
		err = f.scanShard(ctx)
	}
	if err == nil {
		f.position = position
	}
	return err
}

// maxQueuedCount bounds the queued segments, over all shards, to 160 MB. Others load on first use.
const maxQueuedCount = 2 << 20

// queueOwnedSegments leaves the owned segments of change.Added in f.owned. It must precede the removal of change.Removed.
func (f *follower) queueOwnedSegments(change *shardclient.SegmentChange) {
	if f.config.Ownership == nil {
		return
	}
	pending := &f.pending
	wasDeferred := len(pending.deferred[change.ID]) > 0
	if len(change.Removed) > 0 {
		pending.removeDeferred(change.ID, func(deferred deferredSegment) bool {
			return slices.ContainsFunc(change.Removed, func(entry collection.Segment) bool { return getLocation(&entry) == getLocation(&deferred.entry) })
		})
	}
	f.owned = f.config.Ownership.AppendOwnedSegments(f.owned[:0], change.ID, change.PartitionBits, change.Added)
	segments, priority := f.owned, prioritySpeculative
	if len(segments) == 0 && change.PartitionBits == 0 && f.config.Ownership.IsStandby(change.ID) {
		segments, priority, f.isStandby = change.Added, priorityStandby, true
	} else if wasDeferred || f.replacesCachedSegments(change) {
		priority = priorityRecent
	}
	if len(segments) == 0 || pending.countQueued()*f.config.Shards.GetShardCount() >= maxQueuedCount {
		return
	}
	residentOffset, shared := f.config.Views.GetResidentOffset(change.ID), segment.FindSharedObjects(change.Added)
	for _, entry := range segments {
		// A merge soon replaces the deltas of a busy collection, and a planned handover loads those anyway.
		isTransient := priority == priorityStandby && entry.Kind == collection.SegmentDelta
		switch {
		case f.filler.isCached(entry), slices.Contains(shared, entry.Object):
		case isTransient, segment.IsSmall(&entry) && entry.Offsets.End <= residentOffset:
			pending.deferSegment(change.ID, entry, f.mergeDelay, priority)
		default:
			pending.queues[priority] = append(pending.queues[priority], entry)
		}
	}
}

// replacesCachedSegments reports whether the change frees at least half of the bytes of f.owned in the cache.
func (f *follower) replacesCachedSegments(change *shardclient.SegmentChange) bool {
	var freedBytes, addedBytes uint64
	for _, entry := range change.Removed {
		if f.filler.isCached(entry) {
			freedBytes += entry.Length
		}
	}
	for _, entry := range f.owned {
		addedBytes += entry.Length
	}
	return 2*freedBytes >= addedBytes
}

func (f *follower) scanShard(ctx context.Context) error {
	select {
	case f.scanSlot <- struct{}{}:
		defer func() { <-f.scanSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	sweep := f.config.Blobs.BeginSweep(uint32(f.shardID))
	if f.config.Ownership == nil && sweep.IsEmpty() {
		return nil
	}
	f.scanCount.Inc()
	f.updateSeenVersion()
	f.pending, f.wasStandby, f.isStandby = pendingSegments{}, f.isStandby, false
	lentBlobs, err := f.config.Shards.ScanSegments(ctx, f.shardID, f.pageRate.Wait, func(change *shardclient.SegmentChange) {
		f.queueOwnedSegments(change)
		for index := range change.Added {
			if entry := &change.Added[index]; sweep.KeepSegment(entry) && f.config.Ownership != nil {
				isOwned := slices.ContainsFunc(f.owned, func(owned collection.Segment) bool { return getLocation(&owned) == getLocation(entry) })
				f.config.Blobs.SetSecondary(entry.Object, int64(entry.Position), int64(entry.Length), !isOwned)
			}
		}
	})
	if err == nil {
		sweep.KeepObjects(lentBlobs)
		sweep.FinishSweep()
		f.scannedVersion = f.seenVersion
	}
	return err
}
