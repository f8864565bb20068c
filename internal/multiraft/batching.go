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
	isPaced   bool
	closeTime time.Time // zero while open
	isUsed    bool      // in the current pass over the dirty replicas
	isBlocked bool      // a request waits for the gate
}

func (g *batchGate) tryEnter() bool {
	isOpen := g.closeTime.IsZero()
	g.isUsed, g.isBlocked = g.isUsed || isOpen, g.isBlocked || !isOpen
	return isOpen
}

// recordCompletion opens the gate at the first completion, so that a group without a quorum does not delay the others.
// hasSuccessor reports a request that the Application held back until this completion.
func (g *batchGate) recordCompletion(hasSuccessor bool) {
	if !g.isPaced || !g.isBlocked && !hasSuccessor {
		g.open()
	}
}

func (g *batchGate) open() { g.closeTime, g.isUsed = time.Time{}, false }

// finishPass closes a gate that was used, and reports whether blocked requests may now enter.
func (g *batchGate) finishPass() (isReleased bool) {
	if g.isUsed {
		g.closeTime, g.isUsed = time.Now(), false
	}
	if isReleased = g.isBlocked && g.closeTime.IsZero(); isReleased {
		g.isBlocked = false
	}
	return isReleased
}

// updateGates follows each pass over the dirty replicas, and reports whether it made more replicas dirty.
func (s *session) updateGates() bool {
	if s.readGate.isBlocked || s.proposalGate.isBlocked {
		s.startBatchTimer()
	}
	areReadsReleased, areProposalsReleased := s.readGate.finishPass(), s.proposalGate.finishPass()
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

// startBatchTimer leaves a running timer alone, because moving it would wake another thread per request.
func (s *session) startBatchTimer() {
	if !s.isBatchTimerRunning {
		s.isBatchTimerRunning = true
		s.batchTimer.Reset(batchTimeout / 2)
	}
}

// handleBatchTimer opens the gates whose batch is late, and hedges late read rounds.
func (s *session) handleBatchTimer() {
	s.isBatchTimerRunning = false
	now := time.Now()
	for _, gate := range []*batchGate{&s.readGate, &s.proposalGate} {
		if now.Sub(gate.closeTime) >= batchTimeout {
			gate.open()
		}
	}
	for _, r := range *s.host.replicas.Load() {
		if q := &r.reads; r.hasHeldHeartbeats && q.confirmedCount < len(q.issued) {
			if now.Sub(q.issued[q.confirmedCount].issueTime) >= batchTimeout {
				r.sendHeldHeartbeats(now)
			} else {
				s.startBatchTimer()
			}
		}
	}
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
	r.session.startBatchTimer()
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
