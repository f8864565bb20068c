package main

import (
	"context"
	"errors"
	"time"

	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// slotRepairTimeout covers the creation of the shards that a rollback has lost.
const slotRepairTimeout = 2 * time.Minute

var errLostWithSlot = errors.New("its records were lost with the move of its slot; restore it from a backup, or delete it")

// waitForSlotOwners returns when every slot has exactly one owner.
func waitForSlotOwners(ctx context.Context, shards *shardclient.Client) error {
	for deadline := time.Now().Add(slotRepairTimeout); ; {
		_, err := shards.ReadCurrentTable(ctx)
		if errcode.GetCode(err) != errcode.Unavailable || time.Now().After(deadline) || !clock.SleepFor(ctx, statusPollInterval) {
			return err
		}
	}
}

// acceptedLoss is zero outside of `cluster accept-loss`.
type acceptedLoss struct {
	time time.Time
	// shards had no replica left.
	shards membership.ShardFounders
}

// listLostCollections returns the collections of lost slots and lost shards that their shards lack. A listing creates those again
// without records, so it returns all collections of the slots that were lost after loss.time, unless that is zero.
func listLostCollections(
	ctx context.Context, log statemachine.Client, tenants *tenant.Client, tenantName string, loss acceptedLoss,
) (damages []verify.Damage, _ error) {
	shards, names := shardclient.NewClient(log), catalog.NewClient(log)
	lostSlots, err := shards.ListLostSlots(ctx)
	if err != nil || len(lostSlots)+len(loss.shards) == 0 {
		return nil, err
	}
	table, founding, readTime := shards.GetSlotTable(), slottable.NewFoundingTable(log.GetShardCount()), time.Now()
	owners, err := tenants.ListTenants(ctx, 0, -1)
	for _, owner := range owners {
		if err != nil || tenantName != "" && owner.Name != tenantName {
			continue
		}
		err = names.VisitCollections(ctx, owner, func(reference collection.Reference, name string) error {
			age, isSlotLost := lostSlots[table.GetSlot(reference.ID)]
			if !isSlotLost && loss.shards[table.FindOwner(reference.ID)] == nil && loss.shards[founding.FindOwner(reference.ID)] == nil {
				return nil
			}
			found, err := shards.FindCollection(ctx, reference.ID)
			isRecent := isSlotLost && !loss.time.IsZero() && age <= readTime.Sub(loss.time)
			if err == nil && (found == nil || isRecent) {
				spec := shardproto.CollectionSpec{Reference: reference}
				damages = append(damages, verify.Damage{Collection: spec, CollectionName: name, Err: errLostWithSlot})
			}
			return err
		})
	}
	return damages, err
}
