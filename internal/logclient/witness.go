package logclient

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/logproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/wire"
)

// termCheck is one question to a follower, shared by the reads that arrived before it was sent.
type termCheck struct {
	witness string
	done    chan struct{}
	term    uint64 // 0 after a failure
}

// termChecker keeps one termCheck of a shard in flight.
type termChecker struct {
	mutex     sync.Mutex
	next      *termCheck
	isRunning bool
}

func (c *Client) joinTermCheck(shard statemachine.ShardID, leader *leaderRoute) *termCheck {
	routing := &c.shards[shard]
	checker := &routing.checker
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if checker.next == nil {
		checker.next = &termCheck{witness: leader.address, done: make(chan struct{})}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, address := range routing.replicas {
			if address != leader.address && c.transport.IsReachable(address) {
				checker.next.witness = address
			}
		}
		if !checker.isRunning && c.ctx.Err() == nil {
			checker.isRunning = true
			c.goroutines.Go(func() { c.runTermChecks(shard, checker) })
		}
	}
	return checker.next
}

func (c *Client) runTermChecks(shard statemachine.ShardID, checker *termChecker) {
	for {
		checker.mutex.Lock()
		check := checker.next
		checker.next, checker.isRunning = nil, check != nil
		checker.mutex.Unlock()
		if check == nil {
			return
		}
		reply, _ := c.transport.Call(c.ctx, check.witness, logproto.MethodGetVoterTerm, logproto.AppendRequestHeader(nil, statemachine.Address{Shard: shard}))
		reader := wire.NewReader(reply)
		check.term = reader.ReadUvarint()
		close(check.done)
	}
}

// readWithWitness asks the leader and a follower in parallel. If both are in the same term after the read
// began, no later leader can have acknowledged a write before it. It returns false for any other outcome.
func (c *Client) readWithWitness(ctx context.Context, address statemachine.Address, body []byte) ([]byte, bool) {
	if c.checkShard(address.Shard) != nil {
		return nil, false
	}
	leader := c.shards[address.Shard].leader.Load()
	if leader == nil {
		return nil, false
	}
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	check := c.joinTermCheck(address.Shard, leader)
	header := wire.AppendString(logproto.AppendRequestHeader(make([]byte, 0, 64), address), check.witness)
	reply, err := c.transport.Call(ctx, leader.address, logproto.MethodReadWithWitness, header, body)
	if err != nil {
		return nil, false
	}
	reader := wire.NewReader(reply)
	replyHeader := logproto.ReadReplyHeader(&reader)
	select {
	case <-check.done:
		return reader.PeekRemaining(), reader.Err() == nil && replyHeader.Status == logproto.StatusSucceeded && replyHeader.Stamp.Term == check.term
	case <-ctx.Done():
		return nil, false
	}
}
