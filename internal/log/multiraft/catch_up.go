package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/platform/clock"
)

// No request waits for a snapshot, or for an append of committed entries. At the speed of the link they would fill its
// queue for seconds, so a busy node paces them (journal/decisions/transport.md).

const (
	// They get minCatchUpRate bytes per second plus catchUpShare of what the node proposes. A lagging follower also gets
	// its own group's rate, so that it always gains on the leader.
	minCatchUpRate = 8 << 20
	catchUpShare   = 0.5
	// maxCatchUpBurstBytes takes 5 ms at 50 MB/s.
	maxCatchUpBurstBytes = 256 << 10
	catchUpPollInterval  = 5 * time.Millisecond
	// A snapshot retains the WAL of both nodes, and a lagging replica that of its own. The writes of all other groups
	// accumulate behind it, so from maxPacedDiskUsage of either budget the transfer is not paced.
	maxPacedDiskUsage = 0.65
)

// catchUpPacer is a token bucket for all groups. It is guarded by the loopLock.
type catchUpPacer struct {
	session *session
	// availableBytes is negative after a message that exceeded it.
	availableBytes float64
	refillTime     time.Time
	// followers have pacedAppends, and take turns.
	followers []laggingFollower
}

type laggingFollower struct {
	leader *Replica
	remote *remoteReplica
}

func (p *catchUpPacer) recordProposal(r *Replica, byteCount int) {
	p.availableBytes += catchUpShare * float64(byteCount)
	for _, follower := range p.followers {
		if follower.leader == r {
			p.availableBytes += float64(byteCount)
		}
	}
}

// areRequestsWaitingFor reports whether remote is the successor in a handover, or a voter without which the group has no
// quorum. Late commits alone do not show that: on a saturated link, unpaced transfers would make them later still.
func (r *Replica) areRequestsWaitingFor(remote *remoteReplica) bool {
	isVoter := slices.ContainsFunc(r.config.Members, func(m member) bool { return !m.IsLearner && r.remotes[m.ReplicaID] == remote })
	isCurrent := func(other *remoteReplica) bool {
		return r.session.isRecent(other.lastHeardTick) && r.session.tickCount-other.peer.lastRefusalTick > heartbeatTicks &&
			len(other.pacedAppends) == 0 && !other.isReceivingSnapshot
	}
	return isVoter && !r.hasQuorum(isCurrent) || r.remotes[r.policy.GetAwaitedSuccessor(r.session.tickCount)] == remote
}

// tryReserveBytes reports whether r may send byteCount to remote now.
func (p *catchUpPacer) tryReserveBytes(r *Replica, remote *remoteReplica, byteCount int) bool {
	if !p.session.batcher.isBusy() || max(p.session.retention.diskUsage, remote.peer.diskUsage) >= maxPacedDiskUsage || r.areRequestsWaitingFor(remote) {
		return true
	}
	now := time.Now()
	p.availableBytes, p.refillTime = min(p.availableBytes+minCatchUpRate*now.Sub(p.refillTime).Seconds(), maxCatchUpBurstBytes), now
	if p.availableBytes < 0 {
		return false
	}
	p.availableBytes -= float64(byteCount)
	return true
}

// waitForBytes is tryReserveBytes for a goroutine without the loopLock. It also returns when the session ends.
func (p *catchUpPacer) waitForBytes(r *Replica, remote *remoteReplica, byteCount int) {
	for isReserved := false; ; {
		p.session.runLocked(func() { isReserved = p.tryReserveBytes(r, remote, byteCount) })
		if isReserved || !clock.SleepFor(p.session.ctx, catchUpPollInterval) {
			return
		}
	}
}

// lacksWALSpace reports whether the replica's node has used its WAL budget, and only entries of other groups can release it.
func (r *remoteReplica) lacksWALSpace() bool {
	return r.peer.diskUsage >= 1 && r.report.reclaimIndex == 0
}

// holdAppend reports whether it has taken m, because m has only committed entries, must follow such an append, or would
// exceed the follower's WAL budget. The library's limit on the bytes in flight bounds the held ones.
func (p *catchUpPacer) holdAppend(r *Replica, remote *remoteReplica, m *raftpb.Message) bool {
	held := remote.pacedAppends
	switch {
	case len(m.Entries) == 0:
		return len(held) > 0
	case len(held) == 0 && getLastAppendedIndex(m) > r.commitIndex && !remote.lacksWALSpace():
		return false
	case len(held) == 0:
		p.followers = append(p.followers, laggingFollower{r, remote})
	case m.GetIndex() != getLastAppendedIndex(held[len(held)-1]):
		held = nil // The library has started again from another index.
	}
	remote.pacedAppends = append(held, m)
	return true
}

func getLastAppendedIndex(m *raftpb.Message) uint64 { return m.GetIndex() + uint64(len(m.Entries)) }

// sendAppends runs in each iteration.
func (p *catchUpPacer) sendAppends() {
	for index := 0; index < len(p.followers); {
		follower := p.followers[index]
		r, remote := follower.leader, follower.remote
		m, isLeading := remote.pacedAppends[0], r.isActive && r.leaderID == r.id
		if isLeading && (remote.lacksWALSpace() && !r.areRequestsWaitingFor(remote) || !p.tryReserveBytes(r, remote, sumEntryBytes(m))) {
			index++
			continue
		}
		if isLeading {
			r.sendAppend(remote, m)
		}
		p.followers = slices.Delete(p.followers, index, index+1)
		if remote.pacedAppends = slices.Delete(remote.pacedAppends, 0, 1); len(remote.pacedAppends) > 0 {
			p.followers = append(p.followers, follower)
		}
	}
}
