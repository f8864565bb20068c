package catalog

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// createIsolatedCache returns the current tenants, on a node that never reaches the system shard again.
func (f *fixture) createIsolatedCache() *tenant.Client {
	isolated := tenant.NewClient(tenant.Config{Client: f.cluster})
	defer isolated.Close()
	_, err := isolated.ReadTenant(f.t.Context(), tenant.DefaultName)
	requireCode(f.t, err, errcode.OK)
	return isolated
}

func (f *fixture) setMaxCollections(limit int64) error {
	if err := f.tenants.SetQuota(f.t.Context(), defaultTenant, tenant.Quota{MaxCollections: limit}); err != nil {
		return err
	}
	return f.PublishQuota(f.t.Context(), f.tenants, defaultTenant)
}

func (f *fixture) requireCreationCodes(tenants *tenant.Client, expectedCodes ...errcode.Code) {
	f.t.Helper()
	for _, expected := range expectedCodes {
		create := CreateRequest{Name: fmt.Sprint("name-", f.cluster.GetEntryCount())}
		_, err := f.CreateWithCachedQuota(f.t.Context(), tenants, defaultTenant, DefaultDatabaseName, create)
		requireCode(f.t, err, expected)
	}
}

func TestIsolatedNodeCreatesCollectionsOnlyWithTheCurrentQuota(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		unlimited := f.createIsolatedCache()
		f.requireCreationCodes(unlimited, errcode.OK)
		requireCode(t, f.setMaxCollections(2), errcode.OK)
		limited := f.createIsolatedCache()
		f.cluster.Restart()
		f.requireCreationCodes(unlimited, errcode.Unavailable)
		f.requireCreationCodes(limited, errcode.OK, errcode.QuotaExceeded)
		// The sender of this change crashes before PublishQuota, so the first creation that knows it makes the copy.
		requireCode(t, f.tenants.SetQuota(t.Context(), defaultTenant, tenant.Quota{MaxCollections: 3}), errcode.OK)
		f.requireCreationCodes(f.tenants, errcode.OK, errcode.QuotaExceeded)
		f.requireCreationCodes(limited, errcode.Unavailable)
	})
}

func TestDelayedQuotaCopyDoesNotReplaceALaterLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireCode(t, f.setMaxCollections(1), errcode.OK)
		var isDelayed atomic.Bool
		resume, done := make(chan struct{}), make(chan error)
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address.Service == statemachine.ServiceCatalog && address.Kind == commandCopyQuota && !isDelayed.Swap(true) {
				<-resume
			}
			return execute()
		})
		go func() { done <- f.setMaxCollections(100) }()
		synctest.Wait()
		isolated := f.createIsolatedCache()
		requireCode(t, f.setMaxCollections(1), errcode.OK)
		close(resume)
		requireCode(t, <-done, errcode.OK)
		f.requireCreationCodes(isolated, errcode.Unavailable)
	})
}

func TestQuotaFromBeforeTheActivationIsEnforced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewClusterAtVersion(version.QuotaCopies-1, 1, shard.NewService(shard.Config{}),
			NewService(recycleAge), NewTenantService(recycleAge))
		defer cluster.Close()
		f := &fixture{Client: NewClient(cluster), t: t, cluster: cluster, tenants: tenant.NewClient(tenant.Config{Client: cluster})}
		defer f.tenants.Close()
		requireCode(t, f.tenants.SetQuota(t.Context(), defaultTenant, tenant.Quota{MaxCollections: 1}), errcode.OK)
		cluster.RaiseVersion(version.Floor)
		f.requireCreationCodes(f.createIsolatedCache(), errcode.Unavailable)
		f.requireCreationCodes(f.tenants, errcode.OK, errcode.QuotaExceeded)
	})
}
