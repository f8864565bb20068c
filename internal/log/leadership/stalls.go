package leadership

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

const (
	// A request passes the leader's loop when it arrives and when a follower has answered.
	loopPassCount = 2
	// recentSampleCount samples show frequent stalls, and latenessSampleCount those of about one per second.
	recentSampleCount, latenessSampleCount = 9, 64

	// One stall adds at most maxStallCharge, so that starvation takes two.
	maxStallCharge  = raftgroup.ElectionTicks / 2 * raftgroup.TickInterval
	starvedLostTime = maxStallCharge + raftgroup.TickInterval
	maxLostTime     = 2 * starvedLostTime

	// cpuTimeConstant smooths the CPU usage over garbage collections.
	cpuTimeConstant = time.Second
)

// Tick describes one tick of the Raft loop.
type Tick struct {
	Time time.Time
	// Lateness is the time since the tick was due.
	Lateness time.Duration
	// CPUTime is that of the process so far, per processor.
	CPUTime time.Duration
}

// StallMeter measures how late the Raft loop runs. A stall is lateness while the process leaves processors unused,
// as under a hypervisor that withholds them. Any other lateness is due to its own load.
type StallMeter struct {
	previous         Tick
	cpuUsage         float64
	lateness, stalls latenessWindow
	// lostTime grows while stalls take more than half of the ticks, and otherwise falls.
	lostTime  time.Duration
	isStarved bool
}

// ObserveTick takes each tick.
func (m *StallMeter) ObserveTick(tick Tick) {
	previous, gap := m.previous, tick.Time.Sub(m.previous.Time)
	m.previous = tick
	if previous.Time.IsZero() || gap <= 0 {
		return
	}
	cpuUsage := float64(tick.CPUTime-previous.CPUTime) / float64(gap)
	m.cpuUsage += min(1, float64(gap)/float64(cpuTimeConstant)) * (cpuUsage - m.cpuUsage)
	m.lateness.addLateness(tick.Lateness)
	charge := -min(gap, raftgroup.TickInterval)
	if cpuUsage < saturatedCPUUsage {
		m.stalls.addLateness(tick.Lateness)
		charge = min(gap+2*charge, maxStallCharge)
	}
	m.lostTime = min(max(m.lostTime+charge, 0), maxLostTime)
	m.isStarved = m.lostTime >= starvedLostTime || m.isStarved && m.lostTime > 0
}

// FinishSample ends a SampleInterval. It returns what all lateness adds to a request, and what only the stalls add.
func (m *StallMeter) FinishSample() (loopDelay, stallDelay time.Duration) {
	return m.lateness.finishSample(), m.stalls.finishSample()
}

// IsStarved reports whether the node loses most of its time in stalls, which may be too short for an election.
func (m *StallMeter) IsStarved() bool { return m.isStarved }

// GetCPUUsage returns the share of its processors that the process has used in about the last second.
func (m *StallMeter) GetCPUUsage() float64 { return m.cpuUsage }

// latenessWindow holds the highest lateness of each SampleInterval, starting with the current one.
type latenessWindow [latenessSampleCount]time.Duration

func (w *latenessWindow) addLateness(lateness time.Duration) { w[0] = max(w[0], lateness) }

// finishSample returns a delay from the median of the recent samples, or from the upper quartile of all samples while
// a recent one is as high.
func (w *latenessWindow) finishSample() time.Duration {
	sorted := *w
	copy(w[1:], w[:])
	w[0] = 0
	slices.Sort(sorted[:recentSampleCount])
	recentMedian, recentMaximum := sorted[recentSampleCount/2], sorted[recentSampleCount-1]
	slices.Sort(sorted[:])
	return max(loopPassCount*recentMedian, min(recentMaximum, sorted[latenessSampleCount*3/4]))
}
