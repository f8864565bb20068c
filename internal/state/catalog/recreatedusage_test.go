package catalog

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// The shards other than the catalog's lose the deletion. The new tenant writes before and after the reconciliation.
func TestRecreatedTenantInheritsNoWrittenRecordsAfterALoss(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		t.Run(fmt.Sprint("is_permanent=", isPermanent), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, ctx := startLifecycleCluster(t, nil), t.Context()
				c.requireNoError(c.addTenant("acme"))
				time.Sleep(settleDelay)
				disks, catalogID := c.cluster.CopyDisks(), c.selectShard("acme")
				deleteTenant := c.RecycleTenant
				if isPermanent {
					deleteTenant = c.DeleteTenant
				}
				c.requireNoError(deleteTenant(ctx, c.tenants, c.readTenant("acme")))
				c.requireNoError(c.tenants.CreateTenant(ctx, "acme"))
				time.Sleep(settleDelay)
				latestDisks := c.cluster.CopyDisks()
				disks[0], disks[catalogID] = latestDisks[0], latestDisks[catalogID]
				c.stopCluster()

				c = startLifecycleCluster(t, disks)
				defer c.stopCluster()
				time.Sleep(settleDelay)
				owner := c.readTenant("acme")
				requireCount := func() {
					t.Helper()
					// Each collection of the new tenant has one record.
					if usage, err := c.GetTenantUsage(ctx, owner); err != nil || usage.RecordsWritten != uint64(len(c.namesByDimension)) {
						t.Errorf("records_written=%d error=%v, expected %d", usage.RecordsWritten, err, len(c.namesByDimension))
					}
				}
				requireCount()
				c.requireNoError(c.addDatabase(owner, "before"))
				requireCount()
				c.requireNoError(Reconcile(ctx, c.cluster, lifecycleShardCount))
				c.requireNoError(c.addDatabase(owner, "after"))
				requireCount()
				time.Sleep(settleDelay)
				usage, err := c.GetTenantUsage(ctx, owner)
				c.requireNoError(err)
				expected := shardproto.Usage{RecordsWritten: usage.RecordsWritten}
				for _, database := range []string{"before", "after"} {
					collections, err := c.ListCollections(ctx, owner, database, 0, -1)
					c.requireNoError(err)
					for _, listed := range collections {
						forkBytes, err := c.ReadForkBytes(ctx, owner, database, listed.ID)
						c.requireNoError(err)
						expected.CollectionCount, expected.StoredBytes = expected.CollectionCount+1, expected.StoredBytes+uint64(forkBytes)
					}
				}
				if usage != expected {
					t.Errorf("usage=%+v after the reconciliation, expected %+v of the new tenant's collections", usage, expected)
				}
			})
		})
	}
}
