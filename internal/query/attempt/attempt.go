// Package attempt decides on which query nodes a read runs, and when (journal/decisions/read-attempts.md). It does not
// depend on the types of the request and the response.
//
//	Event                                                     The next node of the route gets
//	The call is a straggler, or has taken the hedge delay     a hedge, if the Policy's budget allows
//	A probe finds the node stalled or silent, the next not    a full attempt beside the running one
//	The same, and the next is the primary owner               a full attempt, even if that owner is stalled too
//	The call fails because of its node                        a full attempt
//
// The first answer cancels all other attempts. The route bounds the number of full attempts.
package attempt

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/query/routing"
)

// Attempt is one execution of a read.
type Attempt struct {
	Node *routing.Node
	// AskedNodes holds the nodes of the earlier full attempts.
	AskedNodes []*routing.Node
	// IsHedge limits the attempt to cheap work, because the read's own cost may explain its delay.
	IsHedge bool
}

// Caller performs the I/O of one read. Its methods run concurrently, and must return when ctx ends.
type Caller[Response any] interface {
	SendAttempt(ctx context.Context, attempt Attempt) (Response, error)
	// ProbeNode reports whether node answers, and reaches the storage that the read needs.
	ProbeNode(ctx context.Context, node *routing.Node) (isHealthy bool)
}

// Request describes where a read can run.
type Request struct {
	Route routing.Route
	First Attempt
	// HedgeDelay, if not 0, replaces Policy.HedgeDelay.
	HedgeDelay time.Duration
	// Round, if not nil, allows an earlier hedge of a straggler.
	Round *Round
	// DelegatesFailover is set if the Caller splits the second full attempt into requests that continue the route.
	DelegatesFailover bool
}

// IsAnswer reports whether every working node would return err for the same read.
func IsAnswer(err error) bool {
	switch errcode.GetCode(err) {
	case errcode.OK, errcode.NotFound, errcode.InvalidArgument, errcode.ReservationRequired, errcode.StaleRead:
		return true
	default:
		return false
	}
}

// IsNodeFailure reports whether another node may succeed: after a transport error, which has no code, or if the node
// cannot reach the log or the object store.
func IsNodeFailure(err error) bool {
	code := errcode.GetCode(err)
	return code == errcode.Internal || code == errcode.Unavailable
}

// read is the context of all attempts of one Request. A prompt answer needs no other allocation.
type read[Response any, C Caller[Response]] struct {
	lazy.Context
	timer   lazy.Timer
	policy  *Policy
	request Request
	caller  C

	creation sync.Once
	loop     *loop[Response]
}

// RunUntilResponse runs request.First on the calling goroutine, and further attempts if that is slow or fails. No
// method of caller runs after it has returned.
func RunUntilResponse[Response any, C Caller[Response]](
	ctx context.Context, policy *Policy, request Request, caller C,
) (Response, error) {
	if request.HedgeDelay == 0 {
		request.HedgeDelay = policy.HedgeDelay
	}
	policy.recordCall()
	r := &read[Response, C]{Context: lazy.Context{Parent: ctx}, policy: policy, request: request, caller: caller}
	defer r.Cancel()
	stopTimer := r.timer.Stop
	if request.Round == nil {
		policy.sweeper.StartTimer(&r.timer, request.getFirstTimeout(), r)
	} else {
		stopTimer = context.AfterFunc(request.Round.due, r.HandleTimeout)
	}
	response, err := caller.SendAttempt(&r.Context, request.First)
	first, isPrompt := outcome[Response]{Attempt: request.First, response: response, err: err}, stopTimer()
	if isPrompt && !IsNodeFailure(err) {
		if err == nil {
			first.Node.ReportAnswer()
		}
		return response, err
	}
	l := r.getOrCreateLoop()
	if l.outcomes <- first; isPrompt {
		l.runEvents()
	}
	result := <-l.result
	return result.response, result.err
}

func (r *Request) getFirstTimeout() time.Duration { return min(r.HedgeDelay, probeBackoff.Initial) }

func (r *read[Response, C]) getOrCreateLoop() *loop[Response] {
	r.creation.Do(func() { r.loop = newLoop[Response](&r.Context, r.policy, &r.request, r.caller) })
	return r.loop
}

// HandleTimeout runs the loop beside a slow first attempt.
func (r *read[Response, C]) HandleTimeout() {
	l, now := r.getOrCreateLoop(), time.Now()
	if r.request.Round == nil {
		l.scheduleTimeouts(now.Add(-r.request.getFirstTimeout()))
	} else {
		l.scheduleTimeouts(r.request.Round.startTime)
		l.hedgeTime = now
	}
	l.runEvents()
}
