// Package cachesync makes a node's disk cache follow the segment feed of every shard. It erases the segments
// that manifests have dropped, and on a query node it fetches the new segments that the node owns.
//
// Invariants:
//  1. Nothing here changes an answer: readers fetch what the cache lacks, and verify what it has.
//  2. Work is proportional to the changes of manifests. A shard is scanned only after a start, a change of
//     ownership, or a gap in its feed.
//  3. A position advances only after the removals before it were applied, so no deleted blob stays cached.
package cachesync

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/blobcache"
	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/segment"
	"github.com/nerola/logvec/internal/shard"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	pollInterval = 2 * time.Second
	// scanPageRate is 50,000 collections per second, so a node scans 3 million in a minute.
	scanPageRate = 50
	// ownershipDelay is how long a new node set must last before a scan, so that a restart causes none.
	ownershipDelay = 10 * time.Second
	// minDeferredBytes is the segment size from which a gap in a pack's fetch saves more than the extra GET costs.
	minDeferredBytes = 512 << 10
	// unknownPosition is after the end of any feed.
	unknownPosition shard.FeedPosition = math.MaxUint64
)

// Ownership tells which segments a node should cache.
type Ownership interface {
	// GetNodeSetVersion returns a value that changes when ownership does.
	GetNodeSetVersion() uint64
	// AppendOwnedSegments appends those segments of a collection whose partition this node owns.
	AppendOwnedSegments(destination []collection.Segment, id collection.ID, partitionBits uint8, segments []collection.Segment) []collection.Segment
}

// Config holds the dependencies of RunSynchronization.
type Config struct {
	Shards *shard.Client
	Blobs  *blobcache.Cache
	// Ownership is nil for a node that only erases.
	Ownership Ownership
	// IsBusy, if not nil, reports a collection that is queried from memory all the time. Merges replace its
	// segments before anything reads them, so they are fetched only once it is no longer busy.
	IsBusy func(collection.ID) bool
	// FillRate limits the bytes fetched per second. The default, 32 MiB per core, takes about a tenth of the CPU.
	FillRate   int64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type synchronizer struct {
	config Config
	// scanSlot lets one shard be scanned at a time, so that its feed has the least time to overflow.
	scanSlot  chan struct{}
	pageRate  *rate.Limiter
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
		filler:    newFiller(config.Blobs, cmp.Or(config.FillRate, int64(runtime.GOMAXPROCS(0))*32<<20), metrics),
		scanCount: metrics.NewCounter(prometheus.CounterOpts{Name: "logvec_cache_shard_scans_total", Help: "Scans of all manifests of a shard."}),
	}
	var followers sync.WaitGroup
	for index := range config.Shards.GetShardCount() {
		f := &follower{synchronizer: s, shardID: statemachine.ShardID(index + 1), position: unknownPosition}
		followers.Go(func() { clock.RunPeriodically(ctx, pollInterval, f.pollShard) })
	}
	followers.Wait()
}

// follower is the state of one shard.
type follower struct {
	*synchronizer
	shardID  statemachine.ShardID
	position shard.FeedPosition
	// missing holds the owned segments that are still to be fetched.
	missing []collection.Segment
	// deferred holds the owned segments of busy collections.
	deferred []deferredSegment
	// scannedVersion is the node set of the last scan, and seenVersion the one since seenTime.
	scannedVersion, seenVersion uint64
	seenTime                    time.Time
}

type deferredSegment struct {
	id    collection.ID
	entry collection.Segment
}

func (f *follower) pollShard(ctx context.Context) {
	err := f.applyChanges(ctx)
	if err == nil && f.seenVersion == f.scannedVersion {
		f.resumeDeferredSegments()
		f.missing, err = f.filler.fetchSegments(ctx, f.missing, pollInterval)
	}
	if err != nil && ctx.Err() == nil {
		f.config.Logger.Warn("disk cache synchronization failed; retrying", "shard", f.shardID, "error", err)
	}
}

