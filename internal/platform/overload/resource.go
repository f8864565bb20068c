package overload

import "time"

// Resource is something that requests share with background work.
type Resource uint8

const (
	// ResourceCPU has the latency of a poll cycle, or of the wait for admission.
	ResourceCPU Resource = iota
	// ResourceLink has the latency of a round trip to a quorum.
	ResourceLink
	// ResourceDisk has the latency of a sync of the WAL.
	ResourceDisk
	// ResourceStore has the time until the object store starts its response to a read.
	ResourceStore
	resourceCount
)

// resourcePolicies holds the queueing delay from which a sample is late. Each exceeds the spread of the unloaded resource.
var resourcePolicies = [resourceCount]struct {
	name        string
	targetDelay time.Duration
}{
	ResourceCPU:   {"cpu", 8 * time.Millisecond},            // A request needs about four poll cycles.
	ResourceLink:  {"link", 20 * time.Millisecond},          // A barrier waits for up to two batches of 8 ms.
	ResourceDisk:  {"disk", 15 * time.Millisecond},          // A write waits for up to two syncs.
	ResourceStore: {"object_store", 100 * time.Millisecond}, // S3's p99 is 75 ms.
}

const (
	// The latency without a queue is the minimum of the current and the previous baselinePeriod.
	baselinePeriod = time.Minute
	// A resource is congested in an interval in which more than a lateShareDivisor-th of its samples are late.
	lateShareDivisor = 10
)

// latencyMonitor detects queueing at one resource.
type latencyMonitor struct {
	periodStartTime                time.Time
	minLatency, previousMinLatency time.Duration
	sampleCount, lateCount         int
}

func (m *latencyMonitor) addSample(now time.Time, latency, targetDelay time.Duration) {
	if age := now.Sub(m.periodStartTime); age >= baselinePeriod {
		if m.previousMinLatency = m.minLatency; age >= 2*baselinePeriod {
			m.previousMinLatency = latency
		}
		m.periodStartTime, m.minLatency = now, latency
	}
	m.minLatency = min(m.minLatency, latency)
	if m.sampleCount++; latency-min(m.minLatency, m.previousMinLatency) > targetDelay {
		m.lateCount++
	}
}

// takeCongestion evaluates and discards the samples since the previous call.
func (m *latencyMonitor) takeCongestion() (isCongested bool) {
	isCongested = m.lateCount*lateShareDivisor > m.sampleCount
	m.sampleCount, m.lateCount = 0, 0
	return isCongested
}
