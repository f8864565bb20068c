package query

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// A node without the log or the object store still answers pings, and would keep a read until its deadline. A hedge does
// only cheap work, so such a read is repeated in full. Probes tell that case from an expensive read or an overload.
const (
	// The interval between the probes of one call doubles.
	firstProbeDelay = 500 * time.Millisecond
	probeTimeout    = 400 * time.Millisecond
)

// isStalled reports whether this node's reads of the collection's shard, or of the object store, make no progress, or its disk is full.
func (e *executor) isStalled(ctx context.Context, reference collection.Reference) bool {
	if e.config.Blobs.IsStoreStalled() || e.config.Blobs.IsDiskFull() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := e.config.Shards.ReadTail(ctx, shardproto.TailRequest{Reference: reference, OmitManifest: true, OmitBatches: true})
	return isNodeFailure(err)
}

func (e *executor) handleProbe(ctx context.Context, body []byte) ([]byte, error) {
	var reference collection.Reference
	if err := wire.Unmarshal(body, &reference); err != nil {
		return nil, err
	}
	return wire.AppendBool(nil, e.isStalled(ctx, reference)), nil
}

// probeNode returns the result of isStalled on node, or false if that is unknown.
func (f *forwarder) probeNode(ctx context.Context, node *routing.Node, reference collection.Reference) (isStalled bool) {
	if node.IsLocal {
		return f.isLocallyStalled(ctx, reference)
	}
	reply, err := f.peers.Call(ctx, node.Address, methodProbe, wire.Marshal(&reference))
	reader := wire.NewReader(reply)
	return err == nil && reader.ReadBool()
}

// hasExhaustedRetries reports whether node has used all its barriers for op, and is stalled. A full disk has that effect. So has a
// cache that is configured too small, but a failover would then only evict the views of the next node too.
func (f *forwarder) hasExhaustedRetries(ctx context.Context, node *routing.Node, op *operation, err error) bool {
	return errcode.GetCode(err) == errcode.Truncated && ctx.Err() == nil && f.probeNode(ctx, node, op.key.Collection)
}

// waitForStall returns once the last of askedNodes is stalled and the next node of route is not, or false if ctx ends first.
func (f *forwarder) waitForStall(ctx context.Context, reference collection.Reference, route routing.Route, askedNodes []*routing.Node) bool {
	for delay := firstProbeDelay; ; delay *= 2 {
		if next := route.SelectNode(askedNodes...); next != nil && f.probeNode(ctx, askedNodes[len(askedNodes)-1], reference) && !f.probeNode(ctx, next, reference) {
			return ctx.Err() == nil
		}
		if !clock.SleepFor(ctx, delay) {
			return false
		}
	}
}

// callAroundStall runs call, which asks the last of askedNodes. If that node is stalled it also runs callOther, and
// returns the first answer.
func callAroundStall[T any](
	ctx context.Context, f *forwarder, op *operation, route routing.Route, askedNodes []*routing.Node, call, callOther func(context.Context) (T, error),
) (T, error) {
	probed := &probedCall[T]{
		Context: lazy.Context{Parent: ctx}, forwarder: f, op: op, route: route, askedNodes: askedNodes, callOther: callOther,
	}
	defer probed.Cancel()
	probed.running.Add(1)
	f.sweeper.StartTimer(&probed.timer, firstProbeDelay, probed)
	answered, err := call(&probed.Context)
	if !probed.timer.Stop() {
		probed.Cancel()
		probed.running.Wait()
		if err != nil && isAnswer(probed.otherErr) {
			askedNodes[len(askedNodes)-1].ReportSlowCall()
			return probed.otherAnswer, probed.otherErr
		}
	}
	return answered, err
}

// probedCall is the context of both calls of callAroundStall, and the result of the second.
type probedCall[T any] struct {
	lazy.Context
	timer      lazy.Timer
	forwarder  *forwarder
	op         *operation
	route      routing.Route
	askedNodes []*routing.Node
	callOther  func(context.Context) (T, error)

	running     sync.WaitGroup
	otherAnswer T
	otherErr    error
}

// HandleTimeout runs the probes, and callOther after a stall.
func (p *probedCall[T]) HandleTimeout() {
	defer p.running.Done()
	p.otherErr = errNoOtherNode
	if p.forwarder.waitForStall(p, p.op.key.Collection, p.route, p.askedNodes) {
		p.forwarder.metrics.failoverCount.Inc()
		p.otherAnswer, p.otherErr = p.callOther(p)
	}
	if isAnswer(p.otherErr) {
		p.Cancel()
	}
}

// isAnswer reports whether every working node would return err for the same read.
func isAnswer(err error) bool {
	switch errcode.GetCode(err) {
	case errcode.OK, errcode.NotFound, errcode.InvalidArgument, errcode.ReservationRequired:
		return true
	default:
		return false
	}
}
