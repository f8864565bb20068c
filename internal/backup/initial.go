package backup

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// The keys that a restore adds to its destination:
//
//	restore/state                 an initialState, as a document
//	restore/keys/SHARD-RESTOREID  a key file
//	restore/markers/INDEX         an empty object, one on each endpoint
const (
	restoreKeyPrefix  = "restore/"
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
	// ManifestDigest distinguishes the backup from those of other clusters. The restore of an earlier release has none.
	ManifestDigest string `json:"manifest_digest,omitempty"`
	// RestoreID is random, and not zero. Each run of the restore has its own.
	RestoreID uint64 `json:"restore_id"`
	// MinEpoch is the first fencing epoch of that run's own blobs.
	MinEpoch collection.FencingEpoch `json:"min_epoch,omitempty"`
	// MarkerKeys let a founder notice that it lacks one of the restore's endpoints.
	MarkerKeys []string `json:"marker_keys"`
	// Shards is indexed by statemachine.ShardID. It is empty until the restore is complete.
	Shards []File `json:"shards"`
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
		return nil, errcode.Errorf(errcode.InvalidArgument, "the restore of backup %d is incomplete; repeat the command to resume it", state.BackupID)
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
