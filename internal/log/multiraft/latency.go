package multiraft

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/leadership"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// Nodes that share a group probe each other. A probe and its reply are ordinary messages, so a round trip
// includes both send queues and both Raft loops. Intervals use the clock, because a starved node loses ticks.

const (
	probeInterval      = leadership.SampleInterval
	latencySampleCount = 9
	// minLatencySampleCount keeps the setup of a connection from being the median.
	minLatencySampleCount = 3
	maxLatencyAge         = 3 * time.Second
	// minOverdueAge is the age from which an unanswered probe to a live peer counts as a round trip. Behind a saturated
	// link, the replies would arrive only after several elections.
	minOverdueAge = 3 * probeInterval
	// minDeposingDelay is the lowest age of the last answered probe when a follower times out. That probe can follow
	// the last heartbeat, and the follower counts whole ticks.
	minDeposingDelay = (electionTicks - raftgroup.HeartbeatTicks - 1) * tickInterval
	// A brief loss of packets can depose a node too, so only a second deposition counts. One delay ends several
	// leaderships within minRedepositionAge.
	minRedepositionAge, maxRedepositionAge = 2 * electionTicks * tickInterval, 15 * time.Second
	unknownLatency                         = time.Duration(math.MaxInt64)
	// syncDivisor discounts the leader's syncs, because an entry commits without them until the WAL's queue is full.
	syncDivisor = 4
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
	// answeredTime is when the last answered probe was sent. A silence of the peer or a pause of this node advances it.
	answeredTime time.Time
	// delay, isSlow and isResponsive are the peer's Health. hasDelay is false until it has sent one.
	delay                          time.Duration
	hasDelay, isSlow, isResponsive bool
	// commonDelay is the part of delay that is the round trip to this node, if that is the peer's only live link.
	commonDelay time.Duration
}

func (l *peerLatency) hasPausedProbing(now time.Time) bool {
	return now.Sub(l.lastProbeTime) > 2*probeInterval
}

// getRoundTrip takes the higher of both nodes' medians, because a node that runs in short slices sends
// its own probes only while it runs.
func (l *peerLatency) getRoundTrip(now time.Time) time.Duration {
	median := l.roundTrips.getMedian(now)
	if age := l.lastProbeTime.Sub(l.answeredTime) - probeInterval; age >= minOverdueAge {
		median = max(getKnownLatency(median), age)
	}
	return max(median, l.remoteRoundTrip)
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
	// A sample is the longest sync of one probeInterval.
	syncDurations latencyWindow
	stalls        leadership.StallMeter
	health        leadership.Health
	// onlyLinkDelay is the last Sample.LinkDelay while only one peer is live, and otherwise 0.
	onlyLinkDelay time.Duration
	// depositionTime is when a delay of the links last ended a leadership. isDeposedAgain is set from a repetition until the next probe.
	depositionTime time.Time
	isDeposedAgain bool
}

func (l *latencyMonitor) recordSyncSeconds(seconds float64) {
	l.session.host.metrics.syncSeconds.Observe(seconds)
	l.session.config.Controller.ReportLatency(overload.ResourceDisk, time.Duration(seconds*float64(time.Second)))
	if duration := int64(seconds * float64(time.Second)); duration > l.longestSync.Load() {
		l.longestSync.Store(duration)
	}
}

// measureLatencies runs at each tick. Once per probeInterval it probes the peers, and updates the node's Health.
func (l *latencyMonitor) measureLatencies() {
	s, now := l.session, time.Now()
	tick := leadership.Tick{Time: now}
	if !l.tickDueTime.IsZero() {
		tick.Lateness = now.Sub(l.tickDueTime)
	}
	if s.config.GetCPUTime != nil {
		tick.CPUTime = s.config.GetCPUTime()
	}
	l.stalls.ObserveTick(tick)
	if now.Sub(l.lastProbeTime) < probeInterval-tickInterval/2 {
		return
	}
	l.lastProbeTime = now
	runningSync := time.Duration(s.tickCount-s.lastWALProgress) * tickInterval
	l.syncDurations.addSample(max(time.Duration(l.longestSync.Swap(0)), runningSync), now)
	sample := leadership.Sample{Time: now, DiskDelay: getKnownLatency(l.syncDurations.getMedian(now)) / syncDivisor}
	roundTrip, usesLargeFrame := unknownLatency, l.areMostAppendsLarge()
	var livePeers []*peerLatency
	for _, r := range s.replicas {
		for _, remote := range r.remotes {
			if p := remote.peer; !p.latency.lastProbeTime.Equal(now) {
				l.sendProbe(p, now, usesLargeFrame)
				if p.latency.hasDelay && s.isRecent(p.lastHeardTick) {
					livePeers = append(livePeers, &p.latency)
				}
			}
		}
		// A node with a slow link is far from the quorum of every group.
		roundTrip = min(roundTrip, r.computeQuorumDelay(func(p *peer) time.Duration { return p.latency.getRoundTrip(now) }))
	}
	sample.LinkDelay = getKnownLatency(roundTrip)
	s.batcher.roundTrip = sample.LinkDelay
	if l.isDeposedAgain {
		sample.LinkDelay, l.isDeposedAgain = max(sample.LinkDelay, electionTicks*tickInterval), false
	}
	sample.PeerDelays, l.onlyLinkDelay = listPeerDelays(livePeers), 0
	if len(livePeers) == 1 {
		l.onlyLinkDelay = sample.LinkDelay
	}
	l.updateHealth(sample)
}

