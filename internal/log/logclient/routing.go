package logclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// probeInterval bounds the delay between an election and its discovery, for up to maxRoundsPerInterval shards.
	probeInterval = 25 * time.Millisecond
	// maxRoundsPerInterval bounds a client's probe rounds per probeInterval, summed over all shards. Without it,
	// the probes for many leaderless shards consume the CPU time that their elections need.
	maxRoundsPerInterval = 32
	// stampRefreshAge limits how often replies replace the cached route, which allocates.
	stampRefreshAge = time.Second
	// maxStampAge bounds the clock drift that a deadline must allow for.
	maxStampAge = time.Minute
	// discoveryTimeout ends a discovery that may have no waiters left. Remaining waiters start another.
	discoveryTimeout = time.Second
)

// leaderRoute is the presumed leader of a shard and a reading of its clock. Only latestTime and the content of verifiedReceipts change.
type leaderRoute struct {
	path
	stamp logproto.Stamp
	// receiveTime is a local time at which the leader's clock had reached stamp.Time.
	receiveTime time.Time
	// latestTime is the statemachine.Time of the latest reply in stamp.Term, or zero.
	latestTime atomic.Int64
	// raftTerm is stamp.Term without the version.
	raftTerm uint64
	// verifiedReceipts has a key for each logproto.Receipt of another term that the leader has accepted in VerifyReceipt.
	// A node's receipt changes only within the current term, so each node adds about one.
	verifiedReceipts *sync.Map
}

func (l *leaderRoute) advanceLatestTime(replyTime statemachine.Time) {
	for latest := l.latestTime.Load(); latest < int64(replyTime) && !l.latestTime.CompareAndSwap(latest, int64(replyTime)); {
		latest = l.latestTime.Load()
	}
}

type shardRouting struct {
	// leader is nil while unknown.
	leader atomic.Pointer[leaderRoute]
	// discoveryDone is closed when the running discovery ends, and is nil if none runs.
	discoveryDone chan struct{}
	replicas      []string
	// avoidanceEndTimes holds the addresses that get no follower reads.
	avoidanceEndTimes  map[string]time.Time
	successorProbeTime time.Time
	// knownVersion is the highest version.Version that the client has read from the shard.
	knownVersion atomic.Uint32
	// isBelowFloor is logproto.Stamp.IsBelowFloor for the last leader that has answered a probe.
	isBelowFloor atomic.Bool

	receiptMutex sync.Mutex // guards receipt
	receipt      logproto.Receipt
}

// waitForLeader returns the cached leader, or waits for a discovery that all requests of the shard
// share, so that a failover costs a few small probes and not a resent body per waiting request. It
// returns nil if ctx ends or the client is closed.
func (c *Client) waitForLeader(ctx context.Context, shard statemachine.ShardID) *leaderRoute {
	for ctx.Err() == nil && c.ctx.Err() == nil {
		if leader := c.shards[shard].leader.Load(); leader != nil {
			return leader
		}
		select {
		case <-c.startDiscovery(shard):
		case <-ctx.Done():
		}
	}
	return nil
}

// startDiscovery returns a channel that is closed when the caller should look for a leader again.
func (c *Client) startDiscovery(shard statemachine.ShardID) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	routing := &c.shards[shard]
	if routing.discoveryDone != nil {
		return routing.discoveryDone
	}
	done := make(chan struct{})
	if c.ctx.Err() != nil || routing.leader.Load() != nil {
		close(done)
		return done
	}
	routing.discoveryDone = done
	c.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, discoveryTimeout)
		defer cancel()
		if probe, isFound := c.probeUntil(ctx, shard, routing, func(route *logproto.Route) bool { return route.Stamp.Term != 0 && c.isOwnCluster(route) }); isFound {
			c.logger.Debug("found shard leader", "shard", shard, "address", probe.address, "relay_address", probe.relayAddress, "term", probe.route.Stamp.Term)
			c.recordReceipt(shard, probe.route.Receipt, true)
			routing.leader.Store(probe.createLeaderRoute())
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		routing.discoveryDone = nil
		close(done)
	})
	return done
}

