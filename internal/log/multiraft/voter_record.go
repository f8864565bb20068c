package multiraft

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// recordRequestDelay is the wait for the node's own upload before it asks the other members, and between two requests.
const recordRequestDelay = time.Second

// recordRequest is the body of methodRecordEntry.
type recordRequest struct {
	Group   statemachine.ShardID
	Entry   logPosition
	History statemachine.HistoryNumber
}

// WaitUntilRecordedByAnyMember is WaitUntilRecorded that also succeeds if only another member reaches the object store.
func (r *Replica) WaitUntilRecordedByAnyMember(entry logPosition) bool {
	s, guard := r.session, r.session.guard.Load()
	ctx, cancel := context.WithTimeout(guard.ctx, statemachine.RequestTimeout)
	defer cancel()
	var isRecorded atomic.Bool
	var calls sync.WaitGroup
	finishWait := func() {
		isRecorded.Store(true)
		cancel()
	}
	calls.Go(func() {
		if r.recordSyncedEntry(ctx, guard, entry) {
			finishWait()
		}
	})
	request := wire.Marshal(recordRequest{Group: r.group, Entry: entry, History: guard.history})
	for clock.SleepFor(ctx, recordRequestDelay) {
		for _, target := range s.listLiveTargets(r) {
			calls.Go(func() {
				if _, err := s.host.client.Call(ctx, target, methodRecordEntry, request); err == nil {
					finishWait()
				}
			})
		}
	}
	calls.Wait()
	return isRecorded.Load()
}

// handleRecordRequest records the replica's last applied entry, if that is at least the requested one.
func (s *session) handleRecordRequest(body []byte) ([]byte, error) {
	var request recordRequest
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	guard := s.guard.Load()
	ctx, cancel := context.WithTimeout(guard.ctx, statemachine.RequestTimeout)
	defer cancel()
	var replica *Replica
	var receipt rollback.Receipt
	s.runLocked(func() {
		replica = s.replicas[request.Group]
		if replica != nil && guard.history == request.History && !replica.hasSkippedEntry(request.Entry) {
			receipt = replica.captureReceipt()
		}
	})
	if receipt.Term == 0 || receipt.GetEntry().CompareTo(request.Entry) < 0 || !replica.recordSyncedEntry(ctx, guard, receipt.GetEntry()) {
		return nil, errcode.Errorf(errcode.Unavailable,
			"node=%s has no commit record of group=%d entry=%+v", s.config.Node.Name, request.Group, request.Entry)
	}
	return nil, nil
}
