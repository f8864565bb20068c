package catalog

// A model test of the reconciliation. It runs lifecycle operations, returns each subset of the shards to an earlier disk,
// and checks the result through the client's methods. Each created collection has a dimension of its own, which
// identifies it across undeletes, and gets one record after each operation.

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

var lifecycleSeedCount = flag.Uint64("lifecycle-seeds", 30, "number of seeds of TestReconciliationAfterRandomLifecycles")

const (
	lifecycleShardCount = 3
	// settleDelay lets the leaders finish all intents and tenant jobs.
	settleDelay = 3 * resumeInterval
)

var lifecycleLevels = []string{"tenant", "database", "collection"}

type lifecycleOperation struct {
	level, action, path string
	execute             func() error
}

// lifecycleCluster is a fixture that can enumerate its possible operations.
type lifecycleCluster struct {
	*fixture
	// namesByDimension has the first name of each created collection.
	namesByDimension map[int]string
	nameCount        int
	// description is the prefix of each failure.
	description string
}

// liveCollection is a collection that requests can reach by its name.
type liveCollection struct {
	Collection
	reference collection.Reference
}

func startLifecycleCluster(t *testing.T, disks []statemachinetest.Disk) *lifecycleCluster {
	prepareHistory := func(context.Context, statemachine.Client, statemachine.ShardID, statemachine.HistoryNumber) error {
		return nil
	}
	services := []statemachine.Service{
		shard.NewService(shard.Config{PrepareHistory: prepareHistory}), NewService(time.Hour), NewTenantService(time.Hour),
	}
	f := &fixture{t: t}
	if disks == nil {
		f.cluster = statemachinetest.NewCluster(lifecycleShardCount, services...)
	} else {
		f.cluster = statemachinetest.NewClusterAfterLoss(disks, 1, services...)
	}
	f.Client, f.tenants = NewClient(f.cluster), tenant.NewClient(tenant.Config{Client: f.cluster})
	return &lifecycleCluster{fixture: f, namesByDimension: map[int]string{}}
}

func (c *lifecycleCluster) stopCluster() {
	c.tenants.Close()
	c.cluster.Close()
}

func (c *lifecycleCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("%s: %v", c.description, err)
	}
}

func (c *lifecycleCluster) generateName() string {
	c.nameCount++
	return fmt.Sprint("name-", c.nameCount)
}

func (c *lifecycleCluster) appendRecord(reference collection.Reference, dimension int) error {
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	builder.AddRecord(&record.Record{ID: []byte("id"), Vector: make([]float32, dimension)})
	_, err := c.data.Append(c.t.Context(), reference, builder.FinishBatch())
	return err
}

func (c *lifecycleCluster) addCollection(owner *tenant.Tenant, database, name string) error {
	created, err := c.CreateCollection(c.t.Context(), owner, database, CreateRequest{Name: name, Metadata: []byte(name)})
	if err != nil {
		return err
	}
	dimension := len(c.namesByDimension) + 1
	c.namesByDimension[dimension] = name
	return c.appendRecord(collection.Reference{Tenant: owner.Name, Database: database, ID: created.ID}, dimension)
}

// addDatabase creates a database with a collection in each data shard.
func (c *lifecycleCluster) addDatabase(owner *tenant.Tenant, name string) error {
	err := c.CreateDatabase(c.t.Context(), owner, name)
	for isUsed := (map[statemachine.ShardID]bool{}); err == nil && len(isUsed) < lifecycleShardCount; {
		collectionName := c.generateName()
		c.requireNoError(c.addCollection(owner, name, collectionName))
		var created Collection
		created, err = c.GetCollection(c.t.Context(), owner, name, collectionName)
		isUsed[c.data.SelectShard(created.ID)] = true
	}
	return err
}

func (c *lifecycleCluster) addTenant(name string) error {
	if err := c.tenants.CreateTenant(c.t.Context(), name); err != nil {
		return err
	}
	owner, err := c.tenants.ReadTenant(c.t.Context(), name)
	c.requireNoError(err)
	return c.addDatabase(owner, "main")
}

// describeEntityOperations returns the deletions of a live entity.
func describeEntityOperations(level, path string, recycle, deletePermanently func() error) []lifecycleOperation {
	return []lifecycleOperation{{level, "delete", path, recycle}, {level, "delete permanently", path, deletePermanently}}
}

