package multiraft

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// The WAL cannot be read without the nodeState, so each commit of the checkpoint store also writes that to a file:
//
//	checksum:u32 state    (state is CBOR, and checksum its CRC-32C)
//
// A crash, or a run of release 52382ff, can leave a copy of another commit than the last. recoverWAL refuses one that
// does not match the WAL, and any other is a rollback of the disk, which every start assumes.

const nodeStateCopyName = "node-state"

// checkpointDamageError marks damage that a start has found in the checkpoint store. It says nothing about the WAL.
type checkpointDamageError struct{ error }

func (e checkpointDamageError) Unwrap() error { return e.error }

func markCheckpointDamage(err error) error {
	if errcode.GetCode(err) == errcode.Corruption {
		return checkpointDamageError{err}
	}
	return err
}

func (c *checkpointStore) writeNodeStateCopy(encodedState []byte) error {
	data := append(wire.AppendUint32(nil, wire.ComputeChecksum(encodedState)), encodedState...)
	path := c.fs.PathJoin(c.fs.PathDir(c.directory), nodeStateCopyName)
	return c.fs.retryWhileFull(func() error { return atomicfile.ReplaceFileInFS(c.fs.FS, path, data) })
}

func (h *Host) readNodeStateCopy() (nodeState, error) {
	path := h.getPath(stateDirectoryName, nodeStateCopyName)
	file, err := h.config.FS.Open(path)
	if err != nil {
		return nodeState{}, err
	}
	data, err := io.ReadAll(file)
	reader := wire.NewReader(data)
	checksum := reader.ReadUint32()
	err = cmp.Or(err, file.Close(), reader.Err())
	if err != nil {
		return nodeState{}, err
	}
	if checksum != wire.ComputeChecksum(reader.PeekRemaining()) {
		return nodeState{}, errcode.Errorf(errcode.Corruption, "path=%q has a wrong checksum", path)
	}
	return decodeNodeState(reader.PeekRemaining())
}

// replaceCheckpointStore moves the checkpoint store to the quarantine, and creates one in which every replica has
// missingKeysMarker as its only key. A crash leaves the damaged store or an empty one, and the next start repeats this.
func (h *Host) replaceCheckpointStore() error {
	state, err := h.readNodeStateCopy()
	if err != nil {
		return err
	}
	fs, path := h.config.FS, h.getPath(stateDirectoryName, checkpointDirectoryName)
	quarantinePath := h.getPath(quarantineDirectoryName, "damaged-checkpoint")
	if _, err = fs.Stat(quarantinePath); err == nil { // No snapshot has arrived since, so it may be the last copy.
		err = fs.RemoveAll(path)
	} else {
		err = cmp.Or(atomicfile.CreateDirectory(fs, fs.PathDir(quarantinePath)), fs.Rename(path, quarantinePath))
	}
	if err := cmp.Or(err, atomicfile.CreateDirectory(fs, path)); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	store, err := openCheckpointStore(ctx, fs, path, h.config.Logger, fail, nil)
	if err != nil {
		return err
	}
	defer store.close()
	batch := store.newBatch()
	for _, replica := range state.Replicas {
		batch.selectInstance(replica.Instance)
		missingApplication{}.WriteChanges(batch)
	}
	return store.commitBatch(batch, &state)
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
	h.config.Logger.Error("replaced the damaged checkpoint store; replicas keep their logs, and fetch their keys",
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
