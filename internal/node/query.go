package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/gateway"
	"github.com/nerola/logvec/internal/node/statuspage"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/placement/routetable"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/state/usage"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/identity"
)

// QueryConfig configures a query node: the query service and the HTTP gateway.
type QueryConfig struct {
	Config
	// HTTPListener is the public port. The node closes it, also if it fails to start.
	HTTPListener net.Listener
	// ReleaseListener, unless nil, stops what has served HTTPListener during the start.
	ReleaseListener func()
	DiskCacheBytes  int64
	// KeyCacheTimeout is that of tenant.Config.
	KeyCacheTimeout time.Duration
	// Query and Gateway hold the optional settings. StartQuery sets their dependencies.
	Query   query.Config
	Gateway gateway.Config

	// hasLogRecovered is set if a log node runs in this process.
	hasLogRecovered func() bool
}

// StartQuery starts serving. It waits until a seed answers; ctx bounds only that wait.
func StartQuery(ctx context.Context, config QueryConfig) (*Node, error) {
	config.applyDefaults()
	node := newNode()
	node.addClose(func() { _ = config.HTTPListener.Close() }) // The gateway has usually closed it already.
	if err := node.bindClient(ctx, &config.Config, identity.ReadOnly); err != nil {
		return node.abortStart(err)
	}
	client, cache, err := node.openClients(ctx, &config.Config, config.DiskCacheBytes)
	if err != nil {
		return node.abortStart(err)
	}
	if config.Directory != "" {
		node.persistReceipts(client, config.Directory, config.Logger)
	}
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		return node.abortStart(fmt.Errorf("listen on address=%s: %w", config.ListenAddress, err))
	}

	// The service needs the member's map, and the member's heartbeats report the service's status.
	var startedService atomic.Pointer[query.Service]
	var startedGateway atomic.Pointer[gateway.Gateway]
	member, hasJoined := node.joinCluster(&config.Config, membership.RoleQuery, client, func() map[string]float64 {
		return collectQueryStatistics(startedService.Load(), startedGateway.Load(), cache)
	}, func() *pool.Report {
		if service := startedService.Load(); service != nil {
			return service.GetPoolReport()
		}
		return nil
	})
	collections := catalog.NewClient(client)
	tenants := tenant.NewClient(tenant.Config{
		Client: client, ReadPeriodically: member.GetUplink().Read, KeyCacheTimeout: config.KeyCacheTimeout, Logger: config.Logger,
		GetStoredBytes: collections.GetStoredBytes,
	})
	node.addClose(tenants.Close)
	shards, server, peers := shardclient.NewClient(client), rpc.NewServer(), rpc.NewClient(config.Network, rpc.ClientOptions{})
	server.SetIdentity(config.Name, config.Address)
	node.store.RegisterNonceHandler(server)
	node.addClose(peers.Close)
	settings := config.Query
	settings.Address, settings.GetMap, settings.Server, settings.Peers = config.Address, member.GetMap, server, peers
	settings.Shards, settings.Blobs, settings.Logger, settings.Registerer = shards, cache, config.Logger, config.Registerer
	settings.Scheduling.Controller = config.controller
	settings.Receipts = client
	settings.BulkPeers = rpc.NewClient(config.Network, rpc.ClientOptions{IsPaced: true, Fallback: peers})
	node.addClose(settings.BulkPeers.Close)
	settings.IsScaleOutActive = func() bool { return tenants.IsVersionActive(version.ScaleOut) }
	service := query.NewService(settings)
	startedService.Store(service)
	node.addClose(service.Close)
	node.hasRecentViews = func() bool { return tenants.IsVersionActive(version.ScaleOut) && service.HasRecentViews() }
	node.warmSuccessor = func(ctx context.Context, shard statemachine.ShardID, machine string) {
		if tenants.IsVersionActive(version.ScaleOut) {
			service.WarmSuccessor(ctx, shard, machine)
		}
	}
	service.GetRecorder().RegisterHandler(server)
	server.Serve(listener)
	node.addClose(server.Close)

	getShardCount := func() int { return max(client.GetShardCount(), member.GetMap().GetShardCount()) }
	quorums := &reachability{getSystemReadAge: tenants.GetCacheAge, getShardCount: getShardCount}
	quorums.readShard = func(ctx context.Context, shard statemachine.ShardID) error {
		_, err := shards.ReadSlots(ctx, shard)
		return err
	}
	node.startTask(quorums.runProbes)
	node.isReady = func() bool {
		return hasJoined.Load() && tenants.IsFresh() && quorums.hasRecentAnswer() && (config.hasLogRecovered == nil || config.hasLogRecovered())
	}

	api := config.Gateway
	api.Tenants, api.Catalog, api.Shards, api.Queries = tenants, collections, shards, service
	api.Usage = node.startUsageMeter(client)
	api.IsReady, api.Logger, api.Registerer = node.IsReady, config.Logger, config.Registerer
	api.GetMap, api.NodeName = member.GetMap, routetable.GetNodeName(membership.Node{Name: config.Name, Machine: config.Machine})
	httpServer, err := gateway.New(api)
	if err != nil {
		return node.abortStart(err)
	}
	startedGateway.Store(httpServer)
	if config.ReleaseListener != nil {
		config.ReleaseListener()
	}
	node.serveGateway(httpServer, config.HTTPListener)
	node.statusPage = statuspage.NewHandler(statuspage.Config{
		NodeName: config.Name, GetClusterStatus: membership.NewClient(client).GetStatus,
		GetShardCount:      getShardCount,
		GetShardStatistics: shards.GetStatistics,
		ProbeObjectStore:   node.store.ProbeEndpoints,
		FetchTopReport: func(ctx context.Context) accounting.Report {
			current := member.GetMap()
			return accounting.FetchReport(ctx, config.Network, slices.Concat(current.QueryNodes, current.PoolNodes))
		},
	})
	// Leaving comes first in a shutdown, so that peers stop routing here while the gateway drains.
	node.addLeave(member, config.Logger)
	return node, nil
}

