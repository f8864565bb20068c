package catalog

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// usageDelay covers the time for which data shards still count the unreachable collections of a deleted database.
const usageDelay = 5 * time.Second

const recycleAge = 10 * time.Minute

var defaultTenant = &tenant.Tenant{Name: tenant.DefaultName, Incarnation: tenant.DefaultIncarnation}

type fixture struct {
	*Client
	t       *testing.T
	cluster *statemachinetest.Cluster
	tenants *tenant.Client
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(3, shard.NewService(shard.Config{}),
			NewService(recycleAge), NewTenantService(recycleAge))
		defer cluster.Close()
		tenants := tenant.NewClient(tenant.Config{Client: cluster})
		defer tenants.Close()
		test(t, &fixture{Client: NewClient(cluster), t: t, cluster: cluster, tenants: tenants})
	})
}

func requireCode(t testing.TB, err error, expected errcode.Code) {
	t.Helper()
	if errcode.GetCode(err) != expected {
		t.Fatalf("error = %v with code %d, expected code %d", err, errcode.GetCode(err), expected)
	}
}

func (f *fixture) createCollection(owner *tenant.Tenant, name string, expected errcode.Code) Collection {
	f.t.Helper()
	created, err := f.CreateCollection(f.t.Context(), owner, DefaultDatabaseName, CreateRequest{Name: name})
	requireCode(f.t, err, expected)
	return created
}

func (f *fixture) getCollection(name string, expected errcode.Code) Collection {
	f.t.Helper()
	found, err := f.GetCollection(f.t.Context(), defaultTenant, DefaultDatabaseName, name)
	requireCode(f.t, err, expected)
	return found
}

func (f *fixture) createTenant(name string) *tenant.Tenant {
	f.t.Helper()
	requireCode(f.t, f.tenants.CreateTenant(f.t.Context(), name), errcode.OK)
	owner, err := f.tenants.GetTenant(f.t.Context(), name)
	requireCode(f.t, err, errcode.OK)
	requireCode(f.t, f.CreateDatabase(f.t.Context(), owner, DefaultDatabaseName), errcode.OK)
	return owner
}

// requireDataCount checks the number of a tenant's collections in the data shards.
func (f *fixture) requireDataCount(tenantName string, expected int) {
	f.t.Helper()
	usage, err := f.data.GetTenantUsage(f.t.Context(), tenantName)
	if err != nil || int(usage.CollectionCount) != expected {
		f.t.Fatalf("data shards have collection_count=%d, expected %d; error = %v", usage.CollectionCount, expected, err)
	}
}

func (f *fixture) countIntents() int {
	result, err := sendRequest(f.t.Context(), f.log.Read, f.selectShard(tenant.DefaultName), readIntents, &request{EndIntent: 1 << 62, Limit: 1 << 30})
	requireCode(f.t, err, errcode.OK)
	return len(result.Intents)
}

// failDataCommands fails the execution of intents. It passes locks, so that a deletion reaches its commit.
func failDataCommands(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
	if isCommand && address.Service == statemachine.ServiceCollections && address.Kind != deletelock.CommandLock {
		return nil, errcode.Errorf(errcode.Unavailable, "data shard has no leader")
	}
	return execute()
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				random, model := rand.New(rand.NewPCG(seed, 0)), map[string]Collection{}
				for range 600 {
					applyRandomOperation(f, random, model)
					offset, limit := random.IntN(4), random.IntN(12)
					page, err := f.ListCollections(t.Context(), defaultTenant, DefaultDatabaseName, offset, limit)
					names := slices.Sorted(maps.Keys(model))
					names = names[min(offset, len(names)):min(offset+limit, len(names))]
					isEqual := func(listed Collection, name string) bool { return fmt.Sprint(listed) == fmt.Sprint(model[name]) }
					if err != nil || !slices.EqualFunc(page, names, isEqual) {
						t.Fatalf("page = %v, %v; expected %v of %v", page, err, names, model)
					}
					if count, err := f.CountTenantCollections(t.Context(), defaultTenant); err != nil || count != len(model) {
						t.Fatalf("count = %d, %v; expected %d", count, err, len(model))
					}
					f.requireDataCount(tenant.DefaultName, len(model))
				}
			})
		})
	}
}

