package lazy

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type timeoutRecorder chan time.Time

func (r timeoutRecorder) HandleTimeout() { r <- time.Now() }

func TestTimerFiresAtItsDueTimeUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sweeper Sweeper
		var calls sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 1))
		drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		for range 2000 {
			startDelay, delay, duration := drawDuration(time.Minute), drawDuration(3*MinDelay), drawDuration(3*MinDelay)
			calls.Go(func() {
				time.Sleep(startDelay)
				var timer Timer
				timeouts, dueTime := make(timeoutRecorder, 1), time.Now().Add(delay)
				sweeper.StartTimer(&timer, delay, timeouts)
				time.Sleep(duration)
				isStopped := timer.Stop()
				time.Sleep(time.Second)
				if isStopped != (duration < delay) || isStopped != (len(timeouts) == 0) {
					t.Errorf("delay=%v duration=%v: is_stopped=%t call_count=%d", delay, duration, isStopped, len(timeouts))
				} else if !isStopped && !dueTime.Equal(<-timeouts) {
					t.Errorf("delay=%v: the handler was not called at due_time=%v", delay, dueTime)
				}
			})
		}
		calls.Wait()
		synctest.Wait()
		if sweeper.isScheduled {
			t.Error("the idle Sweeper has a runtime timer")
		}
	})
}

func TestContextEndsWithCancelOrItsParent(t *testing.T) {
	for _, expected := range []error{context.Canceled, context.DeadlineExceeded} {
		for _, hasEarlyChild := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				parent, cancelParent := context.WithTimeout(t.Context(), time.Second)
				defer cancelParent()
				ctx := &Context{Parent: parent}
				observed := context.Context(ctx)
				if hasEarlyChild {
					child, cancelChild := context.WithCancel(ctx)
					defer cancelChild()
					observed = child
				}
				if err := observed.Err(); err != nil {
					t.Fatalf("error=%v before the end of the context", err)
				}
				if errors.Is(expected, context.DeadlineExceeded) {
					time.Sleep(2 * time.Second)
				}
				ctx.Cancel()
				err, cause := observed.Err(), context.Cause(observed)
				<-observed.Done()
				if !errors.Is(err, expected) || !errors.Is(cause, expected) {
					t.Errorf("has_early_child=%t: error=%v cause=%v, expected %v", hasEarlyChild, err, cause, expected)
				}
			})
		}
	}
}

func TestFastCallAllocatesNothing(t *testing.T) {
	var sweeper Sweeper
	var timer Timer
	const runCount = 1000
	contexts, timeouts := make([]Context, runCount+1), make(timeoutRecorder)
	allocationCount := testing.AllocsPerRun(runCount, func() {
		ctx := &contexts[0]
		ctx.Parent, contexts = t.Context(), contexts[1:]
		sweeper.StartTimer(&timer, time.Hour, timeouts)
		if ctx.Err() != nil || !timer.Stop() {
			t.Error("the context or the timer has ended early")
		}
		ctx.Cancel()
	})
	if allocationCount > 0 {
		t.Errorf("allocation_count=%v per call, expected 0", allocationCount)
	}
}
