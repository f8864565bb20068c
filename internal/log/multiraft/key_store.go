package multiraft

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const valueRequestTimeout = 5 * time.Second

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
	return s.store.ReadValue(r.instance, key)
}

func (k keyStore) DeferWrite(key []byte, buildValue statemachine.BuildValueFunc, onStored func()) {
	batch, key := k.replica.session.checkpointer.capturingBatch, bytes.Clone(key)
	batch.DeferWrite(key, func() ([]byte, error) { return k.buildFromAnyReplica(key, buildValue) }, onStored)
}

func (k keyStore) RequestCheckpoint() { k.replica.session.checkpointer.wakeSignal.send() }

// buildFromAnyReplica passes the stored values of the other replicas to buildValue if the local one is unreadable.
func (k keyStore) buildFromAnyReplica(key []byte, buildValue statemachine.BuildValueFunc) ([]byte, error) {
	value, localErr := buildValue(func() ([]byte, error) { return k.ReadValue(key) })
	if !errors.Is(localErr, raftstore.ErrValueUnreadable) {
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
