package main

import (
	"context"
	"errors"
	"time"

	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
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

// listLostCollections returns the collections of lost slots that their shards lack. A listing creates those again
// without records, so it returns all collections of the slots that were lost after lossTime, unless that is zero.
func listLostCollections(
	ctx context.Context, log statemachine.Client, tenants *tenant.Client, tenantName string, lossTime time.Time,
) (damages []verify.Damage, _ error) {
	shards, names := shardclient.NewClient(log), catalog.NewClient(log)
	lostSlots, err := shards.ListLostSlots(ctx)
	if err != nil || len(lostSlots) == 0 {
		return nil, err
	}
	table, readTime := shards.GetSlotTable(), time.Now()
	isLost := func(id collection.ID) bool { _, exists := lostSlots[table.GetSlot(id)]; return exists }
	owners, err := tenants.ListTenants(ctx, 0, -1)
	for _, owner := range owners {
		if err != nil || tenantName != "" && owner.Name != tenantName {
			continue
		}
		err = names.VisitCollections(ctx, owner, func(reference collection.Reference, name string) error {
			if !isLost(reference.ID) {
				return nil
			}
			found, err := shards.FindCollection(ctx, reference.ID)
			isRecent := !lossTime.IsZero() && lostSlots[table.GetSlot(reference.ID)] <= readTime.Sub(lossTime)
			if err == nil && (found == nil || isRecent) {
				spec := shardproto.CollectionSpec{Reference: reference}
				damages = append(damages, verify.Damage{Collection: spec, CollectionName: name, Err: errLostWithSlot})
			}
			return err
		})
	}
	return damages, err
}
