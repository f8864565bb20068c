package process

import (
	"runtime"
	"syscall"
	"time"
)

// GetCPUTimePerProcessor returns the CPU time of the process, divided by the number of processors that it may use.
func GetCPUTimePerProcessor() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	processorCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) / time.Duration(processorCount)
}
