package leadership

import (
	"slices"
	"time"
)

// This file decides whether the local node is slow (journal/decisions/node-faults.md).

// SlowCause names the resource that makes a node slow. It is empty for a healthy node.
type SlowCause string

// The causes. They appear in the cluster's status.
const (
	CauseStalls SlowCause = "stalls"
	CauseLink   SlowCause = "link"
	CauseDisk   SlowCause = "disk"
)

const (
	// SampleInterval is the time between two calls of Health.ObserveSample on a node that does not stall.
	SampleInterval = 250 * time.Millisecond

	// A node is slow if the delay that its load does not explain exceeds slowFactor times the median delay of its
	// peers, plus slowMargin. It recovers below half of that margin.
	slowFactor = 2
	slowMargin = 20 * time.Millisecond
	// severeDelay approaches the election timeout. It replaces slowMargin for a fault that needs no confirmation.
	severeDelay = 500 * time.Millisecond
	// confirmationPeriod keeps a short disturbance from moving any load. Stalls need half of it, because a node
	// measures them without any other node.
	confirmationPeriod = 2500 * time.Millisecond
	recoveryPeriod     = time.Second

	// saturatedCPUUsage is the share of its processors from which the load of a process explains any delay.
	saturatedCPUUsage = 0.75
	// saturatedWriteRate is the committed bytes per second from which a leader's load explains the delay of its link
	// and its disk. With two followers and the object store, it sends about 1 Gbit/s.
	saturatedWriteRate = 24 << 20
	// drainPeriod is the time that queues need to drain after their load has ended.
	drainPeriod = 4 * time.Second

	// A narrow link or disk looks healthy without load. A node that has recovered by losing its load therefore stays
	// slow for a hold-down, which grows by holdDownFactor for each fault within relapsePeriod after the previous one.
	minStallHoldDown = 4 * time.Second
	minHoldDown      = time.Minute
	maxHoldDown      = 16 * time.Minute
	holdDownFactor   = 4
	relapsePeriod    = 3 * time.Minute
	// After recurring stalls, the hold-down is the time without any, and at most maxStallHoldDown.
	maxStallHoldDown = 2 * time.Minute
)

// Sample is what a node has measured in the last SampleInterval.
type Sample struct {
	Time time.Time
	// StallDelay, LinkDelay and DiskDelay are the parts of what the node adds to a request as a leader.
	StallDelay, LinkDelay, DiskDelay time.Duration
	// IsStarved is the result of StallMeter.IsStarved.
	IsStarved bool
	// CPUUsage is the used share of the processors.
	CPUUsage float64
	// WriteRate is the bytes per second that the groups under the node's leadership commit.
	WriteRate   float64
	LeaderCount int
	// PausedLeaderCount is the number of groups in LeaderCount whose proposals are paused for a handover.
	PausedLeaderCount int
	// PeerDelays holds the delay that each live peer reports for itself.
	PeerDelays []time.Duration
}

// Health is a node's verdict on its own speed. Saturation is no fault, and neither is a delay that its peers share.
type Health struct {
	cause    SlowCause
	isSevere bool

	previousTime time.Time
	// slowTime grows while the node is above its limit, and falls otherwise.
	slowTime time.Duration
	// lastSlowTime is that of the last sample above the limit for a recovery.
	lastSlowTime time.Time
	// lastRecoveredTime is that of the last sample that followed recoveryPeriod below that limit.
	lastRecoveredTime                      time.Time
	cpuSaturationTime, writeSaturationTime time.Time
	// peakLeaderCount is the highest count of the drainPeriod before a fault. The node last had it at peakLeaderTime.
	peakLeaderCount                int
	peakLeaderTime, lastLeaderTime time.Time
	// The rest describes the current fault, or else the previous one.
	startTime, endTime time.Time
	holdDown           time.Duration
	// isIndependentOfLoad waives the hold-down of a fault that has lasted without load.
	isIndependentOfLoad bool
}

// GetSlowCause returns "" for a healthy node.
func (h *Health) GetSlowCause() SlowCause { return h.cause }

// IsSeverelySlow reports whether the node serves its groups hardly better than one that is down.
func (h *Health) IsSeverelySlow() bool { return h.isSevere }