// describeBinOperations returns the operations on the items of a bin.
func (c *lifecycleCluster) describeBinOperations(
	level, parentPath string, items []tenant.BinItem, undelete func(id, name string) error, purge func(id string) error,
) (operations []lifecycleOperation) {
	for _, item := range items {
		path := parentPath + "/" + item.Name
		operations = append(operations,
			lifecycleOperation{level, "undelete", path, func() error { return undelete(item.ID, "") }},
			lifecycleOperation{level, "undelete under another name", path, func() error { return undelete(item.ID, c.generateName()) }},
			lifecycleOperation{level, "purge", path, func() error { return purge(item.ID) }})
	}
	return operations
}

// listOperations returns every lifecycle operation, of which a creation or an undelete may fail with errcode.AlreadyExists.
func (c *lifecycleCluster) listOperations() (operations []lifecycleOperation, live []liveCollection) {
	ctx := c.t.Context()
	items, err := c.tenants.ListDeletedTenants(ctx, 0, -1)
	c.requireNoError(err)
	operations = c.describeBinOperations("tenant", "", items, func(id, name string) error {
		_, err := c.RestoreTenant(ctx, c.tenants, tenant.RestoreRequest{ID: id, Name: name})
		return err
	}, func(id string) error { return c.tenants.PurgeTenant(ctx, id) })
	operations = append(operations, lifecycleOperation{"tenant", "create", "/acme", func() error { return c.addTenant("acme") }})
	owners, err := c.tenants.ListTenants(ctx, 0, -1)
	c.requireNoError(err)
	for _, owner := range owners {
		if owner.Name == tenant.DefaultName {
			continue
		}
		path := "/" + owner.Name
		operations = append(operations, describeEntityOperations("tenant", path,
			func() error { return c.RecycleTenant(ctx, c.tenants, owner) }, func() error { return c.DeleteTenant(ctx, c.tenants, owner) })...)
		items, err := c.ListDeletedDatabases(ctx, owner, 0, -1)
		c.requireNoError(err)
		operations = append(operations, c.describeBinOperations("database", path, items, func(id, name string) error {
			_, err := c.RestoreDatabase(ctx, owner, collection.DatabaseID(uuid.MustParse(id)), name)
			return err
		}, func(id string) error { return c.PurgeDatabase(ctx, owner, collection.DatabaseID(uuid.MustParse(id))) })...)
		operations = append(operations, lifecycleOperation{"database", "create", path + "/main", func() error { return c.addDatabase(owner, "main") }})
		databases, err := c.ListDatabases(ctx, owner, 0, -1)
		c.requireNoError(err)
		for _, database := range databases {
			databaseOperations, collections := c.listDatabaseOperations(owner, database.Name)
			operations, live = append(operations, databaseOperations...), append(live, collections...)
		}
	}
	return operations, live
}

func (c *lifecycleCluster) listDatabaseOperations(owner *tenant.Tenant, database string) (operations []lifecycleOperation, live []liveCollection) {
	ctx, path := c.t.Context(), "/"+owner.Name+"/"+database
	operations = describeEntityOperations("database", path,
		func() error { return c.RecycleDatabase(ctx, owner, database) }, func() error { return c.DeleteDatabase(ctx, owner, database) })
	items, err := c.ListDeletedCollections(ctx, owner, database, 0, -1)
	c.requireNoError(err)
	operations = append(operations, c.describeBinOperations("collection", path, items, func(id, name string) error {
		listedID := collection.ID(uuid.MustParse(id))
		_, err := c.RestoreCollection(ctx, owner, database, listedID, name)
		if strings.Contains(fmt.Sprint(err), "lost in a rollback") {
			return c.PurgeCollection(ctx, owner, database, listedID)
		}
		return err
	}, func(id string) error {
		return c.PurgeCollection(ctx, owner, database, collection.ID(uuid.MustParse(id)))
	})...)
	operations = append(operations, lifecycleOperation{"collection", "create", path + "/name-1", func() error { return c.addCollection(owner, database, "name-1") }})
	collections, err := c.ListCollections(ctx, owner, database, 0, -1)
	c.requireNoError(err)
	for index, listed := range collections {
		live = append(live, liveCollection{listed, collection.Reference{Tenant: owner.Name, Database: database, ID: listed.ID}})
		if index == 0 { // The others are equivalent.
			operations = append(operations, describeEntityOperations("collection", path+"/"+listed.Name,
				func() error { return c.RecycleCollection(ctx, owner, database, listed.Name) },
				func() error { return c.DeleteCollection(ctx, owner, database, listed.Name) })...)
		}
	}
	return operations, live
}

