package catalog

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// binScope moves the collection "notes0" of the tenant "acme" to the bin, alone or with others, and back.
type binScope struct {
	name                     string
	recycleTarget            func(ctx context.Context, f *fixture) error
	listEntries              func(ctx context.Context, f *fixture) ([]tenant.BinItem, error)
	restoreEntry, purgeEntry func(ctx context.Context, f *fixture, id string) error
}

var binScopes = []binScope{
	{
		name: "collection",
		recycleTarget: func(ctx context.Context, f *fixture) error {
			return f.RecycleCollection(ctx, f.readTenant("acme"), DefaultDatabaseName, "notes0")
		},
		listEntries: func(ctx context.Context, f *fixture) ([]tenant.BinItem, error) {
			return f.ListDeletedCollections(ctx, f.readTenant("acme"), DefaultDatabaseName, 0, -1)
		},
		restoreEntry: func(ctx context.Context, f *fixture, id string) error {
			_, err := f.RestoreCollection(ctx, f.readTenant("acme"), DefaultDatabaseName, parseID(id), "")
			return err
		},
		purgeEntry: func(ctx context.Context, f *fixture, id string) error {
			return f.PurgeCollection(ctx, f.readTenant("acme"), DefaultDatabaseName, parseID(id))
		},
	},
	{
		name: "database",
		recycleTarget: func(ctx context.Context, f *fixture) error {
			return f.RecycleDatabase(ctx, f.readTenant("acme"), DefaultDatabaseName)
		},
		listEntries: func(ctx context.Context, f *fixture) ([]tenant.BinItem, error) {
			return f.ListDeletedDatabases(ctx, f.readTenant("acme"), 0, -1)
		},
		restoreEntry: func(ctx context.Context, f *fixture, id string) error {
			_, err := f.RestoreDatabase(ctx, f.readTenant("acme"), parseID(id), "")
			return err
		},
		purgeEntry: func(ctx context.Context, f *fixture, id string) error {
			return f.PurgeDatabase(ctx, f.readTenant("acme"), parseID(id))
		},
	},
	{
		name: "tenant",
		recycleTarget: func(ctx context.Context, f *fixture) error {
			return f.RecycleTenant(ctx, f.tenants, f.readTenant("acme"))
		},
		listEntries: func(ctx context.Context, f *fixture) ([]tenant.BinItem, error) {
			return f.tenants.ListDeletedTenants(ctx, 0, -1)
		},
		restoreEntry: func(ctx context.Context, f *fixture, id string) error {
			_, err := f.RestoreTenant(ctx, f.tenants, tenant.RestoreRequest{ID: id})
			return err
		},
		purgeEntry: func(ctx context.Context, f *fixture, id string) error { return f.tenants.PurgeTenant(ctx, id) },
	},
}

var collectionScope, databaseScope, tenantScope = binScopes[0], binScopes[1], binScopes[2]

func parseID(text string) [16]byte { return uuid.MustParse(text) }

func runForEachBinScope(t *testing.T, test func(t *testing.T, f *fixture, scope binScope)) {
	for _, scope := range binScopes {
		t.Run(scope.name, func(t *testing.T) { runWithFixture(t, func(t *testing.T, f *fixture) { test(t, f, scope) }) })
	}
}

func (f *fixture) readTenant(name string) *tenant.Tenant {
	f.t.Helper()
	owner, err := f.tenants.ReadTenant(f.t.Context(), name)
	requireCode(f.t, err, errcode.OK)
	return owner
}

// collectionContent is what a restore must preserve.
type collectionContent struct {
	name, metadata string
	headOffset     collection.Offset
}

func getReference(owner *tenant.Tenant, id collection.ID) collection.Reference {
	return collection.Reference{Tenant: owner.Name, Database: DefaultDatabaseName, ID: id}
}

// fillTenant creates the tenant "acme". Its first collection has large metadata.
func (f *fixture) fillTenant(collectionCount int) (contents []collectionContent, first collection.Reference) {
	owner := f.createTenant("acme")
	for index := collectionCount - 1; index >= 0; index-- {
		create := CreateRequest{Name: fmt.Sprint("notes", index), Metadata: bytes.Repeat([]byte{'m'}, 1000/(index+1))}
		created, err := f.CreateCollection(f.t.Context(), owner, DefaultDatabaseName, create)
		requireCode(f.t, err, errcode.OK)
		first = getReference(owner, created.ID)
		for range 1 + index%3 {
			requireCode(f.t, f.appendRecord(first), errcode.OK)
		}
	}
	return f.readContents("acme"), first
}

