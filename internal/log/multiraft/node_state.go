package multiraft

import (
	"fmt"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const nodeStateVersion = 1

// nodeState is everything in a checkpoint except the Applications' keys.
type nodeState struct {
	Version     int
	Incarnation incarnation
	// IsPublished is set once the object store has a marker for Incarnation.
	IsPublished bool
	// Generation counts the replicas that were installed or destroyed. The WAL repeats it, which exposes a
	// checkpoint store that has lost such a change.
	Generation uint64
	// Recovery needs the WAL batches after ReplaySequence, at least up to SyncedSequence.
	ReplaySequence, SyncedSequence wal.Sequence
	Replicas                       map[statemachine.ShardID]replicaState
	DestroyedReplicas              map[statemachine.ShardID]uint64
	Peers                          map[string]peerRecord
	// LearnedConfigs has the configuration that removed each destroyed replica. It leads a poll to the current members.
	LearnedConfigs map[statemachine.ShardID]groupConfig `cbor:",omitempty"`
	// History is the latest that the node knows.
	History statemachine.HistoryNumber `cbor:",omitempty"`
	// RecordID is that of the node's commit record in History, once the object store has one.
	RecordID uint64 `cbor:",omitempty"`
	// IsRejoining is Host.isRejoining. Earlier releases omit it.
	IsRejoining bool `cbor:",omitempty"`
	// SkipRecords is poller.skipRecords. Earlier releases omit it.
	SkipRecords map[statemachine.ShardID]rollback.SkipRecords `cbor:",omitempty"`
	// UncheckedRestarts is poller.uncheckedRestarts. Earlier releases omit it.
	UncheckedRestarts uncheckedRestarts `cbor:",omitempty"`
}

// replicaState is the Raft state that belongs to a replica's stored keys.
type replicaState struct {
	Instance                  raftstore.InstanceID
	ReplicaID                 uint64
	Term, Vote                uint64
	AppliedIndex, AppliedTerm uint64
	// RetainedIndex is the first entry that the replica needs, at most AppliedIndex + 1.
	RetainedIndex uint64
	// Until AppliedIndex reaches CompleteIndex, the keys may refer to entries below RetainedIndex (adoptReleasePoint).
	CompleteIndex uint64 `cbor:",omitempty"`
	Config        groupConfig
	// TermChanges holds the latest ones up to AppliedIndex. Earlier releases omit them.
	TermChanges rollback.TermChanges `cbor:",omitempty"`
}

func (s *replicaState) getNeededEntries() (firstIndex uint64, lastEntry logPosition) {
	return s.RetainedIndex, logPosition{Term: s.AppliedTerm, Index: s.AppliedIndex}
}

// decodeNodeState returns the state of an empty disk for a nil value.
func decodeNodeState(value []byte) (nodeState, error) {
	state := nodeState{Version: nodeStateVersion, Replicas: map[statemachine.ShardID]replicaState{}}
	if value == nil {
		return state, nil
	}
	if err := wire.Unmarshal(value, &state); err != nil {
		return state, err
	}
	if state.Version != nodeStateVersion {
		return state, fmt.Errorf("checkpoint has format version=%d, expected %d", state.Version, nodeStateVersion)
	}
	return state, nil
}

// commitBatch stores batch and c.state atomically and durably.
func (c *checkpointer) commitBatch(batch *raftstore.Batch) error {
	return c.session.store.CommitBatch(batch, wire.Marshal(&c.state))
}
