// Package query answers searches, gets and counts on any query node.
//
// A request goes to the owner of its collection, which takes a read barrier and reads its view. The owner of
// a partitioned collection is its coordinator: it asks the nodes of all partitions at the barrier's offset, and merges the answers.
//
// Invariants:
//  1. An answer reflects one log prefix, which contains every write acknowledged before the request arrived.
//  2. Routing, hedging and prefetching change only where data is cached. Any node gives the same answer.
//  3. An answer is complete or an error: a missing partition, object or log range never shortens it.
package query

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/query/attempt"
	"github.com/nerola/logvec/internal/query/cachesync"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/poolagent"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// Config holds the dependencies and limits of a Service. Zero limits get their defaults.
type Config struct {
	// Address is this node's RPC address, as in the placement map.
	Address string
	// GetMap is nil for a node that owns everything. Such a node needs neither Server nor Peers.
	GetMap func() *placement.Map
	Shards *shardclient.Client
	Blobs  *blobcache.Cache
	// Server receives the query methods. Peers calls them on other nodes; close it after the Service.
	Server *rpc.Server
	Peers  *rpc.Client
	// BulkPeers carries large requests and results, so that small ones do not wait behind them. The default is Peers.
	BulkPeers *rpc.Client
	// Receipts, if not nil, is the log client of Shards. Forwarded reads then carry its receipts.
	Receipts ReceiptClient
	// IsScaleOutActive, if not nil, reports whether the cluster has version.ScaleOut.
	IsScaleOutActive func() bool
	// MemoryBytes is the budget of all views. The default is 1 GiB.
	MemoryBytes int64
	// WatchHeap, if not nil, registers a function for the size of the process's heap after each garbage collection.
	// MemoryBytes is then the budget of that size.
	WatchHeap func(observe func(heapBytes int64))
	// GetCPUTime and GetLaggingVoters are those of routing.Config.
	GetCPUTime       func() time.Duration
	GetLaggingVoters func(shard statemachine.ShardID) []string
	// Scheduling bounds the requests in progress.
	Scheduling overload.Config
	// MaxLoadCount bounds the concurrent loads of small collections from the object store, and separately
	// from the disk cache. The default, 24 per core, sustains about 600 loads per second and core at the latency of
	// S3, and leaves most of the CPU and the network to warm queries (journal/decisions/cold-loads.md).
	MaxLoadCount int
	// PrefetchRate bounds the views loaded per second because of hints. The default is 2,000.
	PrefetchRate int
	// FillRate bounds the bytes copied to the disk cache per second in the background. The default, 32 MiB per core,
	// takes about a tenth of the CPU.
	FillRate int64
	// DisableFill caches only the segments that queries have read. It saves the fill's GETs and CPU, and is off because every
	// first query is then cold. Use it for a disk cache much smaller than the data (journal/decisions/cache-fill.md).
	DisableFill bool
	// HotReadRate is the reads per second of one collection above which it spreads to another node. The default is 2,000.
	HotReadRate int
	// HedgeDelay is how long a call may take before it is also sent to the next owner. The default, 150 ms,
	// exceeds the p99 of a load from the object store.
	HedgeDelay time.Duration
	// SweepInterval is half of the time within which a deleted collection leaves memory. The default is 5 minutes.
	SweepInterval time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
	// maxNodeResultBytes, if not 0, lets tests replace MaxResultBytes as the limit on what one node reads.
	maxNodeResultBytes int
}

// Service is the query role of one node. It is safe for concurrent use, and retains no request after a method
// returns. Every method ends within statemachine.RequestTimeout, and returns errcode.NotFound for a collection
// of another tenant or database.
type Service struct {
	config     Config
	router     *routing.Router
	views      *view.Cache
	poolAgent  *poolagent.Agent
	searcher   *index.Searcher
	scheduler  *overload.Scheduler
	executor   *executor
	forwarder  *forwarder
	prefetcher *prefetcher
	mutations  *mutation.Coordinator
	metrics    *metrics
	warmUpRate *overload.RateLimit
}

