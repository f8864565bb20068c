package multiraft

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A running node replaces a damaged checkpoint store with the keys of its Applications, and needs no quorum for that
// (journal/decisions/checkpoint-repair.md). It writes them to one table, which replaces all others in one change of
// Pebble's manifest. A crash before that change leaves the damaged store, which checkpoint_fetch.go handles.

const rebuiltTableName = "rebuilt-checkpoint.tmp"

// damageRecord holds the damage that reads have found in the store. The first one sends rebuildSignal.
type damageRecord struct {
	cause         atomic.Pointer[error]
	rebuildSignal signal
}

// recordError requests a rebuild if err has errcode.Corruption, and reports whether it has.
func (d *damageRecord) recordError(err error) bool {
	if errcode.GetCode(err) != errcode.Corruption {
		return false
	}
	if d.cause.CompareAndSwap(nil, &err) {
		d.rebuildSignal.send()
	}
	return true
}

func (c *checkpointStore) isDamaged() bool { return c.damage.Load().cause.Load() != nil }

// captureAllKeys writes the state of a replica to image. It follows captureState without another applied entry.
func (r *Replica) captureAllKeys(image *checkpointBatch) {
	r.application.MarkAllKeysChanged()
	r.writeChanges(image)
}

// isRebuildDue limits the rate of attempts, because each one pauses the Raft loop for all keys of each group.
func (c *checkpointer) isRebuildDue() bool {
	return c.session.store.isDamaged() && !time.Now().Before(c.nextRebuildTime)
}

// rebuildStore replaces the content of the store with image and c.state. The caller holds the storageLock.
func (c *checkpointer) rebuildStore(image *checkpointBatch) error {
	s := c.session
	damage := *s.store.damage.Load().cause.Load()
	c.nextRebuildTime = time.Now().Add(s.config.CheckpointInterval)
	s.host.metrics.checkpointRepairs.Inc()
	err := s.store.replaceContent(s.host.getPath(stateDirectoryName, rebuiltTableName), image, &c.state)
	c.hasRebuildFailed.Store(err != nil)
	if err != nil {
		s.logger.Error("rebuilding the damaged checkpoint store failed", "damage", damage, "error", err)
		return err
	}
	s.runLocked(func() {
		for _, staged := range s.snapshots.stagedSnapshots {
			staged.pin.isCanceled = true // Its keys were not in image.
		}
	})
	s.logger.Error("rebuilt the damaged checkpoint store from memory", "damage", damage)
	return nil
}

// replaceContent deletes all keys, and stores image and state, atomically and durably. It reads no damaged table.
func (c *checkpointStore) replaceContent(temporaryPath string, image *checkpointBatch, state *nodeState) error {
	encodedState := wire.Marshal(state)
	_ = image.batch.Set([]byte(nodeStateKey), encodedState, nil)
	if err := c.writeTable(temporaryPath, image); err != nil {
		return errors.Join(err, c.fs.RemoveAll(temporaryPath))
	}
	allKeys := pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}
	if _, err := c.db.IngestAndExcise(c.ctx, []string{temporaryPath}, nil, nil, allKeys); err != nil {
		return classifyStoreError(err)
	}
	c.unreadableKeys.Store(new(sync.Map))
	c.damage.Store(&damageRecord{rebuildSignal: c.damage.Load().rebuildSignal})
	c.scheduler.wakeSignal.send()
	image.reportStored()
	return c.writeNodeStateCopy(encodedState)
}

// writeTable holds one deferred value in memory at a time.
func (c *checkpointStore) writeTable(path string, image *checkpointBatch) error {
	writes, err := image.listSortedWrites()
	if err != nil {
		return err
	}
	file, err := c.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	writerOptions := options.MakeWriterOptions(0, c.db.TableFormat())
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions)
	for i := 0; i < len(writes) && err == nil; i++ {
		value := writes[i].value
		if writes[i].buildValue != nil {
			value, err = writes[i].buildValue()
		}
		if err == nil {
			err = writer.Set(writes[i].key, value)
		}
	}
	return cmp.Or(err, writer.Close())
}

// listSortedWrites returns the last write of each key that the batch does not delete afterwards.
func (b *checkpointBatch) listSortedWrites() ([]keyWrite, error) {
	writes := make([]keyWrite, 0, int(b.batch.Count())+len(b.deferredWrites))
	for reader := b.batch.Reader(); len(reader) > 0; {
		kind, key, value, _, err := reader.Next()
		if err != nil {
			return nil, err
		}
		writes = append(writes, keyWrite{key: key, value: value, isDeletion: kind != pebble.InternalKeyKindSet})
	}
	writes = append(writes, b.deferredWrites...)
	slices.Reverse(writes)
	slices.SortStableFunc(writes, func(left, right keyWrite) int { return bytes.Compare(left.key, right.key) })
	writes = slices.CompactFunc(writes, func(left, right keyWrite) bool { return bytes.Equal(left.key, right.key) })
	return slices.DeleteFunc(writes, func(write keyWrite) bool { return write.isDeletion }), nil
}
