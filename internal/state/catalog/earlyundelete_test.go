package catalog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// staleShardLog sends the reads of one shard to staleCluster, which has not learned of a loss.
type staleShardLog struct {
	statemachine.Client
	shardID      statemachine.ShardID
	staleCluster statemachine.Client
}

func (l staleShardLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if address.Shard == l.shardID {
		return l.staleCluster.Read(ctx, address, body)
	}
	return l.Client.Read(ctx, address, body)
}

// A stale catalog's leader learns of the loss only after the undelete's check, so the reconciliation aborts the undelete.
func TestUndeleteKeepsItsKeysBeforeTheCatalogLearnsOfALoss(t *testing.T) {
	for _, isCatalogStale := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stale := t.Context(), startLifecycleCluster(t, nil)
			defer stale.stopCluster()
			stale.requireNoError(stale.addTenant("acme"))
			_, secret, err := stale.tenants.CreateKey(ctx, &tenant.Tenant{Name: "acme"}, tenant.KeyOptions{})
			stale.requireNoError(err)
			stale.requireNoError(stale.tenants.RecycleTenant(ctx, &tenant.Tenant{Name: "acme"}, stale.lockTenant))
			items, err := stale.tenants.ListDeletedTenants(ctx, 0, -1)
			stale.requireNoError(err)
			time.Sleep(settleDelay)

			c := startLifecycleCluster(t, stale.cluster.CopyDisks())
			defer c.stopCluster()
			time.Sleep(settleDelay)
			client := c.Client
			if isCatalogStale {
				client = NewClient(staleShardLog{c.cluster, c.selectShard("acme"), stale.cluster})
			}
			reconciled := make(chan error, 1)
			time.AfterFunc(3*time.Second, func() { reconciled <- Reconcile(ctx, c.cluster, lifecycleShardCount) })
			restore := tenant.RestoreRequest{ID: items[0].ID, RestoresKeys: true}
			_, err = client.RestoreTenant(ctx, c.tenants, restore)
			c.requireNoError(<-reconciled)
			if isCatalogStale {
				requireCode(t, err, errcode.UnknownOutcome)
				_, err = c.RestoreTenant(ctx, c.tenants, restore)
			}
			c.requireNoError(err)
			_, err = c.tenants.Authenticate(ctx, secret)
			requireCode(t, err, errcode.OK)
		})
	}
}
