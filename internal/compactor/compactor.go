// Package compactor runs the jobs of the collections service: flushes, merges, pack rewrites and object
// deletion. It has no state. Any compactor pulls from any shard, and the shard decides what is due.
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

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/blobcache"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/state/shard"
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

// Config configures a Compactor. Log, Store and Cache are required.
type Config struct {
	Log   statemachine.Client
	Store objectstore.Store
	// Cache holds the segments that large merges stream from. The caller closes it after Close.
	Cache *blobcache.Cache
	// GetCacheOwner, if not nil, returns the query node that caches a collection. A pack is ordered by it, so that
	// each node fetches its share with one GET.
	GetCacheOwner func(collection.ID) string
	// ShouldCacheOutput, if not nil, selects the collections whose new segments are also written to Cache, for a query
	// role that shares it. Neither that role nor a later merge then reads them from the object store.
	ShouldCacheOutput func(collection.ID) bool
	// Concurrency is the number of cores to plan for. The default is GOMAXPROCS.
	Concurrency int
	// MergeRate, if not 0, runs one pack merge at a time and limits their output to this many bytes per second.
	// Busy collections reach their merges together, which delays the requests of nodes on the same cores. It is
	// off because a compactor with its own cores should use them; `logvec up` sets it (journal/hot-path.md).
	MergeRate int64
	// PollInterval overrides the poll interval that each shard suggests.
	PollInterval time.Duration
	// SweepInterval is the time between two pages of the orphan sweep. The default is ten seconds.
	SweepInterval time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
	// OnStep is for tests. While it blocks, the job does not renew its lease, like a paused process.
	OnStep func(Step, *shard.Job)
}

const (
	// pollTimeout keeps a request to a silent leader from hiding its successor's work.
	pollTimeout = 2 * time.Second
	// failureDelay slows the polls of an unreachable shard, and the jobs of a class that fails.
	failureDelay = 500 * time.Millisecond
	// yieldDelay is two polls of a shard that drains a bulk load, in which another compactor can take the job.
	yieldDelay             = 50 * time.Millisecond
	segmentReleaseInterval = 5 * time.Second
)

// Compactor pulls and runs jobs until it is closed.
type Compactor struct {
	config       Config
	shards       *shard.Client
	metrics      *metrics
	held         heldRanges
	openSegments table.SegmentCache
	// slots holds one semaphore per class, so that a long merge never delays a flush. Waiting shards are served in order.
	slots [shard.ClassCount]chan struct{}
	// packReadSlots has one semaphore per shard. A busy log node paces reads, and jobs that shared its rate
	// would all finish reading, and start building, at the same time.
	packReadSlots []chan struct{}
	// mergeSpace has mergeSpaceBytes units: the part of the disk cache that the inputs of large merges may fill.
	mergeSpace      *semaphore.Weighted
	mergeSpaceBytes int64
	uncachedBuilds  *semaphore.Weighted
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
}

// getSlotCount bounds the jobs of a class, and so the memory: a pack job holds up to 64 MiB, and a drain
// job a fifth of the backlog limit. Pack jobs mostly wait for the network, so they exceed the cores.
func getSlotCount(class shard.JobClass, concurrency int) int {
	switch class {
	case shard.ClassFlush, shard.ClassPackMerge:
		return min(2+2*concurrency, 12)
	case shard.ClassDrain:
		return min(3+concurrency/2, 8)
	case shard.ClassLargeMerge:
		return min(1+concurrency/2, 8)
	default:
		return 4
	}
}

