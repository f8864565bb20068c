// Package lognode is the log role: it hosts statemachine.Services on Raft groups and serves logclient.
//
// Invariants:
//   - A command is answered as applied only from the deduplication table, which only committed entries change (I1).
//   - A request ID is applied at most once while its bucket exists, and never after the bucket has expired (I2).
//   - A command enters the Raft log only in the term of its envelope and before the envelope's deadline.
//   - A Read is answered only after a ReadIndex that was issued after its arrival (I9).
//
// No goroutine is started per request, unless it is relayed. A connection's goroutine deduplicates, admits and queues; the
// Raft goroutine builds and applies entries; one goroutine per leadership answers reads.
package lognode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/log/handover"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/staging"
	"github.com/nerola/logvec/internal/log/wallclock"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/placement/uplink"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rawsocket"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// handoverTimeout bounds the transfer of leaderships in Shutdown.
const handoverTimeout = 3 * time.Second

// snapshotFlushTimeout exceeds a compactor's poll and the upload of one pack.
const snapshotFlushTimeout = 3 * time.Second

// DefaultBatchInterval trades latency for fewer entries, frames and syncs. A node's batches reach it at 4,000 requests per
// second (journal/decisions/rounds.md).
const DefaultBatchInterval = 8 * time.Millisecond

