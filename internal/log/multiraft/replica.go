package multiraft

import (
	"math"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/nerola/logvec/internal/log/leadership"
	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// Replica is the handle of one Application: a member of a group, from startup or a snapshot until Stop.
type Replica struct {
	session     *session
	group       statemachine.ShardID
	id          uint64
	instance    raftstore.InstanceID
	application Application
	log         raftstore.EntryLog
	reads       readQueue

	hasProposal atomic.Bool
	// hasSuccessor is set on a leader while another voter accepts leadership.
	hasSuccessor atomic.Bool
	// laggingVoters is the result of GetLaggingVoters.
	laggingVoters atomic.Pointer[[]string]
	// mayHaveSuccessor is also set while a full disk delays the handover.
	mayHaveSuccessor atomic.Bool
	// hasRecordingVoter is as of the last tick before this node's first commit record.
	hasRecordingVoter atomic.Bool
	status            atomic.Pointer[Status]
	// termChanges is replicaState.TermChanges as of appliedIndex. The slice is immutable.
	termChanges atomic.Pointer[rollback.TermChanges]
	// hasJoinedRestart is LogStatus.HasJoinedRestart.
	hasJoinedRestart atomic.Bool
	// The published LogStatus. diskUsageBits holds a float64.
	statusFirstIndex, statusReclaimIndex, diskUsageBits atomic.Uint64
	isReclaimPaced                                      atomic.Bool

	// The fields below are guarded by the session's loopLock.
	rawNode                      *raft.RawNode // see getRawNode
	steady                       steadyState
	restart                      restartState
	isActive, isDirty, isRemoved bool
	isBulkLoading                bool   // its last proposal had bulkEntryBytes
	lacksQuorumContact           bool   // a leader without hasHeardQuorum at the last tick
	term, vote, commitIndex      uint64 // as of the last Ready
	appliedIndex, appliedTerm    uint64
	leaderID                     uint64
	leadership                   Leadership
	config                       groupConfig // as of appliedIndex
	members                      []Member
	remotes                      map[uint64]*remoteReplica
	checkpoint                   replicaState // as stored
	walSequence                  wal.Sequence // of the last appended record
	voteSequence                 wal.Sequence // of the last vote, which was appended at voteTick
	voteTick                     int64
	deferredCount                int    // messages that wait for a sync
	uncommittedBytes             int    // proposed in this term
	reclaimIndex                 uint64 // for the local disk only
	// groupRelease is the latest that another replica has reported.
	groupRelease releasePoint
	// isYieldingWAL is set while the WAL exceeds its budget because of other groups.
	isYieldingWAL bool
	// configChangeIndex is the index of the last configuration change that was proposed or applied.
	configChangeIndex uint64
	// recentCommittedBytes is a ring of what left uncommittedBytes in each of the last ticks.
	recentCommittedBytes [maxSuccessorLagTicks]int
	lastLargeAppendTick  int64

	policy   leadership.Policy
	election leadership.Election
}

func (s *session) newReplica(group statemachine.ShardID, state replicaState) *Replica {
	r := &Replica{
		session: s, group: group, id: state.ReplicaID, instance: state.Instance,
		term: state.Term, vote: state.Vote, commitIndex: state.AppliedIndex,
		appliedIndex: state.AppliedIndex, appliedTerm: state.AppliedTerm,
		config: state.Config, checkpoint: state, remotes: map[uint64]*remoteReplica{},
	}
	r.status.Store(&Status{ReplicaID: r.id, IsRecovering: true})
	r.termChanges.Store(&state.TermChanges)
	return r
}

// GetGroup returns the group of the replica.
func (r *Replica) GetGroup() statemachine.ShardID { return r.group }

// NotifyProposal schedules a call of BuildProposal. Calls are coalesced.
func (r *Replica) NotifyProposal() {
	r.hasProposal.Store(true)
	r.notifyLoop()
}

func (r *Replica) notifyLoop() {
	if !r.session.batcher.isInFlight.Load() {
		r.session.loopSignal.send()
	}
}

// AppendPayload implements statemachine.PayloadReader for applied entries. It reads the disk unless the
// entry is cached. Corruption also makes the host discard its state and rejoin.
func (r *Replica) AppendPayload(destination []byte, location statemachine.PayloadLocation) ([]byte, error) {
	destination, err := r.log.AppendPayload(r.session.wal, destination, location)
	if errcode.GetCode(err) == errcode.Corruption {
		r.session.fail(err)
	}
	return destination, err
}

// GetLogStatus describes the local log and, on a leader, the disk pressure of its followers.
func (r *Replica) GetLogStatus() statemachine.LogStatus {
	return statemachine.LogStatus{
		FirstIndex:   statemachine.RaftIndex(r.statusFirstIndex.Load()),
		ReclaimIndex: statemachine.RaftIndex(r.statusReclaimIndex.Load()),
		DiskUsage:    math.Float64frombits(r.diskUsageBits.Load()),
		BudgetBytes:  r.session.disk.budgetBytes.Load(),
		Shares:       &r.session.host.walShares,
		HasRollback:  !r.session.allowsDeletions.Load(),
		History:      r.session.guard.Load().history,
		RestartTerm:  r.termChanges.Load().GetRestartTerm(),

		HasJoinedRestart: r.hasJoinedRestart.Load(),
		IsReclaimPaced:   r.isReclaimPaced.Load(),
	}
}

// CheckWritable returns errcode.Unavailable while the local disk is full.
func (r *Replica) CheckWritable() error {
	if r.session.isDiskFull() {
		return errcode.Errorf(errcode.Unavailable, "the disk of log node=%s is full", r.session.config.Node.Name)
	}
	return nil
}

// MayHaveSuccessor reports whether, as of this leader's last tick, another voter could take over from a full disk.
func (r *Replica) MayHaveSuccessor() bool { return r.mayHaveSuccessor.Load() }

// GetStatus returns the status as of the last tick or leadership change.
func (r *Replica) GetStatus() Status { return *r.status.Load() }

func (r *Replica) publishStatus() {
	commitIndex, appliedIndex := statemachine.RaftIndex(r.commitIndex), statemachine.RaftIndex(r.appliedIndex)
	previous := r.status.Load()
	isRecovering := r.restart.isExcludedFromRaft() || r.restart.NeedsRounds()
	isChanged := previous.Leadership != r.leadership || previous.IsRecovering != isRecovering ||
		previous.CommitIndex != commitIndex || previous.AppliedIndex != appliedIndex
	for _, m := range r.members {
		if m.Address != r.getNode(m.ReplicaID).Address {
			r.updateMembers()
			isChanged = true
			break
		}
	}
	if isChanged {
		r.status.Store(&Status{
			Leadership: r.leadership, ReplicaID: r.id, IsRecovering: isRecovering, Members: r.members,
			CommitIndex: commitIndex, AppliedIndex: appliedIndex,
		})
	}
}

// getNode returns the node of a replica with its current address, or zero.
func (r *Replica) getNode(id uint64) Node {
	if id == r.id {
		return r.session.config.Node
	}
	if remote := r.remotes[id]; remote != nil {
		return remote.peer.getNode()
	}
	return Node{}
}

// updateMembers derives the routes and the published members from the configuration.
func (r *Replica) updateMembers() {
	r.members = make([]Member, len(r.config.Members))
	for i, m := range r.config.Members {
		if m.ReplicaID != r.id {
			p := r.session.transport.getPeer(m.Node)
			if !r.session.isRecent(p.lastHeardTick) { // Otherwise its frames show the disk, which may be a returned one.
				p.Incarnation = max(p.Incarnation, m.Incarnation)
			}
			r.getRemote(m.ReplicaID, p).peer = p
		}
		r.members[i] = Member{Node: r.getNode(m.ReplicaID), ReplicaID: m.ReplicaID, IsLearner: m.IsLearner}
	}
	for id := range r.remotes {
		if r.config.IsRemoved(id) {
			delete(r.remotes, id)
		}
	}
}