// Start starts a compactor.
func Start(config Config) *Compactor {
	config.Concurrency = cmp.Or(config.Concurrency, runtime.GOMAXPROCS(0))
	config.SweepInterval = cmp.Or(config.SweepInterval, 10*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	c := &Compactor{config: config, shards: shard.NewClient(config.Log), metrics: newMetrics(config.Registerer), cancel: cancel}
	for class := range shard.ClassCount {
		c.slots[class] = make(chan struct{}, getSlotCount(class, config.Concurrency))
	}
	// The rest of the cache holds the ID sections against which flushes resolve their operations.
	_, capacityBytes := config.Cache.GetUsage()
	c.mergeSpaceBytes = capacityBytes / 4 * 3
	c.mergeSpace, c.uncachedBuilds = semaphore.NewWeighted(c.mergeSpaceBytes), semaphore.NewWeighted(maxUncachedBuildCount)
	if config.MergeRate > 0 {
		c.slots[shard.ClassPackMerge] = make(chan struct{}, 1)
	}
	for range config.Log.GetShardCount() {
		c.packReadSlots = append(c.packReadSlots, make(chan struct{}, 1))
	}
	for index := range config.Log.GetShardCount() {
		poller := &shardPoller{Compactor: c, shardID: statemachine.ShardID(index + 1), wakeup: make(chan struct{}, 1)}
		c.goroutines.Go(func() { poller.pollShard(ctx) })
	}
	c.goroutines.Go(func() { c.sweepOrphans(ctx) })
	c.goroutines.Go(func() {
		for clock.SleepFor(ctx, segmentReleaseInterval) {
			c.openSegments.ReleaseIdleSegments()
		}
	})
	return c
}

// Close abandons the running jobs, revokes them so that other compactors need not wait for their leases,
// and stops every goroutine.
func (c *Compactor) Close() {
	c.cancel()
	c.goroutines.Wait()
	c.openSegments.Close()
}

type shardPoller struct {
	*Compactor
	shardID statemachine.ShardID
	// isAcquiring is set while a goroutine waits for a slot or a job of that class.
	isAcquiring [shard.ClassCount]atomic.Bool
	wakeup      chan struct{}
}

func (p *shardPoller) pollShard(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-p.wakeup:
		}
		pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
		due, err := p.shards.GetDueClasses(pollContext, p.shardID, p.held.listEnds()...)
		cancel()
		if err != nil {
			p.config.Logger.Debug("poll failed", "shard", p.shardID, "error", err)
			timer.Reset(failureDelay)
			continue
		}
		for _, class := range due.Classes {
			if class < shard.ClassCount && p.isAcquiring[class].CompareAndSwap(false, true) {
				p.goroutines.Go(func() { p.acquireAndRun(ctx, class) })
			}
		}
		timer.Reset(cmp.Or(p.config.PollInterval, due.PollDelay))
	}
}

func (p *shardPoller) requestPoll() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// shouldYieldJob keeps the flushes of a bulk load and large merges on different compactors if there are several.
// A merge moves gigabytes over the network, and a flush that it delays makes the backlog grow.
func (c *Compactor) shouldYieldJob(class shard.JobClass) bool {
	if len(c.held.listEnds()) > 0 {
		return class == shard.ClassLargeMerge
	}
	return class == shard.ClassDrain && len(c.slots[shard.ClassLargeMerge]) > 0
}

func (p *shardPoller) acquireAndRun(ctx context.Context, class shard.JobClass) {
	select {
	case <-ctx.Done():
		return
	case p.slots[class] <- struct{}{}:
	}
	defer func() { <-p.slots[class] }()
	if p.shouldYieldJob(class) {
		clock.SleepFor(ctx, yieldDelay)
	}
	// If the outcome is unknown, the job's lease expires.
	job, err := p.shards.AcquireJob(ctx, p.shardID, class, p.held.listEnds()...)
	p.isAcquiring[class].Store(false)
	if job == nil {
		if err != nil {
			p.config.Logger.Debug("acquire failed", "shard", p.shardID, "class", class, "error", err)
		}
		return
	}
	p.requestPoll()
	if p.runJob(ctx, job) {
		p.requestPoll()
	} else {
		clock.SleepFor(ctx, failureDelay)
	}
}
