package multiraft

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Process identifies one session on one disk of a node. It is zero before the node has started its replicas.
type Process struct{ Incarnation, BootID uint64 }

// GetProcess returns the identity with which this node can become a Founder.
func (h *Host) GetProcess() Process {
	s := h.session.Load()
	if !s.isRunning.Load() {
		return Process{}
	}
	return Process{Incarnation: s.incarnation.Load(), BootID: s.bootID}
}

// Founder is an initial voter of a group that is added to a running cluster.
type Founder struct {
	Node
	Process
}

// CreateGroup adds this node's initial replica of group, unless its disk is none of founders, or has ever had a replica
// of group. All founders must pass equal arguments, and a group must never get other founders.
//
// Only the named process can know that the replica has promised nothing yet. A later one may run on a disk that was
// rolled back to before the creation. It therefore creates the replica as unconfirmed, like one that has lost all its
// writes (package restart).
func (h *Host) CreateGroup(group statemachine.ShardID, founders []Founder, writeKeys func(statemachine.ChangeWriter)) error {
	s := h.session.Load()
	if !s.isRunning.Load() || !s.addTask() {
		return errHostClosed
	}
	defer s.tasks.Done()
	members := make([]member, len(founders))
	for index, founder := range founders {
		members[index] = member{Node: founder.Node, Incarnation: incarnation(founder.Incarnation), BootID: founder.BootID}
	}
	state := s.newInitialState(members)
	own := state.Config.FindMember(state.ReplicaID)
	if own == nil || !own.Incarnation.IsSameDisk(s.getIncarnation()) {
		return nil
	}
	s.checkpointer.storageLock.acquire()
	defer s.checkpointer.storageLock.release()
	isNeeded := false
	s.runLocked(func() { isNeeded = s.replicas[group] == nil && s.destroyedReplicas[group] == 0 && !s.isDiskFull() })
	if !isNeeded {
		return nil
	}
	batch := s.store.NewBatch()
	batch.SelectInstance(state.Instance)
	writeKeys(batch)
	if err := s.store.StageBatch(batch); err != nil {
		return err
	}
	r, err := s.loadInitialReplica(group, state)
	if err != nil {
		return err
	}
	if own.BootID != s.bootID {
		r.restart.Rule = restart.NewUnconfirmedRule()
	}
	s.runLocked(func() { s.checkpointer.beginReplacement(group) })
	s.logger.Info("creating a replica of a new group", "group", group, "replica_id", r.id)
	return s.checkpointer.commitReplacement(group, r)
}

// initialIndex is that of the virtual entry after which the log of a new group starts. So every later replica needs a
// snapshot, which carries the configuration.
const initialIndex = 1

// newInitialState returns the state of this node's replica in a new group of members, with ReplicaID 0 if it has none.
func (s *session) newInitialState(members []member) replicaState {
	state := replicaState{
		Instance: raftstore.InstanceID(generateRandomID()), Term: 1, AppliedIndex: initialIndex, AppliedTerm: 1, RetainedIndex: initialIndex + 1,
	}
	state.Config.NextReplicaID = 1
	for _, added := range members {
		state.Config = state.Config.AddMember(added)
		if added.Name == s.config.Node.Name {
			state.ReplicaID = state.Config.NextReplicaID - 1
		}
	}
	return state
}

// loadInitialReplica needs the staged keys of state.
func (s *session) loadInitialReplica(group statemachine.ShardID, state replicaState) (*Replica, error) {
	r := s.newReplica(group, state)
	return r, cmp.Or(r.loadApplication(), r.log.FinishRecovery(state.getNeededEntries()))
}

// DiskContent lists the groups of which a disk has a replica.
type DiskContent struct {
	Incarnation uint64
	Groups      []statemachine.ShardID
	// DestroyedReplicas has the highest destroyed replica ID of each group. Earlier releases omit it.
	DestroyedReplicas map[statemachine.ShardID]uint64 `cbor:",omitempty"`
	// HasRejoined is the negation of Host.MayHaveLostDisk. Earlier releases omit it.
	HasRejoined bool `cbor:",omitempty"`
}

// HasReplacedEarlierDisks reports whether no group needs a replica on an earlier disk of the node. A first disk has no
// predecessor, although a rollback may have made it rejoin.
func (c DiskContent) HasReplacedEarlierDisks() bool {
	return c.HasRejoined || incarnation(c.Incarnation) == initialIncarnation
}

// HasReplacedEarlierDisks is the method of DiskContent for this node's disk.
func (h *Host) HasReplacedEarlierDisks() bool {
	return DiskContent{Incarnation: h.GetProcess().Incarnation, HasRejoined: !h.MayHaveLostDisk()}.HasReplacedEarlierDisks()
}

// FetchDiskContent needs no quorum. It fails until the node at address has loaded its replicas.
func FetchDiskContent(ctx context.Context, client *rpc.Client, address string) (content DiskContent, err error) {
	body, err := client.Call(ctx, address, methodDiskContent)
	if err == nil {
		err = wire.Unmarshal(body, &content)
	}
	return content, err
}

func (s *session) handleDiskContentRequest([]byte) (reply []byte, _ error) {
	if s.isRunning.Load() {
		s.runLocked(func() {
			reply = wire.Marshal(DiskContent{
				Incarnation: s.incarnation.Load(), Groups: slices.Collect(maps.Keys(s.replicas)),
				DestroyedReplicas: s.destroyedReplicas, HasRejoined: !s.host.MayHaveLostDisk(),
			})
		})
	}
	if reply == nil {
		return nil, errHostClosed
	}
	return reply, nil
}
