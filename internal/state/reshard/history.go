package reshard

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// A rollback can make a shard and the system shard forget that any slot has moved. So an empty object below
// markerPrefix precedes the first move among that many shards. Its name is the last shard's ID.
const markerPrefix = "resharded/"

func writeMarker(ctx context.Context, store objectstore.Store, lastShard statemachine.ShardID) error {
	return store.PutObject(ctx, fmt.Sprintf("%s%04x", markerPrefix, lastShard), nil)
}

// ReadMarker returns the last shard that may ever have had a slot, or 0 if no slot has moved.
func ReadMarker(ctx context.Context, store objectstore.Store) (lastShard statemachine.ShardID, _ error) {
	objects, err := store.ListObjects(ctx, markerPrefix, "", int(statemachine.MaxShardID))
	for _, object := range objects {
		id, parseErr := strconv.ParseUint(strings.TrimPrefix(object.Key, markerPrefix), 16, 32)
		if parseErr == nil && slottable.IsDataShard(statemachine.ShardID(id)) {
			lastShard = max(lastShard, statemachine.ShardID(id))
		}
	}
	return lastShard, err
}

// PrepareHistory is policy.Config.PrepareHistory. The shard may have forgotten moves, so it releases the slots that
// another shard has with a higher epoch, and grants its blobs to every shard that has them. That needs all shards.
func (config Config) PrepareHistory(
	ctx context.Context, log statemachine.Client, shardID statemachine.ShardID, history statemachine.HistoryNumber,
) error {
	err := recoverMoves(ctx, log, config.Store, shardID, history)
	if err != nil && ctx.Err() == nil {
		config.Logger.Warn("after the accepted loss, the shard waits for the object store and for all other shards",
			"shard", shardID, "error", err)
	}
	return err
}

func recoverMoves(
	ctx context.Context, log statemachine.Client, store objectstore.Store,
	shardID statemachine.ShardID, history statemachine.HistoryNumber,
) error {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	lastShard, err := ReadMarker(ctx, store)
	if err != nil || shardID > lastShard {
		return err
	}
	shards := shardclient.NewClient(log)
	// One round can miss a move that finishes during it. No further move starts before every shard has its history.
	for range 2 {
		var calls errgroup.Group
		calls.SetLimit(requestConcurrency)
		for other := statemachine.ShardID(1); other <= lastShard; other++ {
			if other != shardID {
				calls.Go(func() error { return shards.RecoverMoves(ctx, shardID, other, history) })
			}
		}
		if err := calls.Wait(); err != nil {
			return err
		}
	}
	return nil
}
