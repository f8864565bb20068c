// Package logclient implements statemachine.Client over the log nodes' RPC interface.
//
// Invariants:
//   - A request goes to the cached leader of its shard, through a follower if the leader is unreachable.
//     Routes come from the shard's own replicas, so data traffic does not depend on the system shard.
//   - Once an attempt of a command is ambiguous, Propose returns only a recorded result or
//     errcode.UnknownOutcome, and the latter only after the deadline in every attempt's envelope.
package logclient

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// Config configures a Client.
type Config struct {
	// Seeds holds the RPC addresses of some log nodes.
	Seeds      []string
	Network    rpc.Network
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// OnBelowFloor, if not nil, gets version.ErrBelowFloor when an earlier release leads the system shard below version.Floor.
	OnBelowFloor func(error)
}

// Client is safe for concurrent use. A process needs only one.
type Client struct {
	// Large replies use bulkTransports and large commands uploadTransport, so that neither delays a barrier.
	transport, uploadTransport *rpc.Client
	bulkTransports             [2]*rpc.Client
	followerTransports         [followerConnectionCount]*rpc.Client
	seeds                      []string
	logger                     *slog.Logger
	onBelowFloor               func(error)
	// shards is indexed by ShardID, and has room for the shards that the cluster may add.
	shards              []shardRouting
	foundingShardCount  int
	slotCache           *slottable.Cache
	retryCount          prometheus.Counter
	unknownOutcomeCount prometheus.Counter
	ctx                 context.Context
	cancel              context.CancelFunc
	goroutines          sync.WaitGroup
	sweeper             lazy.Sweeper
	// restoreID is nil until the first leader is found.
	restoreID           atomic.Pointer[uint64]
	hasSeenOtherCluster atomic.Bool
	stagingRetryTimes   sync.Map // of time.Time, by address
	// lastRecordID is a recent logproto.Receipt.RecordID of any shard.
	lastRecordID atomic.Uint64
	// receipts is nil without RestoreReceipts.
	receipts ReceiptStore

	mutex    sync.Mutex // guards logNodes and the fields of shards other than leader, and orders new goroutines before Close
	logNodes []string

	// probeLoopCount is the number of running probeUntil calls.
	probeLoopCount atomic.Int64
}

var _ statemachine.Client = (*Client)(nil)

// Connect returns once a log node has reported the shard count, and retries until ctx ends. It needs no quorum.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if len(config.Seeds) == 0 {
		return nil, errcode.Errorf(errcode.InvalidArgument, "connect to log nodes: seeds is empty")
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	transport := rpc.NewClient(config.Network, rpc.ClientOptions{})
	client := &Client{
		transport:       transport,
		uploadTransport: rpc.NewClient(config.Network, rpc.ClientOptions{IsPaced: true, Fallback: transport}),
		seeds:           slices.Clone(config.Seeds),
		logNodes:        slices.Clone(config.Seeds),
		logger:          config.Logger,
		onBelowFloor:    config.OnBelowFloor,
	}
	for index := range client.bulkTransports {
		client.bulkTransports[index] = rpc.NewClient(config.Network, rpc.ClientOptions{Fallback: transport})
	}
	for index := range client.followerTransports {
		client.followerTransports[index] = rpc.NewClient(config.Network, rpc.ClientOptions{})
	}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	probe, isFound := client.probeUntil(ctx, statemachine.SystemShard, &shardRouting{replicas: client.seeds},
		func(route *logproto.Route) bool { return route.ShardCount > 0 })
	if !isFound {
		client.Close()
		return nil, errcode.Errorf(errcode.Unavailable, "no log node answered at seeds=%v: %v", config.Seeds, ctx.Err())
	}
	client.shards = make([]shardRouting, statemachine.MaxShardID+1)
	client.foundingShardCount, client.slotCache = probe.route.ShardCount, slottable.NewCache(probe.route.ShardCount)
	// The first discovery of each shard starts at the node that is known to answer.
	firstReplicas := []string{probe.address}
	for shard := range client.shards {
		client.shards[shard].replicas = firstReplicas
	}
	factory := promauto.With(config.Registerer)
	client.retryCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "logvec_log_client_retries_total", Help: "Attempts repeated after a redirect, a stale envelope or a transport failure.",
	})
	client.unknownOutcomeCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "logvec_log_client_unknown_outcomes_total", Help: "Commands whose outcome was unknown at their deadline.",
	})
	return client, nil
}

// Close fails outstanding requests and stops every goroutine. An UnknownOutcome caused by Close may
// precede the command's deadline, so stop answering users first.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.transport.Close()
	for _, transport := range c.listSecondaryTransports() {
		transport.Close()
	}
	c.goroutines.Wait()
}

// listSecondaryTransports returns every transport other than c.transport.
func (c *Client) listSecondaryTransports() []*rpc.Client {
	return append(slices.Concat(c.followerTransports[:], c.bulkTransports[:]), c.uploadTransport)
}

// GetShardCount implements statemachine.Client.
func (c *Client) GetShardCount() int { return c.foundingShardCount }

// GetRestoreID returns logproto.Stamp.RestoreID. It must follow a successful request.
func (c *Client) GetRestoreID() uint64 { return *c.restoreID.Load() }

// GetSlotCache implements slottable.CacheProvider.
func (c *Client) GetSlotCache() *slottable.Cache { return c.slotCache }

// GetLogNodeAddresses returns the seeds and the log nodes of the latest route, which needs no quorum.
func (c *Client) GetLogNodeAddresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.logNodes)
}

func (c *Client) checkShard(shard statemachine.ShardID) error {
	if int(shard) >= len(c.shards) {
		return errcode.Errorf(errcode.InvalidArgument, "shard=%d exceeds the limit of %d", shard, statemachine.MaxShardID)
	}
	return nil
}

const (
	// immediateAttemptCount covers one redirect followed by one stale envelope.
	immediateAttemptCount = 3
	retryDelayIncrement   = 10 * time.Millisecond
	maxRetryDelay         = 200 * time.Millisecond
)

// prepareAttempt waits for the backoff of attemptIndex and for a leader. It returns nil if ctx ends or the client is closed.
func (c *Client) prepareAttempt(ctx context.Context, shard statemachine.ShardID, attemptIndex int) *leaderRoute {
	if attemptIndex > 0 {
		c.retryCount.Inc()
	}
	if attemptIndex >= immediateAttemptCount {
		select {
		case <-time.After(min(time.Duration(attemptIndex)*retryDelayIncrement, maxRetryDelay)):
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
	}
	return c.waitForLeader(ctx, shard)
}

func isTransportError(err error) bool {
	return errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrNoReply)
}

func (c *Client) createUnavailableError(ctx context.Context, shard statemachine.ShardID) error {
	if c.shards[shard].isBelowFloor.Load() {
		return version.ErrBelowFloor
	}
	cause := context.Cause(ctx)
	if cause == nil {
		cause = errors.New("log client is closed")
	}
	err := errcode.Errorf(errcode.Unavailable, "shard=%d has no reachable leader with a quorum: %v", shard, cause)
	err.RetryAfter = time.Second
	return err
}
