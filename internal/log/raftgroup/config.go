// Package raftgroup has the values that describe a Raft group in checkpoints, polls and commit records.
// Their field names are stored.
package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Node is a log node. Address is where its rpc.Server listens.
type Node struct{ Name, Address string }

// Incarnation numbers the disks of a node. The high half orders them, and the low half is random, so that
// two disks that succeed the same marker do not share a number.
type Incarnation uint64

// IsSameDisk ignores the high half, which RaiseAbove changes.
func (i Incarnation) IsSameDisk(other Incarnation) bool { return uint32(i) == uint32(other) }

// RaiseAbove returns an incarnation of the same disk that is later than previous.
func (i Incarnation) RaiseAbove(previous Incarnation) Incarnation {
	return (previous>>32+1)<<32 | Incarnation(uint32(i))
}

// Member is a replica in a stored configuration.
type Member struct {
	Node
	ReplicaID   uint64
	Incarnation Incarnation
	// BootID names the only session that may create the replica. It is 0 for a replica of a new cluster.
	BootID    uint64 `cbor:",omitempty"`
	IsLearner bool
}

// Config is an immutable configuration. A configuration change entry carries the whole new one.
type Config struct {
	Members       []Member
	NextReplicaID uint64
}

// ConfigVersion orders the committed configurations of a group. It is 0 for the zero Config.
type ConfigVersion uint64

// GetVersion grows with each change, because a replica ID only advances: from unused to learner, voter and removed.
func (c Config) GetVersion() ConfigVersion {
	const learnerStage, voterStage, removedStage = 1, 2, 3
	version := ConfigVersion(c.NextReplicaID) * removedStage
	for _, m := range c.Members {
		if m.IsLearner {
			version -= removedStage - learnerStage
		} else {
			version -= removedStage - voterStage
		}
	}
	return version
}

// SelectNewerConfig returns left unless right has a higher version.
func SelectNewerConfig(left, right Config) Config {
	if right.GetVersion() > left.GetVersion() {
		return right
	}
	return left
}

// IsVoter reports whether replica id is a voter.
func (c Config) IsVoter(id uint64) bool {
	m := c.FindMember(id)
	return m != nil && !m.IsLearner
}

// IsOnlyMember reports whether replica id is a voter without any other member.
func (c Config) IsOnlyMember(id uint64) bool { return len(c.Members) == 1 && c.IsVoter(id) }

// HasMajority reports whether a majority of the voters satisfies isCounted.
func (c Config) HasMajority(isCounted func(Member) bool) bool {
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

// HasSuccessor reports whether the named node has a member that was added after replica id.
func (c Config) HasSuccessor(name string, id uint64) bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Name == name && m.ReplicaID > id })
}

// HasPredecessor reports whether the named node has a member that was added before replica id.
func (c Config) HasPredecessor(name string, id uint64) bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Name == name && m.ReplicaID < id })
}

// FindMember returns replica id, or nil.
func (c Config) FindMember(id uint64) *Member {
	for i := range c.Members {
		if c.Members[i].ReplicaID == id {
			return &c.Members[i]
		}
	}
	return nil
}

// IsRemoved reports whether replica id was a member of an earlier configuration only.
func (c Config) IsRemoved(id uint64) bool {
	return id < c.NextReplicaID && c.FindMember(id) == nil
}

// AddMember gives added the next replica ID.
func (c Config) AddMember(added Member) Config {
	added.ReplicaID = c.NextReplicaID
	return Config{Members: append(slices.Clone(c.Members), added), NextReplicaID: c.NextReplicaID + 1}
}

// PromoteMember makes learner id a voter.
func (c Config) PromoteMember(id uint64) Config {
	c.Members = slices.Clone(c.Members)
	c.FindMember(id).IsLearner = false
	return c
}

// RemoveMember omits replica id.
func (c Config) RemoveMember(id uint64) Config {
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(m Member) bool { return m.ReplicaID == id })
	return c
}

// GetConfState returns the configuration in the form of the Raft library.
func (c Config) GetConfState() *raftpb.ConfState {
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
