package multiraft

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// The calls of this file need no quorum, and a healthy cluster makes none of them.

func (h *Host) registerRollbackHandlers() {
	h.handleInSession(methodRollbackNotice, (*session).handleRollbackNotice)
	h.handleInSession(methodAnnounceHistory, (*session).handleHistoryAnnouncement)
	h.handleInSession(methodResumeWithoutRecords, (*session).handleResumeRequest)
	h.handleInSession(methodDiskContent, (*session).handleDiskContentRequest)
}

// historySeparator follows the name in a notice. A release without histories logs the whole text as the name.
const historySeparator = " history="

// startRollbackNotices suspends the deletions of all log nodes, because the operator may return to other disks, whose
// state references the objects that any shard has replaced since. It starts a task that calls the seeds and all known
// nodes on temporary connections, for at most discoveryInterval. The caller holds the loopLock.
func (s *session) startRollbackNotices(ctx context.Context) (sent chan struct{}) {
	h, addresses := s.host, s.listKnownAddresses()
	sent, notice := make(chan struct{}), []byte(h.config.Node.Name)
	if history := s.guard.Load().history; history > 0 {
		notice = fmt.Append(notice, historySeparator, history)
	}
	s.startTask(func() error {
		defer close(sent)
		client := rpc.NewClient(h.config.Network, rpc.ClientOptions{})
		defer client.Close()
		callAddresses[struct{}](ctx, client, addresses, methodRollbackNotice, notice)
		return nil
	})
	return sent
}

// listKnownAddresses returns the seeds and all known nodes, with duplicates. The caller holds the loopLock.
func (s *session) listKnownAddresses() []string {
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
	return addresses
}

func (s *session) handleRollbackNotice(notice []byte) ([]byte, error) {
	senderName, suffix, _ := strings.Cut(string(notice), historySeparator)
	history, _ := strconv.ParseUint(suffix, 10, 64) // No suffix means history 0.
	s.runLocked(func() {
		// The sender repeats a notice of an earlier history if its loss remains.
		if history >= uint64(s.guard.Load().history) && s.getDetector().ObserveNotice(time.Now()) {
			s.logger.Warn("suspending deletions of objects, because a log node reports a rollback",
				"reporting_node", senderName)
		}
	})
	return nil, nil
}

// AnnounceHistory tells the node at address a result of rollback.StartHistory. History 0 has no effect.
// Release 52382ff answers rpc.ErrNoHandler.
func AnnounceHistory(
	ctx context.Context, client *rpc.Client, address string, history statemachine.HistoryNumber,
) error {
	_, err := client.Call(ctx, address, methodAnnounceHistory, wire.Marshal(history))
	return err
}

func (s *session) handleHistoryAnnouncement(body []byte) ([]byte, error) {
	var history statemachine.HistoryNumber
	if err := wire.Unmarshal(body, &history); err != nil {
		return nil, err
	}
	s.runLocked(func() {
		if s.isRunning.Load() { // Otherwise its first listing finds the history.
			s.adoptHistory(history)
		}
	})
	return nil, context.Cause(s.ctx)
}

// ResumeWithoutRecords overrides the start gate of the node at address, until that restarts. It has no effect, and
// returns false, unless a replica of the node reports WaitForStore.
func ResumeWithoutRecords(ctx context.Context, client *rpc.Client, address string) (isResumed bool, _ error) {
	body, err := client.Call(ctx, address, methodResumeWithoutRecords)
	if err == nil {
		err = wire.Unmarshal(body, &isResumed)
	}
	return isResumed, err
}

func (s *session) handleResumeRequest([]byte) ([]byte, error) {
	isWaiting := slices.ContainsFunc(*s.host.waitingReplicas.Load(), func(w WaitingReplica) bool {
		return w.Reason == WaitForStore
	})
	if isWaiting {
		s.logger.Warn("resuming without the commit records; lost writes go undetected until the object store returns")
		s.runLocked(func() { s.getDetector().ObserveOverride() })
	}
	return wire.Marshal(isWaiting), context.Cause(s.ctx)
}
