package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// The keys that a restore adds to its destination:
//
//	restore/state          an initialState, as a document
//	restore/keys/SHARD     a key file
//	restore/markers/INDEX  an empty object, one on each endpoint
const (
	markerKeyPrefix   = "restore/markers/"
	initialStateKey   = "restore/state"
	initialKeysPrefix = "restore/keys/"
	nodeKeyPrefix     = "nodes/"
	loadRetryDelay    = 250 * time.Millisecond
)

// initialState is what the founding log nodes of a restored cluster start with.
type initialState struct {
	BackupID     ID        `json:"backup_id"`
	RecoveryTime time.Time `json:"recovery_time"`
	// RestoreID is random, and not zero.
	RestoreID uint64 `json:"restore_id"`
	// MarkerKeys let a founder notice that it lacks one of the restore's endpoints.
	MarkerKeys []string `json:"marker_keys"`
	// Shards is indexed by statemachine.ShardID. It is empty until the restore is complete.
	Shards []File `json:"shards"`
}

// claimDestination marks the empty destination as an incomplete restore, on every endpoint.
func claimDestination(ctx context.Context, destination objectstore.Store, manifest *Manifest) (initialState, error) {
	const occupiedFormat = "the destination has key=%s; a restore needs an empty bucket or prefix"
	state := initialState{BackupID: manifest.ID, RecoveryTime: manifest.StartTime, RestoreID: rand.Uint64() | 1}
	existing, err := destination.ListObjects(ctx, "", "", 1)
	if err != nil {
		return state, fmt.Errorf("list the destination: %w", err)
	} else if len(existing) > 0 {
		return state, errcode.Errorf(errcode.AlreadyExists, occupiedFormat, existing[0].Key)
	}
	for index, endpointCount := 0, len(objectstore.GetStripes(destination)); len(state.MarkerKeys) < endpointCount; index++ {
		if key := fmt.Sprint(markerKeyPrefix, index); objectstore.SelectStripe(key, endpointCount) == len(state.MarkerKeys) {
			state.MarkerKeys = append(state.MarkerKeys, key)
		}
	}
	// The precondition stops a concurrent restore, and a delayed attempt that would replace the complete state.
	encoded, err := wire.EncodeDocument(documentFormatVersion, state)
	if err == nil {
		_, err = destination.PutObjectIfMatch(ctx, initialStateKey, encoded, "")
	}
	if errcode.GetCode(err) == errcode.Fenced {
		var stored initialState
		if err = getDocument(ctx, destination, initialStateKey, &stored); err == nil && stored.RestoreID != state.RestoreID {
			err = errcode.Errorf(errcode.AlreadyExists, occupiedFormat, initialStateKey)
		}
	}
	if err == nil {
		// The empty listing above proves nothing unless this key is listed.
		if existing, err = destination.ListObjects(ctx, "", "", 1); err == nil && len(existing) == 0 {
			err = objectstore.ErrNormalizedKeys
		}
		if errors.Is(err, objectstore.ErrNormalizedKeys) {
			err = errors.Join(err, destination.DeleteObject(ctx, initialStateKey))
		}
	}
	for index := 0; index < len(state.MarkerKeys) && err == nil; index++ {
		err = destination.PutObject(ctx, state.MarkerKeys[index], nil)
	}
	return state, err
}

