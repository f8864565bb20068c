package multiraft

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

// A process may write to the bucket only some seconds after its start. While that holds for every live voter of a group,
// no periodic upload covers its entries, so results wait for the leader's first one (journal/bugs/a24-writes-after-a-start.md).

// updateRecordingVoter runs at each tick. It counts a live node instead of its replica, so that an election causes no wait.
func (r *Replica) updateRecordingVoter() {
	if r.session.guard.Load().recorder.IsRecording() {
		return
	}
	r.hasRecordingVoter.Store(slices.ContainsFunc(r.config.Members, func(m member) bool {
		remote := r.remotes[m.ReplicaID]
		return m.ReplicaID != r.id && !m.IsLearner && remote.peer.isRecording && r.session.isRecent(remote.peer.lastHeardTick)
	}))
}

// NeedsFirstRecord reports whether a result must wait for WaitForFirstRecord. It is false in an outage of the object store.
func (r *Replica) NeedsFirstRecord() bool {
	_, isPending := r.session.guard.Load().recorder.GetFirstUploadDeadline()
	return isPending && !r.hasRecordingVoter.Load()
}

// WaitForFirstRecord is WaitUntilRecorded that also returns true once the first upload is overdue.
func (r *Replica) WaitForFirstRecord(entry raftgroup.Position) bool {
	guard := r.session.guard.Load()
	if deadline, isPending := guard.recorder.GetFirstUploadDeadline(); isPending {
		ctx, cancel := context.WithDeadline(guard.ctx, deadline)
		defer cancel()
		r.recordSyncedEntry(ctx, guard, entry)
	}
	return guard.ctx.Err() == nil
}
