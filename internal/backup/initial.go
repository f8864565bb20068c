package backup

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/objectstore"
)

// The keys that a restore adds to its destination:
//
//	restore/state        an initialState, as a document
//	restore/keys/SHARD   a key file
const (
	initialStateKey   = "restore/state"
	initialKeysPrefix = "restore/keys/"
	loadRetryDelay    = 250 * time.Millisecond
)

// initialState is what the founding log nodes of a restored cluster start with.
type initialState struct {
	BackupID     ID        `json:"backup_id"`
	RecoveryTime time.Time `json:"recovery_time"`
	// Shards is indexed by statemachine.ShardID. It is empty until the restore is complete.
	Shards []File `json:"shards"`
}

// InitialLoader supplies lognode.Config.LoadInitialKeys. A node calls it only when it founds a cluster,
// and only a restore writes what it reads, so an existing cluster never returns to a backup.
type InitialLoader struct {
	Store      objectstore.Store
	ShardCount int
	Logger     *slog.Logger

	state      initialState
	isRestored *bool
}

// LoadKeys writes nothing for a cluster that was not restored. It retries while the store is unavailable.
func (l *InitialLoader) LoadKeys(ctx context.Context, shardID statemachine.ShardID, writer statemachine.ChangeWriter) error {
	for {
		err := l.loadKeysOnce(ctx, shardID, writer)
		switch errcode.GetCode(err) {
		case errcode.OK:
			return nil
		case errcode.Corruption, errcode.NotFound, errcode.InvalidArgument:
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
	if l.isRestored == nil {
		err := getDocument(ctx, l.Store, initialStateKey, &l.state)
		if err != nil && errcode.GetCode(err) != errcode.NotFound {
			return err
		}
		l.isRestored = new(err == nil)
	}
	switch {
	case !*l.isRestored:
		return nil
	case len(l.state.Shards) == 0:
		return errcode.Errorf(errcode.InvalidArgument, "the restore of backup %d is incomplete; repeat it into an empty destination", l.state.BackupID)
	case len(l.state.Shards)-1 != l.ShardCount:
		return errcode.Errorf(errcode.InvalidArgument, "backup %d needs --shards=%d, got %d", l.state.BackupID, len(l.state.Shards)-1, l.ShardCount)
	}
	l.Logger.Info("starting from a restored backup", "shard", shardID, "backup_id", l.state.BackupID, "recovery_time", l.state.RecoveryTime)
	return l.state.Shards[shardID].readPairs(ctx, l.Store, func(key, value []byte) error {
		writer.SetKey(key, value)
		return nil
	})
}
