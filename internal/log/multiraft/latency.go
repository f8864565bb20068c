package multiraft

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/leadership"
	"github.com/nerola/logvec/internal/platform/overload"
)

// Nodes that share a group probe each other. A probe and its reply are ordinary messages, so a round trip
// includes both send queues and both Raft loops. Intervals use the clock, because a starved node loses ticks.

const (
	probeInterval      = 250 * time.Millisecond
	latencySampleCount = 9
	// minLatencySampleCount keeps the setup of a connection from being the median.
	minLatencySampleCount = 3
	maxLatencyAge         = 3 * time.Second
	// The age of a probe that has waited maxProbeWait behind large entries is a sample, because its reply may come after maxLatencyAge.
	maxProbeWait   = 2 * time.Second
	unknownLatency = time.Duration(math.MaxInt64)
	// A request passes the leader's loop when it arrives and when a follower has answered.
	loopPassCount = 2
	// syncDivisor discounts the leader's syncs, because an entry commits without them until the WAL's queue is full.
	syncDivisor = 4
	// fullDiskDelay keeps the planner from giving load to a node that cannot lead.
	fullDiskDelay = time.Second
	// unstableDelay does the same during leadership.Faults.IsUnstable.
	unstableDelay = time.Second
)

// latencyWindow holds the latest samples of one latency.
type latencyWindow struct {
	samples        [latencySampleCount]time.Duration
	sampleTimes    [latencySampleCount]time.Time
	sampleCount    int
	lastSampleTime time.Time
}

// addSample keeps only the first sample of a burst, so that a stall of any length counts once.
func (w *latencyWindow) addSample(sample time.Duration, now time.Time) {
	age := now.Sub(w.lastSampleTime)
	if age < probeInterval/2 {
		return
	}
	if age > maxLatencyAge {
		w.sampleCount = 0
	}
	index := w.sampleCount % latencySampleCount
	w.samples[index], w.sampleTimes[index], w.lastSampleTime = sample, now, now
	w.sampleCount++
}

