package main

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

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

// slotRepairTimeout covers the creation of the shards that a rollback has lost, and the reconciliation.
const slotRepairTimeout = 2 * time.Minute

// catalogScanConcurrency bounds the tenants whose catalogs are read at once.
const catalogScanConcurrency = 8

var errLostRecords = errors.New("its records were lost in a rollback; restore it from a backup, or delete it")

// checkRepairs returns errcode.Unavailable until every slot has exactly one owner, and those are reconciled.
func checkRepairs(ctx context.Context, shards *shardclient.Client) error {
	table, err := shards.ReadCurrentTable(ctx)
	if err != nil {
		return err
	}
	for _, shardID := range table.ListOwners() {
		status, err := shards.ReadSlots(ctx, shardID)
		if err != nil {
			return err
		}
		if status.NeedsReconciliation {
			return errcode.Errorf(errcode.Unavailable, "shard=%d is not reconciled yet; run 'logvec verify' later", shardID)
		}
	}
	return nil
}

func waitForRepairs(ctx context.Context, shards *shardclient.Client) error {
	for deadline := time.Now().Add(slotRepairTimeout); ; {
		err := checkRepairs(ctx, shards)
		if errcode.GetCode(err) != errcode.Unavailable || time.Now().After(deadline) || !clock.SleepFor(ctx, statusPollInterval) {
			return err
		}
	}
}

// listLostCollections returns the collections of the catalogs that their shards lack after an accepted loss.
// isHiddenByID has the collections that a scan of the shards has found.
func listLostCollections(
	ctx context.Context, log statemachine.Client, tenants *tenant.Client, tenantName string, isHiddenByID map[collection.ID]bool,
) (damages []verify.Damage, _ error) {
	owners, err := listOwners(ctx, tenants)
	if err != nil {
		return nil, err
	}
	names := catalog.NewClient(log)
	isKnown := func(listed catalog.ListedCollection) bool {
		isHidden, exists := isHiddenByID[listed.Reference.ID]
		return exists && isHidden == listed.IsInRecycleBin
	}
	lostByOwner := make([][]catalog.ListedCollection, len(owners))
	var scans errgroup.Group
	scans.SetLimit(catalogScanConcurrency)
	for index, owner := range owners {
		if tenantName == "" || owner.Name == tenantName {
			scans.Go(func() (err error) {
				lostByOwner[index], err = names.ListLostCollections(ctx, owner, isKnown)
				return err
			})
		}
	}
	err = scans.Wait()
	for _, lost := range slices.Concat(lostByOwner...) {
		damages = append(damages, verify.Damage{
			Collection: shardproto.CollectionSpec{Reference: lost.Reference}, CollectionName: lost.Name,
			IsInRecycleBin: lost.IsInRecycleBin, Err: errLostRecords,
		})
	}
	return damages, err
}

// listOwners returns all tenants, also those in the recycle bin.
func listOwners(ctx context.Context, tenants *tenant.Client) ([]*tenant.Tenant, error) {
	deletedTenants, err := tenants.ListDeletedTenants(ctx, 0, -1)
	if err != nil && errcode.GetCode(err) != errcode.VersionNotActive {
		return nil, err
	}
	owners, err := tenants.ListTenants(ctx, 0, -1)
	for _, deleted := range deletedTenants {
		incarnation, parseErr := strconv.ParseUint(deleted.ID, 10, 64)
		owners, err = append(owners, &tenant.Tenant{Name: deleted.Name, Incarnation: incarnation}), errors.Join(err, parseErr)
	}
	return owners, err
}
