package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A frame or an fsync costs far more CPU than the entries in it (journal/raft-batching.md). So a node has
// one batch of proposals and one batch of read rounds in flight, across all groups, and the next batch
// takes whatever queued meanwhile. A request on an idle node never waits.

// batchTimeout bounds what a slow group or follower adds to the latency of other requests.
const batchTimeout = 2 * time.Millisecond

// batchGate admits the requests of one loop iteration, and then closes until one of them completes.
type batchGate struct {
	closeTime time.Time // zero while open
	isUsed    bool      // in the current iteration
	isBlocked bool      // a request waits for the gate
}

func (s *session) tryEnterGate(g *batchGate) bool {
	isOpen := g.closeTime.IsZero() && !s.pacer.isHolding.Load()
	g.isUsed, g.isBlocked = g.isUsed || isOpen, g.isBlocked || !isOpen
	return isOpen
}

// open follows the first completion of a batch, so that a group without a quorum does not delay the others.
func (g *batchGate) open() { g.closeTime, g.isUsed = time.Time{}, false }

// releaseBlocked reports whether requests that were blocked may now enter.
func (g *batchGate) releaseBlocked(isHolding bool) (isReleased bool) {
	isReleased = g.isBlocked && g.closeTime.IsZero() && !isHolding
	g.isBlocked = g.isBlocked && !isReleased
	return isReleased
}

// releaseBlockedReplicas makes the replicas dirty that wait for an open gate. It precedes closeUsedGates,
// so that they join the batch of the replicas that arrived after them.
func (s *session) releaseBlockedReplicas() (isAnyReleased bool) {
	isHolding := s.pacer.isHolding.Load()
	areReadsReleased, areProposalsReleased := s.readGate.releaseBlocked(isHolding), s.proposalGate.releaseBlocked(isHolding)
	if !areReadsReleased && !areProposalsReleased {
		return false
	}
	for _, r := range *s.host.replicas.Load() {
		if (areReadsReleased && r.reads.hasWaiting.Load()) || (areProposalsReleased && r.hasProposal.Load()) {
			r.markDirty()
		}
	}
	return true
}

// closeUsedGates ends the batch of an iteration.
func (s *session) closeUsedGates(now time.Time) {
	if s.readGate.isUsed || s.proposalGate.isUsed {
		s.pacer.recordBatch(now)
	}
	for _, gate := range [...]*batchGate{&s.readGate, &s.proposalGate} {
		if gate.isUsed {
			gate.closeTime, gate.isUsed = now, false
		}
	}
}

// scheduleBatchTimer ends an iteration. A holding node wakes only once per batch, and checks its timeouts then.
func (s *session) scheduleBatchTimer(now time.Time) {
	wakeTime := s.hedgeTime
	for _, gate := range [...]*batchGate{&s.readGate, &s.proposalGate} {
		if gate.isBlocked {
			wakeTime = getEarlierTime(wakeTime, gate.closeTime.Add(batchTimeout))
		}
	}
	isHolding := s.pacer.isHolding.Load()
	if isHolding {
		wakeTime = s.pacer.holdEndTime
	} else {
		// A timer that fires earlier is left alone, because moving it would wake another thread per request.
		wakeTime = getEarlierTime(wakeTime, s.batchTimerTime)
	}
	if !wakeTime.Equal(s.batchTimerTime) {
		s.batchTimerTime = wakeTime
		s.batchTimer.Reset(wakeTime.Sub(now))
	}
}

// getEarlierTime treats the zero time as never.
func getEarlierTime(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

// handleBatchTimer ends the pacer's hold, opens the gates whose batch is late, and hedges late read rounds.
func (s *session) handleBatchTimer() {
	now := time.Now()
	s.batchTimerTime, s.hedgeTime = time.Time{}, time.Time{}
	if !now.Before(s.pacer.holdEndTime) {
		s.pacer.isHolding.Store(false)
		s.hasAppendedRecords = s.hasAppendedRecords || s.hasLeaderRecords
	}
	for _, gate := range [...]*batchGate{&s.readGate, &s.proposalGate} {
		if now.Sub(gate.closeTime) >= batchTimeout {
			gate.open()
		}
	}
	for _, r := range *s.host.replicas.Load() {
		if hedgeTime := r.getHedgeTime(); now.Before(hedgeTime) {
			s.hedgeTime = getEarlierTime(s.hedgeTime, hedgeTime)
		} else if !hedgeTime.IsZero() {
			r.sendHeldHeartbeats(now)
		}
	}
}

// getHedgeTime returns when the oldest unconfirmed read round is late, or zero if no heartbeat is held for it.
func (r *Replica) getHedgeTime() time.Time {
	q := &r.reads
	if !r.hasHeldHeartbeats || q.confirmedCount == len(q.issued) {
		return time.Time{}
	}
	timeout := batchTimeout
	if roundTrip := r.quorumRoundTrip; roundTrip != unknownLatency {
		timeout += 2 * roundTrip
	}
	return q.issued[q.confirmedCount].issueTime.Add(timeout)
}

// holdReadHeartbeat keeps m back if a quorum of other voters has answered late less recently than its
// receiver. Which replicas are asked affects only latency: the library still counts a quorum of answers.
func (r *Replica) holdReadHeartbeat(m *raftpb.Message, receiver *remoteReplica) bool {
	voterCount, preferredCount, isVoter := 0, 0, false
	for _, other := range r.config.Members {
		if other.IsLearner {
			continue
		}
		voterCount++
		if other.ReplicaID == m.GetTo() {
			isVoter = true
		} else if other.ReplicaID != r.id && r.remotes[other.ReplicaID].peer.isPreferredForReads(receiver.peer) {
			preferredCount++
		}
	}
	if isVoter && preferredCount < voterCount/2 {
		return false
	}
	receiver.heldHeartbeat, r.hasHeldHeartbeats = m, true
	r.session.hedgeTime = getEarlierTime(r.session.hedgeTime, r.getHedgeTime())
	return true
}

// isPreferredForReads orders peers equally for all groups, so that their rounds share frames.
func (p *peer) isPreferredForReads(other *peer) bool {
	if order := p.lastLateReadTime.Compare(other.lastLateReadTime); order != 0 {
		return order < 0
	}
	return p.name < other.name
}

func (r *Replica) sendHeldHeartbeats(now time.Time) {
	r.hasHeldHeartbeats = false
	for _, remote := range r.remotes {
		if remote.heldHeartbeat != nil {
			r.queueToRemote(remote, remote.heldHeartbeat)
			remote.heldHeartbeat = nil
		} else if remote.isHeartbeatUnanswered {
			remote.peer.lastLateReadTime = now
		}
	}
}
