package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
)

func TestDeletionWithoutLocksStopsCountingForTheName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted := *f.createTenant("acme")
		created := f.createCollection(&deleted, "notes", errcode.OK)
		requireCode(t, f.appendRecord(collection.Reference{Tenant: deleted.Name, Database: DefaultDatabaseName, ID: created.ID}), errcode.OK)
		deleted.IsRecycled, deleted.LacksLocks = true, true
		err := tenant.ErrDataRemains
		for errors.Is(err, tenant.ErrDataRemains) {
			err = deleteTenantData(t.Context(), f.log, &deleted)
		}
		requireCode(t, err, errcode.OK)
		time.Sleep(usageDelay)
		if usage, err := f.data.GetTenantUsage(t.Context(), deleted.Name); err != nil || usage.CollectionCount != 0 || usage.StoredBytes != 0 {
			t.Errorf("usage=%+v error=%v, expected none", usage, err)
		}
	})
}
