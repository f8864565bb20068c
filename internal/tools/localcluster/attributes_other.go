//go:build !linux

package localcluster

import (
	"errors"
	"syscall"
)

// createProcessAttributes leaves a child in the supervisor's process group. Without a parent-death
// signal, that is what lets a terminal end all of them.
func createProcessAttributes() *syscall.SysProcAttr { return nil }

func setBatchScheduling() {}

func setThreadAffinity([]int) error { return errors.ErrUnsupported }
