package logclient

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// successorProbeDelay is how long an attempt waits before the other replicas are asked for a later leader.
	successorProbeDelay = 200 * time.Millisecond
	// successorProbeInterval separates two such rounds of one shard.
	successorProbeInterval = 100 * time.Millisecond
	attemptCheckInterval   = 50 * time.Millisecond
	relayProgressInterval  = time.Second
)

// attempt is one call to the presumed leader of a shard.
type attempt struct {
	shard     statemachine.ShardID
	leader    *leaderRoute
	transport *rpc.Client
	// onProgress, if not nil, is called while large replies arrive on the attempt's connection.
	onProgress func()
	// These two are those of statemachine.Address.
	replyBuffer    *bufferpool.Buffer
	isRoundPending *atomic.Bool
}

// callLeader has the results of rpc.Client.Call. A node whose Raft loop is blocked still answers pings, so the call also
// ends, with rpc.ErrNoReply, once another node leads a later term. A leader that is only slow gets no second attempt.
func (c *Client) callLeader(ctx context.Context, sent attempt, method rpc.Method, header, body []byte) ([]byte, error) {
	call := &leaderCall{Context: lazy.Context{Parent: ctx}, client: c, sent: sent, method: method}
	defer call.Cancel()
	// An abandoned attempt may stay queued, while another leader answers the next one.
	defer call.SetRoundPending(false)
	c.sweeper.StartTimer(&call.probeTimer, successorProbeDelay, call)
	defer call.probeTimer.Stop()
	if sent.onProgress != nil && sent.leader.relayAddress != "" {
		defer time.AfterFunc(relayProgressInterval, func() { c.monitorRelayProgress(call, call.sent) }).Stop()
	}
	return sent.leader.sendCall(call, sent.transport, method, sent.replyBuffer, header, body)
}

// leaderCall is the context of an attempt in progress.
type leaderCall struct {
	lazy.Context
	probeTimer lazy.Timer
	client     *Client
	sent       attempt
	method     rpc.Method
}

// SetRoundPending implements logproto.LocalCaller.
func (l *leaderCall) SetRoundPending(isPending bool) {
	if l.sent.isRoundPending != nil {
		l.sent.isRoundPending.Store(isPending)
	}
}

func (l *leaderCall) isFromPresumedLeader(stamp logproto.Stamp) bool {
	return stamp.Term == l.sent.leader.stamp.Term && stamp.RestoreID == l.sent.leader.stamp.RestoreID
}

// AnnounceTime implements logproto.LocalCaller.
func (l *leaderCall) AnnounceTime(stamp logproto.Stamp) {
	if l.isFromPresumedLeader(stamp) {
		l.sent.leader.advanceLatestTime(stamp.Time)
	}
}

// AnnounceReceipt implements logproto.LocalCaller.
func (l *leaderCall) AnnounceReceipt(stamp logproto.Stamp, receipt logproto.Receipt) {
	if c := l.client; c.receipts != nil && l.isFromPresumedLeader(stamp) {
		c.receipts.QueueReceipt(l.sent.shard, c.updateReceipt(l.sent.shard, receipt, false))
	}
}

// HandleTimeout implements lazy.TimeoutHandler.
func (l *leaderCall) HandleTimeout() {
	l.client.waitForSuccessor(l, l.sent, l.method)
	l.Cancel()
}

// monitorRelayProgress calls sent.onProgress while large replies arrive at the attempt's relay, until ctx ends.
func (c *Client) monitorRelayProgress(ctx context.Context, sent attempt) {
	fetchRelayedBytes := func() int64 {
		return c.probeNode(ctx, path{address: sent.leader.relayAddress}, sent.shard, &c.shards[sent.shard]).route.RelayedBytes
	}
	for previousBytes := fetchRelayedBytes(); clock.SleepFor(ctx, relayProgressInterval); {
		if relayedBytes := fetchRelayedBytes(); relayedBytes > previousBytes {
			previousBytes = relayedBytes
			sent.onProgress()
		}
	}
}

// waitForSuccessor also returns when ctx ends. A hint needs no Raft loop, and may be a long poll, so it causes no probes.
func (c *Client) waitForSuccessor(ctx context.Context, sent attempt, method rpc.Method) {
	peerAddress := cmp.Or(sent.leader.relayAddress, sent.leader.address)
	previousBytes := sent.transport.GetLargeReplyBytes(peerAddress)
	needsSuccessor := method != logproto.MethodReadHint
	for isWaiting := true; isWaiting; isWaiting = clock.SleepFor(ctx, attemptCheckInterval) {
		if needsSuccessor {
			if current := c.shards[sent.shard].leader.Load(); current != nil && current.stamp.Term > sent.leader.stamp.Term && current.address != sent.leader.address {
				// A node that names its successor has a running loop, and answers or redirects. A bulk read keeps its progress there.
				if !slices.Contains(c.bulkTransports[:], sent.transport) || c.probeNode(ctx, sent.leader.path, sent.shard, &c.shards[sent.shard]).route.Leader == "" {
					return
				}
				needsSuccessor = false
			}
			c.probeSuccessors(sent.shard, sent.leader)
		}
		if receivedBytes := sent.transport.GetLargeReplyBytes(peerAddress); receivedBytes > previousBytes && sent.onProgress != nil {
			previousBytes = receivedBytes
			sent.onProgress()
		}
	}
}

// probeSuccessors asks the other replicas of shard in the background, and caches a leader of a later term than presumed.
func (c *Client) probeSuccessors(shard statemachine.ShardID, presumed *leaderRoute) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	routing := &c.shards[shard]
	if c.ctx.Err() != nil || time.Since(routing.successorProbeTime) < successorProbeInterval {
		return
	}
	routing.successorProbeTime = time.Now()
	for _, address := range routing.replicas {
		if address == presumed.address {
			continue
		}
		c.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(c.ctx, discoveryTimeout)
			defer cancel()
			probe := c.probeNode(ctx, path{address: address}, shard, routing)
			current := routing.leader.Load()
			if probe.err == nil && probe.route.Stamp.Term > cmp.Or(current, presumed).stamp.Term && c.isOwnCluster(&probe.route) {
				if routing.leader.CompareAndSwap(current, probe.createLeaderRoute()) {
					c.recordReceipt(shard, probe.route.Receipt, true)
				}
			}
		})
	}
}
