package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
)

// No request waits for a snapshot, or for an append of committed entries. At the speed of the link they would fill its
// queue for seconds, so a busy node paces them (journal/decisions/transport.md).

const (
	catchUpPollInterval = 5 * time.Millisecond
	// A snapshot retains the WAL of both nodes, and a lagging replica that of its own. The writes of all other groups
	// accumulate behind it, so from maxPacedDiskUsage of either budget the transfer is not paced.
	maxPacedDiskUsage = 0.65
)

// catchUpQueue holds the appends of all groups that wait for overload.ClassCatchUp. It is guarded by the loopLock.
type catchUpQueue struct {
	session *session
	// followers have pacedAppends, and take turns.
	followers []laggingFollower
}

type laggingFollower struct {
	leader *Replica
	remote *remoteReplica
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
func (q *catchUpQueue) tryReserveBytes(r *Replica, remote *remoteReplica, byteCount int) bool {
	return max(q.session.retention.diskUsage, remote.peer.diskUsage) >= maxPacedDiskUsage || r.areRequestsWaitingFor(remote) ||
		q.session.config.Controller.GetFlow(overload.ClassCatchUp).TryAcquireBytes(byteCount)
}

// waitForBytes is tryReserveBytes for a goroutine without the loopLock. It also returns when the session ends.
func (q *catchUpQueue) waitForBytes(r *Replica, remote *remoteReplica, byteCount int) {
	for isReserved := false; ; {
		q.session.runLocked(func() { isReserved = q.tryReserveBytes(r, remote, byteCount) })
		if isReserved || !clock.SleepFor(q.session.ctx, catchUpPollInterval) {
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
func (q *catchUpQueue) holdAppend(r *Replica, remote *remoteReplica, m *raftpb.Message) bool {
	held := remote.pacedAppends
	switch {
	case len(m.Entries) == 0:
		return len(held) > 0
	case len(held) == 0 && getLastAppendedIndex(m) > r.commitIndex && !remote.lacksWALSpace():
		return false
	case len(held) == 0:
		q.followers = append(q.followers, laggingFollower{r, remote})
	case m.GetIndex() != getLastAppendedIndex(held[len(held)-1]):
		held = nil // The library has started again from another index.
	}
	remote.pacedAppends = append(held, m)
	return true
}

func getLastAppendedIndex(m *raftpb.Message) uint64 { return m.GetIndex() + uint64(len(m.Entries)) }

// sendAppends runs in each iteration.
func (q *catchUpQueue) sendAppends() {
	for index := 0; index < len(q.followers); {
		follower := q.followers[index]
		r, remote := follower.leader, follower.remote
		m, isLeading := remote.pacedAppends[0], r.isActive && r.leaderID == r.id
		if isLeading && (remote.lacksWALSpace() && !r.areRequestsWaitingFor(remote) || !q.tryReserveBytes(r, remote, sumEntryBytes(m))) {
			index++
			continue
		}
		if isLeading {
			r.sendAppend(remote, m)
		}
		q.followers = slices.Delete(q.followers, index, index+1)
		if remote.pacedAppends = slices.Delete(remote.pacedAppends, 0, 1); len(remote.pacedAppends) > 0 {
			q.followers = append(q.followers, follower)
		}
	}
}
