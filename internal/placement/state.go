package placement

import (
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// State is the transmitted form of a Map. It is immutable.
type State struct {
	// Version grows with every change.
	Version     uint64
	Members     map[string]Member
	Assignments map[statemachine.ShardID]Assignment
	// Collections locates the large collections.
	Collections pool.Table `cbor:",omitempty"`
	// Slots is nil while all slots are in their founding shards. AddedShardCount counts the other shards.
	Slots           slottable.Table `cbor:",omitempty"`
	AddedShardCount int             `cbor:",omitempty"`
}

// Assignment locates a shard, by the names of log nodes.
type Assignment struct {
	Cell CellID
	// Replicas holds the desired replicas: the preferred leader, its standby, and the others.
	Replicas []string
	// Leader is the last reported leader, or empty.
	Leader string
	// Founders is set while an added shard is being created.
	Founders []Founder `cbor:",omitempty"`
}

func (a Assignment) isEqual(other Assignment) bool {
	return a.Cell == other.Cell && a.Leader == other.Leader && slices.Equal(a.Replicas, other.Replicas) &&
		slices.Equal(a.Founders, other.Founders)
}

// Delta is the difference between two States. Its size does not depend on the size of the cluster.
type Delta struct {
	Version         uint64
	Members         Changes[string, Member]                   `cbor:",omitzero"`
	Assignments     Changes[statemachine.ShardID, Assignment] `cbor:",omitzero"`
	Collections     Changes[collection.ID, *pool.Assignment]  `cbor:",omitzero"`
	Slots           []slottable.Run                           `cbor:",omitempty"`
	AddedShardCount int                                       `cbor:",omitempty"`
}

// ComputeDelta returns the Delta that turns s into next.
func (s *State) ComputeDelta(next *State) Delta {
	return Delta{
		Version:     next.Version,
		Members:     computeChanges(s.Members, next.Members, func(left, right Member) bool { return left == right }),
		Assignments: computeChanges(s.Assignments, next.Assignments, Assignment.isEqual),
		Collections: computeChanges(s.Collections, next.Collections, (*pool.Assignment).IsEqual),
		Slots:       s.Slots.ListChangedRuns(next.Slots), AddedShardCount: next.AddedShardCount,
	}
}

// ApplyDelta returns the State that follows s.
func (s *State) ApplyDelta(delta *Delta) State {
	return State{
		Version:     delta.Version,
		Members:     delta.Members.applyTo(s.Members),
		Assignments: delta.Assignments.applyTo(s.Assignments),
		Collections: delta.Collections.applyTo(s.Collections),
		Slots:       s.Slots.ReplaceRuns(delta.Slots), AddedShardCount: delta.AddedShardCount,
	}
}

// Changes is the difference between two Go maps.
type Changes[Key comparable, Value any] struct {
	Stored  map[Key]Value `cbor:",omitempty"`
	Deleted []Key         `cbor:",omitempty"`
}

func computeChanges[Key comparable, Value any](previous, next map[Key]Value, isEqual func(Value, Value) bool) (changes Changes[Key, Value]) {
	for key, value := range next {
		if previousValue, exists := previous[key]; !exists || !isEqual(previousValue, value) {
			if changes.Stored == nil {
				changes.Stored = map[Key]Value{}
			}
			changes.Stored[key] = value
		}
	}
	for key := range previous {
		if _, exists := next[key]; !exists {
			changes.Deleted = append(changes.Deleted, key)
		}
	}
	return changes
}

// applyTo does not modify previous.
func (c Changes[Key, Value]) applyTo(previous map[Key]Value) map[Key]Value {
	if len(c.Stored)+len(c.Deleted) == 0 {
		return previous
	}
	next := maps.Clone(previous)
	if next == nil {
		next = make(map[Key]Value, len(c.Stored))
	}
	maps.Copy(next, c.Stored)
	for _, key := range c.Deleted {
		delete(next, key)
	}
	return next
}
