package rpc

import (
	"context"
	"sync"
)

// cancellationTable holds the unanswered calls of one connection that have a context.
type cancellationTable struct {
	mutex           sync.Mutex
	cancelsByCallID map[uint64]context.CancelFunc
}

// startCall returns the context of call's handler, and the function that releases it.
func (t *cancellationTable) startCall(ctx context.Context, call *ServerCall) (_ context.Context, cancel context.CancelFunc) {
	if call.Timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, call.Timeout)
	} else {
		ctx, cancel = context.WithCancel(ctx)
	}
	if !call.isOneWay {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.cancelsByCallID == nil {
			t.cancelsByCallID = map[uint64]context.CancelFunc{}
		}
		t.cancelsByCallID[call.callID] = cancel
	}
	return ctx, cancel
}

// cancelCall does nothing for a call that has ended.
func (t *cancellationTable) cancelCall(callID uint64) {
	t.mutex.Lock()
	cancel := t.cancelsByCallID[callID]
	delete(t.cancelsByCallID, callID)
	t.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}
