package catalog

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
)

func TestCollectionWhoseUndeleteWillBeRepeatedIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLifecycleCluster(t, nil)
		c.requireNoError(c.addTenant("acme"))
		owner, err := c.tenants.ReadTenant(t.Context(), "acme")
		c.requireNoError(err)
		time.Sleep(settleDelay)
		disks, catalogID := c.cluster.CopyDisks(), c.selectShard("acme")
		c.requireNoError(c.RecycleDatabase(t.Context(), owner, "main"))
		c.executeOperation(c.selectOperations("database", "undelete")[0])
		time.Sleep(settleDelay)
		_, live := c.listOperations()
		disks[catalogID] = c.cluster.CopyDisks()[catalogID]
		c.stopCluster()

		c = startLifecycleCluster(t, disks)
		defer c.stopCluster()
		time.Sleep(settleDelay)
		isKnown := func(ListedCollection) bool { return false }
		if lost, err := c.ListLostCollections(t.Context(), owner, isKnown); len(lost) > 0 || errcode.GetCode(err) != errcode.Unavailable {
			t.Errorf("before the reconciliation: lost=%v and error=%v, expected only Unavailable", lost, err)
		}
		for _, listed := range live {
			if err := c.ConfirmAbsence(t.Context(), owner, "main", listed.ID); err == nil || !strings.Contains(err.Error(), "retry") {
				t.Errorf("collection=%s has error=%v, expected the advice to retry", listed.Name, err)
			}
		}
		reconciled := make(chan error, 1)
		time.AfterFunc(time.Second, func() { reconciled <- Reconcile(t.Context(), c.cluster, lifecycleShardCount) })
		if lost, err := c.ListLostCollections(t.Context(), owner, isKnown); len(lost) > 0 || err != nil {
			t.Errorf("beside the reconciliation: lost=%v and error=%v, expected none", lost, err)
		}
		c.requireNoError(<-reconciled)
	})
}

func TestUndeleteThatWaitsForTheReconciliationKeepsTheKeys(t *testing.T) {
	for _, reconciliationDelay := range []time.Duration{3 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			ctx, c := t.Context(), startLifecycleCluster(t, nil)
			c.requireNoError(c.addTenant("acme"))
			_, secret, err := c.tenants.CreateKey(ctx, &tenant.Tenant{Name: "acme"}, tenant.KeyOptions{})
			c.requireNoError(err)
			c.requireNoError(c.tenants.RecycleTenant(ctx, &tenant.Tenant{Name: "acme"}, c.lockTenant))
			items, err := c.tenants.ListDeletedTenants(ctx, 0, -1)
			c.requireNoError(err)
			time.Sleep(settleDelay)
			disks := c.cluster.CopyDisks()
			c.stopCluster()

			c = startLifecycleCluster(t, disks)
			defer c.stopCluster()
			time.Sleep(settleDelay)
			reconciled := make(chan error, 1)
			time.AfterFunc(reconciliationDelay, func() { reconciled <- Reconcile(ctx, c.cluster, lifecycleShardCount) })
			restore := tenant.RestoreRequest{ID: items[0].ID, RestoresKeys: true}
			_, err = c.RestoreTenant(ctx, c.tenants, restore)
			c.requireNoError(<-reconciled)
			if reconciliationDelay == time.Minute {
				requireCode(t, err, errcode.Unavailable)
				_, err = c.RestoreTenant(ctx, c.tenants, restore)
			}
			c.requireNoError(err)
			_, err = c.tenants.Authenticate(ctx, secret)
			c.requireNoError(err)
		})
	}
}
