package logclient

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// driftDivisor allows the leader's clock to run 0.2% slower than the client's. NTP slews by at most 0.05%.
	driftDivisor = 500
	// maxReplyMargin ends an envelope before the client's deadline, so that the leader's rejection of
	// an expired command arrives in time and the outcome is not unknown.
	maxReplyMargin = 250 * time.Millisecond
)

// getMinimumTime returns a lower bound of the leader's clock at localTime.
func (l *leaderRoute) getMinimumTime(localTime time.Time) statemachine.Time {
	elapsed := localTime.Sub(l.receiveTime)
	return l.stamp.Time + statemachine.Time(elapsed-elapsed.Abs()/driftDivisor)
}

// Propose implements statemachine.Client. Canceling ctx stops a command only while no attempt is
// ambiguous. After that, Propose continues until it has the result or the deadline passes, because an
// earlier return could let a later command overtake this one. statemachine.AllowReordering omits that.
func (c *Client) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if err := c.checkShard(address.Shard); err != nil {
		return nil, err
	}
	if len(body) > logproto.MaxCommandBytes {
		return nil, errcode.Errorf(errcode.TooLarge, "command of %d bytes exceeds the limit of %d", len(body), logproto.MaxCommandBytes)
	}
	defer stages.BeginSpan(ctx, stages.Log).End()
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	command := pendingCommand{
		callerContext: ctx,
		address:       address, body: body, envelope: logproto.Envelope{ID: logproto.NewRequestID()},
		appendDeadline: deadline.Add(-min(time.Until(deadline)/8, maxReplyMargin)),
	}
	if c.sendAttempts(ctx, &command) {
		return command.result, command.err
	}
	if !command.isAmbiguous() {
		return nil, c.createUnavailableError(ctx, address.Shard)
	}
	detached, cancelDetached := context.WithDeadline(c.ctx, deadline)
	defer cancelDetached()
	if !statemachine.IsReorderingAllowed(ctx) && c.sendAttempts(detached, &command) {
		return command.result, command.err
	}
	c.unknownOutcomeCount.Inc()
	const message = "shard=%d did not confirm the request before its deadline; it may have been applied"
	if command.err != nil {
		return nil, errcode.Errorf(errcode.UnknownOutcome, message+"; a retry was refused: %v", address.Shard, command.err)
	}
	return nil, errcode.Errorf(errcode.UnknownOutcome, message, address.Shard)
}

type pendingCommand struct {
	address  statemachine.Address
	body     []byte
	envelope logproto.Envelope
	// appendDeadline is the local time from which no leader may append the command.
	appendDeadline time.Time
	// ambiguousTerm is the highest term whose leader may have appended an attempt, or zero.
	ambiguousTerm uint64
	// stagedCopies starts with the leader's. Only the first attempt uses them.
	stagedCopies []stagedCopy
	// callerErr is the error of callerContext's CallerCheck. Once it is set, attempts only withdraw the command.
	callerContext context.Context
	callerErr     error
	result        []byte
	err           error
}

func (p *pendingCommand) isAmbiguous() bool { return p.ambiguousTerm != 0 }

func (p *pendingCommand) markAmbiguous() {
	p.ambiguousTerm = max(p.ambiguousTerm, p.envelope.Deadline.Term)
}

// isRejectionFinal reports whether the rejection of the latest attempt ends the command. A leader has
// applied all entries of earlier terms that will ever commit, and looks for the command among them first,
// so its rejection also holds for the attempts of those terms. It repeats a permanent rejection to the
// delayed attempts of its own term. A temporary refusal is worth a retry.
func (p *pendingCommand) isRejectionFinal() bool {
	return !p.isAmbiguous() || p.envelope.Deadline.Term >= p.ambiguousTerm && logproto.IsRejectionPermanent(p.err)
}

// prepareOrder sets the Order of the next attempt. A pause after the check is safe, because CheckTime is read before it.
func (p *pendingCommand) prepareOrder(leader *leaderRoute, action logproto.Action) {
	order := &p.envelope.Order
	order.Key, order.Action = p.address.OrderKey, action
	order.CheckTime = max(leader.stamp.Time, statemachine.Time(leader.latestTime.Load()))
	if order.Key != 0 && p.callerErr == nil {
		p.callerErr = statemachine.CheckCaller(p.callerContext)
	}
	if p.callerErr != nil {
		order.Action = logproto.ActionWithdraw
	}
}