func (f *fixture) readContents(tenantName string) (contents []collectionContent) {
	f.t.Helper()
	owner := f.readTenant(tenantName)
	collections, err := f.ListCollections(f.t.Context(), owner, DefaultDatabaseName, 0, -1)
	requireCode(f.t, err, errcode.OK)
	for _, listed := range collections {
		described, err := f.data.DescribeCollections(f.t.Context(), []collection.Reference{getReference(owner, listed.ID)})
		requireCode(f.t, err, errcode.OK)
		contents = append(contents, collectionContent{listed.Name, string(listed.Metadata), described[0].HeadOffset})
	}
	return contents
}

func (f *fixture) requireContents(tenantName string, expected []collectionContent) {
	f.t.Helper()
	if actual := f.readContents(tenantName); !slices.Equal(actual, expected) {
		f.t.Fatalf("tenant=%s has contents=%.12v, expected %.12v", tenantName, actual, expected)
	}
}

// requireStoredCount waits for the leaders' work, and counts all collections of the data shards, also the hidden ones.
func (f *fixture) requireStoredCount(expected int) {
	f.t.Helper()
	time.Sleep(recoveryDelay)
	storedCount := 0
	for index := range f.log.GetShardCount() {
		page, err := f.data.ScanCollections(f.t.Context(), statemachine.ShardID(index+1), collection.ID{}, 1024)
		requireCode(f.t, err, errcode.OK)
		storedCount += len(page)
	}
	if storedCount != expected {
		f.t.Fatalf("data shards store collection_count=%d, expected %d", storedCount, expected)
	}
}

func (f *fixture) requireEntries(scope binScope, expectedCount int) []tenant.BinItem {
	f.t.Helper()
	entries, err := scope.listEntries(f.t.Context(), f)
	if err != nil || len(entries) != expectedCount {
		f.t.Fatalf("bin of scope=%s has entries=%v, expected %d; error = %v", scope.name, entries, expectedCount, err)
	}
	return entries
}

// recycleTarget returns the ID of the only entry of the bin.
func (f *fixture) recycleTarget(scope binScope) string {
	f.t.Helper()
	requireCode(f.t, scope.recycleTarget(f.t.Context(), f), errcode.OK)
	f.cluster.Restart()
	return f.requireEntries(scope, 1)[0].ID
}

func (f *fixture) getUsage(tenantName string) shardproto.Usage {
	usage, err := f.GetTenantUsage(f.t.Context(), f.readTenant(tenantName))
	requireCode(f.t, err, errcode.OK)
	usage.RecordsWritten = 0
	return usage
}

func (f *fixture) requireUsage(tenantName string, expected shardproto.Usage) {
	f.t.Helper()
	time.Sleep(usageDelay)
	for range 2 {
		if usage := f.getUsage(tenantName); usage != expected {
			f.t.Fatalf("tenant=%s has usage=%+v, expected %+v", tenantName, usage, expected)
		}
		f.cluster.Restart()
	}
}

func TestBinEntryExpiresAfterRecycleAge(t *testing.T) {
	runForEachBinScope(t, func(t *testing.T, f *fixture, scope binScope) {
		_, first := f.fillTenant(1)
		id := f.recycleTarget(scope)
		requireCode(t, f.appendRecord(first), errcode.NotFound)
		time.Sleep(recycleAge - recoveryDelay - 2*time.Second)
		f.requireStoredCount(1)
		f.requireEntries(scope, 1)
		f.requireStoredCount(0)
		f.requireEntries(scope, 0)
		requireCode(t, scope.restoreEntry(t.Context(), f, id), errcode.NotFound)
	})
}

func TestPurgeAlsoRemovesNestedEntries(t *testing.T) {
	for outerIndex, outer := range binScopes {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.fillTenant(1)
			var id string
			for _, scope := range binScopes[:outerIndex+1] {
				id = f.recycleTarget(scope)
			}
			f.requireStoredCount(1)
			requireCode(t, outer.purgeEntry(t.Context(), f, id), errcode.OK)
			requireCode(t, outer.purgeEntry(t.Context(), f, id), errcode.NotFound)
			requireCode(t, outer.restoreEntry(t.Context(), f, id), errcode.NotFound)
			f.requireStoredCount(0)
		})
	}
}

