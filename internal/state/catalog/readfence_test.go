package catalog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// requireTailCode reads the records of a collection by its ID.
func (f *fixture) requireTailCode(reference collection.Reference, expected errcode.Code) {
	f.t.Helper()
	_, err := f.data.ReadTail(f.t.Context(), shardproto.TailRequest{Reference: reference})
	requireCode(f.t, err, expected)
}

// interruptDeletion creates "kept" and "deleted", and lets the data shards commit only the lock of the latter's deletion.
func (f *fixture) interruptDeletion(isPermanent bool) collection.Reference {
	f.createCollection(defaultTenant, "kept", errcode.OK)
	id := f.createCollection(defaultTenant, "deleted", errcode.OK).ID
	f.cluster.SetInterceptor(failDataCommands)
	deleteCollection := f.RecycleCollection
	if isPermanent {
		deleteCollection = f.DeleteCollection
	}
	requireCode(f.t, deleteCollection(f.t.Context(), defaultTenant, DefaultDatabaseName, "deleted"), errcode.UnknownOutcome)
	return collection.Reference{Tenant: defaultTenant.Name, Database: DefaultDatabaseName, ID: id}
}

func TestListingOmitsACollectionWhoseDeletionItsShardCannotCommit(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			reference := f.interruptDeletion(isPermanent)
			listed, err := f.ListCollections(t.Context(), defaultTenant, DefaultDatabaseName, 0, -1)
			if requireCode(t, err, errcode.OK); len(listed) != 1 || listed[0].Name != "kept" {
				t.Fatalf("collections=%+v, expected only kept", listed)
			}
			f.requireTailCode(reference, errcode.NotFound)
			if count, err := f.CountCollections(t.Context(), defaultTenant, DefaultDatabaseName); count != 1 || err != nil {
				t.Errorf("count=%d error=%v, expected 1", count, err)
			}
			f.cluster.Restart() // The new leader lacks the fence.
			if description, err := f.data.DescribeCollection(t.Context(), reference); err == nil && description.Exists {
				t.Errorf("description=%+v after a restart, expected no collection", description)
			}
			f.cluster.Restart()
			f.requireTailCode(reference, errcode.NotFound)
			f.cluster.SetInterceptor(nil)
			time.Sleep(recoveryDelay)
			if intentCount := f.countIntents(); intentCount != 0 {
				t.Errorf("intent_count=%d after the recovery, expected 0", intentCount)
			}
		})
	}
}

func TestCollectionWithAnUncommittedDeletionStaysReadableOnFullDisks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reference := collection.Reference{Tenant: defaultTenant.Name, Database: DefaultDatabaseName, ID: f.createCollection(defaultTenant, "kept", errcode.OK).ID}
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address.Kind != deletelock.CommandLock {
				return nil, errcode.Errorf(errcode.Unavailable, "the disks are full")
			}
			return execute()
		})
		requireCode(t, f.DeleteCollection(t.Context(), defaultTenant, DefaultDatabaseName, "kept"), errcode.Unavailable)
		startTime := time.Now()
		if f.requireTailCode(reference, errcode.OK); time.Since(startTime) > 0 {
			t.Errorf("the read waited %v for a lock of the current leader, expected no wait", time.Since(startTime))
		}
		f.cluster.Restart()
		f.requireTailCode(reference, errcode.OK)
	})
}

// A confirmation that precedes the catalog's commit arrives after the fence, and again at the next leader.
func TestLateConfirmationDoesNotEndAFence(t *testing.T) {
	var locks deletelock.Table
	id := collection.ID{1}
	locks.MergeLock(deletelock.Lock{Target: deletelock.Target{ID: id}})
	confirmation := deletelock.ReadStateChange{ID: id, Token: locks.GetReadState(id)}
	locks.ChangeReadState(deletelock.ReadStateChange{ID: id, IsDeleted: true})
	for range 2 {
		if locks.ChangeReadState(confirmation); locks.GetReadState(id) == deletelock.Readable {
			t.Fatal("the collection is readable, expected its fence or an unconfirmed lock")
		}
		locks.InheritLocks()
	}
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

func TestListingWaitsForADeletionWhileALeaderMayIgnoreFences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewClusterAtVersion(version.StateValidation, 3, shard.NewService(shard.Config{}), NewService(recycleAge), NewTenantService(recycleAge))
		defer cluster.Close()
		f := &fixture{Client: NewClient(cluster), t: t, cluster: cluster, tenants: tenant.NewClient(tenant.Config{Client: cluster})}
		defer f.tenants.Close()
		reference := f.interruptDeletion(true)
		_, err := f.ListCollections(t.Context(), defaultTenant, DefaultDatabaseName, 0, -1)
		requireCode(t, err, errcode.Unavailable)
		requireCode(t, f.data.FenceReads(t.Context(), reference.ID), errcode.VersionNotActive)
		f.cluster.Restart()
		f.requireTailCode(reference, errcode.OK)
	})
}
