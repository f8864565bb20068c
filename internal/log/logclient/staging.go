package logclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// While its leader is behind, a command asks again every admissionInterval, and is refused after admissionTimeout.
	admissionInterval = 150 * time.Millisecond
	admissionTimeout  = 4 * time.Second
	// stagingTimeout is how long a command waits for its followers once the leader has staged it. A follower that
	// gets much of a bulk load from its leader instead falls behind, so waiting for a slow link is the smaller cost.
	stagingTimeout = time.Second
	// stagingRetryDelay is how long a replica gets bodies from the leader instead, after it has failed to stage one.
	stagingRetryDelay = 3 * time.Second
)

// stagedCopy is the result of staging a body on one replica.
type stagedCopy struct {
	address string
	// target names the replica to its leader. It is nil if err is set.
	target []byte
	err    error
}

// stageCommand sends the body of command to the replicas of its shard, and sets command.stagedCopies. It returns a
// transport error if leader has not answered, and errcode.Overloaded if it has not admitted the transfer.
func (c *Client) stageCommand(ctx context.Context, leader *leaderRoute, command *pendingCommand) error {
	copies := c.selectStagingReplicas(leader, &c.shards[command.address.Shard])
	if len(copies) < 2 {
		return nil
	}
	if err := c.waitForAdmission(ctx, leader, command); err != nil {
		isRefused := errcode.GetCode(err) == errcode.Overloaded
		if !isRefused && ctx.Err() == nil {
			c.stagingRetryTimes.Store(leader.address, time.Now().Add(stagingRetryDelay))
		}
		if isRefused || isTransportError(err) {
			return err
		}
		return nil
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	header, body, shard := command.encodeStagingHeader(), command.body, command.address.Shard
	stageCopy := func(staged *stagedCopy) {
		staged.target, staged.err = c.uploadTransport.Call(callContext, staged.address, logproto.MethodStage, header, body)
		if staged.err != nil && callContext.Err() == nil {
			c.stagingRetryTimes.Store(staged.address, time.Now().Add(stagingRetryDelay))
		}
		if errcode.GetCode(staged.err) == errcode.NotFound {
			c.invalidateLeader(shard, leader) // The next discovery lists the present replicas.
		}
	}
	var followerCalls sync.WaitGroup
	for index := range copies[1:] {
		followerCalls.Go(func() { stageCopy(&copies[1+index]) })
	}
	stageCopy(&copies[0])
	defer time.AfterFunc(stagingTimeout, cancel).Stop()
	followerCalls.Wait()
	if command.stagedCopies = copies; copies[0].err != nil {
		c.discardStagedCopies(command)
	}
	if isTransportError(copies[0].err) {
		return copies[0].err
	}
	return nil
}

// waitForAdmission keeps the bodies that an overloaded leader would refuse from filling its cell's links.
func (c *Client) waitForAdmission(ctx context.Context, leader *leaderRoute, command *pendingCommand) error {
	deadline := time.Now().Add(min(admissionTimeout, time.Until(command.appendDeadline)/2))
	for {
		_, err := c.transport.Call(ctx, leader.address, logproto.MethodAdmitStaging, logproto.AppendRequestHeader(nil, command.address))
		if errcode.GetCode(err) != errcode.Overloaded || time.Now().After(deadline) || !clock.SleepFor(ctx, admissionInterval/2+rand.N(admissionInterval)) {
			return err
		}
	}
}

// selectStagingReplicas returns the leader and then its followers, without those that have recently failed.
func (c *Client) selectStagingReplicas(leader *leaderRoute, routing *shardRouting) []stagedCopy {
	hasFailed := func(staged stagedCopy) bool {
		retryTime, exists := c.stagingRetryTimes.Load(staged.address)
		return exists && (time.Now().Before(retryTime.(time.Time)) || !c.uploadTransport.IsReachable(staged.address))
	}
	copies := []stagedCopy{{address: leader.address}}
	if leader.relayAddress != "" || hasFailed(copies[0]) {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, address := range routing.replicas {
		if address != leader.address {
			copies = append(copies, stagedCopy{address: address})
		}
	}
	return slices.DeleteFunc(copies, hasFailed)
}

// discardStagedCopies frees the replicas' memory before the copies expire. No leader may have appended them.
func (c *Client) discardStagedCopies(command *pendingCommand) {
	for _, staged := range command.stagedCopies {
		_ = c.uploadTransport.Send(staged.address, logproto.MethodStage, command.encodeStagingHeader())
	}
	command.stagedCopies = nil
}

func (p *pendingCommand) encodeStagingHeader() []byte {
	return append(logproto.AppendRequestHeader(nil, p.address), p.envelope.ID[:]...)
}

// encodeHolders returns the body of logproto.MethodProposeStaged.
func (p *pendingCommand) encodeHolders() []byte {
	holders := slices.DeleteFunc(slices.Clone(p.stagedCopies[1:]), func(staged stagedCopy) bool { return staged.err != nil })
	encoded := wire.AppendUvarint(nil, uint64(len(holders)))
	for _, holder := range holders {
		encoded = wire.AppendBytes(encoded, holder.target)
	}
	return encoded
}