// crashingKey marks the context of a client that stops after some commands.
type crashingKey struct{}

func TestLeaderFinishesARestoreThatStopsAtAnyStep(t *testing.T) {
	for _, scope := range binScopes {
		for commandCount, isComplete := int64(1), false; !isComplete && !t.Failed(); commandCount++ {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				expected, first := f.fillTenant(6)
				usage, id := f.getUsage("acme"), f.recycleTarget(scope)
				var sentCount atomic.Int64
				f.cluster.SetInterceptor(func(
					ctx context.Context, _ statemachine.Address, isCommand bool, execute func() ([]byte, error),
				) ([]byte, error) {
					if isCommand && ctx.Value(crashingKey{}) != nil && sentCount.Add(1) > commandCount {
						return nil, errcode.Errorf(errcode.Unavailable, "the client has crashed")
					}
					return execute()
				})
				err := scope.restoreEntry(context.WithValue(t.Context(), crashingKey{}, true), f, id)
				isComplete = sentCount.Load() <= commandCount
				if err != nil {
					requireCode(t, err, errcode.UnknownOutcome)
				}
				f.cluster.Restart()
				f.requireStoredCount(len(expected))
				f.requireEntries(scope, 0)
				f.requireUsage("acme", usage)
				f.requireContents("acme", expected)
				requireCode(t, f.appendRecord(first), errcode.NotFound)
			})
		}
	}
}

func TestUnfinishedRestoreOutlastsTheRecycleAge(t *testing.T) {
	runForEachBinScope(t, func(t *testing.T, f *fixture, scope binScope) {
		expected, _ := f.fillTenant(3)
		id := f.recycleTarget(scope)
		f.cluster.SetInterceptor(failDataCommands)
		requireCode(t, scope.restoreEntry(t.Context(), f, id), errcode.UnknownOutcome)
		if err := scope.purgeEntry(t.Context(), f, id); err == nil {
			t.Fatal("an entry was purged during its restore")
		}
		time.Sleep(recycleAge + time.Minute)
		f.cluster.SetInterceptor(nil)
		f.requireStoredCount(len(expected))
		f.requireContents("acme", expected)
	})
}

func TestUnfinishedRestoreOfADatabaseReservesItsNameAndQuota(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const collectionCount = 2 * restorePageLength
		expected, _ := f.fillTenant(collectionCount)
		id, owner := f.recycleTarget(databaseScope), f.readTenant("acme")
		requireCode(t, f.tenants.SetQuota(t.Context(), owner, tenant.Quota{MaxCollections: collectionCount - 1}), errcode.OK)
		requireCode(t, databaseScope.restoreEntry(t.Context(), f, id), errcode.QuotaExceeded)
		requireCode(t, f.tenants.SetQuota(t.Context(), owner, tenant.Quota{MaxCollections: collectionCount}), errcode.OK)
		owner = f.readTenant("acme")
		f.cluster.SetInterceptor(failDataCommands)
		requireCode(t, databaseScope.restoreEntry(t.Context(), f, id), errcode.UnknownOutcome)
		f.cluster.Restart()
		_, err := f.GetDatabase(t.Context(), owner, DefaultDatabaseName)
		requireCode(t, err, errcode.NotFound)
		requireCode(t, f.CreateDatabase(t.Context(), owner, DefaultDatabaseName), errcode.AlreadyExists)
		requireCode(t, f.CreateDatabase(t.Context(), owner, "other"), errcode.OK)
		_, err = f.CreateCollection(t.Context(), owner, "other", CreateRequest{Name: "excess"})
		requireCode(t, err, errcode.QuotaExceeded)
		f.cluster.SetInterceptor(nil)
		requireCode(t, databaseScope.restoreEntry(t.Context(), f, id), errcode.OK)
		f.requireContents("acme", expected)
	})
}