// getMedian uses the samples of the last latencySampleCount probe intervals, and at least minLatencySampleCount. A saturated
// link yields few samples, so older ones would hide it for many seconds.
func (w *latencyWindow) getMedian(now time.Time) time.Duration {
	if w.sampleCount < minLatencySampleCount || now.Sub(w.lastSampleTime) > maxLatencyAge {
		return unknownLatency
	}
	sorted := make([]time.Duration, 0, latencySampleCount)
	for count := range min(w.sampleCount, latencySampleCount) {
		index := (w.sampleCount - 1 - count) % latencySampleCount
		if count < minLatencySampleCount || w.lastSampleTime.Sub(w.sampleTimes[index]) <= latencySampleCount*probeInterval {
			sorted = append(sorted, w.samples[index])
		}
	}
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

// peerLatency is the round trip to one peer.
type peerLatency struct {
	roundTrips latencyWindow
	// remoteRoundTrip is the median that the peer has measured, or zero.
	remoteRoundTrip time.Duration
	lastProbeTime   time.Time
	// queuedProbeTime is when the first probe since the last reply entered peer.largeFrame, or zero.
	queuedProbeTime time.Time
}

// getRoundTrip takes the higher of both nodes' medians, because a node that runs in short slices sends
// its own probes only while it runs.
func (l *peerLatency) getRoundTrip(now time.Time) time.Duration {
	return max(l.roundTrips.getMedian(now), l.remoteRoundTrip)
}

// latencyMonitor measures what this node adds to a request.
type latencyMonitor struct {
	session *session
	// longestSync is the longest WAL sync that ended since lastProbeTime. The WAL's writer raises it.
	longestSync atomic.Int64
	// tickDueTime belongs to the goroutine of runLoop.
	tickDueTime time.Time
	// The loopLock guards the rest.
	probeEpoch, lastProbeTime time.Time
	// A sample is the maximum of one probeInterval, so that the median shows a node that stalls only part of the time.
	syncDurations, tickLatenesses latencyWindow
	longestTickLateness           time.Duration
	unstableEndTick               int64
	starvation                    leadership.StarvationDetector
}

func (l *latencyMonitor) recordSyncSeconds(seconds float64) {
	l.session.host.metrics.syncSeconds.Observe(seconds)
	l.session.config.Controller.ReportLatency(overload.ResourceDisk, time.Duration(seconds*float64(time.Second)))
	if duration := int64(seconds * float64(time.Second)); duration > l.longestSync.Load() {
		l.longestSync.Store(duration)
	}
}

// measureLatencies runs at each tick. Once per probeInterval it probes the peers, and publishes the node's delay.
func (l *latencyMonitor) measureLatencies() {
	s := l.session
	now := time.Now()
	l.starvation.ObserveTick(now)
	if !l.tickDueTime.IsZero() {
		l.longestTickLateness = max(l.longestTickLateness, now.Sub(l.tickDueTime))
	}
	if now.Sub(l.lastProbeTime) < probeInterval-tickInterval/2 {
		return
	}
	l.lastProbeTime = now
	runningSync := time.Duration(s.tickCount-s.lastWALProgress) * tickInterval
	l.syncDurations.addSample(max(time.Duration(l.longestSync.Swap(0)), runningSync), now)
	l.tickLatenesses.addSample(l.longestTickLateness, now)
	l.longestTickLateness = 0
	roundTrip, usesLargeFrame := unknownLatency, l.areMostAppendsLarge()
	for _, r := range s.replicas {
		for _, remote := range r.remotes {
			l.sendProbe(remote.peer, now, usesLargeFrame)
		}
		// A node with a slow link is far from the quorum of every group.
		roundTrip = min(roundTrip, r.computeQuorumRoundTrip(now))
	}
	s.batcher.roundTrip = getKnownLatency(roundTrip)
	delay := getKnownLatency(roundTrip) + loopPassCount*getKnownLatency(l.tickLatenesses.getMedian(now)) +
		getKnownLatency(l.syncDurations.getMedian(now))/syncDivisor
	if s.isDiskFull() {
		delay += fullDiskDelay
	}
	if s.isUnstable() {
		delay += unstableDelay
	}
	s.host.delay.Store(int64(delay))
	s.host.metrics.delaySeconds.Set(delay.Seconds())
	if s.config.OnDelay != nil {
		s.config.OnDelay(delay)
	}
}

// getKnownLatency returns 0 for unknownLatency.
func getKnownLatency(latency time.Duration) time.Duration {
	if latency == unknownLatency {
		return 0
	}
	return latency
}

// areMostAppendsLarge reports whether half of the groups that this node leads send large entries, as they do behind a
// saturated link. Probes must then wait in that connection's queue. One bulk load among many groups does not count.
func (l *latencyMonitor) areMostAppendsLarge() bool {
	leaderCount, largeCount := 0, 0
	for _, r := range l.session.replicas {
		if r.leadership.IsLeader {
			if leaderCount++; l.session.isRecent(r.lastLargeAppendTick) {
				largeCount++
			}
		}
	}
	return largeCount > 0 && 2*largeCount >= leaderCount
}

func (l *latencyMonitor) sendProbe(p *peer, now time.Time, usesLargeFrame bool) {
	if p.latency.lastProbeTime.Equal(now) {
		return
	}
	p.latency.lastProbeTime = now
	switch age := now.Sub(p.latency.queuedProbeTime); {
	case !usesLargeFrame || !l.session.isRecent(p.lastHeardTick):
		p.latency.queuedProbeTime = time.Time{}
	case p.latency.queuedProbeTime.IsZero():
		p.latency.queuedProbeTime = now
	case age >= maxProbeWait:
		p.latency.roundTrips.addSample(age, now)
	}
	probe := &raftpb.Message{Type: messageProbe.Enum(), Term: &l.session.bootID, Index: new(uint64(now.Sub(l.probeEpoch)))}
	if median := p.latency.roundTrips.getMedian(now); median != unknownLatency {
		probe.Commit = new(uint64(median))
	}
	frame := &p.frame
	if usesLargeFrame {
		frame = &p.largeFrame
	}
	frame.appendMessage(0, probe, replicaReport{})
	l.session.transport.queuePeer(p, 0)
}

func (l *latencyMonitor) answerProbe(p *peer, m *receivedMessage) {
	p.latency.remoteRoundTrip = time.Duration(m.commitIndex)
	l.session.transport.queueMessage(p, 0, &raftpb.Message{Type: messageProbeReply.Enum(), Term: &m.term, Index: &m.index}, replicaReport{})
}

func (l *latencyMonitor) recordProbeReply(p *peer, m *receivedMessage) {
	if now := time.Now(); m.term == l.session.bootID {
		p.latency.roundTrips.addSample(now.Sub(l.probeEpoch)-time.Duration(m.index), now)
		p.latency.queuedProbeTime = time.Time{}
	}
}

func (s *session) isUnstable() bool { return s.tickCount < s.latency.unstableEndTick }

func (r *Replica) computeQuorumRoundTrip(now time.Time) time.Duration {
	roundTrips := make([]time.Duration, 0, 8)
	for _, m := range r.config.Members {
		switch {
		case m.IsLearner:
		case m.ReplicaID == r.id:
			roundTrips = append(roundTrips, 0)
		default:
			roundTrips = append(roundTrips, r.remotes[m.ReplicaID].peer.latency.getRoundTrip(now))
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}
