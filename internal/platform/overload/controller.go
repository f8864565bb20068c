package overload

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// controlInterval separates two adjustments of the shared rate.
	controlInterval = 100 * time.Millisecond
	// A process paces background work for pacingDuration after an interval with minBusyRequestRate requests per
	// second, or with a congested object store, which other processes share.
	minBusyRequestRate = 200
	pacingDuration     = time.Second
	// initialRatePerProcessor is the shared rate, in bytes per second, at which a burst of background work starts.
	initialRatePerProcessor = 16 << 20
	// While it limits a flow, the shared rate grows by rateGrowth times its value and the initial one per interval. It
	// recovers from a halving in under a second.
	rateGrowth = 1.0 / 16
	// A process that has postponed its work takes few samples, so the store counts as congested for storeCongestionHold
	// after the last of storeCongestionCount congested intervals that each followed within that time.
	storeCongestionHold  = 3 * time.Second
	storeCongestionCount = 5
	// maxRatePerProcessor exceeds what a processor can copy.
	maxRatePerProcessor = 4 << 30
)

// Controller paces all background work of one process, so that it uses only what requests leave of the CPU, the link,
// the disk and the object store. It has no goroutine, and is safe for concurrent use. A nil Controller paces nothing.
// See journal/decisions/load-controller.md.
//
// Invariants:
//  1. Requests and Raft messages never wait for it.
//  2. Each Class gets at least its minimum rate, which grows while the class has a backlog.
//  3. Above the minimum rates, all classes share one rate, which halves in each interval with a congested Resource.
type Controller struct {
	processorCount float64
	waitForPoll    func()
	flows          [classCount]Flow
	storeReads     storeReadQueue
	requestCount   atomic.Int64 // since intervalStartTime
	congestedCount [resourceCount]prometheus.Counter

	mutex                            sync.Mutex // guards the fields below, and the buckets of flows
	monitors                         [resourceCount]latencyMonitor
	intervalStartTime, pacingEndTime time.Time
	// sharedRate is in bytes per second.
	sharedRate float64
	// congestedStoreIntervalCount restarts after storeHoldEndTime.
	congestedStoreIntervalCount int
	storeHoldEndTime            time.Time
}

// NewController uses the ProcessorCount and WaitForPoll of config.
func NewController(config Config, registerer prometheus.Registerer) *Controller {
	c := &Controller{
		processorCount: float64(cmp.Or(config.ProcessorCount, runtime.GOMAXPROCS(0))),
		waitForPoll:    config.WaitForPoll, intervalStartTime: time.Now(),
	}
	if c.sharedRate = initialRatePerProcessor * c.processorCount; c.waitForPoll == nil {
		c.waitForPoll = waitForNetworkPoll
	}
	metrics := promauto.With(registerer)
	for class := range classCount {
		c.flows[class].initialize(c, &classPolicies[class], metrics)
	}
	for resource := range resourceCount {
		c.congestedCount[resource] = metrics.NewCounter(prometheus.CounterOpts{
			Name: "logvec_background_backoffs_total", Help: "Times that queueing at a resource halved the rate of background work.",
			ConstLabels: prometheus.Labels{"resource": resourcePolicies[resource].name},
		})
	}
	return c
}

// GetFlow returns the Flow that all work of class shares.
func (c *Controller) GetFlow(class Class) *Flow {
	if c == nil {
		return nil
	}
	return &c.flows[class]
}

// CountRequest records a request, a command or a read barrier.
func (c *Controller) CountRequest() {
	if c != nil {
		c.requestCount.Add(1)
	}
}

// ReportLatency records one use of resource. Its excess over the recent minimum is the queueing delay.
func (c *Controller) ReportLatency(resource Resource, latency time.Duration) {
	if c == nil {
		return
	}
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceLocked(now)
	c.monitors[resource].addSample(now, latency, resourcePolicies[resource].targetDelay)
}

// IsStoreCongested reports whether reads have been queueing at the object store. Work that is not paced, and that no
// request needs yet, should not start then.
func (c *Controller) IsStoreCongested() bool {
	if c == nil {
		return false
	}
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceLocked(now)
	return c.congestedStoreIntervalCount >= storeCongestionCount && now.Before(c.storeHoldEndTime)
}

func (c *Controller) isPacing() bool {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.advanceLocked(now)
}

// advanceLocked ends the interval if that is due, and reports whether background work is paced.
func (c *Controller) advanceLocked(now time.Time) (isPacing bool) {
	if elapsed := now.Sub(c.intervalStartTime); elapsed >= controlInterval {
		c.finishIntervalLocked(now, elapsed)
		c.intervalStartTime = now
	}
	return now.Before(c.pacingEndTime)
}

func (c *Controller) finishIntervalLocked(now time.Time, elapsed time.Duration) {
	isBusy := float64(c.requestCount.Swap(0)) >= minBusyRequestRate*elapsed.Seconds()
	var isCongested, isStoreCongested, isLimiting bool
	for resource := range resourceCount {
		if c.monitors[resource].takeCongestion() && elapsed < pacingDuration && (isBusy || resource == ResourceStore) {
			isCongested, isStoreCongested = true, isStoreCongested || resource == ResourceStore
			c.congestedCount[resource].Inc()
		}
	}
	for class := range classCount {
		flow := &c.flows[class]
		isLimiting = isLimiting || flow.bucket.getIdleTime(now) == 0
		if isStoreCongested && flow.policy.isDeferrable {
			flow.backlog = max(0, flow.backlog-idleWeight*elapsed)
		}
	}
	if isStoreCongested {
		if now.After(c.storeHoldEndTime) {
			c.congestedStoreIntervalCount = 0
		}
		c.congestedStoreIntervalCount, c.storeHoldEndTime = c.congestedStoreIntervalCount+1, now.Add(storeCongestionHold)
	}
	if isBusy || isCongested {
		c.pacingEndTime = now.Add(pacingDuration)
	}
	switch initialRate := initialRatePerProcessor * c.processorCount; {
	case isCongested:
		c.sharedRate /= 2
	case isLimiting || c.sharedRate < initialRate:
		c.sharedRate = min(c.sharedRate+rateGrowth*(c.sharedRate+initialRate), maxRatePerProcessor*c.processorCount)
	default:
		// An unused rate is untested, so it returns to the initial one.
		c.sharedRate = max(initialRate, c.sharedRate/(1+rateGrowth*float64(elapsed/controlInterval)))
	}
}
