// Package compactor runs the jobs of the collections service: flushes, merges, pack rewrites and object
// deletion. It has no state. The shard decides what is due, and any compactor can run any job. The placement map decides
// which shards a compactor asks.
//
// Invariants:
//
//  1. A job uploads only under its own epoch's prefix, and commits only blobs whose upload has completed.
//  2. It deletes only what a shard's deletion queue names.
//  3. A lease decides when a job is replaced, never whether its commit succeeds.
package compactor

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// Step is a point in a job at which Config.OnStep runs.
type Step uint8

const (
	// StepAcquired follows the assignment of the epoch.
	StepAcquired Step = iota
	// StepRead follows the reading of the log and of prefetched segments.
	StepRead
	// StepUploaded follows the last upload, or a deletion job's last deletion.
	StepUploaded
	// StepBeforeCommit precedes each attempt to commit.
	StepBeforeCommit
	// StepCommitted follows the commit.
	StepCommitted
)

// Scopes holds the shards that a compactor asks for jobs. It and its elements are immutable.
type Scopes map[statemachine.ShardID]*shardproto.JobScope

func newFullScopes(shardCount int) Scopes {
	scopes := Scopes{}
	for index := range shardCount {
		scopes[statemachine.ShardID(index+1)] = &shardproto.JobScope{}
	}
	return scopes
}

// Config configures a Compactor. Log, Store and Cache are required.
type Config struct {
	Log   statemachine.Client
	Store objectstore.Store
	// Cache holds the segments that large merges stream from. The caller closes it after Close.
	Cache *blobcache.Cache
	// Controller, if not nil, paces the jobs.
	Controller *overload.Controller
	// GetCacheOwner, if not nil, returns the query node that caches a collection. A pack is ordered by it, so that
	// each node fetches its share with one GET.
	GetCacheOwner func(collection.ID) string
	// ShouldCacheOutput, if not nil, selects the collections whose new segments are also written to Cache, for a query
	// role that shares it. Neither that role nor a later merge then reads them from the object store.
	ShouldCacheOutput func(collection.ID) bool
	// GetScopes returns the shards to ask, and for which jobs. It is called often and concurrently. The default is all
	// jobs of all shards.
	GetScopes func() Scopes
	// IsOnlyCompactor, if not nil, reports whether no other compactor can take the jobs during a suspension.
	IsOnlyCompactor func() bool
	// SharesMachine limits the jobs on small collections to what the load needs, because requests use the same cores.
	SharesMachine bool
	// Concurrency is the number of cores to plan for. The default is GOMAXPROCS.
	Concurrency int
	// FlushMemoryBytes bounds the estimated memory of the running indexed flushes of large tails. A larger flush runs
	// alone. The default is flushMemoryBytesPerSlot for each job that may run.
	FlushMemoryBytes int64
	// MergeRate, if not 0, limits the output of pack merges to this many bytes per second. It is off because Controller
	// derives a rate from the load, and a compactor with its own cores should use them (journal/decisions/compaction-placement.md).
	MergeRate int64
	// PollInterval overrides the poll interval that each shard suggests.
	PollInterval time.Duration
	// SweepInterval is the longest time between two pages of the orphan sweep. The default is ten seconds.
	SweepInterval time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
	// ProbeDisk is for tests. The default is Cache.ProbeDisk.
	ProbeDisk func()
	// OnStep is for tests. While it blocks, the job does not renew its lease, like a paused process.
	OnStep func(Step, *shardclient.Job)
}

const (
	// pollTimeout keeps a request to a silent leader from hiding its successor's work.
	pollTimeout = 2 * time.Second
	// failureDelay slows the polls of an unreachable shard, and the jobs of a class that fails.
	failureDelay = 500 * time.Millisecond
	// yieldDelay is two polls of a shard that drains a bulk load, in which another compactor can take the job.
	yieldDelay             = 50 * time.Millisecond
	scopeInterval          = 500 * time.Millisecond
	segmentReleaseInterval = 5 * time.Second
)