type probeResult struct {
	path
	route logproto.Route
	err   error
}

func (p *probeResult) createLeaderRoute() *leaderRoute {
	return &leaderRoute{path: p.path, stamp: p.route.Stamp, receiveTime: time.Now(), raftTerm: p.route.Receipt.Term, verifiedReceipts: &sync.Map{}}
}

// probeUntil asks for the route of shard until a reply satisfies isAccepted or ctx ends. Each round
// probes the known replicas and one other log node in parallel, so a silent node delays nothing. A
// silent leader is also probed through its followers.
func (c *Client) probeUntil(ctx context.Context, shard statemachine.ShardID, routing *shardRouting, isAccepted func(*logproto.Route) bool) (probeResult, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan probeResult)
	// isProbing has a key for every path probed in this round, and is true until the reply arrives.
	isProbing := map[path]bool{}
	startProbe := func(target path) {
		if _, wasProbed := isProbing[target]; !wasProbed {
			isProbing[target] = true
			c.goroutines.Go(func() {
				select {
				case results <- c.probeNode(ctx, target, shard, routing):
				case <-ctx.Done():
				}
			})
		}
	}
	// silenceStartTimes holds the time of each address's first probe since its last answer.
	silenceStartTimes := map[string]time.Time{}
	startProbes := func(addresses ...string) {
		for _, address := range addresses {
			if silenceStartTimes[address].IsZero() {
				silenceStartTimes[address] = time.Now()
			}
			startProbe(path{address: address})
		}
	}
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	c.probeLoopCount.Add(1)
	defer c.probeLoopCount.Add(-1)
	for nodeIndex := rand.IntN(1 << 16); ; nodeIndex++ {
		ticker.Reset(max(probeInterval, probeInterval*time.Duration(c.probeLoopCount.Load())/maxRoundsPerInterval))
		for target, isOutstanding := range isProbing {
			if !isOutstanding {
				delete(isProbing, target)
			}
		}
		c.mutex.Lock()
		replicas, otherNode := routing.replicas, c.logNodes[nodeIndex%len(c.logNodes)]
		c.mutex.Unlock()
		startProbes(replicas...)
		startProbes(otherNode)
		for isRoundOver := false; !isRoundOver; {
			select {
			case result := <-results:
				isProbing[result.path] = false
				c.recordRoute(routing, &result.route)
				if result.err == nil && isAccepted(&result.route) {
					return result, true
				}
				startProbes(result.route.Replicas...)
				if result.err != nil || result.relayAddress != "" {
					continue
				}
				delete(silenceStartTimes, result.address)
				if startTime, isSilent := silenceStartTimes[result.route.Leader]; isSilent && time.Since(startTime) >= relayDelay {
					startProbe(path{address: result.route.Leader, relayAddress: result.address})
				}
			case <-ticker.C:
				isRoundOver = true
			case <-ctx.Done():
				return probeResult{}, false
			}
		}
	}
}

func (c *Client) probeNode(ctx context.Context, target path, shard statemachine.ShardID, routing *shardRouting) probeResult {
	return c.probeWithReceipt(ctx, target, shard, routing, routing.getReceipt())
}

func (c *Client) probeWithReceipt(
	ctx context.Context, target path, shard statemachine.ShardID, routing *shardRouting, receipt logproto.Receipt,
) probeResult {
	result := probeResult{path: target}
	header := logproto.AppendRequestHeader(nil, statemachine.Address{Shard: shard})
	body := wire.AppendUvarint(logproto.AppendReceipt(nil, receipt), uint64(version.Binary))
	body = wire.AppendUvarint(body, uint64(routing.knownVersion.Load()))
	reply, err := target.sendCall(ctx, c.transport, logproto.MethodGetRoute, nil, header, body)
	if result.err = err; err == nil {
		result.err = wire.Unmarshal(reply, &result.route)
	}
	c.rejectLeaderBelowFloor(shard, routing, &result.route)
	return result
}

