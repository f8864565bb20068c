package multiraft

import (
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
)

// Two limits keep catch-up behind requests. The rate of overload.ClassCatchUp spreads it evenly. A window of unacknowledged
// bytes per peer bounds the queue that it adds to a link, and lowers the rate as soon as the link or the peer becomes slow.

const (
	// pacedWindowBytes queue for 4 ms at 1 Gbit/s, and carry 50 MB/s if an acknowledgment takes 10 ms.
	pacedWindowBytes    = 512 << 10
	catchUpPollInterval = 5 * time.Millisecond
	// A snapshot retains the WAL of both nodes, and a lagging replica that of its own. The writes of all other groups
	// accumulate behind it, so from maxPacedDiskUsage of either budget the transfer has no rate limit.
	maxPacedDiskUsage = 0.65
)

// pacing names the limits of a transfer.
type pacing uint8

const (
	// pacingNone uses the whole link, because requests wait for the transfer or the node has few. Only its catchUpWindow limits it.
	pacingNone pacing = iota
	// pacingWindow also has the limit of getPacedWindowBytes.
	pacingWindow
	// pacingWindowAndRate also has that of overload.ClassCatchUp.
	pacingWindowAndRate
)

func (q *catchUpQueue) getFlow() *overload.Flow {
	return q.session.config.Controller.GetFlow(overload.ClassCatchUp)
}

func (q *catchUpQueue) getPacing(r *Replica, remote *remoteReplica) pacing {
	switch {
	case !q.getFlow().IsPaced() || r.areRequestsWaitingFor(remote):
		return pacingNone
	case max(q.session.retention.diskUsage, remote.peer.diskUsage) >= maxPacedDiskUsage:
		return pacingWindow
	default:
		return pacingWindowAndRate
	}
}

// addWriteCredit follows each new entry of r. A follower without a lag would get that entry, so its bytes do not count toward the
// rate. The lag therefore decreases at the rate of overload.ClassCatchUp, whatever the rate of writes.
func (q *catchUpQueue) addWriteCredit(r *Replica, byteCount int) {
	for _, f := range q.followers {
		if f.leader == r && !f.isAwaitingSnapshot() && q.session.isRecent(f.remote.lastHeardTick) {
			q.creditBytes = min(q.creditBytes+byteCount, max(q.creditBytes, r.getPacedWindowBytes()+byteCount))
		}
	}
}

// getPacedWindowBytes is at least what the group commits during the round trip to a follower that can keep up with it.
func (r *Replica) getPacedWindowBytes() int {
	if r.isBulkLoading {
		return max(pacedWindowBytes, r.sumRecentCommittedBytes())
	}
	return pacedWindowBytes
}

// tryReserveBytes reports whether r may send byteCount to remote now.
func (q *catchUpQueue) tryReserveBytes(r *Replica, remote *remoteReplica, pacing pacing, byteCount int) bool {
	window := &remote.peer.catchUpWindow
	limitBytes := window.getLimitBytes()
	if pacing != pacingNone {
		limitBytes = min(limitBytes, r.getPacedWindowBytes())
	}
	// Requests do not wait for the transfers of other groups.
	isExempt := pacing == pacingNone && !window.hasTransferTo(remote) && r.areRequestsWaitingFor(remote)
	switch {
	case window.inflightBytes >= limitBytes && !isExempt:
		return false
	case pacing != pacingWindowAndRate:
	case q.creditBytes >= byteCount:
		q.creditBytes -= byteCount
	default:
		return q.getFlow().TryAcquireBytes(byteCount)
	}
	q.getFlow().CountBytes(byteCount)
	return true
}

// sendChunk calls send once r may send byteCount to remote. It acquires the loopLock.
func (q *catchUpQueue) sendChunk(r *Replica, remote *remoteReplica, byteCount int, send func() error) error {
	s, chunk := q.session, &transfer{remote: remote, byteCount: byteCount}
	var window *catchUpWindow
	tryStartTransfer := func() {
		if q.tryReserveBytes(r, remote, q.getPacing(r, remote), byteCount) {
			window = &remote.peer.catchUpWindow
			window.startTransfer(chunk)
		}
	}
	for s.runLocked(tryStartTransfer); window == nil; s.runLocked(tryStartTransfer) {
		if !clock.SleepFor(s.ctx, catchUpPollInterval) {
			return errHostClosed
		}
	}
	err := send()
	s.runLocked(func() { window.finishTransfer(chunk, err == nil) })
	return err
}
