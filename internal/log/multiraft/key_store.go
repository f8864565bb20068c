package multiraft

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const valueRequestTimeout = 5 * time.Second

// ErrValueUnreadable fails the read of a value in a damaged checkpoint store. A rebuild of the store ends that.
var ErrValueUnreadable error = errcode.Errorf(errcode.Unavailable, "a value of the checkpoint store is unreadable")

// keyWrite is one change of the store. key includes the instance. A deferred write has functions instead of value.
type keyWrite struct {
	key, value []byte
	isDeletion bool
	buildValue func() ([]byte, error)
	onStored   func()
}

// valueRequest asks a node for the stored value of an Application's key.
type valueRequest struct {
	Group statemachine.ShardID
	Key   []byte
}

// keyStore implements statemachine.KeyStore.
type keyStore struct{ replica *Replica }

// GetKeyStore returns the replica's part of the stored checkpoint.
func (r *Replica) GetKeyStore() statemachine.KeyStore { return keyStore{r} }

func (k keyStore) ReadValue(key []byte) ([]byte, error) {
	r, s := k.replica, k.replica.session
	if !s.addTask() {
		return nil, errHostClosed
	}
	defer s.tasks.Done()
	storedKey := append(getInstancePrefix(r.instance), key...)
	damage, unreadableKeys := s.store.damage.Load(), s.store.unreadableKeys.Load()
	if err, isUnreadable := unreadableKeys.Load(string(storedKey)); isUnreadable {
		return nil, err.(error)
	}
	value, closer, err := s.store.db.Get(storedKey)
	switch {
	case err == nil:
		return bytes.Clone(value), closer.Close()
	case errors.Is(err, pebble.ErrNotFound):
		return nil, nil
	case damage.recordError(classifyStoreError(err)):
		err = fmt.Errorf("%w: group=%d key=%x", ErrValueUnreadable, r.group, key)
		unreadableKeys.Store(string(storedKey), err)
		return nil, err
	}
	return nil, classifyStoreError(err)
}

func (k keyStore) DeferWrite(key []byte, buildValue statemachine.BuildValueFunc, onStored func()) {
	batch := k.replica.session.checkpointer.capturingBatch
	storedKey := bytes.Clone(batch.formatKey(key))
	batch.deferredWrites = append(batch.deferredWrites, keyWrite{
		key: storedKey, onStored: onStored,
		buildValue: func() ([]byte, error) { return k.buildFromAnyReplica(storedKey[instancePrefixBytes:], buildValue) },
	})
}

func (k keyStore) RequestCheckpoint() { k.replica.session.checkpointer.wakeSignal.send() }

// buildFromAnyReplica passes the stored values of the other replicas to buildValue if the local one is unreadable.
func (k keyStore) buildFromAnyReplica(key []byte, buildValue statemachine.BuildValueFunc) ([]byte, error) {
	value, localErr := buildValue(func() ([]byte, error) { return k.ReadValue(key) })
	if !errors.Is(localErr, ErrValueUnreadable) {
		return value, localErr
	}
	s, request := k.replica.session, wire.Marshal(valueRequest{Group: k.replica.group, Key: key})
	for _, target := range s.listLiveTargets(k.replica) {
		value, err := buildValue(func() ([]byte, error) {
			ctx, cancel := context.WithTimeout(s.ctx, valueRequestTimeout)
			defer cancel()
			return s.host.snapshotClient.Call(ctx, target, methodReadValue, request)
		})
		if err == nil {
			return value, nil
		}
	}
	return nil, localErr
}

func (s *session) handleValueRequest(body []byte) ([]byte, error) {
	var request valueRequest
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	var r *Replica
	s.runLocked(func() { r = s.replicas[request.Group] })
	if r == nil {
		return nil, errcode.Errorf(errcode.Unavailable, "node=%s lacks group=%d", s.config.Node.Name, request.Group)
	}
	return keyStore{r}.ReadValue(request.Key)
}

// buildDeferredValues adds the deferred writes to the Pebble batch.
func (b *checkpointBatch) buildDeferredValues() error {
	for _, write := range b.deferredWrites {
		value, err := write.buildValue()
		if err != nil {
			return err
		}
		_ = b.batch.Set(write.key, value, nil)
	}
	return nil
}

func (b *checkpointBatch) reportStored() {
	for _, write := range b.deferredWrites {
		write.onStored()
	}
}
