package raftstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// ErrValueUnreadable fails the read of a value in a damaged checkpoint store. A rebuild of the store ends that.
var ErrValueUnreadable error = errcode.Errorf(errcode.Unavailable, "a value of the checkpoint store is unreadable")

// ReadValue returns the value of a key of instance, or nil.
func (c *CheckpointStore) ReadValue(instance InstanceID, key []byte) ([]byte, error) {
	storedKey := append(getInstancePrefix(instance), key...)
	damage, unreadableKeys := c.damage.Load(), c.unreadableKeys.Load()
	if err, isUnreadable := unreadableKeys.Load(string(storedKey)); isUnreadable {
		return nil, err.(error)
	}
	value, closer, err := c.db.Get(storedKey)
	switch {
	case err == nil:
		return bytes.Clone(value), closer.Close()
	case errors.Is(err, pebble.ErrNotFound):
		return nil, nil
	case damage.recordError(classifyStoreError(err)):
		err = fmt.Errorf("%w: key=%x", ErrValueUnreadable, key)
		unreadableKeys.Store(string(storedKey), err)
		return nil, err
	}
	return nil, classifyStoreError(err)
}

// KeyIterator reads the keys that an instance had when the iterator was created.
type KeyIterator struct {
	iterator *pebble.Iterator
	damage   *damageRecord
}

// NewKeyIterator returns an iterator, which the caller closes.
func (c *CheckpointStore) NewKeyIterator(instance InstanceID) (KeyIterator, error) {
	damage := c.damage.Load()
	iterator, err := c.db.NewIter(&pebble.IterOptions{LowerBound: getInstancePrefix(instance), UpperBound: getInstanceLimit(instance)})
	return KeyIterator{iterator, damage}, classifyStoreError(err)
}

// VisitAndClose calls VisitKeys, and closes the iterator.
func (k KeyIterator) VisitAndClose(visit func(key, value []byte) error) error {
	err := k.VisitKeys(visit)
	return cmp.Or(classifyStoreError(k.iterator.Close()), err)
}

// VisitKeys passes the keys in ascending order. It may be called again.
func (k KeyIterator) VisitKeys(visit func(key, value []byte) error) error {
	var readErr, err error
	for ok := k.iterator.First(); ok && err == nil; ok = k.iterator.Next() {
		var value []byte
		value, readErr = k.iterator.ValueAndErr()
		if readErr != nil {
			break
		}
		err = visit(k.iterator.Key()[instancePrefixBytes:], value)
	}
	readErr = classifyStoreError(cmp.Or(k.iterator.Error(), readErr))
	k.damage.recordError(readErr)
	return cmp.Or(readErr, err)
}

// Close releases the iterator. VisitKeys has reported its errors.
func (k KeyIterator) Close() { _ = k.iterator.Close() }
