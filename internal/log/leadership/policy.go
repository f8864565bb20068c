package leadership

import (
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

const (
	// MaxSuccessorLagTicks bounds the age of the entries that a successor lacks, and so the pause of proposals.
	// A count of entries does not, because an entry may have megabytes.
	MaxSuccessorLagTicks = raftgroup.ElectionTicks / 3
	// transferBackoffTicks separates leadership transfers, each of which pauses proposals.
	transferBackoffTicks  = 3 * raftgroup.ElectionTicks
	maxHandoverPauseTicks = 8 * raftgroup.ElectionTicks
	handoverRetryTicks    = 50 * raftgroup.ElectionTicks
	// campaignPauseTicks lets the other voters hold a second election after a forced handover, if the successor's log
	// is too short.
	campaignPauseTicks = 3 * raftgroup.ElectionTicks
	// Admission control refuses the writes of a leader whose WAL budget is nearly used. From handoverDiskUsage it
	// therefore yields to a follower at successorDiskUsage or less, and gets leadership back at returnDiskUsage.
	handoverDiskUsage, returnDiskUsage, successorDiskUsage = 0.8, 0.7, 0.6
	// lagPeriodTicks exceeds the stalls and the batches of a follower that keeps up.
	lagPeriodTicks = 20
	// maxCatchUpTicks bounds how long a slow leader attributes a follower's lag to that follower's absence. Its own link may be the cause.
	maxCatchUpTicks = 600
	// preferenceDelayTicks is how long the preferred leader must be healthy before it gets leadership back. A new leader waits
	// as long, so that the planner can prefer it instead.
	preferenceDelayTicks = 40
)

// Decision is what a leader does at one tick. The zero value does nothing.
type Decision struct {
	// ProposesEmptyEntry tests whether the disks of the followers still sync. It precedes a transfer.
	ProposesEmptyEntry bool
	// SuccessorID, if not 0, is the replica to which leadership is transferred.
	SuccessorID uint64
	// IsForced makes the leader step down at once. The others elect a leader without its uncommitted entries.
	IsForced bool
}

// Policy moves leadership away from a node that should not lead, or to the preferred one. It belongs to one replica.
type Policy struct {
	lastTick, leaderChangeTick, nextTransferTick int64
	// committedIndexes holds the commit index at the start of the current and of the previous lagPeriodTicks.
	committedIndexes [2]uint64
	// proposalPauseEndTick ends the pause in which a slow leader lets replica handoverID catch up.
	proposalPauseEndTick int64
	handoverID           uint64
	// forcedHandoverTick, if not 0, is when a slow leader steps down.
	// It then does not campaign until campaignPauseEndTick.
	forcedHandoverTick, campaignPauseEndTick int64
	// recentLastIndexes is a ring of the log's last index at each of the last ticks.
	recentLastIndexes [MaxSuccessorLagTicks]uint64
	// lastIndexBeforeStall is the log's last index at the last tick without Faults.IsWALStalled.
	lastIndexBeforeStall uint64
	// caughtUpTicks holds, by replica ID, the last tick at which a follower did not lag.
	caughtUpTicks map[uint64]int64
}

// ObserveLog must be called at every tick, also on a follower, and before SelectAction.
func (p *Policy) ObserveLog(tick int64, lastIndex uint64, isWALStalled bool) {
	p.lastTick, p.recentLastIndexes[tick%MaxSuccessorLagTicks] = tick, lastIndex
	if !isWALStalled {
		p.lastIndexBeforeStall = lastIndex
	}
}

// ObserveLeaderChange ends any handover.
func (p *Policy) ObserveLeaderChange() {
	p.proposalPauseEndTick, p.forcedHandoverTick, p.leaderChangeTick = 0, 0, p.lastTick
}

// ObserveCommitIndex must be called at every tick of a leader.
func (p *Policy) ObserveCommitIndex(tick int64, commitIndex uint64) {
	if tick%lagPeriodTicks == 0 {
		p.committedIndexes = [2]uint64{commitIndex, p.committedIndexes[0]}
	}
}

// IsLagging reports whether f is silent, or lacks an entry that has been committed for one to two lagPeriodTicks. A new leader does not know that yet.
func (p *Policy) IsLagging(tick int64, f Follower) bool {
	return tick-p.leaderChangeTick >= raftgroup.HeartbeatTicks*2 && (!f.IsLive || f.MatchIndex < p.committedIndexes[1])
}

// HasRecentEntries reports whether matchIndex covers the entries that the log had MaxSuccessorLagTicks ago.
func (p *Policy) HasRecentEntries(matchIndex uint64) bool {
	return matchIndex >= slices.Min(p.recentLastIndexes[:])
}

// GetAwaitedSuccessor returns the replica for which the leader pauses its proposals, or 0.
func (p *Policy) GetAwaitedSuccessor(tick int64) (replicaID uint64) {
	if tick < p.proposalPauseEndTick {
		return p.handoverID
	}
	return 0
}

// HasRecentTransfer reports whether a transfer has begun so recently that the next one must wait.
func (p *Policy) HasRecentTransfer(tick int64) bool { return tick < p.nextTransferTick }

// IsCampaignPaused reports whether the replica has just stepped down, and must let the others elect a leader.
func (p *Policy) IsCampaignPaused(tick int64) bool { return tick < p.campaignPauseEndTick }

// markCatchingUpFollowers sets Follower.isCatchingUp. The followers of a slow leader may lag because of that leader, so it
// marks only one that has lagged ever since its LastRefusalTick, as after a restart.
func (p *Policy) markCatchingUpFollowers(o *Observation) {
	if p.caughtUpTicks == nil || len(p.caughtUpTicks) > len(o.Followers) {
		p.caughtUpTicks = map[uint64]int64{}
	}
	for index := range o.Followers {
		f := &o.Followers[index]
		isLagging := !f.isCaughtUp() || p.IsLagging(o.Tick, *f)
		if !isLagging {
			p.caughtUpTicks[f.ReplicaID] = o.Tick
		}
		hasJustReturned := p.caughtUpTicks[f.ReplicaID] <= f.LastRefusalTick+2*raftgroup.HeartbeatTicks && o.Tick-f.LastRefusalTick < maxCatchUpTicks
		f.isCatchingUp = isLagging && (!o.Leader.Faults.IsSlow || hasJustReturned)
	}
}

// SelectAction assumes that the caller executes its result.
func (p *Policy) SelectAction(o *Observation) Decision {
	p.markCatchingUpFollowers(o)
	isAwaited := func(f Follower) bool { return f.ReplicaID == p.handoverID && o.acceptsLeadership(f) }
	if !slices.ContainsFunc(o.Followers, isAwaited) {
		p.proposalPauseEndTick = min(p.proposalPauseEndTick, o.Tick)
	}
	if p.forceHandover(o) {
		return Decision{SuccessorID: p.handoverID, IsForced: true}
	}
	if o.Tick < p.nextTransferTick || !o.CanElectSuccessor() {
		return Decision{}
	}
	// A transfer aborts the snapshot. That also retains the WAL, so a handover for disk usage
	// would repeat on each successor.
	if o.Leader.IsSendingSnapshot && !o.mustTransfer() && !o.Leader.Faults.IsSlow && !o.Leader.Faults.IsWALStalled {
		return Decision{}
	}
	successor, needsEntry := p.selectSuccessor(o)
	if successor.ReplicaID != 0 {
		p.nextTransferTick = o.Tick + transferBackoffTicks
		p.pauseForHandover(o, successor)
		// Raft ends a transfer after an election timeout. A slow node then keeps the pause, and tries again at once.
		if o.Tick < p.proposalPauseEndTick {
			p.nextTransferTick = o.Tick + raftgroup.ElectionTicks
		}
	}
	return Decision{ProposesEmptyEntry: needsEntry, SuccessorID: successor.ReplicaID}
}

// selectSuccessor returns the zero Follower if the leader should stay.
func (p *Policy) selectSuccessor(o *Observation) (best Follower, needsEntry bool) {
	leader := &o.Leader
	for _, f := range o.Followers {
		if !o.acceptsLeadership(f) || f.Rank == UndesiredRank || o.hasFasterMajority(f) {
			continue
		}
		isSettled := leader.Faults.IsSlow || o.Tick-p.leaderChangeTick >= preferenceDelayTicks
		isStable, isCurrent := isSettled && o.Tick-f.LastRefusalTick >= preferenceDelayTicks, p.HasRecentEntries(f.MatchIndex)
		isPreferred := f.Rank == PreferredRank && f.DiskUsage <= max(returnDiskUsage, leader.DiskUsage)
		if isPreferred && isStable && !isCurrent {
			p.pauseForHandover(o, f)
		}
		if o.mustYield() && !f.isCaughtUp() {
			p.pauseForHandover(o, f)
		}
		hasMoreSpace := leader.DiskUsage >= handoverDiskUsage && f.DiskUsage <= successorDiskUsage
		isUseful := o.mustTransfer() || isCurrent && (isPreferred && isStable || hasMoreSpace)
		if !isUseful && leader.Faults.IsWALStalled {
			// The follower may share the cause, so it must have synced an entry from during the stall. An idle leader
			// proposes one, and a blocked leader cannot.
			isUseful = leader.Faults.IsWALBlocked || f.MatchIndex > p.lastIndexBeforeStall
			needsEntry = needsEntry ||
				!isUseful && f.MatchIndex > leader.MatchIndex && leader.LastIndex == p.lastIndexBeforeStall
		}
		switch {
		case !isUseful || !f.isCaughtUp():
		case isCurrent && (isPreferred || leader.Rank == PreferredRank && f.Rank == standbyRank):
			return f, needsEntry
		case best.ReplicaID == 0:
			best = f
		case leader.Faults.IsSlow: // All followers lag, and the pause lets the planned one catch up.
			if f.Rank < best.Rank {
				best = f
			}
		case f.MatchIndex > best.MatchIndex:
			best = f
		}
	}
	return best, needsEntry
}

// pauseForHandover lets a slow node send its queued entries to successor, which would otherwise never catch up.
func (p *Policy) pauseForHandover(o *Observation, successor Follower) {
	if !o.Leader.Faults.IsSlow {
		return
	}
	isRetryDue := func(endTick int64) bool { return endTick == 0 || o.Tick >= endTick+handoverRetryTicks }
	if isRetryDue(p.proposalPauseEndTick) && successor.isCaughtUp() {
		p.proposalPauseEndTick, p.handoverID = o.Tick+maxHandoverPauseTicks, successor.ReplicaID
	}
	// A node that was elected again after a forced handover may be the only one that reaches a majority.
	if isRetryDue(p.campaignPauseEndTick) && p.forcedHandoverTick == 0 && successor.IsNearCommitIndex {
		p.forcedHandoverTick, p.handoverID = o.Tick+maxHandoverPauseTicks, successor.ReplicaID
	}
}

// forceHandover ends the leadership of a slow node that has completed no transfer within maxHandoverPauseTicks,
// because its links delay its entries or their responses.
func (p *Policy) forceHandover(o *Observation) bool {
	isPlanned := o.Leader.Faults.IsSlow && o.HasPlacement && o.Leader.Rank != PreferredRank
	if !isPlanned && !o.mustYield() {
		p.forcedHandoverTick = 0
	}
	if p.forcedHandoverTick == 0 || o.Tick < p.forcedHandoverTick || !o.hasMajority(false, o.acceptsLeadership) {
		return false
	}
	p.campaignPauseEndTick = o.Tick + campaignPauseTicks
	return true
}
