package query

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/query/attempt"
	"github.com/nerola/logvec/internal/query/routing"
)

const (
	maxPooledBodyBytes = 64 << 10
	// A local read that has taken restartHedgeDelay is also sent to the next node, which served the collection while this
	// one was down or paused. The delay exceeds nearly every load from a healthy object store.
	restartHedgeDelay = 500 * time.Millisecond
)

var errNoOtherNode = errcode.Errorf(errcode.Unavailable, "no other query node is reachable")

// forwarder runs operations on the nodes of a route, with hedges and failover.
type forwarder struct {
	config           *Config
	peers, bulkPeers *rpc.Client
	executeLocally   func(context.Context, *operation) (answer, error)
	isLocallyStalled func(context.Context, collection.Reference) bool
	policy           attempt.Policy
	metrics          *metrics
}

var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

func encodePooledOperation(op *operation) *[]byte {
	body := bodyPool.Get().(*[]byte)
	*body = appendOperation((*body)[:0], op)
	return body
}

func releaseBody(body *[]byte) {
	if cap(*body) <= maxPooledBodyBytes {
		bodyPool.Put(body)
	}
}

// routeOperation runs op on the calling goroutine if this node is the first of route, and otherwise forwards it.
func (f *forwarder) routeOperation(ctx context.Context, route routing.Route, op *operation) (answer, error) {
	request := attempt.Request{Route: route, First: attempt.Attempt{Node: route.SelectNode()}}
	if request.First.Node.IsLocal {
		request.HedgeDelay = restartHedgeDelay
	}
	return attempt.RunUntilResponse(ctx, &f.policy, request, operationCaller{f, op})
}

// operationCaller is the attempt.Caller of a whole operation.
type operationCaller struct {
	forwarder *forwarder
	op        *operation
}

func (c operationCaller) SendAttempt(ctx context.Context, sent attempt.Attempt) (answer, error) {
	return c.forwarder.sendOperation(ctx, sent.Node, c.recordAttempt(sent), c.op)
}

func (c operationCaller) ProbeNode(ctx context.Context, node *routing.Node) bool {
	return c.forwarder.probeNode(ctx, node, c.op.key.Collection)
}

// recordAttempt counts a hedge or a failover, and returns the attempt's method.
func (c operationCaller) recordAttempt(sent attempt.Attempt) rpc.Method {
	if sent.IsHedge {
		c.forwarder.metrics.hedgeCount.Inc()
		return methodHedge
	}
	if len(sent.AskedNodes) > 0 {
		c.forwarder.metrics.failoverCount.Inc()
	}
	return methodExecute
}

// sendOperation runs op on node, and leaves op unchanged.
func (f *forwarder) sendOperation(ctx context.Context, node *routing.Node, method rpc.Method, op *operation) (answer, error) {
	if node.IsLocal && method != methodHedge && !op.isHedge && !op.isLimitShared && op.expectedBytes == 0 {
		return f.executeLocally(ctx, op)
	}
	if node.IsLocal {
		local := *op
		local.isHedge, local.isLimitShared, local.expectedBytes = method == methodHedge, false, 0
		return f.executeLocally(ctx, &local)
	}
	body := bodyPool.Get().(*[]byte)
	defer releaseBody(body)
	*body, method = f.config.appendForwardedReceipt((*body)[:0], method, op.key.Collection.ID)
	*body = appendOperation(*body, op)
	return f.callNode(ctx, node, method, op, *body)
}

// callNode sends body, which encodes original or a part of it. It does not use body after it returns.
func (f *forwarder) callNode(ctx context.Context, node *routing.Node, method rpc.Method, original *operation, body []byte) (answered answer, err error) {
	defer panics.Recover(&err)
	if node.IsLocal {
		op, err := decodeOperation(body)
		if err != nil {
			return answer{}, err
		}
		op.isHedge = method == methodHedge
		return f.executeLocally(ctx, &op)
	}
	peers := f.peers
	if original.maxUnreservedBytes == 0 || len(body) >= rpc.MinLargeMessageBytes {
		peers = f.bulkPeers
	}
	span := stages.BeginSpan(ctx, stages.Delegated)
	defer func() { span.EndWithStages(answered.stageDurations) }()
	var reply []byte
	overload.GetRequest(ctx).RunPeerCall(func() { reply, err = peers.Call(ctx, node.Address, method, body) })
	if err != nil {
		return answer{}, err
	}
	return decodeAnswer(reply)
}
