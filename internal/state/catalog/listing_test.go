package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// createWithMetadata stops at the first error. The names ascend.
func (f *fixture) createWithMetadata(owner *tenant.Tenant, count, metadataBytes int) (created []Collection, _ error) {
	for index := range count {
		entry, err := f.CreateCollection(f.t.Context(), owner, DefaultDatabaseName, CreateRequest{Name: fmt.Sprintf("c%04d", index), Metadata: make([]byte, metadataBytes)})
		if err != nil {
			return created, err
		}
		created = append(created, entry)
	}
	return created, nil
}

// interceptReads calls observeReply after each catalog read of kind.
func (f *fixture) interceptReads(kind statemachine.Kind, observeReply func(reply []byte)) {
	f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		reply, err := execute()
		if !isCommand && address.Service == statemachine.ServiceCatalog && address.Kind == kind {
			observeReply(reply)
		}
		return reply, err
	})
}

func (f *fixture) checkListing(offset, limit int, expected []Collection) {
	listed, err := f.ListCollections(f.t.Context(), defaultTenant, DefaultDatabaseName, offset, limit)
	if err != nil || !slices.EqualFunc(listed, expected, func(left, right Collection) bool { return left.ID == right.ID }) {
		f.t.Errorf("offset=%d limit=%d: error = %v, and %d collections that are not the expected %d", offset, limit, err, len(listed), len(expected))
	}
}

func TestListingsReachTheShardAsFewSmallReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		created, err := f.createWithMetadata(defaultTenant, 400, 4<<10)
		requireCode(t, err, errcode.OK)
		var readCount atomic.Int64
		f.interceptReads(readCollectionPage, func(reply []byte) {
			defer readCount.Add(-1)
			if count := readCount.Add(1); count > maxLargeReadCount || len(reply) > listingPageBytes+8<<10 {
				t.Errorf("concurrent_read_count=%d reply_bytes=%d", count, len(reply))
			}
			time.Sleep(time.Millisecond)
		})
		var listings sync.WaitGroup
		for offset := range 16 {
			listings.Go(func() { f.checkListing(offset, -1, created[offset:]) })
			listings.Go(func() { f.checkListing(offset, 120+offset, created[offset:120+2*offset]) })
		}
		listings.Wait()
	})
}

func TestRenameBetweenPagesHidesNoCollection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		created, err := f.createWithMetadata(defaultTenant, 3, listingPageBytes)
		requireCode(t, err, errcode.OK)
		renameLast := sync.OnceFunc(func() {
			requireCode(t, f.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, created[2].ID, UpdateRequest{Name: "a"}), errcode.OK)
		})
		f.interceptReads(readCollectionPage, func([]byte) { renameLast() })
		f.checkListing(0, -1, []Collection{created[2], created[0], created[1]})
		if renamed := f.getCollection("a", errcode.OK); len(renamed.Metadata) != listingPageBytes {
			t.Errorf("metadata_bytes=%d, expected %d", len(renamed.Metadata), listingPageBytes)
		}
	})
}

func TestListingEndsBesideARenameAfterEveryPage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		created, err := f.createWithMetadata(defaultTenant, 20, listingPageBytes)
		requireCode(t, err, errcode.OK)
		renameCount := 0
		f.interceptReads(readCollectionPage, func([]byte) {
			if renameCount++; renameCount == 100 {
				t.Fatalf("the listing has not ended after page_count=%d", renameCount)
			}
			requireCode(t, f.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, created[0].ID, UpdateRequest{Name: fmt.Sprint("a", renameCount)}), errcode.OK)
		})
		f.checkListing(0, -1, created)
	})
}

func TestListingOfSeveralPagesIsOneState(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		created, err := f.createWithMetadata(defaultTenant, 3, listingPageBytes)
		requireCode(t, err, errcode.OK)
		deleteFirstAndLast := sync.OnceFunc(func() {
			requireCode(t, f.DeleteCollection(t.Context(), defaultTenant, DefaultDatabaseName, created[0].Name), errcode.OK)
			requireCode(t, f.DeleteCollection(t.Context(), defaultTenant, DefaultDatabaseName, created[2].Name), errcode.OK)
		})
		f.interceptReads(readCollectionPage, func([]byte) { deleteFirstAndLast() })
		f.checkListing(0, -1, created[1:2])
	})
}

