package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// The catalog becomes unavailable after the deletion's lock, which the data shard's next leader inherits.
func TestCollectionWithAFailedDeletionStaysReadableWithoutItsCatalog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reference := collection.Reference{Tenant: defaultTenant.Name, Database: DefaultDatabaseName, ID: f.createCollection(defaultTenant, "kept", errcode.OK).ID}
		var isLocked atomic.Bool
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address.Kind == deletelock.CommandLock {
				isLocked.Store(true)
			} else if isLocked.Load() && (isCommand || address.Service == statemachine.ServiceCatalog) {
				return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
			}
			return execute()
		})
		requireCode(t, f.DeleteCollection(t.Context(), defaultTenant, DefaultDatabaseName, "kept"), errcode.Unavailable)
		f.cluster.Restart()
		ctx, cancel := statemachine.LimitDeadline(t.Context())
		defer cancel()
		_, err := f.data.ReadTail(ctx, shardproto.TailRequest{Reference: reference})
		requireCode(t, err, errcode.OK)
	})
}

// This asserts the known issue B65. The expected result of each listing is errcode.OK.
func TestKnownIssueInterruptedForkOrDatabaseDeletionStopsListings(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.createCollection(defaultTenant, "source", errcode.OK)
		requireCode(t, f.CreateDatabase(t.Context(), defaultTenant, "deleted"), errcode.OK)
		f.cluster.SetInterceptor(failDataCommands)
		_, err := f.ForkCollection(t.Context(), defaultTenant, DefaultDatabaseName, source.ID, "fork")
		requireCode(t, err, errcode.UnknownOutcome)
		_, err = f.ListCollections(t.Context(), defaultTenant, DefaultDatabaseName, 0, -1)
		requireCode(t, err, errcode.Unavailable)
		f.cluster.SetInterceptor(nil)
		time.Sleep(recoveryDelay)
		f.cluster.SetInterceptor(failDataCommands)
		requireCode(t, f.DeleteDatabase(t.Context(), defaultTenant, "deleted"), errcode.UnknownOutcome)
		_, err = f.ListDatabases(t.Context(), defaultTenant, 0, -1)
		requireCode(t, err, errcode.Unavailable)
	})
}