// recordRoute keeps the addresses in route as the candidates of later probes.
func (c *Client) recordRoute(routing *shardRouting, route *logproto.Route) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(route.Replicas) > 0 {
		routing.replicas = route.Replicas
	}
	if len(route.LogNodes) > 0 {
		c.logNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.seeds, route.LogNodes))))
	}
}

// invalidateLeader forgets failed and returns true, unless another request has forgotten or replaced it.
func (c *Client) invalidateLeader(shard statemachine.ShardID, failed *leaderRoute) bool {
	leader := &c.shards[shard].leader
	current := leader.Load()
	return current != nil && current.path == failed.path && current.stamp.Term == failed.stamp.Term && leader.CompareAndSwap(current, nil)
}

// decodeReply splits a reply of leader, and updates the cached route from its header.
func (c *Client) decodeReply(shard statemachine.ShardID, leader *leaderRoute, reply []byte, isRead bool) (logproto.Status, wire.Reader) {
	reader := wire.NewReader(reply)
	header := logproto.ReadReplyHeader(&reader)
	switch {
	case reader.Err() != nil:
		c.invalidateLeader(shard, leader)
		return logproto.StatusAmbiguous, reader
	case header.Stamp.Term != 0 && header.Stamp.RestoreID != leader.stamp.RestoreID:
		// Another cluster now has this address, and its answer must not reach a cache of this one.
		header.Status = logproto.StatusNotLeader
		c.invalidateLeader(shard, leader)
	case header.Stamp.Term != leader.stamp.Term:
		// The leader of another term has not checked the receipt, so it may lack an acknowledged write. It may also
		// have been upgraded, or be reachable without the relay.
		c.invalidateLeader(shard, leader)
		if isRead {
			header.Status = logproto.StatusNotLeader
		} else if header.Status == logproto.StatusApplied {
			header.Status = logproto.StatusAmbiguous // The next route has a receipt that covers the command.
		}
	case header.Status == logproto.StatusStaleEnvelope || time.Duration(header.Stamp.Time-leader.stamp.Time) > stampRefreshAge:
		refreshed := &leaderRoute{
			path: leader.path, stamp: header.Stamp, receiveTime: time.Now(), raftTerm: leader.raftTerm, verifiedReceipts: leader.verifiedReceipts,
		}
		if leader.relayAddress != "" && c.transport.IsReachable(leader.address) {
			refreshed.relayAddress = ""
		}
		c.shards[shard].leader.CompareAndSwap(leader, refreshed)
	}
	if header.Stamp.Term == leader.stamp.Term && header.Stamp.RestoreID == leader.stamp.RestoreID {
		leader.advanceLatestTime(header.Stamp.Time)
	}
	if header.Status == logproto.StatusApplied {
		c.recordReceipt(shard, logproto.ReadReceipt(&reader), false)
		header.Status = logproto.Status(reader.ReadUint8())
	}
	return header.Status, reader
}

// isOwnCluster pins the cluster of the first leader's route, and refuses the leaders of any other.
func (c *Client) isOwnCluster(route *logproto.Route) bool {
	c.restoreID.CompareAndSwap(nil, new(route.Stamp.RestoreID))
	isOwn := *c.restoreID.Load() == route.Stamp.RestoreID && (route.ShardCount == 0 || route.ShardCount == c.GetShardCount())
	if !isOwn && !c.hasSeenOtherCluster.Swap(true) {
		c.logger.Error("the log nodes belong to a restored or re-created cluster; restart this node with that cluster's settings",
			"restore_id", route.Stamp.RestoreID, "expected_restore_id", *c.restoreID.Load(), "shard_count", route.ShardCount)
	}
	return isOwn
}
