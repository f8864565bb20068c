package lognode

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReadClocks ends once a majority agrees within maxClockSpread. Otherwise it waits up to clockTimeout for the voters
// that can outvote a wrong clock.
const clockTimeout, maxClockSpread = 2 * time.Second, 250 * time.Millisecond

// leaderClient is the client of a service on a shard's leader.
type leaderClient struct {
	*logclient.Client
	node *Node
}

// ReadClocks implements statemachine.ClockReader.
func (c leaderClient) ReadClocks(
	ctx context.Context, shard statemachine.ShardID,
) (readings []statemachine.ClockReading, voterCount int) {
	replica := c.node.getReplicas()[shard]
	if replica == nil {
		return nil, 0
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	answers := make(chan *statemachine.ClockReading)
	for _, member := range replica.handle.GetStatus().Members {
		if !member.IsLearner {
			voterCount++
			go func() { answers <- c.node.readClock(ctx, member.Node) }()
		}
	}
	compareTimes := func(left, right statemachine.ClockReading) int { return left.Time.Compare(right.Time) }
	for range voterCount {
		if reading := <-answers; reading != nil {
			readings = append(readings, *reading)
			slices.SortFunc(readings, compareTimes)
		}
		if len(readings) > voterCount/2 && readings[len(readings)-1].Time.Sub(readings[0].Time) <= maxClockSpread {
			cancel()
		}
	}
	return readings, voterCount
}

// readClock returns nil after a failure.
func (n *Node) readClock(ctx context.Context, member multiraft.Node) *statemachine.ClockReading {
	if member.Name == n.config.Name {
		wallTime, isSettled := n.wallClock.ReadTime()
		return &statemachine.ClockReading{Time: wallTime, IsSettled: isSettled}
	}
	reply, err := n.relayTransport.Call(ctx, member.Address, logproto.MethodReadClock, []byte(member.Name))
	reader := wire.NewReader(reply)
	reading := &statemachine.ClockReading{Time: time.Unix(0, int64(reader.ReadUint64())), IsSettled: reader.ReadBool()}
	if err != nil || reader.Err() != nil {
		return nil
	}
	return reading
}

// handleReadClock answers only for the expected node, so that no clock counts twice (I13).
func (n *Node) handleReadClock(call *rpc.ServerCall) {
	if string(call.Body) != n.config.Name {
		call.Reply(errcode.Errorf(errcode.Unavailable, "log node=%q is not node=%.100q", n.config.Name, call.Body))
		return
	}
	wallTime, isSettled := n.wallClock.ReadTime()
	call.Reply(nil, wire.AppendBool(wire.AppendUint64(nil, uint64(wallTime.UnixNano())), isSettled))
}

// startWallClock precedes the first request.
func (n *Node) startWallClock() {
	readWallClock := n.config.ReadWallClock
	if readWallClock == nil {
		readWallClock = time.Now
	}
	n.wallClock = clock.NewStepFilter(readWallClock)
	n.goroutines.Go(func() {
		clock.RunPeriodically(n.ctx, clock.StepSampleInterval, func(context.Context) { n.wallClock.ReadTime() })
	})
}