// Config configures a Node. Name, Address, Directory, Network, ObjectStore and either InitialCluster or Seeds are required.
type Config struct {
	// Name is stable and unique in the cluster.
	Name string
	// Address is the advertised RPC address, and the default of ListenAddress.
	Address, ListenAddress string
	Zone, Machine          string
	Directory              string
	// FS defaults to vfs.Default.
	FS      vfs.FS
	Network rpc.Network
	// InitialCluster is equal on every founding node, at every start. A node that is added later sets Seeds instead.
	InitialCluster membership.InitialCluster
	// Seeds holds RPC addresses of existing log nodes.
	Seeds []string
	// Services excludes the membership and uplink services, which the node adds.
	Services []statemachine.Service
	// RunResharding is that of membership.ServiceConfig.
	RunResharding func(context.Context, statemachine.Client)
	// LoadInitialKeys is passed to multiraft.Config. A restored cluster starts from these keys.
	LoadInitialKeys func(ctx context.Context, shard statemachine.ShardID, writer statemachine.ChangeWriter) error
	// ClaimFounding is passed to multiraft.Config.
	ClaimFounding func(ctx context.Context) (bool, error)
	// RegisterHandlers, if not nil, adds methods to the node's server before it serves.
	RegisterHandlers func(node *Node, server *rpc.Server)
	// ObjectStore holds the marker that lets the node tell a lost disk from a first start (I3).
	ObjectStore objectstore.Store
	// WALBytes, CacheBytes, CheckpointInterval, RetentionPeriod and PurgeInterval are passed to multiraft.Config.
	WALBytes, CacheBytes                               int64
	CheckpointInterval, RetentionPeriod, PurgeInterval time.Duration
	// ReplacementDelay is the silence after which a log node's replicas move. With 0 it depends on the fault.
	ReplacementDelay time.Duration
	// FinalizationDelay is that of membership.ServiceConfig.
	FinalizationDelay time.Duration
	// BatchInterval is passed to multiraft.Config. The default is DefaultBatchInterval.
	BatchInterval time.Duration
	// PollSchedule is passed to multiraft.Config.
	PollSchedule *rawsocket.PollSchedule
	// GetCPUTime is passed to multiraft.Config.
	GetCPUTime func() time.Duration
	// Build defaults to version.GetBuild. Tests set it to simulate an older binary.
	Build version.Build
	// OnInvariantViolation is for tests. If it is not nil, each command is followed by a check of its whole machine.
	OnInvariantViolation func(error)
	// Clocks defaults to those of the process, which lose the wall clock's setting at a restart.
	Clocks wallclock.Machine
	// SyncsCommitRecords delays each acknowledgement until a commit record in the object store covers it. No rollback
	// of log disks can then lose an acknowledged write without an error. It is off by default, because each write
	// waits for one to two PUTs, and none succeeds during an outage of the store. Turn it on if the platform may restore
	// a majority of the log disks from snapshots (journal/decisions/commit-record-sync.md).
	SyncsCommitRecords bool
	// Controller, if not nil, paces catch-up, checkpoints, scrubs and the log reads of compactors.
	Controller *overload.Controller
	// WarmSuccessor is that of handover.Config. DescribeQueryRole, if not nil, adds the process's query role to a heartbeat.
	WarmSuccessor     func(ctx context.Context, shard statemachine.ShardID, machine string)
	DescribeQueryRole func(*membership.LogReport)
	// GetStatistics returns values that the node's heartbeats add to the cluster status.
	GetStatistics func() map[string]float64
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Node is a running log node.
type Node struct {
	config    Config
	server    *rpc.Server
	host      *multiraft.Host
	handovers *handover.Gate
	metrics   *metrics
	wallClock *wallclock.Clock
	// memberAddresses caches the result of listMemberAddresses.
	memberAddresses atomic.Pointer[memberAddresses]
	// replicas holds the started replicas. The map is immutable; only the Raft goroutine replaces it.
	replicas atomic.Pointer[map[statemachine.ShardID]*replica]
	// currentMap is the latest from the system shard, or nil.
	currentMap atomic.Pointer[placement.Map]
	// member is nil until the node's client has connected.
	member atomic.Pointer[membership.Member]
	// initialMap gives routing hints until currentMap is known. It is empty unless this is a founding node.
	initialMap     *placement.Map
	reportRequests chan struct{}
	// readyBootID is the host's boot ID at the last time that IsReady was true.
	readyBootID atomic.Uint64
	// replicatedBootID is the host's boot ID if, at the last check, no shard lacked a replica that this node may have lost.
	replicatedBootID atomic.Uint64
	// isPlacementComplete is set if no move was pending at the last check. Only a node without a cell or replicas checks.
	isPlacementComplete atomic.Bool
	// shardCount is zero until known.
	shardCount                         atomic.Int64
	commandBytes, readBytes            byteBudget
	largeReadSlots                     chan struct{}
	replyBuffers                       sync.Pool // of *[]byte
	relayBytes                         byteBudget
	stagedBodies                       staging.Store
	elider                             staging.Elider
	relayTransport, relayReadTransport *rpc.Client
	// entryBuffer holds the entry that the Raft loop builds.
	entryBuffer []byte
	// connected is closed when client is set.
	connected chan struct{}
	client    *logclient.Client

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// failure ends with the first fatal error as its cause.
	failure    context.Context
	setFailure context.CancelCauseFunc
	closeNode  func() error
}

// Start recovers the node's state and starts serving. It does not wait for a quorum.
func Start(config Config) (*Node, error) {
	// The default applies only to a new cluster. An existing one has its count on disk.
	requiredShardCount := config.InitialCluster.ShardCount
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen on address=%s: %w", config.ListenAddress, err)
	}
	node := newNode(config)
	node.config.Services = append(slices.Clone(config.Services), node.newMembershipService())
	node.config.Services = append(node.config.Services, uplink.NewServices(node.getMap)...)
	if len(config.InitialCluster.LogNodes) > 0 {
		node.shardCount.Store(int64(requiredShardCount))
	}
	node.host, err = multiraft.Open(multiraft.Config{
		Node:      multiraft.Node{Name: config.Name, Address: config.Address},
		Directory: config.Directory, FS: config.FS, Network: config.Network, Seeds: config.Seeds, Server: node.server, Store: config.ObjectStore,
		InitialGroups: listDesiredNodes(node.initialMap), LoadInitialKeys: node.loadInitialKeys, StagedBodies: &node.stagedBodies, Elider: &node.elider,
		ClaimFounding:  config.ClaimFounding,
		NewApplication: func(handle *multiraft.Replica) multiraft.Application { return newReplica(node, handle) },
		WALBytes:       config.WALBytes, CacheBytes: config.CacheBytes,
		CheckpointInterval: config.CheckpointInterval, RetentionPeriod: config.RetentionPeriod, PurgeInterval: config.PurgeInterval,
		BatchInterval: cmp.Or(config.BatchInterval, DefaultBatchInterval), PollSchedule: config.PollSchedule, SyncsCommitRecords: config.SyncsCommitRecords,
		SnapshotFlushTimeout: snapshotFlushTimeout, Controller: config.Controller,
		OnFatal: node.setFailure, OnHealthChange: node.requestReport, GetCPUTime: config.GetCPUTime,
		Logger: config.Logger, Registerer: config.Registerer,
	})
	if err != nil {
		node.cancel()
		node.server.Close()
		return nil, errors.Join(fmt.Errorf("open log directory=%s: %w", config.Directory, err), listener.Close())
	}
	node.relayTransport, node.relayReadTransport = node.host.NewPeerClient(), node.host.NewPeerClient()
	node.startWallClock()
	node.registerHandlers()
	if config.RegisterHandlers != nil {
		config.RegisterHandlers(node, node.server)
	}
	node.server.Serve(listener)
	node.goroutines.Go(node.runMembership)
	node.goroutines.Go(func() { node.host.RunAddressDiscovery(node.ctx, node.hasPublishedMap) })
	return node, nil
}

