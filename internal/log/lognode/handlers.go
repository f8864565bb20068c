package lognode

import (
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A node answers errcode.Overloaded when a request would exceed one of these limits.
const (
	// maxCommandBytes bounds commands from arrival until they are applied: about a second of a fast disk.
	maxCommandBytes = 384 << 20
	// maxReadBytes bounds reads from arrival until they are answered: about 100,000 small ones.
	maxReadBytes = 64 << 20
	// maxRelayBytes bounds the requests that wait for another node's reply.
	maxRelayBytes = 128 << 20
	// requestOverheadBytes is charged to each request for its bookkeeping.
	requestOverheadBytes = 512
)

func createOverloadedError(format string, arguments ...any) error {
	err := errcode.Errorf(errcode.Overloaded, format, arguments...)
	err.RetryAfter = time.Second
	return err
}

func (n *Node) registerHandlers() {
	n.server.Handle(logproto.MethodPropose, n.handlePropose)
	n.server.Handle(logproto.MethodAdmitStaging, n.handleAdmitStaging)
	n.server.Handle(logproto.MethodStage, n.handleStage)
	n.server.Handle(logproto.MethodProposeStaged, n.handleProposeStaged)
	n.server.Handle(logproto.MethodRead, func(call *rpc.ServerCall) { n.handleRead(call, true) })
	n.server.Handle(logproto.MethodReadHint, func(call *rpc.ServerCall) { n.handleRead(call, false) })
	n.server.Handle(logproto.MethodReadFollower, n.handleFollowerRead)
	n.server.HandleBlocking(logproto.MethodReadClock, n.handleReadClock)
	n.server.Handle(logproto.MethodRelay, n.handleRelay)
	n.server.Handle(logproto.MethodGetRoute, n.handleGetRoute)
}

func (n *Node) handleGetRoute(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	shard := logproto.ReadRequestHeader(&reader).Shard
	var receipt logproto.Receipt
	if reader.Len() > 0 {
		receipt = logproto.ReadReceipt(&reader)
	}
	var clientVersion version.Version // The probes of the earliest releases are shorter, and must get the refusal.
	if reader.Len() > 0 {
		clientVersion = version.Version(reader.ReadUvarint())
	}
	route := n.buildRoute(shard, receipt)
	// The check follows buildRoute, so it covers the version in the term of route.Stamp.
	if err := n.checkClientVersion(shard, clientVersion); err != nil {
		call.Reply(err)
		return
	}
	if reader.Len() > 0 && !n.checkKnownVersion(shard, version.Version(reader.ReadUvarint())) {
		route.Stamp = logproto.Stamp{}
	}
	route.BinaryVersion = n.config.Build.BinaryVersion
	call.Reply(reader.Err(), wire.Marshal(route))
}

// checkClientVersion hides a data shard from older binaries, because a query node or compactor keeps working while its
// heartbeats get no answer. It needs the system shard to receive their refusal. logproto.ComputeStampTerm invalidates the
// routes that it has cached.
func (n *Node) checkClientVersion(shard statemachine.ShardID, clientVersion version.Version) error {
	replica := n.getReplicas()[shard]
	if replica == nil || shard == statemachine.SystemShard || clientVersion >= replica.versions.GetVersion() {
		return nil
	}
	return errcode.Errorf(errcode.NewerFormat, "shard=%d has version=%d, above the client's binary_version=%d; start the client with a newer release",
		shard, replica.versions.GetVersion(), clientVersion)
}

func (n *Node) handlePropose(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	address, envelope := logproto.ReadRequestHeader(&reader), logproto.ReadEnvelope(&reader)
	if reader.Len() > logproto.MaxCommandBytes {
		reader.Fail()
	}
	if leadership := n.routeRequest(call, address, reader.Err()); leadership != nil {
		leadership.submitProposal(&proposal{
			call: call, service: address.Service, envelope: envelope,
			command: statemachine.Command{Kind: address.Kind, Body: reader.PeekRemaining()},
		})
	}
}

func (n *Node) handleRead(call *rpc.ServerCall, needsBarrier bool) {
	reader := wire.NewReader(call.Body)
	address := logproto.ReadRequestHeader(&reader)
	if leadership := n.routeRequest(call, address, reader.Err()); leadership != nil {
		leadership.submitRead(&read{
			leadership: leadership, call: call, ctx: call.StartContext(), service: address.Service,
			query: statemachine.Query{Kind: address.Kind, Body: reader.PeekRemaining()},
		}, needsBarrier)
	}
}

// routeRequest returns the leadership that serves address, or answers call and returns nil.
func (n *Node) routeRequest(call *rpc.ServerCall, address statemachine.Address, decodeErr error) *leadership {
	if decodeErr != nil {
		call.Reply(errcode.Errorf(errcode.InvalidArgument, "log request of %d bytes: %v", len(call.Body), decodeErr))
		return nil
	}
	leadership := n.getLeadership(address.Shard)
	if leadership == nil {
		sendReply(call, logproto.ReplyHeader{Status: logproto.StatusNotLeader}, nil)
		return nil
	}
	if leadership.replica.getMachine(address.Service) == nil {
		call.Reply(errcode.Errorf(errcode.InvalidArgument, "shard=%d does not host service=%d", address.Shard, address.Service))
		return nil
	}
	return leadership
}

func sendReply(call *rpc.ServerCall, header logproto.ReplyHeader, payload []byte) {
	var buffer [logproto.ReplyHeaderBytes]byte
	call.Reply(nil, logproto.AppendReplyHeader(buffer[:0], header), payload)
}