func applyRandomOperation(f *fixture, random *rand.Rand, model map[string]Collection) {
	ctx := f.t.Context()
	name, otherName := fmt.Sprint("name", random.IntN(10)), fmt.Sprint("name", random.IntN(10))
	metadata, configuration := fmt.Append(nil, random.Int()), []byte(strings.Repeat("c", random.IntN(3)))
	current, exists := model[name]
	_, otherExists := model[otherName]
	expected := map[bool]errcode.Code{true: errcode.OK, false: errcode.NotFound}[exists]
	switch choice := random.IntN(100); {
	case choice < 40:
		create := CreateRequest{Name: name, Space: collection.SpaceCosine, Metadata: metadata, Configuration: configuration, GetOrCreate: choice < 20}
		created, err := f.CreateCollection(ctx, defaultTenant, DefaultDatabaseName, create)
		if exists && !create.GetOrCreate {
			requireCode(f.t, err, errcode.AlreadyExists)
			return
		}
		if requireCode(f.t, err, errcode.OK); exists && created.ID != current.ID {
			f.t.Fatalf("get_or_create returned id=%s, expected %s", created.ID, current.ID)
		}
		model[name] = created
	case choice < 60:
		requireCode(f.t, f.DeleteCollection(ctx, defaultTenant, DefaultDatabaseName, name), expected)
		delete(model, name)
		_, err := f.GetCollectionByID(ctx, defaultTenant, DefaultDatabaseName, current.ID)
		requireCode(f.t, err, errcode.NotFound)
	case choice < 85:
		if exists && otherExists && otherName != name {
			expected = errcode.AlreadyExists
		}
		update := UpdateRequest{Name: otherName, Metadata: metadata, UpdateConfiguration: func([]byte) ([]byte, error) { return configuration, nil }}
		if requireCode(f.t, f.UpdateCollection(ctx, defaultTenant, DefaultDatabaseName, current.ID, update), expected); expected == errcode.OK {
			delete(model, name)
			current.Name, current.Metadata, current.Configuration = otherName, metadata, configuration
			model[otherName] = current
		}
	case choice < 87:
		requireCode(f.t, f.DeleteDatabase(ctx, defaultTenant, DefaultDatabaseName), errcode.OK)
		reference := collection.Reference{Tenant: tenant.DefaultName, Database: DefaultDatabaseName, ID: current.ID}
		if descriptions, err := f.data.DescribeCollections(ctx, []collection.Reference{reference}); err != nil || descriptions[0].Exists {
			f.t.Fatalf("collection of a deleted database = %+v, %v", descriptions, err)
		}
		time.Sleep(usageDelay)
		f.cluster.Restart()
		f.createCollection(defaultTenant, name, errcode.NotFound)
		requireCode(f.t, f.CreateDatabase(ctx, defaultTenant, DefaultDatabaseName), errcode.OK)
		clear(model)
	case choice < 95:
		f.cluster.Restart()
	default:
		time.Sleep(resumeInterval)
	}
}

func TestReaderCompletesInterruptedOperations(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.cluster.SetInterceptor(failDataCommands)
		f.createCollection(defaultTenant, "notes", errcode.UnknownOutcome)
		f.getCollection("notes", errcode.Unavailable)
		f.cluster.SetInterceptor(nil)
		f.getCollection("notes", errcode.OK)
		f.requireDataCount(tenant.DefaultName, 1)

		f.cluster.SetInterceptor(failDataCommands)
		requireCode(t, f.DeleteCollection(t.Context(), defaultTenant, DefaultDatabaseName, "notes"), errcode.UnknownOutcome)
		f.getCollection("notes", errcode.Unavailable)
		f.getCollection("unrelated", errcode.NotFound)
		f.cluster.Restart()
		f.cluster.SetInterceptor(nil)
		f.getCollection("notes", errcode.NotFound)
		f.requireDataCount(tenant.DefaultName, 0)
	})
}

