package multiraft

import (
	"cmp"
	"context"
	"errors"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// checkpointDamageError marks damage that a start has found in the checkpoint store. It says nothing about the WAL.
type checkpointDamageError struct{ error }

func (e checkpointDamageError) Unwrap() error { return e.error }

func markCheckpointDamage(err error) error {
	if errcode.GetCode(err) == errcode.Corruption {
		return checkpointDamageError{err}
	}
	return err
}

// markStaleCheckpoint takes a mismatch between the WAL and state. It blames the checkpoint store if the copy of the node
// state is from a later commit: Pebble takes a damaged record of its manifest for the end, and opens an earlier commit.
func (h *Host) markStaleCheckpoint(state *nodeState, mismatch error) error {
	if copied, err := h.readNodeStateCopy(h.getPath(stateDirectoryName)); err == nil && copied.SyncedSequence > state.SyncedSequence {
		return markCheckpointDamage(mismatch)
	}
	return mismatch
}

// replaceCheckpointStore moves the checkpoint store to the quarantine, and creates one in which each replica has
// its salvaged keys, or only missingKeysMarker. A crash leaves the damaged store or an empty one, and the next start
// repeats this.
func (h *Host) replaceCheckpointStore() error {
	fs, path := h.config.FS, h.getPath(stateDirectoryName, checkpointDirectoryName)
	state, err := h.readNodeStateCopy(h.getPath(stateDirectoryName))
	if err != nil {
		return err
	}
	encodedState := wire.Marshal(&state)
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	damagedPaths, nextPath := h.listQuarantinePaths(damagedStoreName)
	err = cmp.Or(atomicfile.CreateDirectory(fs, fs.PathDir(nextPath)), fs.Rename(path, nextPath), atomicfile.CreateDirectory(fs, path))
	if err != nil {
		return err
	}
	store, err := raftstore.OpenCheckpointStore(ctx, fs, path, h.config.Logger, fail, func() {})
	if err != nil {
		return err
	}
	defer store.Close()
	missing := state.Replicas
	for _, damagedPath := range append(damagedPaths, nextPath) {
		if err := h.salvageKeys(ctx, store, damagedPath, missing); err != nil {
			return err
		}
	}
	batch := store.NewBatch()
	for _, replica := range missing {
		batch.SelectInstance(replica.Instance)
		missingApplication{}.WriteChanges(batch)
	}
	return store.CommitBatch(batch, encodedState)
}

// openAfterDamage opens a session on state in which reason was found. It keeps the WAL if it can.
func (h *Host) openAfterDamage(reason error) (*session, error) {
	if _, isCheckpoint := errors.AsType[checkpointDamageError](reason); !isCheckpoint {
		return h.discardState(reason)
	}
	if err := h.checkStateIsReplaceable(reason); err != nil {
		return nil, err
	}
	if err := h.replaceCheckpointStore(); err != nil {
		return h.discardState(errors.Join(reason, err))
	}
	h.metrics.checkpointRepairs.Inc()
	h.config.Logger.Error("replaced the damaged checkpoint store; replicas keep their logs, and fetch their damaged keys",
		"reason", reason)
	s, err := openSession(h, 0)
	if errcode.GetCode(err) != errcode.Corruption {
		return s, err
	}
	return h.discardState(err)
}
