// Package node assembles the log, query and compactor roles from their parts.
//
// Every dependency is injected, so the same code runs as a process and, with in-memory disks, network
// and object store, inside a testing/synctest bubble. Parts stop in the reverse order of their start.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/identity"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// leaveTimeout bounds deregistration. Without it the node is removed after a few seconds of silence.
const leaveTimeout = time.Second

// Config is what every role needs.
type Config struct {
	// Name is stable and unique in the cluster.
	Name, Zone string
	// Machine and IsPool are those of placement.Node.
	Machine string
	IsPool  bool
	// Address is the advertised RPC address, and the default of ListenAddress. A compactor has neither.
	Address, ListenAddress string
	// Seeds holds the RPC addresses of some log nodes.
	Seeds []string
	// Directory holds a log node's WAL and checkpoints, or another role's disk cache. A query node or a
	// compactor without one caches in memory only.
	Directory string

	Network rpc.Network
	// CreateClusterNetwork, unless nil, replaces Network once the cluster is known, with one that refuses the nodes of other clusters.
	CreateClusterNetwork func(identity.ClusterID) rpc.Network
	Store                objectstore.Store
	// Build defaults to version.GetBuild. Tests set it to simulate an older binary.
	Build version.Build
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// controller is shared by the roles of a server.
	controller *overload.Controller
	// binding is set for a role of a server, which has identified the cluster for all of them.
	binding *clusterBinding
}

func (c *Config) applyDefaults() {
	c.ListenAddress = cmp.Or(c.ListenAddress, c.Address)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.controller == nil {
		c.controller = overload.NewController(overload.Config{}, c.Registerer)
	}
}

// Node is a running role.
type Node struct {
	isReady    func() bool
	isStopping atomic.Bool
	// failure ends with the first fatal error as its cause.
	failure    context.Context
	setFailure context.CancelCauseFunc
	clusterBinding
	// hasRecovered is lognode.Node.HasRecovered, or nil on another role.
	hasRecovered func() bool
	// getLaggingVoters is lognode.Node.GetLaggingVoters, or nil on another role.
	getLaggingVoters func(statemachine.ShardID) []string
	// handOverShards is set on a log node, warmSuccessor and hasRecentViews on a query node, and roles on a server with both.
	handOverShards func(context.Context)
	warmSuccessor  func(ctx context.Context, shard statemachine.ShardID, machine string)
	hasRecentViews func() bool
	roles          *serverRoles
	// cache is nil on a log node.
	cache *blobcache.Cache
	// statusPage is nil except on a query node.
	statusPage http.Handler

	stopFunctions []func(context.Context) error
	stopOnce      sync.Once
	stopErr       error
}

func newNode() *Node {
	node := &Node{}
	node.failure, node.setFailure = context.WithCancelCause(context.Background())
	return node
}

// IsReady reports whether the node has joined the cluster and serves its role.
func (n *Node) IsReady() bool {
	return !n.isStopping.Load() && n.store.GetConfigurationError() == nil && n.isReady()
}

// GetStatusPage returns the handler of the cluster's status page, or nil if this role has none. It does not authenticate.
func (n *Node) GetStatusPage() http.Handler { return n.statusPage }

// WaitForFailure returns the fatal error after which the node must be restarted, or nil when ctx ends.
func (n *Node) WaitForFailure(ctx context.Context) error {
	select {
	case <-n.failure.Done():
		return context.Cause(n.failure)
	case <-ctx.Done():
		return nil
	}
}

// Shutdown stops the node and all its goroutines. Until ctx ends, it finishes requests in flight, hands
// over leaderships and leaves the cluster. Later calls return the first result.
func (n *Node) Shutdown(ctx context.Context) error {
	n.stopOnce.Do(func() {
		n.HandOverShards(ctx)
		for _, stop := range slices.Backward(n.stopFunctions) {
			if err := stop(ctx); !errors.Is(err, context.Canceled) {
				n.stopErr = errors.Join(n.stopErr, err)
			}
		}
	})
	return n.stopErr
}

// Close is Shutdown without any graceful step.
func (n *Node) Close() error {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return n.Shutdown(ctx)
}

func (n *Node) addStop(stop func(context.Context) error) {
	n.stopFunctions = append(n.stopFunctions, stop)
}

func (n *Node) addClose(closePart func()) {
	n.addStop(func(context.Context) error {
		closePart()
		return nil
	})
}

// startTask runs task on a goroutine. This point of a shutdown cancels its context, and waits for it.
func (n *Node) startTask(task func(context.Context)) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	running.Go(func() { task(ctx) })
	n.addClose(func() {
		cancel()
		running.Wait()
	})
}

// abortStart stops the parts that have started, and returns err.
func (n *Node) abortStart(err error) (*Node, error) { return nil, errors.Join(err, n.Close()) }

// openClients opens the disk cache, unless the node shares another role's, and connects to the log. It waits until a seed answers or ctx ends.
func (n *Node) openClients(ctx context.Context, config *Config, diskCacheBytes int64) (*logclient.Client, *blobcache.Cache, error) {
	// The role whose cache is shared has registered the metrics of both clients.
	var registerer prometheus.Registerer
	if n.cache == nil {
		registerer = config.Registerer
		cacheConfig := blobcache.Config{
			Directory: config.Directory, CapacityBytes: diskCacheBytes, Store: config.Store, Controller: config.controller,
			Logger: config.Logger, Registerer: registerer, ReadDiskSpace: blobcache.ReadDiskSpace,
		}
		cache, err := blobcache.Open(cacheConfig)
		if err != nil {
			return nil, nil, fmt.Errorf("open the disk cache in directory=%s: %w", config.Directory, err)
		}
		n.cache = cache
		n.addStop(func(context.Context) error { return cache.Close() })
	}
	client, err := logclient.Connect(ctx, logclient.Config{
		Seeds: config.Seeds, Network: cmp.Or(n.logNetwork, config.Network), Logger: config.Logger, Registerer: registerer,
	})
	if err != nil {
		return nil, nil, fmt.Errorf("connect to seeds=%v: %w", config.Seeds, err)
	}
	n.addClose(client.Close)
	return client, n.cache, nil
}

// joinCluster registers the node in the background. The returned flag is set once that has succeeded.
func (n *Node) joinCluster(
	config *Config, role membership.Role, client *logclient.Client, getStatistics func() map[string]float64, getPoolReport func() *pool.Report,
) (*membership.Member, *atomic.Bool) {
	member := membership.StartMember(membership.MemberConfig{
		Node:   membership.Node{Name: config.Name, Role: role, Address: config.Address, Zone: config.Zone, Machine: config.Machine, IsPool: config.IsPool},
		Client: client, GetStatistics: getStatistics, GetPoolReport: getPoolReport, Logger: config.Logger,
		Build: config.Build, OnRefused: n.setFailure,
	})
	var hasJoined atomic.Bool
	n.addClose(func() {
		// Closing the client interrupts a heartbeat that waits for a quorum.
		client.Close()
		member.Close()
	})
	n.startTask(func(ctx context.Context) { hasJoined.Store(member.WaitUntilJoined(ctx) == nil) })
	return member, &hasJoined
}

// addLeave deregisters the node at this point of a graceful shutdown.
func (n *Node) addLeave(member *membership.Member, logger *slog.Logger) {
	n.addStop(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
		defer cancel()
		if ctx.Err() == nil {
			if err := member.Leave(ctx); err != nil {
				logger.Warn("deregistration failed; the cluster removes this node after its heartbeats stop", "error", err)
			}
		}
		return nil
	})
}
