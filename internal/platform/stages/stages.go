// Package stages divides the time of one request between the things that it waits for (journal/decisions/request-stages.md).
//
// Invariant: each instant counts for at most one stage, however many goroutines and nodes work on the request. So the
// stages sum to at most the request's duration.
package stages

import (
	"context"
	"sync"
	"time"
)

// Stage is a part of a request's time.
type Stage uint8

const (
	// Queue is the wait for admission, memory, a processor slot or a limiter.
	Queue Stage = iota
	// Log is the wait for a read barrier, a read of the log or an append.
	Log
	// Load is the wait for segments from the disk cache or the object store.
	Load
	// Compute is the time in which no Span is open.
	Compute
	// Count is the number of reported stages.
	Count
	// Network is the transfer of the request or of a peer call. It is not reported.
	Network = Count
	// Delegated is the wait for work that has its own stages. It ends with EndWithStages.
	Delegated = Count + 1
)

// precedence selects the stage of an instant at which several Spans are open.
var precedence = [...]Stage{Load, Log, Queue, Delegated, Network}

func (s Stage) String() string {
	return [...]string{"queue", "log", "load", "compute", "network", "delegated"}[s]
}

// Durations is indexed by Stage.
type Durations [Count]time.Duration

// GetSum returns the time in all stages.
func (d Durations) GetSum() (sum time.Duration) {
	for _, duration := range d {
		sum += duration
	}
	return sum
}

// Timer measures one request, and is the context that AttachTo returns. It is safe for concurrent use. It must not be
// reused, because detached work may retain it.
type Timer struct {
	context.Context
	startTime time.Time

	mutex sync.Mutex // guards the fields below
	// elapsed is the sum of durations.
	elapsed    time.Duration
	openCounts [Delegated + 1]int32
	// durations[Delegated] is the time that the open Delegated spans have yet to divide by delegatedStages.
	durations       [Delegated + 1]time.Duration
	delegatedStages Durations
}

type timerKey struct{}

// AttachTo starts t at startTime, and returns ctx with t. It may be called once.
func (t *Timer) AttachTo(ctx context.Context, startTime time.Time) context.Context {
	t.Context, t.startTime = ctx, startTime
	return t
}

// AttachToDetached returns ctx with t, for a context that does not derive from the result of AttachTo.
func (t *Timer) AttachToDetached(ctx context.Context) context.Context {
	return context.WithValue(ctx, timerKey{}, t)
}

// Value implements context.Context.
func (t *Timer) Value(key any) any {
	if key == (timerKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// Measure returns the time since the start, and its stages.
func (t *Timer) Measure() (total time.Duration, _ Durations) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceLocked()
	return t.elapsed, Durations(t.durations[:Count])
}

func (t *Timer) advanceLocked() {
	current, elapsed := Compute, time.Since(t.startTime)
	for _, stage := range precedence {
		if t.openCounts[stage] > 0 {
			current = stage
			break
		}
	}
	t.durations[current] += elapsed - t.elapsed
	t.elapsed = elapsed
}

// Span is one wait of a request. The zero Span, that of background work, measures nothing.
type Span struct {
	timer *Timer
	stage Stage
}

// BeginSpan opens a Span of the request that ctx derives from. The caller must end it once.
func BeginSpan(ctx context.Context, stage Stage) Span {
	t, _ := ctx.Value(timerKey{}).(*Timer)
	if t != nil {
		t.mutex.Lock()
		t.advanceLocked()
		t.openCounts[stage]++
		t.mutex.Unlock()
	}
	return Span{t, stage}
}

// End closes s.
func (s Span) End() { s.EndWithStages(Durations{}) }

// EndWithStages closes a Delegated span whose work has reported its stages, which are zero after a failure. The last report of
// overlapping spans, that of the slowest branch, divides their time. Any time beyond its sum is Network.
func (s Span) EndWithStages(reported Durations) {
	t := s.timer
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceLocked()
	if t.openCounts[s.stage]--; s.stage != Delegated {
		return
	}
	if reported != (Durations{}) {
		t.delegatedStages = reported
	}
	if t.openCounts[Delegated] > 0 {
		return
	}
	remaining := t.durations[Delegated]
	// A part of the reported time may have counted for a stage with precedence.
	scale := min(1, float64(remaining)/float64(max(1, t.delegatedStages.GetSum())))
	for stage, duration := range t.delegatedStages {
		duration = min(remaining, time.Duration(scale*float64(duration)))
		t.durations[stage] += duration
		remaining -= duration
	}
	t.durations[Network] += remaining
	t.durations[Delegated], t.delegatedStages = 0, Durations{}
}