// The new name of the tenant is in another catalog, and another tenant has taken the old name.
func TestRestoredTenantKeepsItsBinAndSharesNothingWithItsNamesake(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expected, _ := f.fillTenant(6)
		usage, newName := f.getUsage("acme"), "renamed"
		for f.selectShard(newName) == f.selectShard("acme") {
			newName += "x"
		}
		_, secret, err := f.tenants.CreateKey(t.Context(), f.readTenant("acme"), tenant.KeyOptions{})
		requireCode(t, err, errcode.OK)
		earlier, err := f.tenants.Authenticate(t.Context(), secret)
		requireCode(t, err, errcode.OK)
		collectionID, databaseID := f.recycleTarget(collectionScope), f.recycleTarget(databaseScope)
		f.requireUsage("acme", shardproto.Usage{StoredBytes: usage.StoredBytes})
		databaseEntries, tenantID := f.requireEntries(databaseScope, 1), f.recycleTarget(tenantScope)
		f.createTenant("acme")
		f.requireUsage("acme", shardproto.Usage{})
		f.requireEntries(databaseScope, 0)
		requireCode(t, databaseScope.restoreEntry(t.Context(), f, databaseID), errcode.NotFound)
		requireCode(t, collectionScope.restoreEntry(t.Context(), f, collectionID), errcode.NotFound)
		requireCode(t, tenantScope.restoreEntry(t.Context(), f, tenantID), errcode.AlreadyExists)

		restore := tenant.RestoreRequest{ID: tenantID, Name: newName, RestoresKeys: true}
		owner, err := f.RestoreTenant(t.Context(), f.tenants, restore)
		requireCode(t, err, errcode.OK)
		if principal, err := f.tenants.Authenticate(t.Context(), secret); err != nil || principal.Tenant.Name != newName {
			t.Fatalf("restored key has principal=%+v; error = %v", principal, err)
		}
		_, err = f.tenants.RenewPrincipal(t.Context(), earlier, true)
		requireCode(t, err, errcode.Unauthenticated)
		f.requireStoredCount(len(expected))
		f.requireUsage(newName, shardproto.Usage{StoredBytes: usage.StoredBytes})
		if entries, err := f.ListDeletedDatabases(t.Context(), owner, 0, -1); !reflect.DeepEqual(entries, databaseEntries) {
			t.Fatalf("entries=%v, expected %v; error = %v", entries, databaseEntries, err)
		}
		_, err = f.RestoreDatabase(t.Context(), owner, parseID(databaseID), "")
		requireCode(t, err, errcode.OK)
		f.requireStoredCount(len(expected))
		f.cluster.Restart()
		_, err = f.RestoreCollection(t.Context(), owner, DefaultDatabaseName, parseID(collectionID), "")
		requireCode(t, err, errcode.OK)
		f.requireContents(newName, expected)
		f.requireUsage(newName, usage)
		f.requireUsage("acme", shardproto.Usage{})
	})
}

func TestRestoreDoesNotPostponeTheExpiryOfNestedEntries(t *testing.T) {
	for _, outer := range []binScope{databaseScope, tenantScope} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.fillTenant(2)
			f.recycleTarget(collectionScope)
			time.Sleep(recycleAge / 2)
			requireCode(t, outer.restoreEntry(t.Context(), f, f.recycleTarget(outer)), errcode.OK)
			time.Sleep(recycleAge/2 - 5*time.Second)
			f.requireEntries(collectionScope, 1)
			f.requireStoredCount(1)
			f.requireEntries(collectionScope, 0)
		})
	}
}

// Every command that a leader or a job may repeat is repeated after the restore, and after a permanent deletion.
func TestDelayedCommandsNeitherHideNorResurrect(t *testing.T) {
	runForEachBinScope(t, func(t *testing.T, f *fixture, scope binScope) {
		var mutex sync.Mutex
		var delayed []func() ([]byte, error)
		f.cluster.SetInterceptor(func(
			_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error),
		) ([]byte, error) {
			isRepeatable := address.Service == statemachine.ServiceCollections && !shardproto.IsAppend(address.Kind) ||
				address.Service == statemachine.ServiceCatalog && slices.Contains(
					[]statemachine.Kind{commandRecycleTenant, commandImportBinEntry, commandRestorePage}, address.Kind)
			mutex.Lock()
			if isCommand && isRepeatable && address.Kind != deletelock.CommandLock {
				delayed = append(delayed, execute)
			}
			mutex.Unlock()
			return execute()
		})
		expected, first := f.fillTenant(6)
		requireCode(t, scope.restoreEntry(t.Context(), f, f.recycleTarget(scope)), errcode.OK)
		f.cluster.SetInterceptor(nil)
		repeatCommands := func() {
			for _, execute := range delayed {
				_, _ = execute()
				requireCode(t, f.appendRecord(first), errcode.NotFound)
			}
		}
		repeatCommands()
		f.requireContents("acme", expected)
		requireCode(t, f.DeleteDatabase(t.Context(), f.readTenant("acme"), DefaultDatabaseName), errcode.OK)
		repeatCommands()
		f.requireStoredCount(0)
		requireCode(t, f.CreateDatabase(t.Context(), f.readTenant("acme"), DefaultDatabaseName), errcode.OK)
	})
}