// updateSeenVersion records the current node set, and when it was first seen.
func (f *follower) updateSeenVersion() {
	if f.config.Ownership == nil {
		return
	}
	if version := f.config.Ownership.GetNodeSetVersion(); version != f.seenVersion {
		f.seenVersion, f.seenTime = version, time.Now()
	}
}

// hasOwnershipChanged reports a node set that has differed from that of the last scan for ownershipDelay.
func (f *follower) hasOwnershipChanged() bool {
	return f.seenVersion != f.scannedVersion && time.Since(f.seenTime) >= ownershipDelay
}

type segmentLocation struct {
	object   collection.ObjectID
	position uint64
}

func (f *follower) applyChanges(ctx context.Context) error {
	f.updateSeenVersion()
	if f.hasOwnershipChanged() {
		f.position = unknownPosition
	}
	var removed []collection.Segment
	position, err := f.config.Shards.ReadSegmentFeed(ctx, f.shardID, f.position, shard.SegmentVisitor{
		VisitChange: func(change *shard.SegmentChange) {
			f.addMissingSegments(change)
			removed = append(removed, change.Removed...)
		},
		VisitDeletedBlob: f.config.Blobs.RemoveObject,
	})
	f.config.Blobs.RemoveSegments(removed)
	if len(f.missing)+len(f.deferred) > 0 && len(removed) > 0 {
		isRemoved := make(map[segmentLocation]bool, len(removed))
		for _, entry := range removed {
			isRemoved[segmentLocation{entry.Object, entry.Position}] = true
		}
		f.missing = slices.DeleteFunc(f.missing, func(entry collection.Segment) bool { return isRemoved[segmentLocation{entry.Object, entry.Position}] })
		f.deferred = slices.DeleteFunc(f.deferred, func(d deferredSegment) bool { return isRemoved[segmentLocation{d.entry.Object, d.entry.Position}] })
	}
	if errcode.GetCode(err) == errcode.Truncated {
		err = f.scanShard(ctx)
	}
	if err == nil {
		f.position = position
	}
	return err
}

// maxMissingCount bounds the list of missing segments, over all shards, to 160 MB. Others load on first use.
const maxMissingCount = 2 << 20

func (f *follower) addMissingSegments(change *shard.SegmentChange) {
	oldCount := len(f.missing)
	if f.config.Ownership == nil || oldCount*f.config.Shards.GetShardCount() >= maxMissingCount {
		return
	}
	f.missing = f.config.Ownership.AppendOwnedSegments(f.missing, change.ID, change.PartitionBits, change.Added)
	f.missing = f.missing[:oldCount+len(slices.DeleteFunc(f.missing[oldCount:], func(entry collection.Segment) bool {
		if f.filler.isCached(entry) {
			return true
		}
		isDeferred := entry.Length >= minDeferredBytes && segment.IsSmall(&entry) && f.config.IsBusy != nil && f.config.IsBusy(change.ID)
		if isDeferred {
			f.deferred = append(f.deferred, deferredSegment{change.ID, entry})
		}
		return isDeferred
	}))]
}

func (f *follower) resumeDeferredSegments() {
	f.deferred = slices.DeleteFunc(f.deferred, func(d deferredSegment) bool {
		isBusy := f.config.IsBusy(d.id)
		if !isBusy {
			f.missing = append(f.missing, d.entry)
		}
		return !isBusy
	})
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
	f.missing, f.deferred = nil, nil
	err := f.config.Shards.ScanSegments(ctx, f.shardID, f.pageRate.Wait, func(change *shard.SegmentChange) {
		for index := range change.Added {
			sweep.KeepSegment(&change.Added[index])
		}
		f.addMissingSegments(change)
	})
	if err == nil {
		sweep.FinishSweep()
		f.scannedVersion = f.seenVersion
	}
	return err
}