func TestLeaderCompletesInterruptedOperations(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createCollection(defaultTenant, "deleted", errcode.OK)
		f.cluster.SetInterceptor(failDataCommands)
		for _, name := range []string{"first", "second", "never-visible"} {
			f.createCollection(defaultTenant, name, errcode.UnknownOutcome)
		}
		for _, name := range []string{"deleted", "never-visible"} {
			requireCode(t, f.DeleteCollection(t.Context(), defaultTenant, DefaultDatabaseName, name), errcode.UnknownOutcome)
		}
		time.Sleep(3 * resumeInterval)
		f.cluster.Restart()
		f.cluster.SetInterceptor(nil)
		time.Sleep(3 * resumeInterval)
		f.requireDataCount(tenant.DefaultName, 2)
		if intentCount := f.countIntents(); intentCount != 0 {
			t.Fatalf("intent_count=%d, expected 0", intentCount)
		}
	})
}

func TestDelayedCreationCannotRestoreDeletedCollection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		isDelayed := make(chan struct{})
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address.Service == statemachine.ServiceCollections {
				f.cluster.SetInterceptor(nil)
				close(isDelayed)
				time.Sleep(5 * time.Second)
			}
			return execute()
		})
		var deleter sync.WaitGroup
		deleter.Go(func() {
			<-isDelayed
			if err := f.DeleteCollection(t.Context(), defaultTenant, DefaultDatabaseName, "notes"); err != nil {
				t.Errorf("DeleteCollection error = %v", err)
			}
		})
		f.createCollection(defaultTenant, "notes", errcode.OK)
		deleter.Wait()
		f.getCollection("notes", errcode.NotFound)
		f.requireDataCount(tenant.DefaultName, 0)
	})
}

func TestConcurrentGetOrCreateAndUpdate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const workerCount = 16
		f.cluster.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			time.Sleep(time.Millisecond)
			return execute()
		})
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				found, err := f.CreateCollection(t.Context(), defaultTenant, DefaultDatabaseName, CreateRequest{Name: "notes", GetOrCreate: true})
				if err == nil {
					err = f.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, found.ID,
						UpdateRequest{UpdateConfiguration: func(current []byte) ([]byte, error) { return append(current, 'x'), nil }})
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		workers.Wait()
		if found := f.getCollection("notes", errcode.OK); len(found.Configuration) != workerCount {
			t.Fatalf("configuration=%q, expected %d updates", found.Configuration, workerCount)
		}
		f.requireDataCount(tenant.DefaultName, 1)
	})
}

func TestTenantIsolationQuotaAndDeletion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner := f.createTenant("acme")
		for index := range 2 * maxDeletedDatabases {
			requireCode(t, f.CreateDatabase(t.Context(), owner, fmt.Sprint("database", index)), errcode.OK)
		}
		limited := *owner
		limited.Quota.MaxCollections = maxPurgedEntries + 1
		var created Collection
		for index := range limited.Quota.MaxCollections {
			created = f.createCollection(&limited, fmt.Sprint("name", index), errcode.OK)
		}
		f.createCollection(&limited, "excess", errcode.QuotaExceeded)
		_, err := f.GetCollectionByID(t.Context(), defaultTenant, DefaultDatabaseName, created.ID)
		requireCode(t, err, errcode.NotFound)
		_, err = f.GetCollectionByID(t.Context(), owner, "database0", created.ID)
		requireCode(t, err, errcode.NotFound)

		requireCode(t, f.DeleteTenant(t.Context(), f.tenants, &tenant.Tenant{Name: "acme"}), errcode.OK)
		time.Sleep(usageDelay)
		f.requireDataCount("acme", 0)
		f.cluster.Restart()
		requireCode(t, f.CreateDatabase(t.Context(), owner, "late"), errcode.NotFound)
		if databases, err := f.ListDatabases(t.Context(), f.createTenant("acme"), 0, -1); err != nil || len(databases) != 1 {
			t.Fatalf("databases of the new incarnation = %v, %v", databases, err)
		}
	})
}