// recordLeadershipLoss detects a node that runs and hears its followers, but whose messages to them are delayed for an
// election timeout. Its links drain with the loss of its load, often before a probe has reached minOverdueAge.
func (l *latencyMonitor) recordLeadershipLoss(r *Replica) {
	s, now := l.session, time.Now()
	delay := r.computeQuorumDelay(func(p *peer) time.Duration {
		if p.latency.hasPausedProbing(now) || !s.isRecent(p.lastHeardTick) || s.isRecent(p.lastRefusalTick) {
			return 0
		}
		return now.Sub(p.latency.answeredTime)
	})
	if age := now.Sub(l.depositionTime); delay >= minDeposingDelay && !r.policy.HasRecentTransfer(s.tickCount) && age >= minRedepositionAge {
		l.depositionTime, l.isDeposedAgain = now, age <= maxRedepositionAge
	}
}

// listPeerDelays omits what this node causes as the common end of several slow links. Either end of a single one may be at fault.
func listPeerDelays(livePeers []*peerLatency) (delays []time.Duration) {
	for _, latency := range livePeers {
		delay := latency.delay
		if len(livePeers) > 1 {
			delay -= latency.commonDelay
		}
		delays = append(delays, delay)
	}
	return delays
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
			hasQueuedEntries := r.lastLargeAppendTick != 0 && r.uncommittedBytes >= rpc.MinLargeMessageBytes
			if leaderCount++; l.session.isRecent(r.lastLargeAppendTick) || hasQueuedEntries {
				largeCount++
			}
		}
	}
	return largeCount > 0 && 2*largeCount >= leaderCount
}

func (l *latencyMonitor) sendProbe(p *peer, now time.Time, usesLargeFrame bool) {
	if p.latency.hasPausedProbing(now) || !l.session.isRecent(p.lastHeardTick) {
		p.latency.answeredTime = now
	}
	p.latency.lastProbeTime = now
	probe := &raftpb.Message{Type: messageProbe.Enum(), Term: &l.session.bootID, Index: new(uint64(now.Sub(l.probeEpoch)))}
	probe.LogTerm, probe.From = new(uint64(l.session.host.GetHealth().Delay)+1), new(uint64(l.onlyLinkDelay))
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
	p.latency.delay, p.latency.hasDelay = time.Duration(m.logTerm-1), m.logTerm != 0
	p.latency.commonDelay = time.Duration(m.from)
	l.session.transport.queueMessage(p, 0, &raftpb.Message{Type: messageProbeReply.Enum(), Term: &m.term, Index: &m.index}, replicaReport{})
}

func (l *latencyMonitor) recordProbeReply(p *peer, m *receivedMessage) {
	if now := time.Now(); m.term == l.session.bootID {
		sendTime := l.probeEpoch.Add(time.Duration(m.index))
		p.latency.roundTrips.addSample(now.Sub(sendTime), now)
		if sendTime.After(p.latency.answeredTime) {
			p.latency.answeredTime = sendTime
		}
	}
}

// computeQuorumDelay returns the highest delay within the nearest quorum.
func (r *Replica) computeQuorumDelay(getDelay func(*peer) time.Duration) time.Duration {
	roundTrips := make([]time.Duration, 0, 8)
	for _, m := range r.config.Members {
		switch {
		case m.IsLearner:
		case m.ReplicaID == r.id:
			roundTrips = append(roundTrips, 0)
		default:
			roundTrips = append(roundTrips, getDelay(r.remotes[m.ReplicaID].peer))
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}
