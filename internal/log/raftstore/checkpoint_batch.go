package raftstore

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Batch collects changes. As a statemachine.ChangeWriter it writes to the selected instance.
type Batch struct {
	batch          *pebble.Batch
	keyBuffer      []byte
	deferredWrites []keyWrite
}

// NewBatch returns an empty Batch.
func (c *CheckpointStore) NewBatch() *Batch {
	return &Batch{batch: c.db.NewBatch()}
}

// SelectInstance sets the instance of the following keys.
func (b *Batch) SelectInstance(instance InstanceID) {
	b.keyBuffer = getInstancePrefix(instance)
}

func (b *Batch) formatKey(key []byte) []byte {
	b.keyBuffer = append(b.keyBuffer[:instancePrefixBytes], key...)
	return b.keyBuffer
}

// The methods of a pebble.Batch fail only if it is indexed.

// SetKey implements statemachine.ChangeWriter.
func (b *Batch) SetKey(key, value []byte) { _ = b.batch.Set(b.formatKey(key), value, nil) }

// DeleteKey implements statemachine.ChangeWriter.
func (b *Batch) DeleteKey(key []byte) { _ = b.batch.Delete(b.formatKey(key), nil) }

func (b *Batch) deleteRange(start, end []byte) { _ = b.batch.DeleteRange(start, end, nil) }

// DeleteInstance deletes all keys of instance.
func (b *Batch) DeleteInstance(instance InstanceID) {
	b.deleteRange(getInstancePrefix(instance), getInstanceLimit(instance))
}

// keyWrite is one change of the store. key includes the instance. A deferred write has functions instead of value.
type keyWrite struct {
	key, value []byte
	isDeletion bool
	buildValue func() ([]byte, error)
	onStored   func()
}

// DeferWrite is SetKey for a large value. The store calls buildValue when it writes the batch, and onStored afterwards.
func (b *Batch) DeferWrite(key []byte, buildValue func() ([]byte, error), onStored func()) {
	write := keyWrite{key: bytes.Clone(b.formatKey(key)), buildValue: buildValue, onStored: onStored}
	b.deferredWrites = append(b.deferredWrites, write)
}

// buildDeferredValues adds the deferred writes to the Pebble batch.
func (b *Batch) buildDeferredValues() error {
	for _, write := range b.deferredWrites {
		value, err := write.buildValue()
		if err != nil {
			return err
		}
		_ = b.batch.Set(write.key, value, nil)
	}
	return nil
}

func (b *Batch) reportStored() {
	for _, write := range b.deferredWrites {
		write.onStored()
	}
}
