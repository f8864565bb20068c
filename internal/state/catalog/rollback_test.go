package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// futureNumber is a sequence or a version after a restart with a clock that was far ahead.
const futureNumber = 1 << 60

func runAtVersions(t *testing.T, versions []version.Version, test func(t *testing.T, clusterVersion version.Version)) {
	for _, clusterVersion := range versions {
		t.Run(fmt.Sprint("version=", clusterVersion), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, clusterVersion) })
		})
	}
}

var latestVersions = []version.Version{version.Floor, version.Binary}

func listServices() []statemachine.Service {
	return []statemachine.Service{shard.NewService(shard.Config{}), NewService(time.Hour), NewTenantService(time.Hour)}
}

func wrapCluster(t *testing.T, cluster *statemachinetest.Cluster) *lifecycleCluster {
	f := &fixture{t: t, cluster: cluster, Client: NewClient(cluster), tenants: tenant.NewClient(tenant.Config{Client: cluster})}
	c := &lifecycleCluster{fixture: f, namesByDimension: map[int]string{}}
	t.Cleanup(c.stopCluster)
	return c
}

func startClusterAtVersion(t *testing.T, clusterVersion version.Version) *lifecycleCluster {
	return wrapCluster(t, statemachinetest.NewClusterAtVersion(clusterVersion, lifecycleShardCount, listServices()...))
}

// stopWithRollback returns the current disks, except that lostShard has that of copiedDisks.
func (c *lifecycleCluster) stopWithRollback(copiedDisks []statemachinetest.Disk, lostShard statemachine.ShardID) []statemachinetest.Disk {
	disks := c.cluster.CopyDisks()
	c.stopCluster()
	disks[lostShard] = copiedDisks[lostShard]
	return disks
}

// requireRecords undeletes everything, and requires a live collection for each of dimensionCount.
func (c *lifecycleCluster) requireRecords(dimensionCount int) {
	c.t.Helper()
	time.Sleep(settleDelay)
	c.executeAll("undelete under another name")
	_, live := c.listOperations()
	for dimension := 1; dimension <= dimensionCount; dimension++ {
		if !slices.ContainsFunc(live, func(listed liveCollection) bool { return listed.Dimension == dimension }) {
			c.t.Errorf("the collection with dimension=%d is neither live nor restorable", dimension)
		}
	}
}

// The page's forks find no source in the data shard that has lost the first undelete. Its commit arrives after the
// reconciliation has read the catalog, and before it recreates that source.
func TestDelayedCommitOfAnUndeleteDiscardsNoRecords(t *testing.T) {
	runAtVersions(t, latestVersions, func(t *testing.T, clusterVersion version.Version) {
		c, ctx := startClusterAtVersion(t, clusterVersion), t.Context()
		c.requireNoError(c.addTenant("acme"))
		time.Sleep(settleDelay)
		copiedDisks, catalogID, dimensionCount := c.cluster.CopyDisks(), c.selectShard("acme"), len(c.namesByDimension)
		for _, action := range []string{"delete", "undelete", "delete"} {
			c.executeOperation(c.selectOperations("database", action)[0])
		}
		kind, arguments := c.prepareUndelete("database")
		started, err := sendRequest(ctx, c.cluster.Propose, catalogID, kind, arguments)
		c.requireNoError(err)
		running := started.Intents[0]
		page := &request{Tenant: "acme", Incarnation: running.Incarnation, Database: "main", StartIntent: running.Sequence, History: new(statemachine.HistoryNumber)}
		c.requireNoError(c.forkPage(ctx, running, page))

		c = startLifecycleCluster(t, c.stopWithRollback(copiedDisks, catalogID%lifecycleShardCount+1))
		defer c.stopCluster()
		c.nameCount = 1000
		c.requireNoError(callEach(listShardIDs(lifecycleShardCount), c.waitForHistory))
		var delivery sync.Once
		isDelivered := false
		c.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address.Service == statemachine.ServiceCollections && address.Kind == shardproto.CommandForkCollections {
				delivery.Do(func() {
					isDelivered = true
					_, _ = sendRequest(ctx, c.cluster.Propose, catalogID, commandRestorePage, page)
				})
			}
			return execute()
		})
		time.Sleep(settleDelay)
		c.requireNoError(Reconcile(ctx, c.cluster, lifecycleShardCount))
		if c.requireRecords(dimensionCount); !isDelivered {
			t.Error("the reconciliation repeated no undelete")
		}
	})
}

// A leader's node may learn of a history after the reconciliation has begun, so admission alone does not suffice.
func TestCatalogRefusesAnUndeleteOfAnEarlierHistoryWithoutItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterAtVersion(t, version.Binary)
		c.requireNoError(c.addTenant("acme"))
		c.executeOperation(c.selectOperations("collection", "delete")[0])
		kind, arguments := c.prepareUndelete("collection")
		c.requireNoError(c.skipSequences(t.Context(), c.selectShard("acme"), &request{History: new(statemachine.HistoryNumber(1))}))
		c.cluster.Restart()
		for history, expected := range []errcode.Code{errcode.Fenced, errcode.OK} {
			arguments.History = new(statemachine.HistoryNumber(history))
			_, err := c.proposeCommand(t.Context(), kind, arguments)
			requireCode(t, err, expected)
		}
	})
}

