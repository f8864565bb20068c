package backup

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// methodAccessKeyList takes a keyListRequest, and returns a keyListReply. Any log node serves it.
	methodAccessKeyList rpc.Method = 0x0510
	keyListPrefix                  = "api-keys/"
	// keyListHedgeDelay is the wait for the node's own store client before the system shard's replicas are asked too.
	keyListHedgeDelay = time.Second
)

// keyListRequest is a conditional PUT if it has Data, and otherwise a GET.
type keyListRequest struct {
	Key      string           `cbor:"1,keyasint"`
	Data     []byte           `cbor:"2,keyasint,omitempty"`
	Expected objectstore.ETag `cbor:"3,keyasint,omitempty"`
}

type keyListReply struct {
	Data []byte           `cbor:"1,keyasint,omitempty"`
	Tag  objectstore.ETag `cbor:"2,keyasint,omitempty"`
}

func (r *keyListRequest) executeRequest(ctx context.Context, store objectstore.Store) (reply keyListReply, err error) {
	switch {
	case !strings.HasPrefix(r.Key, keyListPrefix):
		err = errcode.Errorf(errcode.InvalidArgument, "key=%q is not below %s", r.Key, keyListPrefix)
	case r.Data != nil:
		reply.Tag, err = store.PutObjectIfMatch(ctx, r.Key, r.Data, r.Expected)
	default:
		reply.Data, reply.Tag, err = store.GetObjectWithETag(ctx, r.Key)
	}
	return reply, err
}

func registerKeyListHandler(server *rpc.Server, store objectstore.Store) {
	server.HandleBlocking(methodAccessKeyList, func(ctx context.Context, body []byte) ([]byte, error) {
		var request keyListRequest
		if err := wire.Unmarshal(body, &request); err != nil {
			return nil, err
		}
		reply, err := request.executeRequest(ctx, store)
		return wire.Marshal(&reply), err
	})
}

// KeyListStore reads and writes the lists of API keys while any replica of the system shard reaches the object store.
// Each PUT is conditional and has a unique content, so at most one of its concurrent attempts takes effect.
type KeyListStore struct{ Cluster Cluster }

// GetObjectWithETag is that of objectstore.Store.
func (s KeyListStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error) {
	reply, err := s.sendRequest(ctx, &keyListRequest{Key: key})
	return reply.Data, reply.Tag, err
}

// PutObjectIfMatch is that of objectstore.Store.
func (s KeyListStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	reply, err := s.sendRequest(ctx, &keyListRequest{Key: key, Data: data, Expected: expected})
	if errcode.GetCode(err) == errcode.Fenced {
		// The first answer may be that of an attempt that lost against another replica's.
		if stored, tag, readErr := s.GetObjectWithETag(ctx, key); readErr == nil && bytes.Equal(stored, data) {
			return tag, nil
		}
	}
	return reply.Tag, err
}

type keyListResult struct {
	reply keyListReply
	err   error
}

func (r *keyListResult) isAnswerOfStore() bool {
	code := errcode.GetCode(r.err)
	return code == errcode.OK || code == errcode.NotFound || code == errcode.Fenced
}

// sendRequest returns the first answer of the store.
func (s KeyListStore) sendRequest(ctx context.Context, request *keyListRequest) (keyListReply, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	results, hasLocalFailure := make(chan keyListResult, 2), make(chan struct{})
	go func() {
		var result keyListResult
		if result.reply, result.err = request.executeRequest(ctx, s.Cluster.Store); !result.isAnswerOfStore() {
			close(hasLocalFailure)
		}
		results <- result
	}()
	go func() {
		select {
		case <-ctx.Done():
			results <- keyListResult{err: errcode.Errorf(errcode.Unavailable, "access key=%s: %v", request.Key, ctx.Err())}
			return
		case <-hasLocalFailure:
		case <-time.After(keyListHedgeDelay):
		}
		results <- s.sendToReplicas(ctx, request)
	}()
	result := selectAnswer(results, cap(results))
	return result.reply, result.err
}

// sendToReplicas asks all at once, because a node without the store answers only at its deadline.
func (s KeyListStore) sendToReplicas(ctx context.Context, request *keyListRequest) keyListResult {
	replicas, err := s.Cluster.connectToReplicas(ctx)
	if err != nil {
		return keyListResult{err: errcode.Errorf(errcode.Unavailable, "list the system shard's replicas: %v", err)}
	}
	defer replicas.Close()
	addresses, body := replicas.listAddresses(statemachine.SystemShard), wire.Marshal(request)
	results := make(chan keyListResult, len(addresses))
	for _, address := range addresses {
		go func() {
			var result keyListResult
			reply, err := replicas.Call(ctx, address, methodAccessKeyList, body)
			if result.err = err; err == nil {
				result.err = wire.Unmarshal(reply, &result.reply)
			}
			results <- result
		}()
	}
	return selectAnswer(results, len(addresses))
}

// selectAnswer receives up to resultCount results. It returns the first answer of the store, or errcode.Unavailable.
func selectAnswer(results <-chan keyListResult, resultCount int) keyListResult {
	var failures error
	for range resultCount {
		result := <-results
		if result.isAnswerOfStore() {
			return result
		}
		failures = errors.Join(failures, result.err)
	}
	return keyListResult{err: errcode.Errorf(errcode.Unavailable, "%v", failures)}
}
