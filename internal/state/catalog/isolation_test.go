package catalog

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestListingsThatWaitForAShardDoNotBlockOtherTenants(t *testing.T) {
	const healthyShard, failedShard = 1, 2
	for name, catalogShard := range map[string]statemachine.ShardID{"catalog": failedShard, "deletion intent": healthyShard} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				tenantsByShard := map[statemachine.ShardID][]*tenant.Tenant{}
				for index := 0; min(len(tenantsByShard[healthyShard]), len(tenantsByShard[failedShard])) < 3; index++ {
					owner := f.createTenant(fmt.Sprint("tenant-", index))
					tenantsByShard[f.selectShard(owner.Name)] = append(tenantsByShard[f.selectShard(owner.Name)], owner)
				}
				blockedTenants := tenantsByShard[catalogShard][:2]
				f.cluster.SetInterceptor(failDataCommands)
				for _, owner := range blockedTenants {
					requireCode(t, f.DeleteDatabase(t.Context(), owner, DefaultDatabaseName), errcode.UnknownOutcome)
				}
				f.cluster.SetInterceptor(func(ctx context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
					if address.Shard == failedShard {
						clock.SleepFor(ctx, statemachine.RequestTimeout)
						return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
					}
					return execute()
				})
				var listings sync.WaitGroup
				defer listings.Wait()
				for index := range maxLargeReadCount {
					listings.Go(func() { _, _ = f.ListDatabases(t.Context(), blockedTenants[index%2], 0, -1) })
				}
				time.Sleep(time.Second)
				_, err := f.ListDatabases(t.Context(), tenantsByShard[healthyShard][2], 0, -1)
				requireCode(t, err, errcode.OK)
			})
		})
	}
}

func TestSlowTenantDeletionsDoNotBlockAnother(t *testing.T) {
	// The larger count exceeds the concurrency of the system shard's leader.
	for tenantCount, roundCount := range map[int]int{1: 10, 33: 4} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			var largeTenants []*tenant.Tenant
			for tenantIndex := range tenantCount {
				owner := f.createTenant(fmt.Sprint("large-", tenantIndex))
				largeTenants = append(largeTenants, owner)
				for index := range roundCount * maxDeletedDatabases {
					requireCode(t, f.CreateDatabase(t.Context(), owner, fmt.Sprint("database-", index)), errcode.OK)
				}
			}
			requireCode(t, f.tenants.CreateTenant(t.Context(), "empty"), errcode.OK)
			const roundDuration = 4 * time.Second
			f.cluster.SetInterceptor(func(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
				if isCommand && address.Service == statemachine.ServiceCatalog && address.Kind == commandFinishIntents {
					clock.SleepFor(ctx, roundDuration)
				}
				return execute()
			})
			var deletions sync.WaitGroup
			defer deletions.Wait()
			for _, owner := range largeTenants {
				deletions.Go(func() { _ = f.DeleteTenant(t.Context(), f.tenants, owner) })
			}
			time.Sleep(time.Second)
			requireCode(t, f.DeleteTenant(t.Context(), f.tenants, &tenant.Tenant{Name: "empty"}), errcode.OK)
			time.Sleep(time.Duration(2*roundCount) * roundDuration)
			for _, owner := range largeTenants {
				requireCode(t, f.tenants.CreateTenant(t.Context(), owner.Name), errcode.OK)
			}
		})
	}
}

func TestListingsThatWaitForAFailedShardReserveBoundedMemory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		scheduler := overload.NewScheduler(overload.Config{}, nil)
		f.SetScheduler(scheduler)
		f.cluster.SetInterceptor(func(ctx context.Context, address statemachine.Address, _ bool, _ func() ([]byte, error)) ([]byte, error) {
			clock.SleepFor(ctx, statemachine.RequestTimeout)
			return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
		})
		var listings sync.WaitGroup
		defer listings.Wait()
		for range 10 * maxLargeReadCount {
			admitted, err := scheduler.AdmitRequest(t.Context(), defaultTenant.Name)
			requireCode(t, err, errcode.OK)
			admitted.Context = t.Context()
			listings.Go(func() {
				defer admitted.Close()
				_, _ = f.ListDatabases(admitted, defaultTenant, 0, -1)
			})
			time.Sleep(time.Millisecond)
		}
		const maxReservedBytes = (maxLargeReadCount + 1) * replyCopyCount * listingPageBytes
		if reservedBytes := scheduler.GetReservedBytes(); reservedBytes > maxReservedBytes {
			t.Errorf("reserved_bytes=%d, expected at most %d", reservedBytes, maxReservedBytes)
		}
	})
}

