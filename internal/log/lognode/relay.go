package lognode

import (
	"context"
	"errors"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// getRemoteLeader returns the leader that the local replica of shard follows, or the zero value.
func (n *Node) getRemoteLeader(shard statemachine.ShardID) multiraft.Node {
	if replica := n.getReplicas()[shard]; replica != nil {
		if leader := replica.handle.GetStatus().Leader; leader.Name != n.config.Name {
			return leader
		}
	}
	return multiraft.Node{}
}

// handleRelay forwards a request to its shard's leader once, unchanged. The client's envelope and the
// leader's stamp pass through, so to both a relay is only a network delay.
func (n *Node) handleRelay(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	method := logproto.ReadRelayHeader(&reader)
	request := reader.PeekRemaining()
	shard := logproto.ReadRequestHeader(&reader).Shard
	if reader.Err() != nil {
		call.Reply(errcode.Errorf(errcode.InvalidArgument, "relay request of %d bytes for method=%#04x: %v", len(call.Body), uint16(method), reader.Err()))
		return
	}
	leader := n.getRemoteLeader(shard)
	if leader.Address == "" {
		call.Reply(nil, []byte{logproto.RelayNotSent})
		return
	}
	if !n.relayBytes.reserveRequest(call) {
		call.Reply(createOverloadedError("log node=%s has relay_bytes=%d in flight, which is its limit", n.config.Name, maxRelayBytes))
		return
	}
	n.metrics.relayCount.Inc()
	// Behind the reply to a large read, a job's lease would expire before its renewal is confirmed.
	transport := n.relayTransport
	if method == logproto.MethodRead || method == logproto.MethodReadHint {
		transport = n.relayReadTransport
	}
	ctx, cancel := context.WithCancel(call.StartContext())
	n.goroutines.Go(func() {
		defer n.relayBytes.releaseRequest(call)
		defer cancel()
		defer context.AfterFunc(n.ctx, cancel)()
		switch reply, err := transport.Call(ctx, rpc.FormatTarget(leader.Name, leader.Address), method, request); {
		case errors.Is(err, rpc.ErrNotSent):
			call.Reply(nil, []byte{logproto.RelayNotSent})
		case errors.Is(err, rpc.ErrNoReply) || call.ReserveReply(ctx, len(reply)) != nil:
			call.Reply(nil, []byte{logproto.RelayNoReply})
		default:
			call.Reply(err, []byte{logproto.RelayAnswered}, reply)
		}
	})
}