// No loss is accepted, so no reconciliation helps.
func TestCatalogSkipsSequencesThatDataShardsRefuse(t *testing.T) {
	for _, level := range append([]string{"creation"}, lifecycleLevels...) {
		t.Run(level, func(t *testing.T) {
			runAtVersions(t, latestVersions, func(t *testing.T, clusterVersion version.Version) {
				c, ctx := startClusterAtVersion(t, clusterVersion), t.Context()
				c.requireNoError(c.addTenant("acme"))
				owner, err := c.tenants.ReadTenant(ctx, "acme")
				c.requireNoError(err)
				time.Sleep(settleDelay)
				copiedDisks, catalogID, namesByDimension := c.cluster.CopyDisks(), c.selectShard("acme"), c.namesByDimension
				c.requireNoError(c.skipSequences(ctx, catalogID, &request{StartIntent: futureNumber}))
				for isUsed := (map[statemachine.ShardID]bool{}); len(isUsed) < lifecycleShardCount; {
					created, err := c.CreateCollection(ctx, owner, "main", CreateRequest{Name: "lost"})
					c.requireNoError(err)
					c.requireNoError(c.DeleteCollection(ctx, owner, "main", "lost"))
					isUsed[c.data.SelectShard(created.ID)] = true
				}

				c = wrapCluster(t, statemachinetest.NewClusterAfterLoss(c.stopWithRollback(copiedDisks, catalogID), 0, listServices()...))
				c.nameCount, c.namesByDimension = 1000, namesByDimension
				switch level {
				case "creation":
					c.requireNoError(c.addDatabase(owner, "new"))
				case "collection":
					_, live := c.listOperations()
					for _, listed := range live {
						c.requireNoError(c.RecycleCollection(ctx, owner, "main", listed.Name))
					}
				default:
					c.requireNoError(c.selectOperations(level, "delete")[0].execute())
					c.requireNoError(c.selectOperations(level, "undelete")[0].execute())
				}
				c.requireRecords(len(c.namesByDimension))
			})
		})
	}
}

func TestClientFinishesNoIntentOfALostSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var deferred deferredIntents
		for delay, expectedCount := range map[time.Duration]int{resumeInterval: 1, statemachine.RequestTimeout: 0} {
			deferred.addSequence(1, 7)
			time.Sleep(delay)
			if sequences := deferred.takeSequences(1); len(sequences) != expectedCount {
				t.Errorf("delay=%s: sequences=%v, expected %d", delay, sequences, expectedCount)
			}
		}
	})
}

// The system shard's version is above the skip of any restart, as after a restore of a cluster whose clock was ahead.
func TestNewTenantGetsNoIncarnationOfALostOne(t *testing.T) {
	runAtVersions(t, latestVersions, func(t *testing.T, clusterVersion version.Version) {
		c, ctx := startClusterAtVersion(t, clusterVersion), t.Context()
		c.requireNoError(c.tenants.RaiseVersion(ctx, futureNumber))
		copiedDisks, isIssued := c.cluster.CopyDisks(), map[uint64]bool{}
		createTenants := func(prefix string) {
			for index := range 4 {
				name := fmt.Sprint(prefix, index)
				c.requireNoError(c.CreateTenant(ctx, c.tenants, name))
				owner, err := c.tenants.ReadTenant(ctx, name)
				c.requireNoError(err)
				if isIssued[owner.Incarnation] {
					t.Fatalf("tenant=%s has the incarnation=%d of a lost one", name, owner.Incarnation)
				}
				isIssued[owner.Incarnation] = true
				c.requireNoError(c.CreateDatabase(ctx, owner, "main"))
			}
		}
		createTenants("lost-")
		c = wrapCluster(t, statemachinetest.NewClusterAfterLoss(c.stopWithRollback(copiedDisks, statemachine.SystemShard), 0, listServices()...))
		createTenants("new-")
	})
}

// No catalog knows the lost tenant, but a data shard or the ledger of usage may.
func TestIncarnationIsNotRepeatedAfterARollbackOfAllShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterAtVersion(t, version.Binary)
		c.requireNoError(c.tenants.RaiseVersion(t.Context(), futureNumber))
		disks, lost := c.cluster.CopyDisks(), c.createTenant("acme")
		c = wrapCluster(t, statemachinetest.NewClusterAfterLoss(disks, 0, listServices()...))
		if created := c.createTenant("acme"); created.Incarnation == lost.Incarnation {
			t.Errorf("incarnation=%d was issued twice", created.Incarnation)
		}
	})
}

