package compactor

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestTenantAboveItsQuotaWritesAgainSoonAfterDeleting(t *testing.T) {
	const rowCount, documentBytes = 1000, 1000
	for _, largeBytes := range []int64{0, 64 << 10} {
		t.Run(fmt.Sprint("large_bytes=", largeBytes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := statemachinetest.NewCluster(1, shard.NewService(shard.Config{LargeBytes: largeBytes}),
					catalog.NewService(time.Hour), catalog.NewTenantService(time.Hour))
				t.Cleanup(log.Close)
				f := &fixture{TB: t, cluster: log, client: shardclient.NewClient(log), store: objectstore.NewMemory()}
				tenants := tenant.NewClient(tenant.Config{Client: log, GetStoredBytes: catalog.NewClient(log).GetStoredBytes})
				defer tenants.Close()
				f.startCompactor(Config{})
				reference := f.createCollection(0)
				f.expectSuccess(tenants.CreateTenant(t.Context(), reference.Tenant))
				f.expectSuccess(tenants.SetQuota(t.Context(), &tenant.Tenant{Name: reference.Tenant}, tenant.Quota{MaxStoredBytes: rowCount * documentBytes * 9 / 10}))
				owner, err := tenants.ReadTenant(t.Context(), reference.Tenant)
				f.expectSuccess(err)
				f.appendBatch(reference, makeBatch(record.OperationAdd, 0, rowCount, strings.Repeat("x", documentBytes)))
				f.waitUntilIndexed(2*time.Minute, reference)
				f.waitUntil(time.Minute, "writes are refused", func() bool { return tenants.AdmitWrite(owner) != nil })

				f.appendBatch(reference, makeBatch(record.OperationDelete, 0, rowCount*4/10, ""))
				time.Sleep(2*time.Minute + 5*time.Second)
				f.expectSuccess(tenants.AdmitWrite(owner))
			})
		})
	}
}
