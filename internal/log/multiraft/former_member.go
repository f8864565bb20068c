package multiraft

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A group can move between an unchecked restart and the read of the commit records. Its new members have read those
// earlier, so a former member forwards the recorded entries as the receipts of a poll. A receipt stops only a replica
// that has skipped its entry, as the records would at that replica's next start.

// forwardingDuration is how long a former member repeats its polls after a listing. It covers a restart of the receivers.
const forwardingDuration = 10 * time.Minute

// scheduleForwarding takes the restarts that a listing has checked. The caller holds the loopLock.
func (g *rollbackGuard) scheduleForwarding(checked uncheckedRestarts) {
	if len(checked) == 0 {
		return
	}
	if g.forwardedRestarts == nil {
		g.forwardedRestarts = uncheckedRestarts{}
		g.session.startTask(g.runForwarding)
	}
	for group, restarts := range checked {
		if len(restarts) >= len(g.forwardedRestarts[group]) { // A partial listing may have completed some restarts.
			g.forwardedRestarts[group] = restarts
		}
	}
	g.forwardingDeadline = time.Now().Add(forwardingDuration)
}

// runForwarding polls all known nodes, because a former member need not know the current ones.
func (g *rollbackGuard) runForwarding() error {
	client := rpc.NewClient(g.session.config.Network, rpc.ClientOptions{})
	defer client.Close()
	for isExpired := false; !isExpired && clock.SleepFor(g.ctx, discoveryInterval); {
		request := pollRequest{History: g.history}
		var addresses []string
		g.runLocked(func() {
			if isExpired = time.Now().After(g.forwardingDeadline); isExpired {
				g.forwardedRestarts = nil
			} else if request.Receipts = g.collectForwardedReceipts(); len(request.Receipts) > 0 {
				addresses = g.session.listKnownAddresses()
			}
		})
		for _, reply := range callAddresses[pollReply](g.ctx, client, addresses, methodPoll, wire.Marshal(request)) {
			g.ObserveHistory(reply.History)
		}
	}
	return nil
}

// collectForwardedReceipts omits the groups with a local replica, which checks the entries itself. The caller holds the loopLock.
func (g *rollbackGuard) collectForwardedReceipts() map[statemachine.ShardID][]rollback.Receipt {
	receipts := map[statemachine.ShardID][]rollback.Receipt{}
	for group, restarts := range g.forwardedRestarts {
		if r := g.session.replicas[group]; r != nil && !r.isRemoved {
			continue
		}
		for _, unchecked := range restarts {
			for _, entry := range unchecked.SelectPossiblyLostEntries(g.detector.GetRecordedEntries(group)) {
				receipt := rollback.Receipt{Term: entry.Term, Index: entry.Index, RecordID: g.recorder.GetRecordID()}
				if !slices.Contains(receipts[group], receipt) {
					receipts[group] = append(receipts[group], receipt)
				}
			}
		}
	}
	return receipts
}
