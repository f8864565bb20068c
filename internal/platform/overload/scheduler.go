// Package overload divides the CPU and the memory of a node between tenants, and gives background work what they leave.
//
// Every resource is a fairQueue: what a tenant uses is charged to it, and what becomes free goes to the waiting
// tenant that has the least. A Request holds its admission and its memory. A Meter charges the CPU time of
// one computation, and a Limiter counts work that runs elsewhere.
// Admission follows the delay of runnable goroutines, and refuses only while the CPU is saturated. See
// load-controller.md, saturation.md and tenant-scheduling.md in journal/decisions.
//
// The Scheduler serves requests, and the Controller background work.
//
// Invariants:
//  1. Computations longer than one quantum yield after every quantum. One tenant's occupy at most half of the
//     processors, and those of all tenants one more.
//  2. Memory is reserved before it is allocated. A tenant holds no more than remains free.
//  3. Every wait and every metered computation ends before its context does, with errcode.Overloaded.
package overload

import (
	"cmp"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/platform/process"
)

const (
	defaultMemoryBytes = 1 << 30
	// defaultMaxRequestCount is 2 s of log failover at 16,000 requests per second.
	defaultMaxRequestCount = 32_768
)

// Config holds the limits of a Scheduler. Zero fields get defaults.
type Config struct {
	// MemoryBytes bounds the memory of requests in progress.
	MemoryBytes int64
	// MaxRequestCount bounds the requests in progress. One tenant may have half of them.
	MaxRequestCount int
	// ProcessorCount defaults to GOMAXPROCS.
	ProcessorCount int
	// MeasureRunDelay replaces the measurement of how long a request that arrives now waits for a processor.
	MeasureRunDelay func() time.Duration
	// WaitForPoll replaces the wait until a processor has no runnable goroutine and polls the network.
	WaitForPoll func()
	// MeasureCPU replaces the measurement of the CPU's use. With WaitForPoll or MeasureRunDelay, it defaults to CPUSaturated.
	MeasureCPU func() CPUState
	// Controller, if not nil, is told of the requests and their wait for admission.
	Controller *Controller
}

// Scheduler is the accounting of one node. It is safe for concurrent use, and has no goroutine while it is idle.
type Scheduler struct {
	monitor    *delayMonitor
	gate       gate
	memory     memoryPool
	processors processorPool
	logReads   logReadLimiters
	metrics    promauto.Factory
}

// NewScheduler returns an idle Scheduler.
func NewScheduler(config Config, registerer prometheus.Registerer) *Scheduler {
	processorCount := cmp.Or(config.ProcessorCount, runtime.GOMAXPROCS(0))
	switch {
	case config.MeasureCPU != nil:
	case config.WaitForPoll != nil || config.MeasureRunDelay != nil:
		config.MeasureCPU = func() CPUState { return CPUSaturated }
	default:
		config.MeasureCPU = (&cpuMonitor{coreCount: min(float64(processorCount), process.GetCPUQuota()), readTimes: readCPUTimes}).measureState
	}
	if config.WaitForPoll == nil {
		config.WaitForPoll = waitForNetworkPoll
	}
	s := &Scheduler{metrics: promauto.With(registerer)}
	if config.MeasureRunDelay == nil {
		config.MeasureRunDelay = s.gate.measureRunDelay
	}
	s.monitor = newDelayMonitor(config.MeasureRunDelay)
	s.gate.controller, s.gate.measureCPU = config.Controller, config.MeasureCPU
	s.gate.initialize(config.WaitForPoll, processorCount, cmp.Or(config.MaxRequestCount, defaultMaxRequestCount))
	s.memory.initialize(cmp.Or(config.MemoryBytes, defaultMemoryBytes))
	s.processors.initialize(max(1, processorCount/2))
	s.logReads = newLogReadLimiters(s)
	s.registerMetrics()
	return s
}

// WaitForPoll returns once the goroutines that are runnable now have run, and the network has been polled.
func (s *Scheduler) WaitForPoll() { s.gate.waitForPoll() }

// GetReservedBytes returns the memory that requests in progress hold.
func (s *Scheduler) GetReservedBytes() int64 { return s.memory.getTotalUsage() }

// GetMeteredTime returns the CPU time that all Meters have charged.
func (s *Scheduler) GetMeteredTime() time.Duration {
	return time.Duration(s.processors.meteredTime.Load())
}

// IsSaturated reports whether requests wait long for admission, or many computations wait for a processor.
func (s *Scheduler) IsSaturated() bool {
	const minWaiterCount = 16
	return s.processors.getWaiterCount() >= minWaiterCount || s.gate.getDelay() >= targetDelay
}

func (s *Scheduler) registerMetrics() {
	s.metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "logvec_http_in_flight_bytes", Help: "Memory reserved by requests in progress."},
		func() float64 { return float64(s.GetReservedBytes()) })
	s.metrics.NewCounterFunc(prometheus.CounterOpts{Name: "logvec_scheduler_long_work_seconds_total", Help: "CPU time of long computations of requests."},
		func() float64 { return s.GetMeteredTime().Seconds() })
	s.registerQueue("admission", &s.gate.fairQueue)
	s.registerQueue("memory", &s.memory.fairQueue)
	s.registerQueue("cpu", &s.processors.fairQueue)
}

func (s *Scheduler) registerQueue(resource string, queue interface{ getWaiterCount() int }) {
	s.metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "logvec_scheduler_waiting_requests", Help: "Requests that wait for a resource.", ConstLabels: prometheus.Labels{"resource": resource},
	}, func() float64 { return float64(queue.getWaiterCount()) })
}
