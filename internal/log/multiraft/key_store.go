package multiraft

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

type deferredWrite struct {
	instance   instanceID
	key        []byte
	buildValue func() ([]byte, error)
	onStored   func()
}

// ReadValue implements statemachine.KeyStore.
func (r *Replica) ReadValue(key []byte) ([]byte, error) {
	s := r.session
	if !s.addTask() {
		return nil, errHostClosed
	}
	defer s.tasks.Done()
	value, closer, err := s.store.db.Get(append(getInstancePrefix(r.instance), key...))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if pebble.IsCorruptionError(err) {
		s.fail(classifyStoreError(err)) // The Application has no copy of the value in memory.
	}
	if err != nil {
		return nil, classifyStoreError(err)
	}
	return bytes.Clone(value), closer.Close()
}

// DeferWrite implements statemachine.KeyStore.
func (r *Replica) DeferWrite(key []byte, buildValue func() ([]byte, error), onStored func()) {
	c := &r.session.checkpointer
	c.deferredWrites = append(c.deferredWrites, deferredWrite{r.instance, bytes.Clone(key), buildValue, onStored})
}

// RequestCheckpoint implements statemachine.KeyStore.
func (r *Replica) RequestCheckpoint() { r.session.checkpointer.wakeSignal.send() }

// commitWithDeferredWrites completes batch and stores it. The caller holds the storageLock.
func (c *checkpointer) commitWithDeferredWrites(batch *checkpointBatch) error {
	writes := c.deferredWrites
	c.deferredWrites = nil
	for _, write := range writes {
		value, err := write.buildValue()
		if err != nil {
			return err
		}
		batch.selectInstance(write.instance)
		batch.SetKey(write.key, value)
	}
	if err := c.session.store.commitBatch(batch, &c.state); err != nil {
		return err
	}
	for _, write := range writes {
		write.onStored()
	}
	return nil
}
