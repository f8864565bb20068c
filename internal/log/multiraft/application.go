package multiraft

import (
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// MaxEntryBytes is the largest result of BuildProposal.
const MaxEntryBytes = 48 << 20

// ErrNotLeader fails a ReadIndex on a replica that does not lead, lost leadership or was stopped.
var ErrNotLeader error = errcode.Errorf(errcode.Unavailable, "replica is not the leader")

// Node is a log node. Address is where its rpc.Server listens.
type Node = raftgroup.Node

// Entry is a committed entry. Data is immutable, and PayloadLocation.Position is relative to its start.
// It is empty for a new leader's first entry and for configuration changes.
type Entry struct {
	Index statemachine.RaftIndex
	Term  uint64
	Data  []byte
}

// Leadership is a replica's view of who leads its group.
type Leadership struct {
	Term uint64
	// IsLeader becomes true only after this replica has applied an entry of its own Term, so that all
	// earlier entries are applied.
	IsLeader bool
	// Leader is zero if unknown. It may name this node while IsLeader is still false.
	Leader Node
}

// Member is a replica in a group's configuration.
type Member struct {
	Node
	ReplicaID uint64
	IsLearner bool
}

// Status describes a replica.
type Status struct {
	Leadership
	ReplicaID uint64
	// IsRecovering is set from a restart until the other members have answered and the log has every entry that
	// the replica may have acknowledged. It stays set for a replica that has diverged from its leader.
	IsRecovering bool
	// Members is immutable.
	Members                   []Member
	CommitIndex, AppliedIndex statemachine.RaftIndex
}

// Application is the state of one replica. LoadKey and FinishLoad run first, on any goroutine. The other
// methods run in the host's Raft loop, one at a time across all groups, and must not block. Within a
// group, Stop of one Application precedes Start of the next.
type Application interface {
	// LoadKey restores one key. Keys arrive in ascending order, and the arguments are valid only during the call.
	LoadKey(key, value []byte) error
	// FinishLoad follows the last LoadKey.
	FinishLoad() error
	// Start makes this Application the group's current state.
	Start()
	// Apply executes the next committed entry.
	Apply(entry Entry)
	// BuildProposal returns one entry with the queued commands, or nil. The host copies the result. It is
	// called on a leader after NotifyProposal, at most once per loop iteration, and is postponed during a
	// leadership transfer, on a full disk, and while too many bytes are uncommitted. A non-empty result is
	// appended at (term, index). It has committed when Apply delivers that index with that term, and never
	// will once Apply has delivered a higher term instead.
	BuildProposal(term uint64, index statemachine.RaftIndex) []byte
	// SetLeadership reports every change.
	SetLeadership(leadership Leadership)
	// WriteChanges writes the keys changed since its previous call. The host stores them atomically with
	// the applied index. It is called only if entries were applied, or after MarkAllKeysChanged.
	WriteChanges(writer statemachine.ChangeWriter)
	// MarkAllKeysChanged makes the next WriteChanges write every key. It precedes a rebuild of the checkpoint store.
	MarkAllKeysChanged()
	// GetRetainedIndex returns the oldest entry that the applied state needs,
	// or false if it needs none.
	GetRetainedIndex() (statemachine.RaftIndex, bool)
	// Stop reports that a snapshot replaces this state, the replica was removed, or the host stops. A
	// leader first receives SetLeadership with IsLeader false.
	Stop()
}