func (c *Config) applyDefaults() error {
	if c.Name == "" || c.Address == "" || c.Directory == "" || c.Network == nil {
		return errcode.Errorf(errcode.InvalidArgument, "log node needs name=%q, address=%q, directory=%q and a network", c.Name, c.Address, c.Directory)
	}
	c.Build = cmp.Or(c.Build, version.GetBuild())
	c.ListenAddress = cmp.Or(c.ListenAddress, c.Address)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if len(c.InitialCluster.LogNodes) > 0 {
		var err error
		if c.InitialCluster, err = c.InitialCluster.ApplyDefaults(); err != nil {
			return err
		}
	} else if len(c.Seeds) == 0 {
		return errcode.Errorf(errcode.InvalidArgument, "log node=%q needs an initial cluster or seeds", c.Name)
	}
	c.Seeds = append(slices.Clone(c.Seeds), c.Address)
	for _, founder := range c.InitialCluster.LogNodes {
		c.Seeds = append(c.Seeds, founder.Address)
	}
	return nil
}

func newNode(config Config) *Node {
	node := &Node{
		config: config, server: rpc.NewServer(), initialMap: &placement.Map{}, reportRequests: make(chan struct{}, 1),
		largeReadSlots: make(chan struct{}, largeReadConcurrency), connected: make(chan struct{}),
		replyBuffers: sync.Pool{New: func() any { return new([]byte) }},
	}
	node.entryBuffer = make([]byte, 0, entryBufferBytes)
	node.commandBytes.limit, node.readBytes.limit = maxCommandBytes, maxReadBytes
	node.relayBytes.limit = maxRelayBytes
	node.ctx, node.cancel = context.WithCancel(context.Background())
	node.failure, node.setFailure = context.WithCancelCause(context.Background())
	node.replicas.Store(&map[statemachine.ShardID]*replica{})
	if len(config.InitialCluster.LogNodes) > 0 {
		node.initialMap = config.InitialCluster.ComputeMap()
	}
	node.metrics, node.handovers = newMetrics(node), node.newHandoverGate()
	node.closeNode = sync.OnceValue(func() error {
		node.cancel()
		node.server.Close()
		node.relayTransport.Close()
		node.relayReadTransport.Close()
		err := node.host.Close()
		node.goroutines.Wait()
		return err
	})
	return node
}

// Failed is closed after a fatal error, such as a failed fsync. The process should then exit with Err.
func (n *Node) Failed() <-chan struct{} { return n.failure.Done() }

// Err returns the fatal error, or nil.
func (n *Node) Err() error { return context.Cause(n.failure) }

// Shutdown hands the node's leaderships to other replicas, and then closes it. A canceled ctx omits the handover.
// Its deadline does not apply, because the requests of a server's other roles may have used that up.
func (n *Node) Shutdown(ctx context.Context) error {
	if !errors.Is(ctx.Err(), context.Canceled) {
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	n.host.TransferLeaderships(ctx)
	n.announceShutdown(ctx)
	return n.Close()
}

// Close stops the node and all its goroutines. It may be called again.
func (n *Node) Close() error { return n.closeNode() }

func (n *Node) getReplicas() map[statemachine.ShardID]*replica { return *n.replicas.Load() }

// setReplica adds the replica of shard to the routing table, or removes it if started is nil.
func (n *Node) setReplica(shard statemachine.ShardID, started *replica) {
	replicas := maps.Clone(n.getReplicas())
	delete(replicas, shard)
	if started != nil {
		replicas[shard] = started
	}
	n.replicas.Store(&replicas)
}

// getLeadership returns nil unless this node leads shard.
func (n *Node) getLeadership(shard statemachine.ShardID) *leadership {
	if replica := n.getReplicas()[shard]; replica != nil && !replica.handle.IsLoopStalled() {
		return replica.leadership.Load()
	}
	return nil
}

// recordShardCount learns the cluster's shard count. A different configured count would send
// collections to the wrong shards, so it is a fatal error. Zero is ignored.
func (n *Node) recordShardCount(shardCount int) error {
	if shardCount == 0 || n.shardCount.CompareAndSwap(0, int64(shardCount)) || n.shardCount.Load() == int64(shardCount) {
		return nil
	}
	err := errcode.Errorf(errcode.InvalidArgument, "the cluster was created with shard_count=%d, but node=%q is configured with shard_count=%d",
		shardCount, n.config.Name, n.shardCount.Load())
	n.setFailure(err)
	return err
}
