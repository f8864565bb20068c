// Package seccomp finds the optional system calls that a filter would end the process for, as systemd's
// SystemCallFilter=@system-service does for adjtimex and mincore. The kernel does not reveal a filter's rules, and its
// kill cannot be caught, so a child process makes the call first.
package seccomp

import (
	"context"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

// probeVariable holds the number of the system call in the child.
const probeVariable = "_LOGVEC_SECCOMP_PROBE"

// The child ends here, so that this works in every binary that imports the package.
func init() {
	if number, err := strconv.Atoi(os.Getenv(probeVariable)); err == nil {
		_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) // After a failure, a kill only leaves a core dump.
		_, _, _ = unix.RawSyscall(uintptr(number), 0, 0, 0)
		unix.Exit(0)
	}
}

// IsCallSafe reports whether the process survives the system call number, which must have no effect with arguments of 0.
// Under a filter it starts a process, so the caller keeps the result.
func IsCallSafe(number int) bool {
	if mode, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); err == nil && mode == unix.SECCOMP_MODE_DISABLED {
		return true
	}
	probe := exec.CommandContext(context.Background(), "/proc/self/exe")
	probe.Env = []string{probeVariable + "=" + strconv.Itoa(number)}
	return probe.Run() == nil
}
