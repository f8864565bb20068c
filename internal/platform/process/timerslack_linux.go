package process

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. The Go runtime polls with sleeps of 3 to 20 µs, in
// its monitor thread and before it steals a goroutine. At the default slack of 50 µs those are a third
// of a busy node's context switches (journal/decisions/step-cost.md). This value is the resolution of its timers.
const timerSlack = time.Millisecond

// SetThreadTimerSlack applies timerSlack to the calling thread, and to the processes that it starts.
func SetThreadTimerSlack() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // A refusal costs only speed.
}

// setProcessTimerSlack does nothing in a binary that links cgo, which relies on inheriting the setting.
func setProcessTimerSlack() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