// readInitialState returns a state without shards if store was not restored. It returns errcode.InvalidArgument
// if a cluster of shardCount data shards must not be founded on store.
func readInitialState(ctx context.Context, store objectstore.Store, shardCount int) (*initialState, error) {
	const endpointsFormat = "the bucket prefix has a restore, but lacks its key=%s; set --s3-endpoints as for 'logvec restore', in the same order"
	var state initialState
	switch err := getDocument(ctx, store, initialStateKey, &state); {
	case errcode.GetCode(err) == errcode.NotFound:
		for _, prefix := range []string{markerKeyPrefix, initialKeysPrefix} {
			if objects, err := store.ListObjects(ctx, prefix, "", 1); err != nil {
				return nil, err
			} else if len(objects) > 0 {
				return nil, errcode.Errorf(errcode.InvalidArgument, endpointsFormat, initialStateKey)
			}
		}
		// The restore of an earlier release has no markers. A founded cluster has a key below nodeKeyPrefix before any segment.
		segments, err := store.ListObjects(ctx, collection.SegmentKeyPrefix, "", 1)
		if err != nil {
			return nil, err
		} else if len(segments) == 0 {
			break
		}
		if nodes, err := store.ListObjects(ctx, nodeKeyPrefix, "", 1); err != nil {
			return nil, err
		} else if len(nodes) == 0 {
			return nil, errcode.Errorf(errcode.InvalidArgument, "the bucket prefix has key=%s, but no restore and no cluster; "+
				"set --s3-endpoints as for 'logvec restore', in the same order, or use an empty prefix", segments[0].Key)
		}
	case err != nil:
		return nil, err
	case len(state.Shards) == 0:
		return nil, errcode.Errorf(errcode.InvalidArgument, "the restore of backup %d is incomplete; repeat it into an empty destination", state.BackupID)
	case len(state.Shards)-1 != shardCount:
		return nil, errcode.Errorf(errcode.InvalidArgument, "backup %d needs --shards=%d, got %d", state.BackupID, len(state.Shards)-1, shardCount)
	}
	for _, key := range state.MarkerKeys {
		if _, err := store.GetObject(ctx, key); errcode.GetCode(err) == errcode.NotFound {
			return nil, errcode.Errorf(errcode.InvalidArgument, endpointsFormat, key)
		} else if err != nil {
			return nil, err
		}
	}
	return &state, nil
}

// InitialLoader supplies lognode.Config.LoadInitialKeys. A node calls it only when it founds a cluster,
// and only a restore writes what it reads, so an existing cluster never returns to a backup.
type InitialLoader struct {
	Store      objectstore.Store
	ShardCount int
	Logger     *slog.Logger

	state *initialState
}

// CheckStore returns errcode.InvalidArgument if the store has a restore that LoadKeys would refuse.
func (l *InitialLoader) CheckStore(ctx context.Context) (err error) {
	if l.state == nil {
		l.state, err = readInitialState(ctx, l.Store, l.ShardCount)
	}
	return err
}

// LoadKeys writes nothing for a cluster that was not restored. It retries while the store is unavailable.
func (l *InitialLoader) LoadKeys(ctx context.Context, shardID statemachine.ShardID, writer statemachine.ChangeWriter) error {
	for {
		err := l.loadKeysOnce(ctx, shardID, writer)
		switch errcode.GetCode(err) {
		case errcode.OK:
			return nil
		case errcode.Corruption, errcode.NewerFormat, errcode.NotFound, errcode.InvalidArgument:
			// The code is dropped, because the local disk is not at fault.
			return fmt.Errorf("load the restored state of shard=%d: %s", shardID, err.Error())
		}
		if !clock.SleepFor(ctx, loadRetryDelay) {
			return context.Cause(ctx)
		}
		l.Logger.Warn("reading the initial state failed; retrying", "shard", shardID, "error", err)
	}
}

func (l *InitialLoader) loadKeysOnce(ctx context.Context, shardID statemachine.ShardID, writer statemachine.ChangeWriter) error {
	if err := l.CheckStore(ctx); err != nil || len(l.state.Shards) == 0 {
		return err
	}
	l.Logger.Info("starting from a restored backup", "shard", shardID, "backup_id", l.state.BackupID, "recovery_time", l.state.RecoveryTime)
	return l.state.Shards[shardID].readPairs(ctx, l.Store, func(key, value []byte) error {
		writer.SetKey(key, value)
		return nil
	})
}
