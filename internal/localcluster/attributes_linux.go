package localcluster

import "syscall"

// createProcessAttributes keeps a terminal's SIGINT from a child, so that the supervisor stops the
// nodes in order, and kills the child if the supervisor exits.
func createProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
