package multiraft

import "github.com/nerola/logvec/internal/log/raftgroup"

// A replica that applies nothing releases nothing, and its oldest entry retains all later files of the shared WAL. That is a
// replica that was removed, has no leader, needs a snapshot or is on a full disk. Under disk pressure it gives up the entries that
// its group has released, and the others are copied to the end of the WAL (relocation.go). Its term, vote and last position never change.

const (
	// releasePollDiskUsage is the share of the budget from which a follower that retains old files asks what its group has released.
	releasePollDiskUsage = 0.6
	// maxLaggingRetainedBytes bounds the entries that are copied for a replica that has a leader.
	maxLaggingRetainedBytes = 128 << 20
)

type releasePoint = raftgroup.ReleasePoint

func (s *replicaState) getReleasePoint() releasePoint {
	return releasePoint{RetainedIndex: s.RetainedIndex, AppliedIndex: max(s.AppliedIndex, s.CompleteIndex)}
}

func (r *Replica) recordReleasePoint(point releasePoint) {
	if point.RetainedIndex > r.groupRelease.RetainedIndex {
		r.groupRelease = point
	}
}

func (r *Replica) retainsOldFiles() bool { return r.reclaimIndex > r.checkpoint.RetainedIndex }

func (r *Replica) needsReleasePoint() bool {
	return r.leaderID != r.id && r.retainsOldFiles() && r.session.retention.diskUsage >= releasePollDiskUsage
}

// adoptReleasePoint raises the retained index of state toward that of the group. A diverged replica has other entries than its group.
func (r *Replica) adoptReleasePoint(state replicaState) replicaState {
	index := min(r.groupRelease.RetainedIndex, state.AppliedIndex+1)
	if index > state.RetainedIndex && r.retainsOldFiles() && !r.restart.checker.IsDiverged() {
		state.RetainedIndex, state.CompleteIndex = index, max(state.CompleteIndex, r.groupRelease.AppliedIndex)
	}
	return state
}

func (r *Replica) isStalled() bool {
	return !r.hasLiveLeader() || r.groupRelease.RetainedIndex > r.appliedIndex
}
