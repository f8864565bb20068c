package logclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// followerConnectionCount connections carried twice as much as one between two VMs (journal/measurements/bulk-load-latency.md).
	followerConnectionCount = 4
	// followerTimeout is what a paused follower adds to a read, once per silentFollowerDelay.
	followerTimeout     = time.Second
	silentFollowerDelay = 10 * time.Second
	// backgroundTimeout covers the concurrent pages of a flush at 5 MB/s. A silent connection fails earlier.
	backgroundTimeout = 3 * time.Second
	// laggingFollowerDelay is how long a follower is avoided after it has answered with an error.
	laggingFollowerDelay = 250 * time.Millisecond
	// A follower is avoided for slowFollowerDelay after an answer that took more than slowAnswerDuration plus its
	// transfer at 50 MB/s, because one query can need eight reads in sequence.
	slowAnswerDuration, transferTimePerByte = 200 * time.Millisecond, 20 * time.Nanosecond
	slowFollowerDelay                       = 3 * time.Second
)

var _ statemachine.FollowerReader = (*Client)(nil)

// ReadFollower implements statemachine.FollowerReader.
func (c *Client) ReadFollower(ctx context.Context, address statemachine.Address, body []byte, options statemachine.FollowerOptions) ([]byte, error) {
	if err := c.checkShard(address.Shard); err != nil {
		return nil, err
	}
	routing := &c.shards[address.Shard]
	leader := routing.leader.Load()
	follower := c.selectFollower(routing, leader, options.Selector)
	if follower == "" {
		return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no available follower", address.Shard)
	}
	defer stages.BeginSpan(ctx, stages.Log).End()
	timeout := followerTimeout
	if options.IsBackground {
		timeout = backgroundTimeout
	}
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	transport := c.followerTransports[options.Selector%followerConnectionCount]
	startTime := time.Now()
	request := append(logproto.AppendRequestHeader(nil, address), body...)
	reply, err := transport.CallWithBuffer(callContext, follower, logproto.MethodReadFollower, address.ReplyBuffer, request)
	if !options.IsBackground && time.Since(startTime) > slowAnswerDuration+time.Duration(len(reply))*transferTimePerByte {
		c.avoidFollower(routing, follower, slowFollowerDelay)
	}
	reader := wire.NewReader(reply)
	if header := logproto.ReadReplyHeader(&reader); err == nil && (reader.Err() != nil || header.Stamp.RestoreID != leader.stamp.RestoreID) {
		err = errcode.Errorf(errcode.Unavailable, "address=%s is not a replica of this cluster's shard=%d", follower, address.Shard)
	}
	if err == nil {
		return reader.PeekRemaining(), nil
	}
	if ctx.Err() == nil {
		delay := laggingFollowerDelay
		if isTransportError(err) {
			delay = silentFollowerDelay
		}
		c.avoidFollower(routing, follower, delay)
	}
	return nil, err
}

// avoidFollower keeps follower reads from address for at least delay.
func (c *Client) avoidFollower(routing *shardRouting, address string, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if routing.avoidanceEndTimes == nil {
		routing.avoidanceEndTimes = map[string]time.Time{}
	}
	if endTime := time.Now().Add(delay); endTime.After(routing.avoidanceEndTimes[address]) {
		routing.avoidanceEndTimes[address] = endTime
	}
}

// invalidateSilentLeader is invalidateLeader after a transport error. A request that has waited for an election must not
// wait for the same node again, on another connection or as a follower: two timeouts approach the 2 s that a collection
// may be unavailable.
func (c *Client) invalidateSilentLeader(shard statemachine.ShardID, failed *leaderRoute) {
	c.avoidFollower(&c.shards[shard], failed.address, silentFollowerDelay)
	if !c.invalidateLeader(shard, failed) || failed.relayAddress != "" || c.transport.IsReachable(failed.address) {
		return
	}
	for other := range statemachine.ShardID(len(c.shards)) {
		if leader := c.shards[other].leader.Load(); leader != nil {
			if c.avoidFollower(&c.shards[other], failed.address, silentFollowerDelay); leader.path == failed.path {
				c.invalidateLeader(other, leader)
			}
		}
	}
	for _, transport := range c.listSecondaryTransports() {
		transport.CloseConnection(failed.address)
	}
}

// selectFollower prefers a replica in this process, which needs no link. It returns "" if that replica is the leader, if
// leader is nil, or if every follower is avoided.
func (c *Client) selectFollower(routing *shardRouting, leader *leaderRoute, selector int) string {
	if leader == nil || c.transport.IsLocal(leader.address) {
		return ""
	}
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(routing.avoidanceEndTimes, func(_ string, endTime time.Time) bool { return now.After(endTime) })
	followers := slices.DeleteFunc(slices.Clone(routing.replicas), func(address string) bool {
		return address == leader.address || !routing.avoidanceEndTimes[address].IsZero()
	})
	if len(followers) == 0 {
		return ""
	}
	if index := slices.IndexFunc(followers, c.transport.IsLocal); index >= 0 {
		return followers[index]
	}
	return followers[selector%len(followers)]
}
