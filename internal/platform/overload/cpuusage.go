package overload

import (
	"sync"
	"syscall"
	"time"
)

const (
	// usageInterval is the least time between two samples. Linux reports a core's idle time in units of 10 ms.
	usageInterval = 100 * time.Millisecond
	// maxUsageInterval is the longest interval whose average describes the present load.
	maxUsageInterval = time.Second
	// The CPU is saturated if less than minSpareShare of the processors' time was available to the process and unused.
	minSpareShare = 0.2
	// Above that, one tenant's requests still delay the others' unless minIdleShare is unused.
	minIdleShare = 0.5
)

// CPUState says whether the process could use more CPU time than it does.
type CPUState uint8

const (
	// CPUUnmeasured is the state until two recent samples exist.
	CPUUnmeasured CPUState = iota
	// CPUSaturated means that the process, other processes or the hypervisor took nearly all of the processors' time.
	CPUSaturated
	// CPUSpare means that at least minSpareShare of that time was unused.
	CPUSpare
	// CPUIdle means that at least minIdleShare was unused.
	CPUIdle
)

// cpuTimes holds cumulative times.
type cpuTimes struct {
	// processTime is the CPU time of this process, and idleTime the idle time of the cores on which it may run.
	processTime, idleTime time.Duration
	hasIdleTime           bool
}

// cpuMonitor averages the use of the CPU over time. Neither the delay of a poll nor the length of the run queues shows
// saturation: on a contended hypervisor an idle thread needs milliseconds to wake up, and each poll fills the run queues
// with what has arrived meanwhile. It samples only while its result is asked for, and is safe for concurrent use.
type cpuMonitor struct {
	// coreCount is the most that the process can use: its processors, or its cgroup's quota.
	coreCount float64
	readTimes func() cpuTimes

	mutex      sync.Mutex // guards the fields below
	sampleTime time.Time
	sample     cpuTimes
	state      CPUState
}

func (m *cpuMonitor) measureState() CPUState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := time.Since(m.sampleTime)
	if elapsed < usageInterval {
		return m.state
	}
	previous := m.sample
	m.sampleTime, m.sample = time.Now(), m.readTimes()
	availableTime := time.Duration(m.coreCount * float64(elapsed))
	spareTime := availableTime - (m.sample.processTime - previous.processTime)
	if m.sample.hasIdleTime && previous.hasIdleTime {
		spareTime = min(spareTime, m.sample.idleTime-previous.idleTime)
	}
	switch {
	case elapsed > maxUsageInterval:
		m.state = CPUUnmeasured
	case float64(spareTime) >= minIdleShare*float64(availableTime):
		m.state = CPUIdle
	case float64(spareTime) >= minSpareShare*float64(availableTime):
		m.state = CPUSpare
	default:
		m.state = CPUSaturated
	}
	return m.state
}

func readCPUTimes() (times cpuTimes) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	times.processTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	times.idleTime, times.hasIdleTime = readIdleTime()
	return times
}