func (c *lifecycleCluster) selectOperations(level, action string) []lifecycleOperation {
	operations, _ := c.listOperations()
	return slices.DeleteFunc(operations, func(operation lifecycleOperation) bool { return operation.level != level || operation.action != action })
}

// executeOperation returns false if the name was in use.
func (c *lifecycleCluster) executeOperation(operation lifecycleOperation) bool {
	err := operation.execute()
	if errcode.GetCode(err) == errcode.AlreadyExists {
		return false
	}
	c.description += fmt.Sprintf("%s %s; ", operation.action, operation.path)
	c.requireNoError(err)
	_, live := c.listOperations()
	for _, written := range live {
		c.requireNoError(c.appendRecord(written.reference, written.Dimension))
	}
	time.Sleep(settleDelay)
	return true
}

// scanDataShards returns the collections with a record.
func (c *lifecycleCluster) scanDataShards() (infos []shardproto.CollectionInfo) {
	for _, shardID := range listShardIDs(lifecycleShardCount) {
		page, err := c.data.ScanCollections(c.t.Context(), shardID, collection.ID{}, shardproto.MaxPageLength)
		c.requireNoError(err)
		infos = append(infos, slices.DeleteFunc(page, func(info shardproto.CollectionInfo) bool { return info.Dimension == 0 })...)
	}
	return infos
}

// executeAll executes the operations with action, until there are none.
func (c *lifecycleCluster) executeAll(action string) {
	for {
		operations, _ := c.listOperations()
		operations = slices.DeleteFunc(operations, func(operation lifecycleOperation) bool { return operation.action != action })
		if len(operations) == 0 {
			return
		}
		for _, operation := range operations {
			c.requireNoError(operation.execute())
		}
	}
}

// lifecycleResult is the state after all operations, without a rollback.
type lifecycleResult struct {
	description      string
	namesByDimension map[int]string
	// isRetained and isLive are keyed by dimension. isRetained is false after a permanent deletion.
	isRetained, isLive map[int]bool
}

func (c *lifecycleCluster) finishLifecycle() *lifecycleResult {
	defer c.stopCluster()
	result := &lifecycleResult{c.description, c.namesByDimension, map[int]bool{}, map[int]bool{}}
	for _, info := range c.scanDataShards() {
		result.isRetained[info.Dimension], result.isLive[info.Dimension] = true, !info.IsHidden
	}
	return result
}

// rollbackCase is the state of the shards after a rollback.
type rollbackCase struct {
	description string
	disks       []statemachinetest.Disk
	// hasFinalDisk is indexed by shard ID.
	hasFinalDisk []bool
	// namedDimensionCount is the number of created collections of which every combination of disks has an entry.
	namedDimensionCount int
}

// readKeptCollections returns the latest version of each collection on disks, by dimension.
func readKeptCollections(t *testing.T, disks []statemachinetest.Disk) map[int]shardproto.CollectionInfo {
	cluster := statemachinetest.NewClusterAfterLoss(disks, 0, shard.NewService(shard.Config{}))
	defer cluster.Close()
	kept := map[int]shardproto.CollectionInfo{}
	for _, info := range (&lifecycleCluster{fixture: &fixture{Client: NewClient(cluster), t: t}}).scanDataShards() {
		if info.HeadOffset > kept[info.Dimension].HeadOffset {
			kept[info.Dimension] = info
		}
	}
	return kept
}

// startReconciledCluster lets the leaders resume their work before the reconciliation.
func startReconciledCluster(t *testing.T, description string, disks []statemachinetest.Disk) *lifecycleCluster {
	c := startLifecycleCluster(t, disks)
	c.description, c.nameCount = description, 1000
	t.Cleanup(c.stopCluster)
	time.Sleep(settleDelay)
	err := Reconcile(t.Context(), c.cluster, lifecycleShardCount)
	for attempt := 0; err != nil && attempt < 30; attempt++ {
		time.Sleep(time.Second)
		err = Reconcile(t.Context(), c.cluster, lifecycleShardCount)
	}
	c.requireNoError(err)
	time.Sleep(settleDelay)
	return c
}

