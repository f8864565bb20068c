package multiraft

import (
	"context"
	"reflect"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/statemachine"
)

// openSalvageSource returns the store at path and its own node state, or nil if it has nothing to salvage. The keys
// of a store whose tables are all intact are themselves the damage.
func (h *Host) openSalvageSource(ctx context.Context, path string) (*raftstore.CheckpointStore, nodeState) {
	source, err := raftstore.OpenDamagedStore(ctx, h.config.FS, path, h.config.Logger)
	if err != nil {
		return nil, nodeState{}
	}
	var state nodeState
	encodedState, err := source.ReadNodeState()
	if err == nil {
		state, err = decodeNodeState(encodedState)
	}
	if err != nil || source.VerifyTables() == nil {
		source.Close()
		return nil, nodeState{}
	}
	return source, state
}

// salvageKeys copies the replicas whose keys are intact in the damaged store at path, and deletes them from missing.
// missing comes from the copy of the node state, which a crash can leave one commit ahead of that store or behind it.
func (h *Host) salvageKeys(
	ctx context.Context, store *raftstore.CheckpointStore, path string, missing map[statemachine.ShardID]replicaState,
) error {
	source, sourceState := h.openSalvageSource(ctx, path)
	if source == nil {
		return nil
	}
	defer source.Close()
	for group, replica := range missing {
		if !reflect.DeepEqual(sourceState.Replicas[group], replica) {
			continue
		}
		isCopied, err := store.CopyInstance(source, replica.Instance, missingKeysMarker)
		if err != nil {
			return err
		}
		if isCopied {
			delete(missing, group)
		}
	}
	return nil
}
