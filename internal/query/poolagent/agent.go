// Package poolagent is a query node's side of the assignments of large collections. It measures the collections that
// the node coordinates, keeps the node's slices on its disk, loads those that it may have to take over, and releases the others.
//
// Nothing here changes an answer: a query loads whatever it lacks.
package poolagent

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const updateInterval = 500 * time.Millisecond

// Config holds the dependencies of an Agent.
type Config struct {
	// GetAssignments returns the current assignments, and this node's name in them.
	GetAssignments func() (table pool.Table, localName string)
	// IsEnteringPool reports whether a collection's present nodes should download nothing.
	IsEnteringPool func(collection.ID) bool
	Capacity       pool.Capacity
	Views          *view.Cache
	Shards         *shardclient.Client
	Blobs          *blobcache.Cache
	// DisableFill leaves the disk cache to queries and moves.
	DisableFill bool
	Logger      *slog.Logger
}

// Agent is safe for concurrent use. Its goroutines end when Config.Views is closed.
type Agent struct {
	config     Config
	changes    atomic.Pointer[[]pool.Change]
	warmSlices atomic.Pointer[[]pool.SliceKey]
	health     health
	// isDownloading is set while the disk lacks segments of an assigned slice.
	isDownloading atomic.Bool
	// followers belongs to the goroutine of updateViews.
	followers map[pool.SliceKey]*follower
	// initialLoadCount counts the followers whose first attempt to load has not ended.
	initialLoadCount atomic.Int32
	// The next two fields belong to the goroutine of updateViews. No standby is in memory before standbyResumeTime.
	standbyResumeTime time.Time
	// displacedSlices holds when each left the plan, for releaseDelay, because a running hedge pins its views.
	displacedSlices map[pool.SliceKey]time.Time

	mutex      sync.Mutex // guards activities and the observation in each
	activities map[collection.ID]*activity
}

// StartAgent starts the background work of a node.
func StartAgent(config Config) *Agent {
	a := &Agent{config: config, followers: map[pool.SliceKey]*follower{}, activities: map[collection.ID]*activity{}}
	a.displacedSlices = map[pool.SliceKey]time.Time{}
	a.changes.Store(new([]pool.Change))
	a.warmSlices.Store(new([]pool.SliceKey))
	tasks := []func(context.Context){a.updateViews, (&meter{Agent: a}).measureCollections}
	if config.Capacity.DiskBytes > 0 && !config.DisableFill {
		tasks = append(tasks, (&copier{Agent: a, copies: map[collection.ID]diskCopy{}}).updateCopies)
	}
	for _, task := range tasks {
		config.Views.StartTask(func(ctx context.Context) { clock.RunPeriodically(ctx, updateInterval, task) })
	}
	return a
}

// GetReport returns the node's part of a heartbeat.
func (a *Agent) GetReport() pool.Report {
	report := pool.Report{Capacity: a.config.Capacity, Changes: *a.changes.Load(), IsSlow: a.health.isSlow(time.Now())}
	report.WarmSlices = append(report.WarmSlices, *a.warmSlices.Load()...)
	table, _ := a.config.GetAssignments()
	for _, change := range report.Changes {
		if table[change.Collection.ID] == nil && a.config.Views.IsWarm(view.Key{Collection: change.Collection}, change.Demand.PartitionBits) {
			report.WarmSlices = append(report.WarmSlices, pool.SliceKey{ID: change.Collection.ID})
		}
	}
	return report
}