func (expected *lifecycleResult) checkRollback(t *testing.T, rollback rollbackCase) {
	kept := readKeptCollections(t, rollback.disks)
	c := startReconciledCluster(t, expected.description+rollback.description, rollback.disks)
	defer c.stopCluster()
	c.cluster.Restart()

	_, live := c.listOperations()
	isLive := map[collection.ID]bool{}
	for _, listed := range live {
		isLive[listed.ID] = true
		catalogID := c.selectShard(listed.reference.Tenant)
		hasKeptDeletion := rollback.hasFinalDisk[catalogID] || rollback.hasFinalDisk[c.data.SelectShard(listed.ID)]
		if listed.Dimension != 0 && !expected.isLive[listed.Dimension] && hasKeptDeletion {
			t.Errorf("%s: deleted collection=%s is live", c.description, listed.Name)
		}
	}
	for _, info := range c.scanDataShards() {
		if !info.IsHidden && !isLive[info.Reference.ID] {
			t.Errorf("%s: collection=%s accepts requests by ID, and is not listed", c.description, expected.namesByDimension[info.Dimension])
		}
	}

	c.executeAll("undelete under another name")
	_, live = c.listOperations()
	for dimension, version := range kept {
		name := expected.namesByDimension[dimension]
		hasKeptVersion := func(listed liveCollection) bool {
			if listed.Dimension != dimension || dimension <= rollback.namedDimensionCount && string(listed.Metadata) != name {
				return false
			}
			found, err := c.data.FindCollection(t.Context(), listed.ID)
			return err == nil && found.HeadOffset >= version.HeadOffset
		}
		if expected.isRetained[dimension] && !slices.ContainsFunc(live, hasKeptVersion) {
			t.Errorf("%s: collection=%s of shard=%d with head_offset=%d and its metadata is neither live nor restorable",
				c.description, name, c.data.SelectShard(version.Reference.ID), version.HeadOffset)
		}
	}

	c.requireNoError(c.Reset(t.Context(), c.tenants))
	time.Sleep(settleDelay)
	if remaining := c.scanDataShards(); len(remaining) > 0 {
		t.Errorf("%s: collection_count=%d remains after the permanent deletion of everything", c.description, len(remaining))
	}
}

// checkAllSubsets returns each subset of the shards from finalDisks to copiedDisks.
func (expected *lifecycleResult) checkAllSubsets(t *testing.T, copiedDisks, finalDisks []statemachinetest.Disk, namedDimensionCount int) {
	for subset := 1; subset < 1<<len(finalDisks); subset++ {
		rollback := rollbackCase{fmt.Sprintf("lost_shards=%04b", subset), slices.Clone(finalDisks), nil, namedDimensionCount}
		for shardID := range finalDisks {
			isLost := subset>>shardID&1 == 1
			if rollback.hasFinalDisk = append(rollback.hasFinalDisk, !isLost); isLost {
				rollback.disks[shardID] = copiedDisks[shardID]
			}
		}
		expected.checkRollback(t, rollback)
	}
}

// runLifecycle executes the operations of level with actions, and copies the disks before the action at copyIndex.
// It returns false if they are not possible in that order.
func runLifecycle(t *testing.T, level string, actions []string, copyIndex int) (isPossible bool) {
	synctest.Test(t, func(t *testing.T) {
		c := startLifecycleCluster(t, nil)
		c.requireNoError(c.addTenant("acme"))
		time.Sleep(settleDelay)
		var copiedDisks []statemachinetest.Disk
		namedDimensionCount := len(c.namesByDimension)
		for actionIndex, action := range actions {
			if actionIndex == copyIndex {
				copiedDisks, c.description = c.cluster.CopyDisks(), c.description+"copy; "
			}
			if operations := c.selectOperations(level, action); len(operations) == 0 || !c.executeOperation(operations[0]) {
				c.stopCluster()
				return
			}
		}
		if isPossible = true; level == "tenant" && slices.Contains(actions, "undelete under another name") {
			namedDimensionCount = 0 // The catalog of the new name can be the only one with the entries.
		}
		finalDisks := c.cluster.CopyDisks()
		c.finishLifecycle().checkAllSubsets(t, copiedDisks, finalDisks, namedDimensionCount)
	})
	return isPossible
}

// The copy has the target live or in the bin, and is followed by every sequence of up to two operations, and two undeletes.
func TestReconciliationAfterEveryShortLifecycle(t *testing.T) {
	actions := []string{"create", "delete", "delete permanently", "undelete", "undelete under another name", "purge"}
	for _, level := range lifecycleLevels {
		for _, prefix := range [][]string{nil, {"delete"}} {
			t.Run(fmt.Sprint(level, prefix), func(t *testing.T) {
				t.Parallel()
				for _, first := range actions {
					if runLifecycle(t, level, append(slices.Clone(prefix), first), len(prefix)) {
						for _, second := range actions {
							runLifecycle(t, level, append(slices.Clone(prefix), first, second), len(prefix))
						}
					}
				}
				if !runLifecycle(t, level, []string{"delete", "undelete", "delete", "undelete"}, len(prefix)) {
					t.Error("two undeletes are not possible")
				}
			})
		}
	}
}