func TestResetLeavesOnlyTheEmptyDefaultDatabase(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createCollection(f.createTenant("acme"), "notes", errcode.OK)
		f.createCollection(defaultTenant, "notes", errcode.OK)
		requireCode(t, f.CreateDatabase(t.Context(), defaultTenant, "other"), errcode.OK)
		requireCode(t, f.Reset(t.Context(), f.tenants), errcode.OK)
		time.Sleep(usageDelay)
		f.requireDataCount("acme", 0)
		f.requireDataCount(tenant.DefaultName, 0)
		databases, err := f.ListDatabases(t.Context(), defaultTenant, 0, -1)
		if err != nil || len(databases) != 1 || databases[0].Name != DefaultDatabaseName {
			t.Fatalf("databases = %v, %v", databases, err)
		}
	})
}

func FuzzMachine(f *testing.F) {
	create := newRequest(defaultTenant, DefaultDatabaseName)
	create.Collection, create.FinishedIntents = Collection{ID: collection.ID{1}, Name: "notes"}, []intentSequence{1}
	for kind := range commandSwapCollections + 1 {
		f.Add(uint8(kind), wire.Marshal(create))
	}
	recycle := *create
	recycle.LockedID, recycle.DeletedAt = create.Collection.ID, 1
	f.Add(uint8(commandDeleteCollection), wire.Marshal(&recycle))
	f.Add(uint8(deletelock.CommandLock), wire.Marshal(defaultTenant.CreateLock(time.Second)))
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		key := checkpointKey{kind}
		_ = newMachine().LoadKey(key[:], data)
		m := newMachine()
		requireCode(t, m.FinishLoad(), errcode.OK)
		_, _ = m.Apply(&statemachine.Command{Kind: commandCreateCollection, Body: wire.Marshal(create)})
		if statemachine.CheckCommand(m, statemachine.Kind(kind), version.Binary) == nil {
			_, _ = m.Apply(&statemachine.Command{Kind: statemachine.Kind(kind), Body: data, Version: version.Binary})
		}
		_, _ = m.Read(&statemachine.Query{Kind: statemachine.Kind(kind), Body: data})
		if err := m.CheckInvariants(); err != nil {
			t.Fatal(err)
		}
	})
}

// BenchmarkMachine fills one database with a million collections, then reads from it.
func BenchmarkMachine(b *testing.B) {
	const collectionCount = 1_000_000
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	initialHeap, m := measureHeap(), newMachine()
	requireCode(b, m.FinishLoad(), errcode.OK)
	create, startTime := newRequest(defaultTenant, DefaultDatabaseName), time.Now()
	for index := range collectionCount {
		id := uuid.New()
		create.Collection = Collection{ID: collection.ID(id), Name: id.String(), Metadata: []byte(`{"hnsw:space":"cosine"}`), Configuration: make([]byte, 200)}
		create.FinishedIntents = []intentSequence{intentSequence(index)}
		_, _ = m.Apply(&statemachine.Command{Kind: commandCreateCollection, Body: wire.Marshal(create)})
	}
	createDuration := time.Since(startTime)
	m.dirtyKeys = map[checkpointKey]struct{}{}
	heapBytes := measureHeap() - initialHeap
	create.Offset, create.Limit = collectionCount-100, 100
	for name, kind := range map[string]statemachine.Kind{"get": readCollection, "last_page": readCollectionPage} {
		b.Run(name, func(b *testing.B) {
			query := &statemachine.Query{Kind: kind, Body: wire.Marshal(create)}
			for b.Loop() {
				if result, _ := m.Read(query); result.Complete != nil {
					_, _ = result.Complete(nil, nil)
				}
			}
			b.ReportMetric(heapBytes/collectionCount, "bytes/collection")
			b.ReportMetric(float64(createDuration)/collectionCount, "ns/create")
		})
	}
}