// NewService starts a Service and registers its methods with config.Server.
func NewService(config Config) *Service {
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 1<<30)
	config.Blobs.SetPinLimit(config.MemoryBytes)
	config.MaxLoadCount = cmp.Or(config.MaxLoadCount, 24*max(2, runtime.GOMAXPROCS(0)))
	config.HedgeDelay = cmp.Or(config.HedgeDelay, 150*time.Millisecond)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	scheduler := overload.NewScheduler(config.Scheduling, config.Registerer)
	s := &Service{
		config: config,
		router: routing.NewRouter(routing.Config{
			LocalAddress: config.Address, GetMap: config.GetMap, IsReachable: config.Peers.IsResponsive,
			HotReadRate: cmp.Or(config.HotReadRate, 2000), IsSaturated: scheduler.IsSaturated, GetCPUTime: config.GetCPUTime,
			GetLaggingVoters: config.GetLaggingVoters,
		}),
		searcher:  index.NewSearcher(index.SearcherConfig{}),
		scheduler: scheduler,
		metrics:   newMetrics(config.Registerer), warmUpRate: &overload.RateLimit{BytesPerSecond: warmUpBytesPerSecond},
	}
	s.views = view.NewCache(view.Config{
		Shards: config.Shards, Blobs: config.Blobs, Searcher: s.searcher, IsOwner: s.router.IsOwner, IsLeaving: s.router.IsLeaving,
		IsPartial: s.router.IsPartialStandby, MemoryBytes: config.MemoryBytes, Scheduler: scheduler,
		HasLocalFollower: s.router.HasLocalFollower, MaxLoadCount: config.MaxLoadCount, SweepInterval: cmp.Or(config.SweepInterval, 5*time.Minute),
		Logger: config.Logger, Registerer: config.Registerer,
	})
	if config.WatchHeap != nil {
		config.WatchHeap(func(heapBytes int64) { s.views.FitToHeap(heapBytes + config.Blobs.GetPinnedBytes()) })
	}
	s.mutations = mutation.NewCoordinator(config.Shards, matchReader{s})
	_, diskBytes := config.Blobs.GetUsage()
	s.poolAgent = poolagent.StartAgent(poolagent.Config{
		GetAssignments: s.router.GetAssignments, IsEnteringPool: s.router.IsEnteringPool,
		Views: s.views, Shards: config.Shards, Blobs: config.Blobs, Logger: config.Logger,
		Capacity:    pool.Capacity{MemoryBytes: config.MemoryBytes, DiskBytes: diskBytes, CoreCount: runtime.GOMAXPROCS(0)},
		DisableFill: config.DisableFill,
	})
	s.prefetcher = &prefetcher{router: s.router, views: s.views, poolAgent: s.poolAgent, peers: config.Peers, metrics: s.metrics}
	s.forwarder = &forwarder{
		config: &s.config, peers: config.Peers, bulkPeers: cmp.Or(config.BulkPeers, config.Peers), metrics: s.metrics,
		policy: attempt.Policy{HedgeDelay: config.HedgeDelay},
	}
	s.executor = &executor{
		config: &s.config, router: s.router, views: s.views, poolAgent: s.poolAgent, forwarder: s.forwarder, prefetcher: s.prefetcher,
		scheduler: s.scheduler, searchWorkerSlots: semaphore.NewWeighted(searchWorkerSlotCount),
		scanLimiter: newScanLimiter(scheduler), scatterLimiter: newScatterLimiter(scheduler), metrics: s.metrics,
		earlierTableLimiter: newEarlierTableLimiter(scheduler), excerptLimiter: newExcerptLimiter(scheduler),
		uncachedTableLimiter: newUncachedTableLimiter(scheduler),
	}
	s.forwarder.executeLocally, s.forwarder.isLocallyStalled = s.executor.executeOperation, s.executor.isStalled
	s.prefetcher.startTasks(cmp.Or(config.PrefetchRate, 2000), max(1, config.MaxLoadCount/2))
	synchronization := cachesync.Config{
		Shards: config.Shards, Blobs: config.Blobs, Views: s.views, Logger: config.Logger, Registerer: config.Registerer,
		Controller: config.Scheduling.Controller, FillRate: cmp.Or(config.FillRate, int64(runtime.GOMAXPROCS(0))*32<<20),
	}
	if !config.DisableFill {
		synchronization.Ownership = s.router
	}
	s.views.StartTask(func(ctx context.Context) { cachesync.RunSynchronization(ctx, synchronization) })
	if config.Server != nil {
		for _, method := range []rpc.Method{methodExecute, methodHedge, methodExecuteWithReceipt, methodHedgeWithReceipt} {
			config.Server.HandleBlocking(method, func(ctx context.Context, body []byte) ([]byte, error) {
				return s.executor.handleExecute(ctx, method, body)
			})
		}
		config.Server.HandleBlocking(methodProbe, s.executor.handleProbe)
		config.Server.HandleBlocking(methodWarmUp, s.handleWarmUp)
		config.Server.Handle(methodPush, s.handlePush)
		config.Server.Handle(methodHints, func(call *rpc.ServerCall) {
			defer panics.Recover(new(error))
			prefetch.DecodeHints(call.Body, s.prefetcher.handleHint)
		})
	}
	return s
}