// startUsageMeter sends a last report in a graceful shutdown, after the gateway has finished its requests.
func (n *Node) startUsageMeter(client statemachine.Client) *usage.Meter {
	const lastReportTimeout = 2 * time.Second
	meter := usage.NewMeter(client)
	n.addStop(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, lastReportTimeout)
		defer cancel()
		meter.ReportCounts(ctx)
		return nil
	})
	n.startTask(meter.RunReports)
	return meter
}

func (n *Node) serveGateway(server *gateway.Gateway, listener net.Listener) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := server.Serve(listener); err != nil {
			n.setFailure(err)
		}
	}()
	n.addStop(func(ctx context.Context) error {
		err := server.Shutdown(ctx)
		_ = listener.Close() // Ends a Serve that began only after Shutdown.
		<-stopped
		if errors.Is(err, context.DeadlineExceeded) {
			return nil // A slow client is no failure of the node.
		}
		return err
	})
}

func collectQueryStatistics(service *query.Service, httpServer *gateway.Gateway, cache *blobcache.Cache) map[string]float64 {
	if service == nil || httpServer == nil {
		return nil
	}
	status := service.GetStatus()
	diskBytes, diskCapacityBytes := cache.GetUsage()
	statistics := map[string]float64{
		"view_count": float64(status.ViewCount), "memory_bytes": float64(status.MemoryBytes), "memory_budget_bytes": float64(status.MemoryBudgetBytes),
		"disk_cache_bytes": float64(diskBytes), "disk_cache_capacity_bytes": float64(diskCapacityBytes),
		"warm_read_count": float64(status.WarmCount), "disk_read_count": float64(status.DiskCount), "cold_read_count": float64(status.ColdCount),
		"recall": status.Recall, "recall_sample_count": float64(status.RecallSampleCount),
	}
	maps.Copy(statistics, httpServer.GetStatistics())
	return statistics
}
