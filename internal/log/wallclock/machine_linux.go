package wallclock

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/platform/seccomp"
)

// DetectMachine returns the kernel's clocks, or the zero Machine if its boot ID or its boot clock is unreadable.
func DetectMachine() Machine {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, new(unix.Timespec)) != nil {
		return Machine{}
	}
	// A time namespace shifts the boot clock. A kernel without them lacks the file.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	return Machine{BootID: string(bootID) + string(offsets), ReadWallClock: time.Now, ReadMaxError: readMaxError, ReadUptime: func() time.Duration {
		var uptime unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // It has succeeded above.
		return time.Duration(uptime.Nano())
	}}
}

var canCallAdjtimex = sync.OnceValue(func() bool { return seccomp.IsCallSafe(unix.SYS_ADJTIMEX) })

// readMaxError changes nothing. The kernel sets STA_UNSYNC at its boot and at each step, and only an NTP client clears it.
func readMaxError() (_ time.Duration, isSynchronized bool) {
	if !canCallAdjtimex() {
		return 0, false
	}
	var status unix.Timex
	state, err := unix.Adjtimex(&status)
	return time.Duration(status.Maxerror) * time.Microsecond, err == nil && state != unix.TIME_ERROR && status.Status&unix.STA_UNSYNC == 0
}
