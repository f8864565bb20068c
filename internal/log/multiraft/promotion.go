package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// A learner catches up in rounds. A round ends when it has the entries that were committed at the round's start, so
// its duration is what a commit would have waited for the learner as a voter.

const (
	// A learner lags if a round exceeds maxSuccessorLagTicks. It is then observed for lagObservationFactor times that excess, and for at least
	// minLagObservationTicks. That ends for a constant lag, but not while the lag changes by over 1/lagObservationFactor ticks per tick.
	lagObservationFactor   = 13
	minLagObservationTicks = int64(5 * time.Second / tickInterval)
	// A learner that commits will need gets minNeededLagObservationTicks instead, or minCurrentTicks if it does not lag.
	// Groups that share its link take turns of several seconds, so its lag oscillates.
	minNeededLagObservationTicks = int64(30 * time.Second / tickInterval)
	minCurrentTicks              = int64(time.Second / tickInterval)
)

// learnerProgress holds a learner's rounds under the leader of term, since its last snapshot.
type learnerProgress struct {
	term uint64
	// The current round started at roundStartTick, with the commit index roundEndIndex.
	roundStartTick int64
	roundEndIndex  uint64
	// roundTicks holds the durations of the completed rounds, oldest first.
	roundTicks []int64
}

// hasStableLag reports whether the rounds from some completed one until tick have lasted currentTicks without a lag,
// or else laggingTicks and the observation time of the longest one.
func (p *learnerProgress) hasStableLag(tick, currentTicks, laggingTicks int64) bool {
	totalTicks := tick - p.roundStartTick
	excessTicks := max(0, totalTicks-maxSuccessorLagTicks)
	for _, ticks := range slices.Backward(p.roundTicks) {
		totalTicks, excessTicks = totalTicks+ticks, max(excessTicks, ticks-maxSuccessorLagTicks)
		if excessTicks == 0 && totalTicks >= currentTicks || totalTicks >= max(laggingTicks, lagObservationFactor*excessTicks) {
			return true
		}
	}
	return false
}

// checkPromotion updates a learner's rounds, and reports whether it may become a voter.
func (r *Replica) checkPromotion(id uint64) bool {
	remote, progress, tick := r.remotes[id], r.getProgress(id), r.session.tickCount
	learner := &remote.learnerProgress
	if learner.term != r.term || progress.State == tracker.StateSnapshot {
		*learner = learnerProgress{term: r.term, roundStartTick: tick, roundEndIndex: r.commitIndex}
		return false
	}
	if !r.isReplicating(id) {
		return false
	}
	if progress.Match >= learner.roundEndIndex && remote.report.appliedIndex+maxCaughtUpLag >= learner.roundEndIndex {
		learner.roundTicks = append(learner.roundTicks, tick-learner.roundStartTick)
		learner.roundStartTick, learner.roundEndIndex = tick, r.commitIndex
	}
	if voterCount, liveCount := r.countVotersWithout(id); liveCount <= (voterCount+1)/2 {
		return learner.hasStableLag(tick, minCurrentTicks, minNeededLagObservationTicks)
	}
	return learner.hasStableLag(tick, 0, minLagObservationTicks)
}
