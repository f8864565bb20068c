// Package leadership decides which replica of a Raft group should lead. It does no I/O and reads no clock.
//
// At each tick, a leader passes an Observation to its Policy, and executes the Decision. A replica without a leader
// does the same with its Election. These decisions only start transfers and campaigns, or drop messages, so none can
// violate Raft's safety. No type is safe for concurrent use, and every zero value is ready for use.
package leadership

import (
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

// A rank is the index of a node in the desired placement of its group.
const (
	// UndesiredRank marks a node that the placement omits.
	UndesiredRank = -1
	// PreferredRank marks the preferred leader.
	PreferredRank = 0
	// standbyRank marks the node that has the busy views of the group.
	standbyRank = 1
	// DefaultRank is the rank of every node while the group has no placement.
	DefaultRank = 2
)

// fullDiskDelayTicks delays the handover from a full disk, so that followers whose disks fill at the same time have
// reported that.
const fullDiskDelayTicks = 3 * raftgroup.HeartbeatTicks

// Observation is everything that a Policy knows about a group at one tick.
type Observation struct {
	Tick int64
	// HasPlacement is false while every rank is DefaultRank.
	HasPlacement bool
	Leader       Leader
	// Followers holds the other voters. Of two equal candidates, the earlier one is chosen.
	Followers []Follower
}

// Voter describes a voter and its node.
type Voter struct {
	Rank int
	// MatchIndex is the last entry that it has synced.
	MatchIndex uint64
	// DiskUsage is the needed share of its WAL budget.
	DiskUsage float64
	// LastVoteRefusalTick is the last tick without Faults.CanStoreVote, or 0.
	LastVoteRefusalTick int64
}

// Leader describes the local replica.
type Leader struct {
	Voter
	Faults Faults
	// LastFreeSpaceTick is the last tick without Faults.IsDiskFull.
	LastFreeSpaceTick int64
	LastIndex         uint64
	// IsReplaced is set if the group has the replicas that it needs to remove this one.
	IsReplaced        bool
	IsSendingSnapshot bool
}

// Follower describes another voter.
type Follower struct {
	Voter
	ReplicaID uint64
	// IsLive is set if it has answered within the election timeout, and IsLost if it must be replaced.
	IsLive, IsLost bool
	// LastRefusalTick is when its node last reported Faults.RefusesLeadership, or returned from silence.
	LastRefusalTick int64
	// IsNearCommitIndex is set if it has applied the current configuration, and has few entries left to apply.
	IsNearCommitIndex bool
	// AcceptsAppends is false while the leader probes for its last entry, or sends it a snapshot.
	AcceptsAppends bool
	// IsSlow is Faults.IsSlow of its node.
	IsSlow bool
	// IsResponsive is set if that node reports that it is not severely slow. Releases up to 7af6b8b never do, and
	// would return a group to a severely slow node that has yielded it.
	IsResponsive bool
	// isCatchingUp is set by the Policy if the follower lags for a reason other than a slow leader.
	isCatchingUp bool
}

func (f Follower) isCaughtUp() bool { return f.IsNearCommitIndex && f.AcceptsAppends }

func (o *Observation) acceptsLeadership(f Follower) bool {
	return f.IsLive && !f.IsLost && o.Tick-f.LastRefusalTick > 2*raftgroup.HeartbeatTicks
}

func (o *Observation) hasMajority(isLeaderCounted bool, isCounted func(Follower) bool) bool {
	count := 0
	if isLeaderCounted {
		count++
	}
	for _, f := range o.Followers {
		if isCounted(f) {
			count++
		}
	}
	return 2*count > len(o.Followers)+1
}

// CanElectSuccessor reports whether a majority can store a vote. Otherwise a transfer would only depose a leader that
// still serves reads.
func (o *Observation) CanElectSuccessor() bool {
	if o.Leader.Faults.IsDiskFull && o.Tick-o.Leader.LastFreeSpaceTick < fullDiskDelayTicks {
		return false
	}
	return o.hasVotingMajority()
}

func (o *Observation) hasVotingMajority() bool {
	canVote := func(v Voter) bool { return !raftgroup.IsRecent(v.LastVoteRefusalTick, o.Tick) }
	return o.hasMajority(canVote(o.Leader.Voter), func(f Follower) bool { return f.IsLive && canVote(f.Voter) })
}

// HasSuccessor reports whether a follower accepts leadership, and could be elected.
func (o *Observation) HasSuccessor() bool {
	return slices.ContainsFunc(o.Followers, o.acceptsLeadership) && o.CanElectSuccessor()
}

// MayHaveSuccessor is HasSuccessor without the wait for fullDiskDelayTicks.
func (o *Observation) MayHaveSuccessor() bool {
	return slices.ContainsFunc(o.Followers, o.acceptsLeadership) && o.hasVotingMajority()
}

// canShareLoad reports whether f can acknowledge new entries, and take its share of the leaderships.
func (o *Observation) canShareLoad(f Follower) bool { return o.acceptsLeadership(f) && !f.isCatchingUp }

// hasHealthyMajority reports whether the voters that can lead, and neither stop, catch up nor are slow, form a quorum.
// Otherwise every request waits for a slow node anyway, and avoiding it would only put the load of two nodes on one.
func (o *Observation) hasHealthyMajority() bool {
	isHealthy := func(f Follower) bool { return o.canShareLoad(f) && !f.IsSlow }
	return o.hasMajority(!o.Leader.Faults.IsSlow && !o.Leader.Faults.IsStopping, isHealthy)
}

// hasResponsiveMajority is hasHealthyMajority with the moderately slow voters, whose delay is far below a severe one.
func (o *Observation) hasResponsiveMajority() bool {
	isResponsive := func(f Follower) bool { return o.canShareLoad(f) && f.IsResponsive }
	return o.hasMajority(!o.Leader.Faults.IsSeverelySlow && !o.Leader.Faults.IsStopping, isResponsive)
}

// hasFasterMajority reports whether a quorum is faster than f, so that f should not lead.
func (o *Observation) hasFasterMajority(f Follower) bool {
	return f.IsSlow && (o.hasHealthyMajority() || !f.IsResponsive && o.hasResponsiveMajority())
}

// mustYield reports whether a slow leader hands over without the planner, which it may be unable to reach.
func (o *Observation) mustYield() bool {
	return o.Leader.Faults.IsSeverelySlow && (o.hasHealthyMajority() || o.hasResponsiveMajority())
}

// GetTransferReason names the cause of a transfer that the Policy has selected.
func (o *Observation) GetTransferReason() string {
	switch faults := o.Leader.Faults; {
	case faults.IsDraining:
		return "shutdown"
	case o.mustYield():
		return "severely_slow"
	case faults.IsDiskFull, faults.IsCheckpointDamaged, faults.IsWALStalled, o.Leader.Rank == PreferredRank:
		return "disk"
	case faults.IsSlow:
		return "slow"
	}
	return "placement"
}

// mustTransfer reports whether any follower is a better leader.
func (o *Observation) mustTransfer() bool {
	faults := o.Leader.Faults
	return o.Leader.IsReplaced || faults.IsDraining || faults.IsDiskFull || faults.IsCheckpointDamaged || o.mustYield()
}
