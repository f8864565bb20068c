package compactor

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func startQuotaFixture(t *testing.T, largeBytes, maxStoredBytes int64) (_ *fixture, _ collection.Reference, admitWrite func() error) {
	log := statemachinetest.NewCluster(1, shard.NewService(shard.Config{LargeBytes: largeBytes}),
		catalog.NewService(time.Hour), catalog.NewTenantService(time.Hour))
	t.Cleanup(log.Close)
	f := &fixture{TB: t, cluster: log, client: shardclient.NewClient(log), store: objectstore.NewMemory()}
	tenants := tenant.NewClient(tenant.Config{Client: log, GetStoredBytes: catalog.NewClient(log).GetStoredBytes})
	t.Cleanup(tenants.Close)
	f.startCompactor(Config{})
	reference := f.createCollection(0)
	f.expectSuccess(tenants.CreateTenant(t.Context(), reference.Tenant))
	f.expectSuccess(tenants.SetQuota(t.Context(), &tenant.Tenant{Name: reference.Tenant}, tenant.Quota{MaxStoredBytes: maxStoredBytes}))
	owner, err := tenants.ReadTenant(t.Context(), reference.Tenant)
	f.expectSuccess(err)
	return f, reference, func() error { return tenants.AdmitWrite(owner) }
}

func TestTenantAboveItsQuotaWritesAgainSoonAfterDeleting(t *testing.T) {
	const rowCount, documentBytes = 1000, 1000
	for _, largeBytes := range []int64{0, 64 << 10} {
		t.Run(fmt.Sprint("large_bytes=", largeBytes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, reference, admitWrite := startQuotaFixture(t, largeBytes, rowCount*documentBytes*9/10)
				f.appendBatch(reference, makeBatch(record.OperationAdd, 0, rowCount, strings.Repeat("x", documentBytes)))
				f.waitUntilIndexed(2*time.Minute, reference)
				f.waitUntil(time.Minute, "writes are refused", func() bool { return admitWrite() != nil })

				f.appendBatch(reference, makeBatch(record.OperationDelete, 0, rowCount*4/10, ""))
				time.Sleep(2*time.Minute + 5*time.Second)
				f.expectSuccess(admitWrite())
			})
		})
	}
}

func TestSkippedAddsLeaveTheQuotaWithinSeconds(t *testing.T) {
	const rowCount, documentBytes = 1000, 1000
	for _, largeBytes := range []int64{0, 64 << 10} {
		for _, isIndexed := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				f, reference, admitWrite := startQuotaFixture(t, largeBytes, 3*rowCount*documentBytes)
				batch := makeBatch(record.OperationAdd, 0, rowCount, strings.Repeat("x", documentBytes))
				f.appendBatch(reference, batch)
				if isIndexed {
					f.waitUntilIndexed(2*time.Minute, reference)
				}
				f.expectSuccess(admitWrite())
				for range 3 {
					f.appendBatch(reference, batch)
				}
				for range 3 {
					time.Sleep(3 * time.Second)
					if err := admitWrite(); err != nil {
						t.Fatalf("large_bytes=%d is_indexed=%v: %v", largeBytes, isIndexed, err)
					}
				}
			})
		}
	}
}
