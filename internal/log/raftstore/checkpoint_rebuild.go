package raftstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const rebuiltTableName = "rebuilt-checkpoint.tmp"

// damageRecord holds the damage that reads have found in the store. The first one calls onDamage.
type damageRecord struct {
	cause    atomic.Pointer[error]
	onDamage func()
}

// recordError requests a rebuild if err has errcode.Corruption, and reports whether it has.
func (d *damageRecord) recordError(err error) bool {
	if errcode.GetCode(err) != errcode.Corruption {
		return false
	}
	if d.cause.CompareAndSwap(nil, &err) {
		d.onDamage()
	}
	return true
}

// GetDamage returns the first damage that a read has found since the last ReplaceContent, or nil.
func (c *CheckpointStore) GetDamage() error {
	if cause := c.damage.Load().cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// ReplaceContent deletes all keys, and stores image and state, atomically and durably. It reads no damaged table.
func (c *CheckpointStore) ReplaceContent(image *Batch, state []byte) error {
	temporaryPath := getSiblingPath(c.fs, c.directory, rebuiltTableName)
	_ = image.batch.Set([]byte(nodeStateKey), state, nil)
	if err := c.writeTable(temporaryPath, image); err != nil {
		return errors.Join(err, c.fs.RemoveAll(temporaryPath))
	}
	allKeys := pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}
	if _, err := c.db.IngestAndExcise(c.ctx, []string{temporaryPath}, nil, nil, allKeys); err != nil {
		return classifyStoreError(err)
	}
	c.unreadableKeys.Store(new(sync.Map))
	c.damage.Store(&damageRecord{onDamage: c.damage.Load().onDamage})
	c.scheduler.requestGrant()
	image.reportStored()
	return c.writeNodeStateCopy(state)
}

// writeTable holds one deferred value in memory at a time.
func (c *CheckpointStore) writeTable(path string, image *Batch) error {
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
func (b *Batch) listSortedWrites() ([]keyWrite, error) {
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