// sendAttempts returns true after it has set the final result or error of command, and false if ctx ends first.
func (c *Client) sendAttempts(ctx context.Context, command *pendingCommand) bool {
	shard := command.address.Shard
	for attemptIndex := 0; ; attemptIndex++ {
		leader := c.prepareAttempt(ctx, shard, attemptIndex)
		if leader == nil {
			return false
		}
		if time.Since(leader.receiveTime) > maxStampAge {
			c.invalidateLeader(shard, leader)
			continue
		}
		if attemptIndex == 0 && !command.isAmbiguous() && len(command.body) >= rpc.MinLargeMessageBytes {
			if err := c.stageCommand(ctx, leader, command); isTransportError(err) {
				if ctx.Err() == nil {
					c.invalidateSilentLeader(shard, leader)
				}
				continue
			} else if err != nil {
				command.err = err
				return true
			}
		}
		now := time.Now()
		if !command.isAmbiguous() {
			if !now.Before(command.appendDeadline) {
				command.err = errcode.Errorf(errcode.Unavailable, "shard=%d had no reachable leader before the request's deadline", shard)
				return true
			}
			command.envelope.FirstAttemptTime = leader.getMinimumTime(now)
		}
		command.envelope.Deadline = logproto.Stamp{Term: leader.stamp.Term, Time: leader.getMinimumTime(command.appendDeadline), RestoreID: leader.stamp.RestoreID}
		command.envelope.NeedsReceipt = true
		if c.sendAttempt(ctx, leader, command, logproto.ActionPropose) {
			return true
		}
		command.stagedCopies = nil
		if !command.isAmbiguous() {
			// The next attempt has another FirstAttemptTime, and a leader may still hold this one as unconfirmed.
			command.envelope.ID = logproto.NewRequestID()
		}
	}
}

// sendAttempt returns true if the attempt decided the outcome of command.
func (c *Client) sendAttempt(ctx context.Context, leader *leaderRoute, command *pendingCommand, action logproto.Action) bool {
	if command.prepareOrder(leader, action); command.callerErr != nil {
		c.discardStagedCopies(command)
		if action == logproto.ActionPropose && !command.isAmbiguous() {
			command.err = command.callerErr
			return true
		}
	}
	var buffer [logproto.RequestHeaderBytes + logproto.EnvelopeBytes + logproto.OrderBytes]byte
	header := logproto.AppendEnvelope(logproto.AppendRequestHeader(buffer[:0], command.address), &command.envelope)
	transport, method, body := c.transport, logproto.MethodPropose, command.body
	if command.envelope.Order.Action != logproto.ActionPropose {
		body = nil
	} else if command.stagedCopies != nil {
		method, body = logproto.MethodProposeStaged, command.encodeHolders()
	} else if len(body) >= rpc.MinLargeMessageBytes {
		transport = c.uploadTransport
	}
	reply, err := c.callLeader(ctx, attempt{shard: command.address.Shard, leader: leader, transport: transport}, method, header, body)
	if isTransportError(err) {
		if errors.Is(err, rpc.ErrNoReply) {
			command.markAmbiguous()
		}
		if ctx.Err() == nil {
			c.invalidateSilentLeader(command.address.Shard, leader)
		}
		return false
	}
	if err != nil {
		command.err = err
		return !command.isAmbiguous()
	}
	status, payload := c.decodeReply(command.address.Shard, leader, reply, false)
	switch status {
	case logproto.StatusSucceeded:
		command.result, command.err = payload.PeekRemaining(), nil
		return true
	case logproto.StatusFailed:
		command.err = errcode.ReadError(&payload)
		return true
	case logproto.StatusRejected:
		c.discardStagedCopies(command)
		command.err = errcode.ReadError(&payload)
		isFinal := command.isRejectionFinal()
		command.err = cmp.Or(command.callerErr, command.err)
		return isFinal
	case logproto.StatusUnconfirmed:
		return action == logproto.ActionPropose && c.sendAttempt(ctx, leader, command, logproto.ActionConfirm)
	case logproto.StatusNotLeader, logproto.StatusStaleEnvelope:
		if action == logproto.ActionConfirm {
			command.envelope.Order.ExpiryCount++
		}
		c.discardStagedCopies(command)
		return false
	default:
		command.markAmbiguous()
		return false
	}
}
