package overload

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readIdleTime returns the total time for which the cores of the process's affinity mask have had no runnable thread.
func readIdleTime() (idleTime time.Duration, isAvailable bool) {
	var affinity unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &affinity) != nil {
		return 0, false
	}
	statistics, err := fileSystem.Stat()
	for coreIndex, core := range statistics.CPU {
		if affinity.IsSet(int(coreIndex)) {
			idleTime += time.Duration((core.Idle + core.Iowait) * float64(time.Second))
		}
	}
	return idleTime, err == nil && idleTime > 0 // A sandbox such as gVisor reports zeros.
}