// Levels are mixed, and each shard returns to a disk of its own time, which may be within an operation.
func TestReconciliationAfterRandomLifecycles(t *testing.T) {
	const operationCount, rollbackCount = 10, 10
	for seed := range *lifecycleSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startLifecycleCluster(t, nil), rand.New(rand.NewPCG(seed, 0))
				c.requireNoError(c.addTenant("acme"))
				var mutex sync.Mutex // guards copies and labels
				copies, labels := [][]statemachinetest.Disk{c.cluster.CopyDisks()}, []string{"start"}
				for executedCount := 0; executedCount < operationCount; {
					c.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
						if mutex.Lock(); isCommand {
							copies, labels = append(copies, c.cluster.CopyDisks()), append(labels, fmt.Sprintf("(operation=%d next=%d/%d/%d)", executedCount, address.Shard, address.Service, address.Kind))
						}
						mutex.Unlock()
						return execute()
					})
					operations, _ := c.listOperations()
					operation := operations[random.IntN(len(operations))]
					isPermanent := operation.action == "purge" || strings.HasSuffix(operation.action, "permanently")
					if (!isPermanent || random.IntN(4) == 0) && c.executeOperation(operation) {
						mutex.Lock()
						executedCount++
						mutex.Unlock()
					}
				}
				c.cluster.SetInterceptor(nil)
				finalDisks := c.cluster.CopyDisks()
				expected := c.finishLifecycle()
				for range rollbackCount {
					indexes := []int{random.IntN(len(copies)), random.IntN(len(copies)), -1}
					rollback, labelsByShard := rollbackCase{disks: slices.Clone(finalDisks)}, map[int]string{}
					for shardID := range finalDisks {
						index := indexes[random.IntN(len(indexes))]
						if rollback.hasFinalDisk = append(rollback.hasFinalDisk, index < 0); index >= 0 {
							rollback.disks[shardID], labelsByShard[shardID] = copies[index][shardID], labels[index]
						}
					}
					rollback.description = fmt.Sprint("lost_shards=", labelsByShard)
					expected.checkRollback(t, rollback)
				}
			})
		})
	}
}

// The lost shard is the system shard for a tenant, and the catalog's for a database.
func TestLostUndeleteOrPurgeLeavesNoEmptyBinEntry(t *testing.T) {
	for _, level := range lifecycleLevels[:2] {
		for action, expectedCount := range map[string]int{"undelete": 1, "purge": 0} {
			synctest.Test(t, func(t *testing.T) {
				c := startLifecycleCluster(t, nil)
				c.requireNoError(c.addTenant("acme"))
				c.executeOperation(c.selectOperations(level, "delete")[0])
				copiedDisks := c.cluster.CopyDisks()
				c.executeOperation(c.selectOperations(level, action)[0])
				disks, lostShard := c.cluster.CopyDisks(), statemachine.SystemShard
				if c.stopCluster(); level != "tenant" {
					lostShard = c.selectShard("acme")
				}
				disks[lostShard] = copiedDisks[lostShard]
				c = startReconciledCluster(t, c.description, disks)
				// The catalog's own data shard has lost the purge of its collections, which return to the bin.
				if action == "purge" && level != "tenant" {
					expectedCount = 1
				}
				if entries := c.selectOperations(level, "purge"); len(entries) != expectedCount {
					t.Errorf("%s: bin_entry_count=%d, expected %d", c.description, len(entries), expectedCount)
				}
				c.executeAll("undelete under another name")
				_, live := c.listOperations()
				if index := slices.IndexFunc(live, func(listed liveCollection) bool { return listed.Dimension == 0 }); index >= 0 {
					t.Errorf("%s: collection=%s was restored without records", c.description, live[index].Name)
				}
			})
		}
	}
}

