package lognode

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
)

// handleReadIndex answers with the term and index that a linearizable read must have applied.
func (n *Node) handleReadIndex(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	leadership := n.getLeadership(logproto.ReadRequestHeader(&reader).Shard)
	if leadership == nil {
		call.Reply(multiraft.ErrNotLeader)
		return
	}
	leadership.countRequest(0)
	handle := leadership.replica.handle
	handle.ReadIndex(func(err error) {
		var term, index uint64
		if err == nil {
			term, index = handle.GetAppliedPosition()
		}
		call.Reply(err, wire.AppendUvarint(wire.AppendUvarint(nil, term), index))
	})
}

// waitForReadIndex returns once this replica has applied every entry that was committed before the call (I9).
func (r *replica) waitForReadIndex(address statemachine.Address) error {
	ctx, cancel := context.WithTimeout(r.node.ctx, time.Second)
	defer cancel()
	leader := r.handle.GetStatus().Leader
	reply, err := r.node.relayTransport.Call(ctx, rpc.FormatTarget(leader.Name, leader.Address), logproto.MethodReadIndex, logproto.AppendRequestHeader(nil, address))
	reader := wire.NewReader(reply)
	if term, index := reader.ReadUvarint(), reader.ReadUvarint(); err == nil && reader.Err() == nil {
		results := make(chan bool, 1)
		r.handle.AwaitCommitted(term, index, func(isApplied bool) { results <- isApplied })
		select {
		case isApplied := <-results:
			if isApplied {
				return nil
			}
		case <-ctx.Done():
		}
	}
	return errcode.Errorf(errcode.Unavailable, "node=%q has not reached the read index of shard=%d", r.node.config.Name, address.Shard)
}
