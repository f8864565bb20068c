package reshard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// After an accepted loss, any shard may have forgotten a move that others remember. The shards that claim a slot have its
// collections, so their claims outrank every hint:
//
//	claims  repair
//	two     The higher epoch keeps the slot.
//	one     If a hint of the lost history has a higher epoch, the owner takes an epoch above that.
//	none    The shard in the highest hint gets the slot, with its copy if it has one.
//
// The statuses are not simultaneous. Without a loss, a repair still only repeats a decided move, or has no effect.

// planRepairs takes the status of every data shard, and hints that include all of their tables.
func planRepairs(
	statuses map[statemachine.ShardID]*shardproto.SlotStatus, hints slottable.Table,
) map[statemachine.ShardID]*shardproto.Assignment {
	var claims []slottable.Run
	for shardID, status := range statuses {
		claims = append(claims, status.Table.ListOwnedRuns(shardID)...)
	}
	slices.SortFunc(claims, func(left, right slottable.Run) int { return cmp.Compare(left.Epoch, right.Epoch) })
	owners := hints
	for _, claim := range claims {
		if run := owners.FindRun(claim.Start); run.Owner != claim.Owner || run.Epoch != claim.Epoch || run.End < claim.End {
			owners = owners.ReplaceRuns([]slottable.Run{claim})
		}
	}
	repairs := map[statemachine.ShardID]*shardproto.Assignment{}
	for shardID, status := range statuses {
		repair := &shardproto.Assignment{DecidedSequences: maps.Clone(status.InstalledSequences)}
		maps.DeleteFunc(repair.DecidedSequences, func(source statemachine.ShardID, sequence shardproto.MoveSequence) bool {
			return !statuses[source].HasLostMove(sequence)
		})
		// A hint that leads to the present owner by way of others needs no repair.
		repair.Runs = slices.DeleteFunc(status.Table.ListNewerRuns(owners), func(run slottable.Run) bool {
			known := status.Table.FindRun(run.Start)
			return run.Owner != shardID && known.Owner != shardID && known.Epoch.GetHistory() == run.Epoch.GetHistory()
		})
		for _, owned := range owners.ListOwnedRuns(shardID) {
			for hint := range hints.IterateRuns(owned.GetRange()) {
				if hint.Epoch > owned.Epoch {
					repair.Renewals = append(repair.Renewals, slottable.NewRun(hint.GetRange(), shardID, owned.Epoch))
				}
			}
		}
		if len(repair.Runs)+len(repair.DecidedSequences)+len(repair.Renewals) > 0 {
			repairs[shardID] = repair
		}
	}
	return repairs
}

// findLastShardWithBlobs returns the shard of some blob above lastShard, or 0. Such a shard was lost with a rollback,
// and must exist again for its blobs to be deleted.
func findLastShardWithBlobs(ctx context.Context, store objectstore.Store, lastShard statemachine.ShardID) (found statemachine.ShardID) {
	for {
		objects, err := store.ListObjects(ctx, collection.SegmentKeyPrefix, collection.FormatShardPrefix(uint32(lastShard)+1), 1)
		if err != nil || len(objects) == 0 {
			return found
		}
		var next statemachine.ShardID
		_, err = fmt.Sscanf(objects[0].Key, collection.SegmentKeyPrefix+"%x/", &next)
		if err != nil || next <= lastShard || !slottable.IsDataShard(next) {
			return found
		}
		found, lastShard = next, next
	}
}