// ObserveSample updates the verdict. It sorts s.PeerDelays.
func (h *Health) ObserveSample(s Sample) {
	elapsed := min(s.Time.Sub(h.previousTime), 2*SampleInterval)
	h.previousTime = s.Time
	h.recordLoad(&s)
	cause, excessDelay := h.computeExcessDelay(&s)
	isSevere := excessDelay > severeDelay
	if s.IsStarved {
		cause, isSevere = CauseStalls, true
	}
	switch {
	case excessDelay <= slowMargin:
		h.slowTime = max(0, h.slowTime-elapsed)
	case cause == CauseStalls:
		h.slowTime += 2 * elapsed
	default:
		h.slowTime += elapsed
	}
	if h.cause == "" && (isSevere || h.slowTime >= confirmationPeriod) {
		h.startFault(cause, s.Time)
	}
	switch {
	case h.cause == "":
	case isSevere || excessDelay > slowMargin:
		h.lastSlowTime, h.isSevere = s.Time, h.isSevere || isSevere
		// The queue of a narrow link can take longer to drain, which a relapse reveals.
		isTrusted := h.cause == CauseStalls || h.holdDown <= minHoldDown
		h.isIndependentOfLoad = isTrusted && min(s.Time.Sub(h.lastLeaderTime), s.Time.Sub(h.lastRecoveredTime)) >= 2*drainPeriod
	case excessDelay > slowMargin/2:
		h.lastSlowTime = s.Time
	case s.Time.Sub(h.lastSlowTime) >= recoveryPeriod:
		if h.lastRecoveredTime = s.Time; !h.isHeldDown(&s) {
			h.cause, h.isSevere, h.slowTime, h.endTime = "", false, 0, s.Time
		}
	}
}

func (h *Health) recordLoad(s *Sample) {
	if s.CPUUsage >= saturatedCPUUsage {
		h.cpuSaturationTime = s.Time
	}
	if s.WriteRate >= saturatedWriteRate {
		h.writeSaturationTime = s.Time
	}
	if s.LeaderCount > 0 {
		h.lastLeaderTime = s.Time
	}
	if s.LeaderCount >= h.peakLeaderCount || h.cause == "" && s.Time.Sub(h.peakLeaderTime) >= drainPeriod {
		h.peakLeaderCount, h.peakLeaderTime = s.LeaderCount, s.Time
	}
}

// computeExcessDelay returns the delay that neither the node's load nor its peers explain, and its largest part.
func (h *Health) computeExcessDelay(s *Sample) (SlowCause, time.Duration) {
	if len(s.PeerDelays) == 0 {
		return "", 0
	}
	linkDelay, diskDelay := s.LinkDelay, s.DiskDelay
	if min(s.Time.Sub(h.cpuSaturationTime), s.Time.Sub(h.writeSaturationTime)) < drainPeriod {
		linkDelay, diskDelay = 0, 0
	}
	cause := CauseLink
	if 2*s.StallDelay >= max(linkDelay, diskDelay) { // A round trip includes the stalls.
		cause = CauseStalls
	} else if diskDelay > linkDelay {
		cause = CauseDisk
	}
	slices.Sort(s.PeerDelays)
	return cause, s.StallDelay + linkDelay + diskDelay - slowFactor*s.PeerDelays[(len(s.PeerDelays)-1)/2]
}

func (h *Health) startFault(cause SlowCause, now time.Time) {
	holdDown := minHoldDown
	if cause == CauseStalls {
		holdDown = minStallHoldDown
	}
	if now.Sub(h.endTime) < relapsePeriod {
		holdDown = min(max(holdDown, holdDownFactor*h.holdDown), maxHoldDown)
	}
	h.cause, h.startTime, h.lastSlowTime, h.holdDown = cause, now, now, holdDown
}

// isHeldDown reports whether a node that has recovered may have done so only because it has lost load.
func (h *Health) isHeldDown(s *Sample) bool {
	holdDown := h.holdDown
	if len(s.PeerDelays) > 0 && slices.Max(s.PeerDelays) > severeDelay { // That peer needs a healthy successor.
		holdDown = min(holdDown, minHoldDown)
	}
	if h.cause == CauseStalls && holdDown > minStallHoldDown { // Recurring stalls have episodes, with or without load.
		return s.Time.Sub(h.lastSlowTime) < min(holdDown, maxStallHoldDown)
	}
	hasLostLoad := s.LeaderCount-s.PausedLeaderCount < h.peakLeaderCount
	return !h.isIndependentOfLoad && hasLostLoad && s.Time.Sub(h.startTime) < holdDown
}