// The data shards delay this deletion until the reconciliation has read them, so its bin is unlisted meanwhile.
func TestTenantThatIsDeletedPermanentlyBeforeTheReconciliationStaysDeleted(t *testing.T) {
	for _, level := range lifecycleLevels[1:] {
		synctest.Test(t, func(t *testing.T) {
			c := startLifecycleCluster(t, nil)
			c.requireNoError(c.addTenant("acme"))
			c.executeOperation(c.selectOperations(level, "delete")[0])
			disks := c.cluster.CopyDisks()
			c.stopCluster()

			c = startLifecycleCluster(t, disks)
			defer c.stopCluster()
			owner, err := c.tenants.ReadTenant(t.Context(), "acme")
			c.requireNoError(err)
			var deletion errgroup.Group
			deletion.Go(func() error { return c.DeleteTenant(t.Context(), c.tenants, owner) })
			time.Sleep(settleDelay)
			c.requireNoError(Reconcile(t.Context(), c.cluster, lifecycleShardCount))
			c.requireNoError(deletion.Wait())
			time.Sleep(settleDelay)
			if remaining := c.scanDataShards(); len(remaining) > 0 {
				t.Errorf("collection_count=%d of a deleted %s remains after the permanent deletion of its tenant", len(remaining), level)
			}
		})
	}
}

// The undelete would purge its source, together with the collections whose creation the catalog has lost.
func TestUndeleteWaitsForTheReconciliation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLifecycleCluster(t, nil)
		c.requireNoError(c.addTenant("acme"))
		c.executeOperation(c.selectOperations("collection", "delete")[0])
		owner, err := c.tenants.ReadTenant(t.Context(), "acme")
		c.requireNoError(err)
		copiedDisks, catalogID := c.cluster.CopyDisks(), c.selectShard("acme")
		for range 20 {
			c.requireNoError(c.addCollection(owner, "main", c.generateName()))
		}
		disks := c.cluster.CopyDisks()
		c.stopCluster()
		disks[catalogID] = copiedDisks[catalogID]
		kept := readKeptCollections(t, disks)

		c = startLifecycleCluster(t, disks)
		defer c.stopCluster()
		c.nameCount = 1000
		time.Sleep(settleDelay)
		requireRefusal := func(level string) {
			if err := c.selectOperations(level, "undelete")[0].execute(); errcode.GetCode(err) != errcode.Unavailable {
				t.Errorf("the undelete of a %s has error=%v, expected Unavailable", level, err)
			}
		}
		requireRefusal("collection")
		c.requireNoError(c.RecycleDatabase(t.Context(), owner, "main"))
		requireRefusal("database")
		c.requireNoError(Reconcile(t.Context(), c.cluster, lifecycleShardCount))
		time.Sleep(settleDelay)
		c.executeAll("undelete under another name")
		_, live := c.listOperations()
		for dimension := range kept {
			if !slices.ContainsFunc(live, func(listed liveCollection) bool { return listed.Dimension == dimension }) {
				t.Errorf("the collection with dimension=%d is neither live nor restorable", dimension)
			}
		}
	})
}

// Nothing is lost, so the reconciliation must not take an unfinished operation for the effect of a rollback.
func TestReconciliationBesideOperationsSalvagesNothing(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			c, random := startLifecycleCluster(t, nil), rand.New(rand.NewPCG(seed, 0))
			c.requireNoError(c.addTenant("acme"))
			defer c.stopCluster()
			var salvageCount atomic.Int64
			c.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
				if isCommand && address.Service == statemachine.ServiceCatalog && address.Kind == commandSalvageCollection {
					salvageCount.Add(1)
				}
				isDeletion := address.Kind == shardproto.CommandExecuteDeleteIntent || address.Kind == shardproto.CommandDeleteDatabase
				if isCommand && address.Service == statemachine.ServiceCollections && isDeletion {
					time.Sleep(time.Second) // A whole scan then lies between the commit and the deletion.
				}
				time.Sleep(rand.N(20 * time.Millisecond))
				return execute()
			})
			ctx, cancel := context.WithCancel(t.Context())
			var scans sync.WaitGroup
			defer scans.Wait()
			defer cancel()
			scans.Go(func() {
				r := newReconciliation(c.cluster, lifecycleShardCount)
				defer r.tenants.Close()
				for ctx.Err() == nil {
					if err := r.salvageCollections(ctx); err != nil && ctx.Err() == nil {
						t.Error(err)
					}
				}
			})
			for range 8 {
				operations, _ := c.listOperations()
				// The reconciliation delays the jobs of the bin of tenants, which this test omits.
				operations = slices.DeleteFunc(operations, func(operation lifecycleOperation) bool { return operation.level == "tenant" })
				c.executeOperation(operations[random.IntN(len(operations))])
			}
			if salvageCount.Load() > 0 {
				t.Errorf("%s: salvage_count=%d, expected 0", c.description, salvageCount.Load())
			}
		})
	}
}