func TestUnfinishedForkIsNeverEmpty(t *testing.T) {
	for _, nextRequest := range []string{"list", "delete source", "swap"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			expected, source := f.fillTenant(1)
			owner, fork := f.readTenant("acme"), expected[0]
			fork.name = "fork"
			f.cluster.SetInterceptor(failDataCommands)
			_, err := f.ForkCollection(t.Context(), owner, DefaultDatabaseName, source.ID, fork.name)
			requireCode(t, err, errcode.UnknownOutcome)
			f.cluster.SetInterceptor(nil)
			f.cluster.Restart()
			switch nextRequest {
			case "delete source":
				requireCode(t, f.DeleteCollection(t.Context(), owner, DefaultDatabaseName, "notes0"), errcode.OK)
				expected = nil
			case "swap":
				requireCode(t, f.SwapCollections(t.Context(), owner, DefaultDatabaseName, [2]string{"notes0", "fork"}, nil), errcode.OK)
			}
			f.requireContents("acme", append([]collectionContent{fork}, expected...))
		})
	}
}

func TestDeletionInALogWithoutARecycleBinIsPermanent(t *testing.T) {
	for _, scope := range binScopes {
		synctest.Test(t, func(t *testing.T) {
			cluster := statemachinetest.NewClusterAtVersion(version.Base, 3,
				shard.NewService(shard.Config{}), NewService(recycleAge), NewTenantService(recycleAge))
			defer cluster.Close()
			f := &fixture{Client: NewClient(cluster), t: t, cluster: cluster}
			f.tenants = tenant.NewClient(tenant.Config{Client: cluster})
			defer f.tenants.Close()
			f.fillTenant(1)
			requireCode(t, scope.recycleTarget(t.Context(), f), errcode.OK)
			cluster.RaiseVersion(version.Floor)
			cluster.Restart()
			f.requireStoredCount(0)
			f.requireEntries(scope, 0)
		})
	}
}

func TestBinListingHasEveryEntryAcrossPages(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var expected []string
		name := strings.Repeat("n", 512)
		for range 3 * listingPageBytes / len(name) / 2 {
			expected = slices.Insert(expected, 0, f.createCollection(defaultTenant, name, errcode.OK).ID.String())
			requireCode(t, f.RecycleCollection(t.Context(), defaultTenant, DefaultDatabaseName, name), errcode.OK)
		}
		for _, page := range [][2]int{{0, len(expected)}, {5, 600}, {3, 0}, {len(expected), 0}} {
			entries, err := f.ListDeletedCollections(t.Context(), defaultTenant, DefaultDatabaseName, page[0], page[1])
			hasID := func(entry tenant.BinItem, id string) bool { return entry.ID == id }
			if err != nil || !slices.EqualFunc(entries, expected[page[0]:][:page[1]], hasID) {
				t.Fatalf("offset=%d limit=%d: entry_count=%d; error = %v", page[0], page[1], len(entries), err)
			}
		}
	})
}

func TestForkIDIsStableAndInTheSlotOfItsSource(t *testing.T) {
	owner, source := &tenant.Tenant{Incarnation: 7}, collection.ID{1}
	for _, shardCount := range []int{1, 30, 1024} {
		id := deriveForkID(source, uuid.New(), owner.Incarnation, shardCount)
		slotCount := collection.CountHashSlots(shardCount)
		if id.GetHashSlot(slotCount) != source.GetHashSlot(slotCount) || NamesOtherIncarnation(id, owner) ||
			slottable.NewFoundingTable(shardCount).FindOwner(id) != slottable.NewFoundingTable(shardCount).FindOwner(source) {
			t.Errorf("shard_count=%d: fork_id=%s has another slot, shard or incarnation", shardCount, id)
		}
	}
	const expectedID = "233e7da0-c90b-84fa-92fc-3ddc233e7da7"
	if id := deriveForkID(source, [16]byte{2}, owner.Incarnation, 30); id.String() != expectedID {
		t.Errorf("fork_id=%s, but stored intents expect %s", id, expectedID)
	}
}
