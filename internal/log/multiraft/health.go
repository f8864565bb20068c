package multiraft

import (
	"time"

	"github.com/nerola/logvec/internal/log/leadership"
)

// Health is what a node reports about itself. It is measured also while the node leads no group.
type Health struct {
	// Delay is what the node adds to a request as a leader, because of faults or of load.
	Delay time.Duration
	// CPUUsage is the share of its processors that the process uses.
	CPUUsage float64
	// SlowCause is empty unless the node should have no load.
	SlowCause leadership.SlowCause
}

// GetHealth returns the result of the last probeInterval.
func (h *Host) GetHealth() Health {
	if health := h.health.Load(); health != nil {
		return *health
	}
	return Health{}
}

// updateHealth adds the node's stalls and load to sample, and publishes the verdict.
func (l *latencyMonitor) updateHealth(sample leadership.Sample) {
	s := l.session
	for _, r := range s.replicas {
		if r.leadership.IsLeader {
			sample.LeaderCount++
			if r.policy.GetAwaitedSuccessor(s.tickCount) != 0 {
				sample.PausedLeaderCount++
			}
			sample.WriteRate += float64(r.sumRecentCommittedBytes()) / (maxSuccessorLagTicks * tickInterval).Seconds()
		}
	}
	loopDelay, stallDelay := l.stalls.FinishSample()
	sample.StallDelay, sample.IsStarved, sample.CPUUsage = stallDelay, l.stalls.IsStarved(), l.stalls.GetCPUUsage()
	l.health.ObserveSample(sample)
	health := Health{
		Delay: loopDelay + sample.LinkDelay + sample.DiskDelay, CPUUsage: sample.CPUUsage, SlowCause: l.health.GetSlowCause(),
	}
	if s.isDiskFull() {
		health.SlowCause = leadership.CauseDisk
	}
	previousCause := s.host.GetHealth().SlowCause
	s.host.health.Store(&health)
	s.host.metrics.delaySeconds.Set(health.Delay.Seconds())
	if health.SlowCause == previousCause {
		return
	}
	if health.SlowCause == "" {
		s.logger.Info("this node is no longer slow")
	} else {
		s.logger.Warn("this node is slow", "cause", health.SlowCause, "is_severe", l.health.IsSeverelySlow(),
			"stall_delay", stallDelay, "link_delay", sample.LinkDelay, "disk_delay", sample.DiskDelay,
			"cpu_usage", sample.CPUUsage, "peer_delays", sample.PeerDelays)
	}
	if s.config.OnHealthChange != nil {
		s.config.OnHealthChange()
	}
}
