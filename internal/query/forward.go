package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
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
	peers, bulkPeers *rpc.Client
	executeLocally   func(context.Context, *operation) (answer, error)
	isLocallyStalled func(context.Context, collection.Reference) bool
	hedges           *hedgePolicy
	// loadHedges is for local reads, whose view may be absent, stale or partly downloaded while another node's is current.
	loadHedges *hedgePolicy
	metrics    *metrics
	sweeper    lazy.Sweeper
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
	node := route.SelectNode()
	if !node.IsLocal {
		return f.forwardOperation(ctx, f.hedges, route, node, op)
	}
	return f.forwardOperation(ctx, f.loadHedges, route, node, op)
}

// forwardOperation asks node, and the following nodes of route if it fails.
func (f *forwarder) forwardOperation(ctx context.Context, hedges *hedgePolicy, route routing.Route, node *routing.Node, op *operation) (answer, error) {
	var failedNodes []*routing.Node
	for {
		// The closures capture variables that never change, so that these stay on the stack.
		slowNode, askedNodes := node, append(slices.Clip(failedNodes), node)
		answered, err := callAroundStall(ctx, f, op, route, askedNodes, func(ctx context.Context) (answer, error) {
			return callWithHedge(ctx, hedges, nil, node,
				func(ctx context.Context) (answer, error) { return f.sendOperation(ctx, node, methodExecute, op) },
				func(ctx context.Context) (answer, error) {
					next := route.SelectNode(slowNode)
					if next == nil {
						return answer{}, errNoOtherNode
					}
					f.metrics.hedgeCount.Inc()
					return f.sendOperation(ctx, next, methodHedge, op)
				})
		}, func(ctx context.Context) (answer, error) {
			next := route.SelectNode(askedNodes...)
			if next == nil {
				return answer{}, errNoOtherNode
			}
			return f.sendOperation(ctx, next, methodExecute, op)
		})
		if !isNodeFailure(err) && !f.hasExhaustedRetries(ctx, node, op, err) || ctx.Err() != nil {
			return answered, err
		}
		if node = route.SelectNode(askedNodes...); node == nil || !route.CanFailOver(askedNodes) {
			return answer{}, err
		}
		f.metrics.failoverCount.Inc()
		failedNodes = askedNodes
	}
}

// isNodeFailure reports whether another node may succeed: after a transport error, which has no code, or
// if the node cannot reach the log or the object store, or cannot decode the filter.
func isNodeFailure(err error) bool {
	code := errcode.GetCode(err)
	return code == errcode.Internal || code == errcode.Unavailable || code == errcode.InvalidArgument && !isAnswer(err)
}

// sendOperation runs op on node, and leaves op unchanged.
func (f *forwarder) sendOperation(ctx context.Context, node *routing.Node, method rpc.Method, op *operation) (answer, error) {
	if node.IsLocal {
		local := *op
		local.isHedge, local.isLimitShared, local.expectedBytes = method == methodHedge, false, 0
		return f.executeLocally(ctx, &local)
	}
	body := encodePooledOperation(op)
	defer releaseBody(body)
	return f.callNode(ctx, node, method, op, *body)
}

// callNode sends body, which encodes original or a part of it. It does not use body after it returns.
func (f *forwarder) callNode(ctx context.Context, node *routing.Node, method rpc.Method, original *operation, body []byte) (_ answer, err error) {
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
	var reply []byte
	overload.GetRequest(ctx).RunPeerCall(func() { reply, err = peers.Call(ctx, node.Address, method, body) })
	if err != nil {
		return answer{}, err
	}
	return decodeAnswer(reply)
}