func TestDatabaseListingOfSeveralPagesIsOneState(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var names []string
		for index := range 600 {
			names = append(names, fmt.Sprintf("x%04d%s", index, strings.Repeat("x", 500)))
			requireCode(t, f.CreateDatabase(t.Context(), defaultTenant, names[index]), errcode.OK)
		}
		deleteFirstAndLast := sync.OnceFunc(func() {
			requireCode(t, f.DeleteDatabase(t.Context(), defaultTenant, names[0]), errcode.OK)
			requireCode(t, f.DeleteDatabase(t.Context(), defaultTenant, names[599]), errcode.OK)
		})
		f.interceptReads(readDatabasePage, func([]byte) { deleteFirstAndLast() })
		listed, err := f.ListDatabases(t.Context(), defaultTenant, 1, -1)
		if err != nil || !slices.EqualFunc(listed, names[1:599], func(database Database, name string) bool { return database.Name == name }) {
			t.Errorf("error = %v, database_count=%d, expected 598", err, len(listed))
		}
	})
}

func TestManyDatabasesAreListedInPages(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var names []string
		for index := range 1000 {
			names = append(names, fmt.Sprintf("x%04d%s", index, strings.Repeat("x", 500)))
			requireCode(t, f.CreateDatabase(t.Context(), defaultTenant, names[index]), errcode.OK)
		}
		pageCount := 0
		f.interceptReads(readDatabasePage, func([]byte) { pageCount++ })
		listed, err := f.ListDatabases(t.Context(), defaultTenant, 1, -1)
		if err != nil || pageCount < 2 || !slices.EqualFunc(listed, names, func(database Database, name string) bool { return database.Name == name }) {
			t.Errorf("error = %v, page_count=%d, database_count=%d", err, pageCount, len(listed))
		}
	})
}

func TestCollectionMetadataIsCounted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const metadataBytes = 900 << 10
		ctx, owner := t.Context(), f.createTenant("acme")
		requireStoredBytes := func(expected int) {
			t.Helper()
			if parts := f.GetStoredBytes(ctx, owner); slices.Contains(parts, tenant.UnknownBytes) || parts.SumKnownBytes() != int64(expected) {
				t.Fatalf("stored_bytes=%v, expected a sum of %d", parts, expected)
			}
		}
		created, err := f.createWithMetadata(owner, 10, metadataBytes)
		requireCode(t, err, errcode.OK)
		requireStoredBytes(len(created) * metadataBytes)
		requireCode(t, f.UpdateCollection(ctx, owner, DefaultDatabaseName, created[0].ID, UpdateRequest{Metadata: make([]byte, 1000)}), errcode.OK)
		requireCode(t, f.DeleteCollection(ctx, owner, DefaultDatabaseName, created[1].Name), errcode.OK)
		requireStoredBytes((len(created)-2)*metadataBytes + 1000)
		requireCode(t, f.DeleteDatabase(ctx, owner, DefaultDatabaseName), errcode.OK)
		requireStoredBytes(0)
	})
}

func TestCommandsUseOnlyTheirTenantsShareOfANearlyFullWAL(t *testing.T) {
	m, log := newMachine(), statemachine.LogStatus{DiskUsage: 0.9, BudgetBytes: 1 << 30, Shares: &statemachine.WALShares{}}
	isAdmitted := func(tenantName string) bool {
		body := wire.Marshal(&request{Tenant: tenantName, Collection: Collection{Metadata: make([]byte, 10_000)}})
		admission, err := m.Admit(&statemachine.Command{Kind: commandUpdateCollection, Body: body}, log)
		return err == nil && !admission.Retry
	}
	for admittedCount := 0; isAdmitted("sender"); admittedCount++ {
		if admittedCount == 1000 {
			t.Fatal("one tenant has taken a third of the free space")
		}
	}
	if !isAdmitted("neighbor") {
		t.Error("the command of another tenant was delayed")
	}
}

func TestListingThatReachesItsDeadlineIsRefusedAsOverloaded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.createWithMetadata(defaultTenant, 10, listingPageBytes)
		requireCode(t, err, errcode.OK)
		f.cluster.SetInterceptor(func(ctx context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			if !clock.SleepFor(ctx, 300*time.Millisecond) {
				return nil, errcode.Errorf(errcode.Unavailable, "no reply before the deadline")
			}
			return execute()
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err = f.ListCollections(ctx, defaultTenant, DefaultDatabaseName, 0, -1)
		requireCode(t, err, errcode.Overloaded)
	})
}
