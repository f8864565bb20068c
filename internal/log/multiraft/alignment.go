package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Busy nodes that follow each other align their batches, so that one sync covers the entries of all of them. They number
// their paced batches with a common epoch. A node that hears of a new epoch starts its own batch at once, and delays its
// sync until the other nodes of the previous epoch have sent theirs. All of this affects only latency.

// aligner is guarded by the loopLock.
type aligner struct {
	// epoch is the highest that this node has started or received.
	epoch uint64
	// hasNewEpoch is set from the receipt of a new epoch until startRequests.
	hasNewEpoch bool
	// arrivedPeers have sent their batch of epoch. awaitedPeers have sent only that of the previous one.
	arrivedPeers, awaitedPeers []*peer
	// syncDeadline ends the wait for awaitedPeers.
	syncDeadline time.Time
}

// startEpoch gives the peers half of batchDuration to arrive. One that missed the previous deadline is not awaited.
func (a *aligner) startEpoch(epoch uint64, batchDuration time.Duration) {
	if len(a.awaitedPeers) > 0 {
		a.arrivedPeers = a.arrivedPeers[:0] // The previous epoch's sync is overdue.
	}
	a.epoch, a.syncDeadline = epoch, time.Now().Add(batchDuration/2)
	a.arrivedPeers, a.awaitedPeers = a.awaitedPeers[:0], a.arrivedPeers
}

// receiveEpoch handles a messageEpoch.
func (a *aligner) receiveEpoch(p *peer, epoch uint64, batchDuration time.Duration) {
	if epoch > a.epoch {
		a.startEpoch(epoch, batchDuration)
		a.hasNewEpoch = true
	}
	if epoch == a.epoch && time.Now().Before(a.syncDeadline) {
		a.arrivedPeers = append(a.arrivedPeers, p)
		a.awaitedPeers = slices.DeleteFunc(a.awaitedPeers, func(awaited *peer) bool { return awaited == p })
	}
}

// announceBatch tells the receivers of this node's paced batch its epoch.
func (a *aligner) announceBatch(t *transport, batchDuration time.Duration) {
	if !a.hasNewEpoch {
		a.startEpoch(a.epoch+1, batchDuration)
	}
	message := raftpb.Message{Type: messageEpoch.Enum(), Index: &a.epoch, Commit: new(uint64(batchDuration))}
	for _, p := range t.outputPeers {
		p.frame.appendMessage(0, &message, replicaReport{})
	}
}

// isSyncDue reports whether no further batch is awaited.
func (a *aligner) isSyncDue() bool {
	if len(a.awaitedPeers) > 0 && !time.Now().Before(a.syncDeadline) {
		a.awaitedPeers = a.awaitedPeers[:0]
	}
	return len(a.awaitedPeers) == 0
}
