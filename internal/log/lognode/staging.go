package lognode

import (
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func (n *Node) handleAdmitStaging(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	shard := logproto.ReadRequestHeader(&reader).Shard
	err := reader.Err()
	if l := n.getLeadership(shard); l != nil && err == nil {
		l.mutex.Lock()
		err = l.checkQueueDelayLocked(stagingMargin)
		l.mutex.Unlock()
	}
	call.Reply(err)
}

func (n *Node) handleStage(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	shard, id := logproto.ReadRequestHeader(&reader).Shard, logproto.ReadRequestID(&reader)
	switch {
	case reader.Err() != nil || reader.Len() > logproto.MaxCommandBytes:
		call.Reply(errcode.Errorf(errcode.InvalidArgument, "malformed staging request of %d bytes", len(call.Body)))
	case reader.Len() == 0:
		n.stagedBodies.TakeBody(id)
		call.Reply(nil)
	case n.getReplicas()[shard] == nil:
		call.Reply(errcode.Errorf(errcode.NotFound, "log node=%q has no replica of shard=%d", n.config.Name, shard))
	default:
		call.Reply(n.stagedBodies.AddBody(id, reader.PeekRemaining()), []byte(rpc.FormatTarget(n.config.Name, n.config.Address)))
	}
}

func (n *Node) handleProposeStaged(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	address, envelope := logproto.ReadRequestHeader(&reader), logproto.ReadEnvelope(&reader)
	holders := make([]string, reader.ReadCount())
	for index := range holders {
		holders[index] = reader.ReadString()
	}
	body := n.stagedBodies.TakeBody(envelope.ID)
	switch leadership := n.routeRequest(call, address, reader.Err()); {
	case leadership == nil:
	case body == nil:
		leadership.sendStatus(call, logproto.StatusStaleEnvelope, nil)
	default:
		call.Body = body.Data // The node's budgets charge a call by its body.
		leadership.submitProposal(&proposal{
			call: call, service: address.Service, envelope: envelope, stagedBody: body, holders: holders,
			command: statemachine.Command{Kind: address.Kind, Body: body.Data},
		})
	}
}
