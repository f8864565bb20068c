package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// createProcessAttributes keeps a terminal's SIGINT from a child, so that the supervisor stops the
// nodes in order, and kills the child if the supervisor exits.
func createProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setBatchScheduling applies SCHED_BATCH to the calling thread and the processes that it starts. The nodes
// share their cores, so the receiver of a message would otherwise preempt its sender in the middle of a
// batch (journal/decisions/hot-path.md). Their share of the CPU does not change.
func setBatchScheduling() {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice}, 0) // A refusal costs only speed.
	}
}

// setThreadAffinity pins the calling thread, and the processes that it starts, to cores.
func setThreadAffinity(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set)
}