// Compactor pulls and runs jobs until it is closed.
type Compactor struct {
	config       Config
	shards       *shardclient.Client
	metrics      *metrics
	held         heldRanges
	openSegments table.SegmentCache
	// slots holds one semaphore per class, so that a long merge never delays a flush. Waiting shards are served in order.
	slots        [shardproto.ClassCount]chan struct{}
	reservedSlot reservedSlot
	// packReadSlots has one semaphore per shard. A busy log node paces reads, and jobs that shared its rate
	// would all finish reading, and start building, at the same time.
	// A flush is acquired only with the slot, so its duration includes no wait for other flushes.
	packReadSlots sync.Map // of *semaphore.Weighted, by ShardID
	// mergeSpace has mergeSpaceBytes units: the part of the disk cache that the inputs of large merges may fill.
	mergeSpace      *semaphore.Weighted
	mergeSpaceBytes int64
	// flushMemory has Config.FlushMemoryBytes units.
	flushMemory    *semaphore.Weighted
	mergeLimit     overload.RateLimit
	uncachedBuilds *semaphore.Weighted
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup

	// storeSuspension follows a failed upload or a takeover, and applies to the jobs that upload.
	storeSuspension suspension
	// isProbingStore is set from a failed upload until the object store answers, and stops all acquisitions.
	isProbingStore atomic.Bool
	uploads        uploadTracker
	transfers      transferMeter
	shortJobs      shortJobTracker
	uploadProbe    uploadProbe
	// stalledProbeCount counts the disk probes that are running after their timeout.
	stalledProbeCount atomic.Int64
	// largeMergeCount counts the acquired jobs of ClassLargeMerge.
	largeMergeCount atomic.Int32
	// purgeAge is the time.Duration that a shard last reported, or 0.
	purgeAge atomic.Int64

	trialMutex sync.Mutex // guards trials
	trials     map[collection.ID]*index.TrialHistory
}

// getSlotCount bounds the jobs of a class, and so the memory: a pack job holds up to 64 MiB, and a drain
// job a fifth of the backlog limit. Pack jobs mostly wait for the network, so they exceed the cores.
func getSlotCount(class shardproto.JobClass, config *Config) int {
	switch concurrency := config.Concurrency; class {
	case shardproto.ClassFlush, shardproto.ClassPackMerge:
		if config.SharesMachine || config.MergeRate > 0 && class == shardproto.ClassPackMerge {
			return 4
		}
		return min(2+2*concurrency, 12)
	case shardproto.ClassDrain:
		return min(3+concurrency/2, 8)
	case shardproto.ClassLargeMerge:
		return min(1+concurrency/2, 8)
	default:
		return 4
	}
}

// Start starts a compactor.
func Start(config Config) *Compactor {
	config.Concurrency = cmp.Or(config.Concurrency, runtime.GOMAXPROCS(0))
	config.FlushMemoryBytes = cmp.Or(config.FlushMemoryBytes, flushMemoryBytesPerSlot*int64(getSlotCount(shardproto.ClassDrain, &config)))
	config.SweepInterval = cmp.Or(config.SweepInterval, 10*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.ProbeDisk == nil {
		config.ProbeDisk = config.Cache.ProbeDisk
	}
	if config.GetScopes == nil {
		scopes := newFullScopes(config.Log.GetShardCount())
		config.GetScopes = func() Scopes { return scopes }
	}
	ctx, cancel := context.WithCancel(statemachine.AllowReordering(context.Background()))
	c := &Compactor{config: config, shards: shardclient.NewClient(config.Log), metrics: newMetrics(config.Registerer), cancel: cancel}
	c.reservedSlot.waiters = map[chan struct{}]uint64{}
	for class := range shardproto.ClassCount {
		c.slots[class] = make(chan struct{}, getSlotCount(class, &config))
	}
	// The rest of the cache holds the ID sections against which flushes resolve their operations.
	_, capacityBytes := config.Cache.GetUsage()
	c.mergeSpaceBytes = capacityBytes / 4 * 3
	c.mergeSpace, c.uncachedBuilds = semaphore.NewWeighted(c.mergeSpaceBytes), semaphore.NewWeighted(maxUncachedBuildCount)
	c.flushMemory, c.mergeLimit.BytesPerSecond = semaphore.NewWeighted(config.FlushMemoryBytes), config.MergeRate
	c.goroutines.Go(func() { c.followScopes(ctx) })
	c.goroutines.Go(func() { c.sweepOrphans(ctx) })
	c.goroutines.Go(func() {
		for clock.SleepFor(ctx, segmentReleaseInterval) {
			if c.openSegments.ReleaseIdleSegments(); c.config.Cache.ShouldCloseSparseFiles() {
				c.openSegments.Close()
			}
		}
	})
	return c
}

func (c *Compactor) getPackReadSlot(shardID statemachine.ShardID) *semaphore.Weighted {
	slot, _ := c.packReadSlots.LoadOrStore(shardID, semaphore.NewWeighted(1))
	return slot.(*semaphore.Weighted)
}

// Close abandons the running jobs, revokes them so that other compactors need not wait for their leases,
// and stops every goroutine.
func (c *Compactor) Close() {
	c.cancel()
	c.goroutines.Wait()
	c.openSegments.Close()
}
