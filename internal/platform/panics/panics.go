// Package panics turns a panic into an error, so that a request or job does not end each node that takes it in turn.
//
// The function that recovers must release its resources with defer. Raft and Apply must never recover, because the
// replica would continue with a state that differs from the others.
package panics

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// ErrRecovered omits the value and the stack of the panic, because it may reach a client.
var ErrRecovered = errcode.Errorf(errcode.Internal, "recovered from a panic; the node's log has the stack")

var processLogger atomic.Pointer[slog.Logger]

// SetLogger sets the logger for all panics of the process. The default is slog.Default.
func SetLogger(logger *slog.Logger) { processLogger.Store(logger) }

// Recover must be deferred directly. After a panic it sets *err to ErrRecovered.
func Recover(err *error) {
	if cause := recover(); cause != nil {
		*err = ReportPanic(cause)
	}
}

// EndProcess must be deferred directly, by a function whose panic can leave a lock held or shared state inconsistent. It repeats
// the panic on a new goroutine, where the function's callers cannot recover from it.
func EndProcess() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}

// ReportPanic logs cause, a result of recover, with the stack, and returns ErrRecovered.
func ReportPanic(cause any) error {
	cmp.Or(processLogger.Load(), slog.Default()).Error("recovered from a panic", "panic", cause, "stack", string(debug.Stack()))
	return ErrRecovered
}
