package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nerola/logvec/internal/platform/wire"
)

// member is a replica in a stored configuration.
type member struct {
	Node
	ReplicaID   uint64
	Incarnation incarnation
	// BootID names the only session that may create the replica. It is 0 for a replica of a new cluster.
	BootID    uint64 `cbor:",omitempty"`
	IsLearner bool
}

// groupConfig is an immutable configuration. A configuration change entry carries the whole new one.
type groupConfig struct {
	Members       []member
	NextReplicaID uint64
}

// configVersion orders the committed configurations of a group. It is 0 for the zero groupConfig.
type configVersion uint64

// getVersion grows with each change, because a replica ID only advances: from unused to learner, voter and removed.
func (c groupConfig) getVersion() configVersion {
	const learnerStage, voterStage, removedStage = 1, 2, 3
	version := configVersion(c.NextReplicaID) * removedStage
	for _, m := range c.Members {
		if m.IsLearner {
			version -= removedStage - learnerStage
		} else {
			version -= removedStage - voterStage
		}
	}
	return version
}

func selectNewerConfig(left, right groupConfig) groupConfig {
	if right.getVersion() > left.getVersion() {
		return right
	}
	return left
}

func (c groupConfig) isVoter(id uint64) bool {
	m := c.findMember(id)
	return m != nil && !m.IsLearner
}

// hasMajority reports whether a majority of the voters satisfies isCounted.
func (c groupConfig) hasMajority(isCounted func(member) bool) bool {
	margin := 0
	for _, m := range c.Members {
		switch {
		case m.IsLearner:
		case isCounted(m):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// hasSuccessor reports whether the named node has a member that was added after replica id.
func (c groupConfig) hasSuccessor(name string, id uint64) bool {
	return slices.ContainsFunc(c.Members, func(m member) bool { return m.Name == name && m.ReplicaID > id })
}

// hasPredecessor reports whether the named node has a member that was added before replica id.
func (c groupConfig) hasPredecessor(name string, id uint64) bool {
	return slices.ContainsFunc(c.Members, func(m member) bool { return m.Name == name && m.ReplicaID < id })
}

func (c groupConfig) findMember(id uint64) *member {
	for i := range c.Members {
		if c.Members[i].ReplicaID == id {
			return &c.Members[i]
		}
	}
	return nil
}

func (c groupConfig) isRemoved(id uint64) bool {
	return id < c.NextReplicaID && c.findMember(id) == nil
}

// addMember gives added the next replica ID.
func (c groupConfig) addMember(added member) groupConfig {
	added.ReplicaID = c.NextReplicaID
	return groupConfig{Members: append(slices.Clone(c.Members), added), NextReplicaID: c.NextReplicaID + 1}
}

func (c groupConfig) promoteMember(id uint64) groupConfig {
	c.Members = slices.Clone(c.Members)
	c.findMember(id).IsLearner = false
	return c
}

func (c groupConfig) removeMember(id uint64) groupConfig {
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(m member) bool { return m.ReplicaID == id })
	return c
}

func (c groupConfig) getConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, m := range c.Members {
		if m.IsLearner {
			state.Learners = append(state.Learners, m.ReplicaID)
		} else {
			state.Voters = append(state.Voters, m.ReplicaID)
		}
	}
	return state
}

// decodeConfigChange returns the change of a configuration change entry, and the resulting configuration.
func (r *Replica) decodeConfigChange(entry *raftpb.Entry) (change *raftpb.ConfChange, config groupConfig) {
	change = &raftpb.ConfChange{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = wire.Unmarshal(change.Context, &config)
	}
	if err != nil {
		panic(storageFailure{fmt.Errorf("decode configuration change: group=%d index=%d: %w", r.group, entry.GetIndex(), err)})
	}
	return change, config
}

// getCommittedConfig returns the configuration as of the commit index, which a replay has not reached yet.
func (r *Replica) getCommittedConfig() groupConfig {
	for index := r.commitIndex; index > r.appliedIndex; index-- {
		if r.log.slots[index-r.log.firstIndex].entryType == raftpb.EntryNormal {
			continue
		}
		entry, err := r.log.readEntry(r.session.wal, index)
		if err != nil {
			panic(storageFailure{err})
		}
		_, config := r.decodeConfigChange(entry)
		return config
	}
	return r.config
}