// A tenant from version.CreationFences has the version of the system shard as its incarnation.
func TestReconciliationListsALostTenantAboveTheSystemShardsVersion(t *testing.T) {
	runAtVersions(t, []version.Version{version.CreationFences, version.Binary}, func(t *testing.T, clusterVersion version.Version) {
		c := startClusterAtVersion(t, clusterVersion)
		c.requireNoError(c.tenants.RaiseVersion(t.Context(), futureNumber))
		copiedDisks := c.cluster.CopyDisks()
		c.requireNoError(c.addTenant("acme"))
		dimensionCount := len(c.namesByDimension)
		disks := statemachinetest.RaiseDisks(c.stopWithRollback(copiedDisks, statemachine.SystemShard), version.Binary)
		startReconciledCluster(t, "", disks).requireRecords(dimensionCount)
	})
}

func TestUndeleteOfATenantFailsAfterItsAbortAndPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := startClusterAtVersion(t, version.Binary), t.Context()
		c.requireNoError(c.RecycleTenant(ctx, c.tenants, c.createTenant("acme")))
		items, err := c.tenants.ListDeletedTenants(ctx, 0, -1)
		c.requireNoError(err)
		_, err = c.tenants.RestoreTenant(ctx, tenant.RestoreRequest{ID: items[0].ID}, func(context.Context, statemachine.Client, *tenant.BinEntry) error {
			c.requireNoError(c.tenants.AbortRestores(ctx))
			c.requireNoError(c.tenants.PurgeTenant(ctx, items[0].ID))
			time.Sleep(settleDelay)
			return nil
		})
		requireCode(t, err, errcode.UnknownOutcome)
	})
}

// Each deletion waits for its data shard while a second request takes what the deletion has freed.
func TestRequestThatImpliesADeletionFollowsIt(t *testing.T) {
	runAtVersions(t, latestVersions, func(t *testing.T, clusterVersion version.Version) {
		c, ctx := startClusterAtVersion(t, clusterVersion), t.Context()
		owner := *c.createTenant("acme")
		owner.Quota.MaxCollections = 2
		other := c.createCollection(&owner, "other", errcode.OK)
		for _, step := range []struct {
			deletedName string
			sendRequest func() error
		}{
			{"first", func() error {
				_, err := c.CreateCollection(ctx, &owner, DefaultDatabaseName, CreateRequest{Name: "second"})
				return err
			}},
			{"second", func() error {
				return c.UpdateCollection(ctx, &owner, DefaultDatabaseName, other.ID, UpdateRequest{Name: "second"})
			}},
		} {
			deleted, err := c.CreateCollection(ctx, &owner, DefaultDatabaseName, CreateRequest{Name: step.deletedName, GetOrCreate: true})
			c.requireNoError(err)
			var isExecuted atomic.Bool
			c.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
				if isCommand && address.Service == statemachine.ServiceCollections && address.Kind == shardproto.CommandExecuteDeleteIntent {
					time.Sleep(resumeInterval / 2)
					isExecuted.Store(true)
				}
				return execute()
			})
			var requests sync.WaitGroup
			requests.Go(func() { c.requireNoError(c.DeleteCollection(ctx, &owner, DefaultDatabaseName, deleted.Name)) })
			synctest.Wait()
			requests.Go(func() {
				if err := step.sendRequest(); err != nil || !isExecuted.Load() {
					t.Errorf("name=%s: error=%v is_executed=%t, expected a success after the deletion", deleted.Name, err, isExecuted.Load())
				}
			})
			synctest.Wait()
			if _, err := c.GetCollection(ctx, &owner, DefaultDatabaseName, "other"); err != nil && !isExecuted.Load() {
				t.Errorf("name=%s: error=%v shows the rename before the deletion", deleted.Name, err)
			}
			requests.Wait()
		}
	})
}

func TestUndeletedDatabaseHasNoEmptyCollectionForALostOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := startClusterAtVersion(t, version.Binary), t.Context()
		copiedDisks, lostShard := c.cluster.CopyDisks(), c.selectShard("acme")%lifecycleShardCount+1
		c.requireNoError(c.addTenant("acme"))
		c.executeOperation(c.selectOperations("database", "delete")[0])
		c = wrapCluster(t, statemachinetest.NewClusterAfterLoss(c.stopWithRollback(copiedDisks, lostShard), 0, listServices()...))
		c.requireNoError(c.selectOperations("database", "undelete")[0].execute())
		_, live := c.listOperations()
		for _, listed := range live {
			found, err := c.data.FindCollection(ctx, listed.ID)
			if c.requireNoError(err); (found == nil) != (c.data.SelectShard(listed.ID) == lostShard) {
				t.Errorf("collection=%s of shard=%d: found=%v, expected only those of shard=%d to be lost", listed.Name, c.data.SelectShard(listed.ID), found, lostShard)
			}
		}
	})
}
