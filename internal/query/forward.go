package query

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/query/routing"
)

const (
	// maxNodeAttemptCount bounds the nodes that one operation tries in sequence.
	maxNodeAttemptCount = 3
	// Hedges at Config.HedgeDelay are limited to hedgeRate per second, so that they add little to an
	// overload. A call beyond that budget is hedged after lateHedgeDelay.
	hedgeRate      = 200
	hedgeBurst     = 400
	lateHedgeDelay = time.Second
	// lostHedgePenalty is charged to that budget for a hedge that gave no answer first, as in an overload of all nodes.
	lostHedgePenalty = 9

	maxPooledBodyBytes = 64 << 10
)

var errNoOtherNode = errcode.Errorf(errcode.Unavailable, "no other query node is reachable")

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
func (s *Service) routeOperation(ctx context.Context, route routing.Route, op *operation) (answer, error) {
	node := route.SelectNode()
	if node.IsLocal {
		return s.executeOperation(ctx, op)
	}
	return s.forwardOperation(ctx, route, node, op)
}

// forwardOperation asks node, and the following nodes of route if it fails.
func (s *Service) forwardOperation(ctx context.Context, route routing.Route, node *routing.Node, op *operation) (answer, error) {
	body := encodePooledOperation(op)
	defer releaseBody(body)
	var failedNodes []*routing.Node
	for {
		slowNode := node
		answered, err := callWithHedge(ctx, s, node,
			func(ctx context.Context) (answer, error) { return s.callNode(ctx, node, methodExecute, op, *body) },
			func(ctx context.Context) (answer, error) {
				next := route.SelectNode(slowNode)
				if next == nil {
					return answer{}, errNoOtherNode
				}
				s.metrics.hedgeCount.Inc()
				return s.callNode(ctx, next, methodHedge, op, *body)
			})
		if !isNodeFailure(err) || ctx.Err() != nil {
			return answered, err
		}
		failedNodes = append(failedNodes, node)
		if node = route.SelectNode(failedNodes...); node == nil || len(failedNodes) == maxNodeAttemptCount {
			return answer{}, err
		}
		s.metrics.failoverCount.Inc()
	}
}

// isNodeFailure reports whether another node may succeed: after a transport error, which has no code, or
// if the node cannot reach the log or the object store.
func isNodeFailure(err error) bool {
	code := errcode.GetCode(err)
	return code == errcode.Internal || code == errcode.Unavailable
}

// callWithHedge runs call, which asks node, on the calling goroutine. If that is slow, a timer also runs
// callOther, and cancels the first call if it gets an answer.
func callWithHedge[T any](ctx context.Context, s *Service, node *routing.Node, call, callOther func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedge struct {
		running    sync.WaitGroup
		answered   T
		err        error
		isAnswered bool
	}
	hedge.running.Add(1)
	timer := time.AfterFunc(s.config.HedgeDelay, func() {
		defer hedge.running.Done()
		if !s.waitForHedgeBudget(ctx) {
			return
		}
		hedge.answered, hedge.err = callOther(ctx)
		code := errcode.GetCode(hedge.err)
		if hedge.isAnswered = code == errcode.OK || code == errcode.NotFound || code == errcode.InvalidArgument; hedge.isAnswered {
			cancel()
		} else if s.hedgeBudget.Tokens() > -hedgeBurst {
			s.hedgeBudget.ReserveN(time.Now(), lostHedgePenalty)
		}
	})
	answered, err := call(ctx)
	if !timer.Stop() {
		cancel()
		hedge.running.Wait()
		if err != nil && hedge.isAnswered {
			node.ReportSlowCall()
			return hedge.answered, hedge.err
		}
	}
	if err == nil {
		node.ReportAnswer()
	}
	return answered, err
}

func (s *Service) waitForHedgeBudget(ctx context.Context) bool {
	if s.hedgeBudget.Allow() {
		return true
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(lateHedgeDelay - s.config.HedgeDelay):
		return true
	}
}

// callNode sends body, which encodes original or a part of it. It does not use body after it returns.
func (s *Service) callNode(ctx context.Context, node *routing.Node, method rpc.Method, original *operation, body []byte) (answer, error) {
	if node.IsLocal {
		op, err := decodeOperation(body)
		if err != nil {
			return answer{}, err
		}
		op.isHedge = method == methodHedge
		return s.executeOperation(ctx, &op)
	}
	peers := s.config.Peers
	if original.maxUnreservedBytes == 0 || len(body) >= rpc.MinLargeMessageBytes {
		peers = cmp.Or(s.config.BulkPeers, peers)
	}
	reply, err := peers.Call(ctx, node.Address, method, body)
	if err != nil {
		return answer{}, err
	}
	return decodeAnswer(reply)
}

// handleExecute runs another node's operation here, whether or not this node is its owner.
func (s *Service) handleExecute(ctx context.Context, method rpc.Method, body []byte) ([]byte, error) {
	op, err := decodeOperation(body)
	if err != nil {
		return nil, err
	}
	op.isHedge = method == methodHedge
	answered, err := s.admitAndExecuteOperation(ctx, &op)
	if err != nil {
		return nil, err
	}
	return encodeAnswer(&answered), nil
}
