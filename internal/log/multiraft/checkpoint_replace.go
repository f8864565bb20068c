package multiraft

import (
	"cmp"
	"context"
	"errors"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/errcode"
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

// replaceCheckpointStore moves the checkpoint store to the quarantine, and creates one in which each replica has
// its salvaged keys, or only missingKeysMarker. A crash leaves the damaged store or an empty one, and the next start
// repeats this.
func (h *Host) replaceCheckpointStore() error {
	fs, path := h.config.FS, h.getPath(stateDirectoryName, checkpointDirectoryName)
	encodedState, err := raftstore.ReadNodeStateCopy(fs, path)
	if err != nil {
		return err
	}
	state, err := decodeNodeState(encodedState)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	firstPath := h.getPath(quarantineDirectoryName, "damaged-checkpoint")
	laterPath := firstPath + "-2"
	if _, err = fs.Stat(firstPath); err != nil {
		err = cmp.Or(atomicfile.CreateDirectory(fs, fs.PathDir(firstPath)), fs.Rename(path, firstPath))
	} else if source, _ := h.openSalvageSource(ctx, path); source != nil {
		source.Close() // No snapshot has arrived since the first damage, so firstPath may be the last copy of a replica.
		err = cmp.Or(fs.RemoveAll(laterPath), fs.Rename(path, laterPath))
	} else {
		err = fs.RemoveAll(path)
	}
	if err := cmp.Or(err, atomicfile.CreateDirectory(fs, path)); err != nil {
		return err
	}
	store, err := raftstore.OpenCheckpointStore(ctx, fs, path, h.config.Logger, fail, func() {})
	if err != nil {
		return err
	}
	defer store.Close()
	missing := state.Replicas
	if err := cmp.Or(h.salvageKeys(ctx, store, firstPath, missing), h.salvageKeys(ctx, store, laterPath, missing)); err != nil {
		return err
	}
	batch := store.NewBatch()
	for _, replica := range missing {
		batch.SelectInstance(replica.Instance)
		missingApplication{}.WriteChanges(batch)
	}
	if err := store.CommitBatch(batch, encodedState); err != nil || len(missing) > 0 {
		return err
	}
	return cmp.Or(fs.RemoveAll(firstPath), fs.RemoveAll(laterPath)) // No snapshot will delete them.
}

// openAfterDamage opens a session on state in which reason was found. It keeps the WAL if it can.
func (h *Host) openAfterDamage(reason error) (*session, error) {
	if err := h.checkStateIsReplaceable(reason); err != nil {
		return nil, err
	}
	if _, isCheckpoint := errors.AsType[checkpointDamageError](reason); !isCheckpoint {
		return h.discardState(reason)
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
	if err := h.checkStateIsReplaceable(err); err != nil {
		return nil, err
	}
	return h.discardState(err)
}
