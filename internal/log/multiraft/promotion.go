package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxLearnerStallTicks is how long a promotion waits for a learner whose lag no longer shrinks. Under steady writes,
	// such a learner would otherwise never restore the group's redundancy.
	maxLearnerStallTicks = int64(5 * time.Second / tickInterval)
	// A learner that commits will need gets maxNeededLearnerStallTicks instead, and must not have lagged for
	// minCurrentTicks. Groups that share its link take turns of several seconds, so its lag oscillates.
	maxNeededLearnerStallTicks = int64(30 * time.Second / tickInterval)
	minCurrentTicks            = int64(time.Second / tickInterval)
	// A decrease of the lag by at most 1/lagNoiseDivisor does not restart either timeout.
	lagNoiseDivisor = 16
)

// maxBacklogTicks limits the wait for suspensionLag, which is unreachable if the write rate has risen. A test lowers it.
var maxBacklogTicks = int64(5 * time.Minute / tickInterval)

// learnerProgress describes a learner since the leader of term first found isCaughtUp true.
type learnerProgress struct {
	term uint64
	// minLag is its lowest lag in entries, which it reached at minLagTick.
	minLag     uint64
	minLagTick int64
	// stableTick follows its last lag by minCurrentTicks.
	stableTick int64
	// suspensionTick is nonzero from a silence until isCaughtUp is true again and the lag has returned to suspensionLag,
	// its value at suspensionTick. That interval does not count toward a timeout.
	suspensionTick int64
	suspensionLag  uint64
}

// checkPromotion updates a learner's progress, and reports whether it may become a voter. It first receives the entries
// from the time of its snapshot, which isCaughtUp bounds only in number.
func (r *Replica) checkPromotion(id uint64) bool {
	learner, progress, tick := &r.remotes[id].learnerProgress, r.getProgress(id), r.session.tickCount
	lag := r.commitIndex - min(progress.Match, r.commitIndex)
	hasBacklog := learner.term == r.term && lag > learner.suspensionLag && !r.hasRecentEntries(id) && tick-learner.suspensionTick < maxBacklogTicks
	switch {
	case progress.State == tracker.StateSnapshot, learner.term != r.term && !r.isCaughtUp(id):
		*learner = learnerProgress{}
		return false
	case !r.session.isRecent(r.remotes[id].lastHeardTick), learner.suspensionTick != 0 && (hasBacklog || !r.isCaughtUp(id)):
		if learner.suspensionTick == 0 {
			learner.suspensionTick, learner.suspensionLag = tick, lag
		}
		return false
	case learner.term != r.term, lag < learner.minLag-learner.minLag/lagNoiseDivisor:
		learner.term, learner.minLag, learner.minLagTick, learner.suspensionTick = r.term, lag, tick, 0
	case learner.suspensionTick != 0:
		learner.minLagTick, learner.suspensionTick = learner.minLagTick+tick-learner.suspensionTick, 0
	}
	isCurrent, timeoutTicks := r.isCaughtUp(id) && (lag == 0 || r.hasRecentEntries(id)), maxLearnerStallTicks
	if !isCurrent {
		learner.stableTick = tick + minCurrentTicks
	}
	if voterCount, liveCount := r.countVotersWithout(id); liveCount <= (voterCount+1)/2 {
		isCurrent, timeoutTicks = tick >= learner.stableTick, maxNeededLearnerStallTicks
	}
	return isCurrent || tick-learner.minLagTick >= timeoutTicks && r.isReplicating(id)
}
