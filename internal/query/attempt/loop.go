package attempt

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/retry"
	"github.com/nerola/logvec/internal/query/routing"
)

// ProbeTimeout, after the first delay of probeBackoff, leaves the next node 250 ms of the read's first second.
const ProbeTimeout = 250 * time.Millisecond

var probeBackoff = retry.Backoff{Initial: 500 * time.Millisecond, Max: 4 * time.Second}

type outcome[Response any] struct {
	Attempt
	response Response
	err      error
}

// probeResult says whether the next node should relieve node.
type probeResult struct {
	node      *routing.Node
	isStalled bool
}

// loop is the state of a read whose first attempt is slow or has failed. It belongs to the goroutine of runEvents.
type loop[Response any] struct {
	ctx     *lazy.Context
	policy  *Policy
	request *Request
	caller  Caller[Response]

	tasks            sync.WaitGroup
	outcomes, result chan outcome[Response]
	probeResults     chan probeResult

	// askedNodes holds the nodes of all full attempts in order, and runningNodes those without an outcome.
	askedNodes, runningNodes []*routing.Node
	// The rest describes the last full attempt. A zero hedgeTime or probeTime is not scheduled.
	startTime, hedgeTime, probeTime time.Time
	probeCount                      int
	// isHedgeEarly is set if the last hedge was that of a straggler.
	isHedgeEarly bool
}

func newLoop[Response any](ctx *lazy.Context, policy *Policy, request *Request, caller Caller[Response]) *loop[Response] {
	// Each node has a full attempt, at most two hedges and one running probe, so no task blocks after the loop has ended.
	const maxTaskCount = 3 * routing.MaxAttemptCount
	return &loop[Response]{
		ctx: ctx, policy: policy, request: request, caller: caller,
		outcomes: make(chan outcome[Response], maxTaskCount), result: make(chan outcome[Response], 1),
		probeResults: make(chan probeResult, maxTaskCount),
		askedNodes:   append(slices.Clip(request.First.AskedNodes), request.First.Node),
		runningNodes: []*routing.Node{request.First.Node},
	}
}

// runEvents sends the read's outcome to l.result. A full attempt is always running, and ends with l.ctx.
func (l *loop[Response]) runEvents() {
	for {
		select {
		case finished := <-l.outcomes:
			if l.handleOutcome(&finished) {
				l.ctx.Cancel()
				l.tasks.Wait()
				l.result <- finished
				return
			}
		case probed := <-l.probeResults:
			l.handleProbeResult(probed)
		case <-createTimeout(l.hedgeTime):
			l.startHedge()
		case <-createTimeout(l.probeTime):
			l.startProbes()
		}
	}
}

func createTimeout(dueTime time.Time) <-chan time.Time {
	if dueTime.IsZero() {
		return nil
	}
	return time.After(time.Until(dueTime))
}

func (l *loop[Response]) scheduleTimeouts(startTime time.Time) {
	l.startTime, l.probeCount = startTime, 0
	l.hedgeTime, l.probeTime = startTime.Add(l.request.HedgeDelay), startTime.Add(probeBackoff.Initial)
}

// handleOutcome reports whether finished is the outcome of the read.
func (l *loop[Response]) handleOutcome(finished *outcome[Response]) (isFinal bool) {
	if IsAnswer(finished.err) {
		l.recordAnswer(finished.Attempt)
		return true
	}
	if finished.IsHedge {
		if l.isHedgeEarly && len(finished.AskedNodes) == len(l.askedNodes) {
			l.hedgeTime = l.startTime.Add(l.request.HedgeDelay)
		}
		return false
	}
	index := slices.Index(l.runningNodes, finished.Node)
	l.runningNodes = slices.Delete(l.runningNodes, index, index+1)
	if !IsNodeFailure(finished.err) {
		return index == 0 // A refusal by a later node does not end an earlier attempt.
	}
	isLast := finished.Node == l.askedNodes[len(l.askedNodes)-1]
	if isLast || len(l.runningNodes) == 0 {
		l.startFullAttempt()
	}
	return len(l.runningNodes) == 0
}

func (l *loop[Response]) recordAnswer(answered Attempt) {
	if answered.IsHedge {
		l.policy.refundHedge()
	}
	// A straggler is not avoided, because its slices without a standby would then load on other nodes.
	if oldest := l.runningNodes[0]; oldest == answered.Node {
		oldest.ReportAnswer()
	} else if !answered.IsHedge || !l.isHedgeEarly {
		oldest.ReportSlowCall()
	}
}

// selectNextNode returns nil if the read may have no further attempt.
func (l *loop[Response]) selectNextNode() *routing.Node {
	hasDelegated := l.request.DelegatesFailover && len(l.askedNodes) > len(l.request.First.AskedNodes)+1
	if hasDelegated || l.ctx.Err() != nil {
		return nil
	}
	return l.request.Route.SelectNode(l.askedNodes...)
}

func (l *loop[Response]) startFullAttempt() {
	if node := l.selectNextNode(); node != nil {
		l.startAttempt(node, false)
		l.askedNodes, l.runningNodes = append(l.askedNodes, node), append(l.runningNodes, node)
		l.scheduleTimeouts(time.Now())
	}
}

// startHedge schedules another try if the budget or the route allows no hedge now.
func (l *loop[Response]) startHedge() {
	elapsed, delay := time.Since(l.startTime), l.request.HedgeDelay
	if node := l.selectNextNode(); node != nil && l.policy.tryAcquireHedge() {
		l.hedgeTime, l.isHedgeEarly = time.Time{}, elapsed < delay
		l.startAttempt(node, true)
	} else {
		l.hedgeTime = l.startTime.Add(max(delay, 2*elapsed))
	}
}

func (l *loop[Response]) startAttempt(node *routing.Node, isHedge bool) {
	started := outcome[Response]{Attempt: Attempt{Node: node, AskedNodes: slices.Clip(l.askedNodes), IsHedge: isHedge}}
	l.tasks.Go(func() {
		defer func() { l.outcomes <- started }()
		defer panics.Recover(&started.err)
		started.response, started.err = l.caller.SendAttempt(l.ctx, started.Attempt)
	})
}

// startProbes distinguishes a faulty node from an expensive read, and from a fault that the next node shares.
// The primary owner needs no probe as the next node: it can answer from its cache while the object store is stalled.
func (l *loop[Response]) startProbes() {
	node, next := l.askedNodes[len(l.askedNodes)-1], l.selectNextNode()
	l.probeTime = time.Time{}
	probeNode := func(node *routing.Node) bool {
		ctx, cancel := context.WithTimeout(l.ctx, ProbeTimeout)
		defer cancel()
		return l.caller.ProbeNode(ctx, node)
	}
	l.tasks.Go(func() {
		isStalled := next != nil && !probeNode(node) && (l.request.Route.IsPrimaryOwner(next) || probeNode(next))
		l.probeResults <- probeResult{node, isStalled}
	})
}

func (l *loop[Response]) handleProbeResult(probed probeResult) {
	if probed.node != l.askedNodes[len(l.askedNodes)-1] {
		return
	}
	l.probeTime = time.Now().Add(probeBackoff.GetDelay(l.probeCount))
	l.probeCount++
	if probed.isStalled {
		l.startFullAttempt()
	}
}
