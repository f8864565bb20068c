package reshard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// After an accepted loss, any shard may have forgotten a move that others remember. The shards that claim a slot have its
// collections, so their claims outrank every hint:
//
//	claims  repair
//	two     The higher epoch keeps the slot. PrepareHistory does that first, before either accepts a request.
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
		// A hint that leads to the present owner by way of others needs no repair. The others may have forgotten
		// their part of a chain that precedes the history.
		repair.Runs = slices.DeleteFunc(status.Table.ListNewerRuns(owners), func(run slottable.Run) bool {
			known := status.Table.FindRun(run.Start)
			return run.Owner != shardID && known.Owner != shardID && known.Epoch.GetHistory() == status.History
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
