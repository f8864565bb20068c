package lognode

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A machine answers errcode.Unavailable if it lacks the records of a read. A follower usually applies them within
// the transfer of one large entry, so it repeats the read for that long.
const (
	followerRetryInterval = time.Millisecond
	followerRetryCount    = 40
)

// handleFollowerRead serves committed records, which are the same on every replica that has them.
func (n *Node) handleFollowerRead(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	address := logproto.ReadRequestHeader(&reader)
	replica := n.getReplicas()[address.Shard]
	switch {
	case reader.Err() != nil:
		call.Reply(errcode.Errorf(errcode.InvalidArgument, "log request of %d bytes: %v", len(call.Body), reader.Err()))
	case replica == nil || replica.getMachine(address.Service) == nil || replica.versions.GetVersion() < version.Floor:
		call.Reply(errcode.Errorf(errcode.Unavailable, "log node=%q has no replica of shard=%d service=%d", n.config.Name, address.Shard, address.Service))
	case !n.readBytes.reserveRequest(call):
		call.Reply(createOverloadedError("log node=%q has more than %d bytes of reads in flight", n.config.Name, maxReadBytes))
	default:
		call.PaceReplies()
		ctx := call.StartContext()
		n.goroutines.Go(func() {
			defer n.readBytes.releaseRequest(call)
			if err := replica.serveFollowerRead(ctx, call, address.Service, statemachine.Query{Kind: address.Kind, Body: reader.PeekRemaining()}); err != nil {
				call.Reply(err)
			}
		})
	}
}

// serveFollowerRead answers call unless it returns an error.
func (r *replica) serveFollowerRead(ctx context.Context, call *rpc.ServerCall, service statemachine.ServiceID, query statemachine.Query) error {
	node := r.node
	var reply statemachine.Reply
	for attempt := 0; ; attempt++ {
		r.stateMutex.RLock()
		query.Time, query.Version, query.Log = r.header.time, r.versions.GetVersion(), r.handle.GetLogStatus()
		var err error
		reply, err = r.readMachineLocked(service, &query)
		r.stateMutex.RUnlock()
		if err == nil {
			break
		}
		if errcode.GetCode(err) != errcode.Unavailable || attempt == followerRetryCount || !clock.SleepFor(ctx, followerRetryInterval) {
			return err
		}
	}
	if err := node.acquireReadSlot(ctx, call, reply); err != nil {
		return err
	}
	defer node.releaseReadSlot()
	buffer := node.replyBuffers.Get().(*[]byte)
	defer node.replyBuffers.Put(buffer)
	body, err := r.assembleReply(call, buffer, reply)
	if err == nil {
		node.metrics.followerReadBytes.Add(float64(len(body)))
		sendReply(call, logproto.ReplyHeader{Status: logproto.StatusSucceeded, Stamp: logproto.Stamp{RestoreID: r.restoreID}}, body)
	}
	return err
}

// assembleReply returns the body of reply with its payloads. It uses the memory of a local caller, or else buffer if they fit.
func (r *replica) assembleReply(call *rpc.ServerCall, buffer *[]byte, reply statemachine.Reply) (_ []byte, err error) {
	if reply.Complete == nil {
		return reply.Body, nil
	}
	defer panics.Recover(&err)
	size := len(reply.Body) + reply.PayloadBytes + replySlackBytes
	if reply.IsSizeExact {
		if local := call.GetReplyBuffer(logproto.ReplyHeaderBytes + size); local != nil {
			return reply.Complete(append(local[logproto.ReplyHeaderBytes:logproto.ReplyHeaderBytes], reply.Body...), r.handle)
		}
	}
	if cap(*buffer) < size && size <= maxPooledReplyBytes {
		*buffer = make([]byte, 0, size+size/4)
	}
	return reply.Complete(append((*buffer)[:0], reply.Body...), r.handle)
}