// Close stops all background work and releases the views.
func (s *Service) Close() {
	s.views.Close()
	s.searcher.Close()
}

// GetPoolReport returns the node's input to the assignment of large collections.
func (s *Service) GetPoolReport() *pool.Report { return new(s.poolAgent.GetReport()) }

// NotifyWrite tells the collection's owner about an acknowledged append of byteCount bytes. It never blocks.
func (s *Service) NotifyWrite(reference collection.Reference, byteCount int) {
	s.prefetcher.notifyOwner(prefetch.Hint{Kind: prefetch.HintWrite, Key: view.Key{Collection: reference}, ByteCount: byteCount})
}

// NotifyLookup tells the collection's owner about a lookup by name. It never blocks.
func (s *Service) NotifyLookup(reference collection.Reference) {
	s.prefetcher.notifyOwner(prefetch.Hint{Kind: prefetch.HintLookup, Key: view.Key{Collection: reference}})
}

// Search returns the nearest records of each vector.
func (s *Service) Search(ctx context.Context, request *SearchRequest, result *Result) error {
	op := operation{key: view.Key{Collection: request.Collection}, Plan: request.makePlan()}
	_, err := s.readRows(ctx, &op, result)
	return err
}

// Get returns a page of records.
func (s *Service) Get(ctx context.Context, request *GetRequest, result *Result) error {
	op := operation{key: view.Key{Collection: request.Collection}, token: request.Token, Plan: plan.Plan{
		Selector: request.Selector, Rank: plan.Rank{Order: request.Order},
		SkipCount: min(request.Offset, maxRowCount), Limit: min(request.Limit, maxRowCount), Include: request.Include,
	}}
	if request.NeedsLastSortKey {
		op.Limit++ // The additional row shows whether another page exists.
	}
	answered, err := s.readRows(ctx, &op, result)
	if err == nil && request.NeedsLastSortKey && len(result.Lists[0]) > request.Limit {
		result.Lists[0], result.LastSortKey = result.Lists[0][:request.Limit], answered.FindSortKey(request.Limit-1)
	}
	return err
}

// Count returns the exact number of records.
func (s *Service) Count(ctx context.Context, reference collection.Reference) (int, Tier, error) {
	answered, err := s.serveRead(ctx, &operation{Plan: plan.CountRows(Selector{}), key: view.Key{Collection: reference}})
	return answered.RowCount, answered.tier, err
}

func (s *Service) readRows(ctx context.Context, op *operation, result *Result) (answer, error) {
	result.Reset()
	answered, err := s.serveRead(ctx, op)
	if err == nil {
		err = overload.RunStep(ctx, time.Duration(answered.GetSizeBytes())*resultByteCost, func() { result.setAnswer(&answered) })
	}
	return answered, err
}

func (s *Service) serveRead(ctx context.Context, op *operation) (answer, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	route := s.router.RouteRead(op.key.Collection.ID, time.Now())
	if !route.Owner.IsLocal && s.views.IsStandbyFor(op.key, route.LocalRate) {
		route.PreferLocalNode()
	}
	return s.admitAndRouteOperation(ctx, route, op)
}

// admitAndRouteOperation runs and measures a client's read.
func (s *Service) admitAndRouteOperation(ctx context.Context, route routing.Route, op *operation) (answer, error) {
	startTime := time.Now()
	answered, err := readWithReservation(ctx, op, func() (answer, error) { return s.forwarder.routeOperation(ctx, route, op) })
	if err != nil {
		err = convertToClientError(op, err)
		s.metrics.observeError(err)
		return answer{}, err
	}
	overload.GetRequest(ctx).AddScannedRows(op.CountScannedRows(answered.heldRowCount))
	s.metrics.observeAnswer(answered.tier, time.Since(startTime))
	return answered, nil
}

// convertToClientError keeps the errors that describe the request. Any other failure of a read, such as a
// timeout or an unreadable segment, is errcode.Unavailable.
func convertToClientError(op *operation, err error) error {
	switch errcode.GetCode(err) {
	case errcode.OK, errcode.NotFound, errcode.InvalidArgument, errcode.TooLarge, errcode.Overloaded, errcode.Unavailable,
		errcode.StaleRead:
		return err
	default:
		return errcode.Errorf(errcode.Unavailable, "collection %v is unavailable: %v", op.key.Collection.ID, err)
	}
}
