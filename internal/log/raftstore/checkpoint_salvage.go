package raftstore

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// salvageBatchBytes bounds the memory of CopyInstance.
const salvageBatchBytes = 4 << 20

var errExcludedKey = errors.New("the instance has the excluded key")

// OpenDamagedStore opens a store for reading only, so that its files stay as they are.
func OpenDamagedStore(ctx context.Context, fs vfs.FS, path string, logger *slog.Logger) (*CheckpointStore, error) {
	return openStore(ctx, fs, path, logger, func(error) {}, func() {}, true)
}

// CopyInstance stages all keys of instance from source. If source cannot read every block that may hold one of them, or
// has excludedKey, it stages none and returns false.
func (c *CheckpointStore) CopyInstance(
	source *CheckpointStore, instance InstanceID, excludedKey string,
) (isCopied bool, _ error) {
	var stageErr error
	batch := c.NewBatch()
	batch.SelectInstance(instance)
	iterator, readErr := source.NewKeyIterator(instance)
	if readErr == nil {
		readErr = iterator.VisitAndClose(func(key, value []byte) error {
			if string(key) == excludedKey {
				return errExcludedKey
			}
			batch.SetKey(key, value)
			if batch.batch.Len() >= salvageBatchBytes {
				stageErr, batch = c.StageBatch(batch), c.NewBatch()
				batch.SelectInstance(instance)
			}
			return stageErr
		})
	}
	if stageErr != nil {
		return false, stageErr
	}
	if readErr != nil {
		batch.DeleteInstance(instance)
	}
	return readErr == nil, c.StageBatch(batch)
}