const waitingListingCount = 10 * maxLargeReadCount

// measureWaitingListings returns the memory that waitingListingCount calls of list reserve while all data shards are unavailable.
func (f *fixture) measureWaitingListings(t *testing.T, list func(ctx context.Context)) (reservedBytes int64) {
	scheduler := overload.NewScheduler(overload.Config{}, nil)
	f.SetScheduler(scheduler)
	f.cluster.SetInterceptor(func(ctx context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
		if address.Service != statemachine.ServiceCollections {
			return execute()
		}
		clock.SleepFor(ctx, statemachine.RequestTimeout)
		return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
	})
	var listings sync.WaitGroup
	defer listings.Wait()
	for range waitingListingCount {
		admitted, err := scheduler.AdmitRequest(t.Context(), defaultTenant.Name)
		requireCode(t, err, errcode.OK)
		admitted.Context = t.Context()
		listings.Go(func() {
			defer admitted.Close()
			list(admitted)
		})
		time.Sleep(time.Millisecond)
	}
	return scheduler.GetReservedBytes()
}

func (f *fixture) listDefaultCollections(ctx context.Context) {
	_, _ = f.ListCollections(ctx, defaultTenant, DefaultDatabaseName, 0, -1)
}

func TestListingsThatWaitForADataShardReserveOnlyTheirPages(t *testing.T) {
	for _, awaited := range []string{"dimension", "deletion"} {
		t.Run(awaited, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.createCollection(defaultTenant, "empty", errcode.OK)
				time.Sleep(3 * resumeInterval)
				list := f.listDefaultCollections
				if awaited == "deletion" {
					requireCode(t, f.CreateDatabase(t.Context(), defaultTenant, "deleted"), errcode.OK)
					f.cluster.SetInterceptor(failDataCommands)
					requireCode(t, f.DeleteDatabase(t.Context(), defaultTenant, "deleted"), errcode.UnknownOutcome)
					list = func(ctx context.Context) { _, _ = f.ListDatabases(ctx, defaultTenant, 0, -1) }
				}
				const minReservedBytes, maxReservedBytes = waitingListingCount * replyCopyCount * elementOverheadBytes, replyCopyCount * listingPageBytes
				if reservedBytes := f.measureWaitingListings(t, list); reservedBytes < minReservedBytes || reservedBytes > maxReservedBytes {
					t.Errorf("reserved_bytes=%d, expected %d to %d", reservedBytes, minReservedBytes, maxReservedBytes)
				}
			})
		})
	}
}

// This shows the known issue E23. The expected result is the bound of TestListingsThatWaitForAFailedShardReserveBoundedMemory.
func TestKnownIssueLargeListingsThatWaitForADataShardKeepTheirPages(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const metadataBytes = 4 << 10
		for index := range listingPageBytes / metadataBytes {
			create := CreateRequest{Name: fmt.Sprint("empty-", index), Space: collection.SpaceL2, Metadata: make([]byte, metadataBytes)}
			_, err := f.CreateCollection(t.Context(), defaultTenant, DefaultDatabaseName, create)
			requireCode(t, err, errcode.OK)
		}
		time.Sleep(3 * resumeInterval)
		if reservedBytes := f.measureWaitingListings(t, f.listDefaultCollections); reservedBytes < waitingListingCount*replyCopyCount*listingPageBytes {
			t.Errorf("reserved_bytes=%d is below a full page per listing; remove the known issue E23 from docs/known-issues.md", reservedBytes)
		}
	})
}
