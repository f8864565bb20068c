package multiraft

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
)

// After a rollback the operator may return to other disks, whose state references the objects that any shard has replaced since.
// A node that reports a rollback therefore suspends the deletions of all log nodes. A healthy cluster sends no notice.

// rollbackNoticeTicks is how long a notice lasts. It covers a restart of the sender.
const rollbackNoticeTicks = int64(10 * time.Minute / tickInterval)

func (h *Host) isRollbackReported() bool {
	return slices.ContainsFunc(*h.waitingReplicas.Load(), func(w WaitingReplica) bool { return w.Reason == WaitForLostEntries })
}

// startRollbackNotices starts a task that calls the seeds and all known nodes on temporary connections, for at most
// discoveryInterval. Earlier releases ignore the notice. The caller holds the loopLock.
func (s *session) startRollbackNotices(ctx context.Context) (sent chan struct{}) {
	h, addresses := s.host, slices.Clone(s.config.Seeds)
	for _, p := range s.transport.peers {
		addresses = append(addresses, p.Address)
	}
	h.desiredMutex.Lock()
	for _, nodes := range h.desiredNodes {
		for _, node := range nodes {
			addresses = append(addresses, node.Address)
		}
	}
	h.desiredMutex.Unlock()
	sent = make(chan struct{})
	s.startTask(func() error {
		defer close(sent)
		client := rpc.NewClient(h.config.Network, rpc.ClientOptions{})
		defer client.Close()
		callAddresses[struct{}](ctx, client, addresses, methodRollbackNotice, []byte(h.config.Node.Name))
		return nil
	})
	return sent
}

func (s *session) handleRollbackNotice(senderName []byte) ([]byte, error) {
	s.runLocked(func() {
		if s.tickCount >= s.recorder.noticeEndTick {
			s.logger.Warn("suspending deletions of objects, because a log node reports a rollback", "reporting_node", string(senderName))
		}
		s.recorder.noticeEndTick = s.tickCount + rollbackNoticeTicks
	})
	return nil, nil
}

// mayHaveRollback computes statemachine.LogStatus.HasRollback.
func (s *session) mayHaveRollback() bool {
	for _, r := range s.replicas {
		if r.hasUnreadMajority() || r.restart.isUnconfirmed && r.lacksHolderOfRecordedEntry() {
			return true
		}
	}
	return s.recorder.recordedEntries == nil || s.tickCount < s.recorder.noticeEndTick || s.host.isRollbackReported()
}

// lacksHolderOfRecordedEntry reports whether only a member that has not answered the current round can have the recorded entry.
func (r *Replica) lacksHolderOfRecordedEntry() bool {
	return r.restart.round == nil || !r.reachesRecordedEntry(r.restart.round.answers)
}
