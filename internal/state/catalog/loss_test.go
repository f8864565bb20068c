package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// rolledBackLog has the catalogs of Client, and the collections of dataShards.
type rolledBackLog struct {
	statemachine.Client
	dataShards statemachine.Client
}

func (l rolledBackLog) selectLog(address statemachine.Address) statemachine.Client {
	if address.Service == statemachine.ServiceCollections {
		return l.dataShards
	}
	return l.Client
}

func (l rolledBackLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.selectLog(address).Propose(ctx, address, body)
}

func (l rolledBackLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.selectLog(address).Read(ctx, address, body)
}

func (l rolledBackLog) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.selectLog(address).ReadBulk(ctx, address, body)
}

// loseDataShards lets f.Client use empty data shards of history 1, after all intents have finished.
func (f *fixture) loseDataShards() {
	time.Sleep(3 * resumeInterval)
	dataShards := statemachinetest.NewCluster(f.cluster.GetShardCount(), shard.NewService(shard.Config{}))
	f.t.Cleanup(dataShards.Close)
	f.Client = NewClient(rolledBackLog{f.cluster, dataShards})
	for index := range dataShards.GetShardCount() {
		requireCode(f.t, f.data.StartHistory(f.t.Context(), statemachine.ShardID(index+1), 1), errcode.OK)
	}
}

func (f *fixture) requireLostCollections(owner *tenant.Tenant, expected ...string) {
	f.t.Helper()
	lost, err := f.ListLostCollections(f.t.Context(), owner, func(ListedCollection) bool { return false })
	var labels []string
	for _, listed := range lost {
		labels = append(labels, fmt.Sprintf("%s is_in_bin=%t", listed.Name, listed.IsInRecycleBin))
	}
	if err != nil || !slices.Equal(labels, expected) {
		f.t.Fatalf("lost=%q error=%v, expected %q", labels, err, expected)
	}
}

func TestLostCollectionNeverReturnsEmpty(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		lost, recycled := f.createCollection(defaultTenant, "lost", errcode.OK), f.createCollection(defaultTenant, "recycled", errcode.OK)
		requireCode(t, f.RecycleCollection(ctx, defaultTenant, DefaultDatabaseName, "recycled"), errcode.OK)
		deletedTenant := f.createTenant("deleted")
		f.createCollection(deletedTenant, "other", errcode.OK)
		requireCode(t, f.RecycleTenant(ctx, f.tenants, deletedTenant), errcode.OK)
		f.requireLostCollections(defaultTenant)
		f.requireLostCollections(deletedTenant)

		f.loseDataShards()
		listed, err := f.ListCollections(ctx, defaultTenant, DefaultDatabaseName, 0, -1)
		if requireCode(t, err, errcode.OK); len(listed) != 1 || f.getCollection("lost", errcode.OK).ID != lost.ID {
			t.Fatalf("listed=%v, expected the lost collection", listed)
		}
		f.requireLostCollections(defaultTenant, "lost is_in_bin=false", "recycled is_in_bin=true")
		f.requireLostCollections(deletedTenant, "other is_in_bin=true")
		if err := f.ConfirmAbsence(ctx, defaultTenant, DefaultDatabaseName, lost.ID); !strings.Contains(fmt.Sprint(err), "lost in a rollback") {
			t.Errorf("error=%v, expected one that names the loss", err)
		}

		_, err = f.ForkCollection(ctx, defaultTenant, DefaultDatabaseName, lost.ID, "fork")
		requireCode(t, err, errcode.Unavailable)
		_, err = f.RestoreCollection(ctx, defaultTenant, DefaultDatabaseName, recycled.ID, "")
		requireCode(t, err, errcode.Unavailable)
		requireCode(t, f.DeleteCollection(ctx, defaultTenant, DefaultDatabaseName, "lost"), errcode.OK)
		f.createCollection(defaultTenant, "lost", errcode.OK)
		f.requireLostCollections(defaultTenant, "recycled is_in_bin=true")
	})
}

func TestUnfinishedCreationIsNotLost(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.cluster.SetInterceptor(failDataCommands)
		f.createCollection(defaultTenant, "unfinished", errcode.UnknownOutcome)
		f.cluster.SetInterceptor(nil)
		f.requireLostCollections(defaultTenant)
	})
}

func TestCreationConcurrentWithAMoveToTheRecycleBinIsNotLost(t *testing.T) {
	for target, recycleTarget := range map[string]func(*fixture, *tenant.Tenant) error{
		"collection": func(f *fixture, owner *tenant.Tenant) error {
			return f.RecycleCollection(f.t.Context(), owner, DefaultDatabaseName, "unfinished")
		},
		"database": func(f *fixture, owner *tenant.Tenant) error {
			return f.RecycleDatabase(f.t.Context(), owner, DefaultDatabaseName)
		},
		"tenant": func(f *fixture, owner *tenant.Tenant) error { return f.RecycleTenant(f.t.Context(), f.tenants, owner) },
	} {
		t.Run(target, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				owner := f.createTenant("acme")
				f.cluster.SetInterceptor(failDataCommands)
				f.createCollection(owner, "unfinished", errcode.UnknownOutcome)
				f.cluster.SetInterceptor(nil)
				requireCode(t, recycleTarget(f, owner), errcode.OK)
				time.Sleep(3 * resumeInterval)
				f.requireLostCollections(owner)
			})
		})
	}
}

// emptyDataShards implements Deletions for a backup whose data shards have no collection and no tombstone.
type emptyDataShards struct{ followsAcceptedLoss bool }

func (emptyDataShards) IsTenantDeleted(uint64) bool                         { return false }
func (emptyDataShards) IsTenantRecycled(uint64) bool                        { return false }
func (emptyDataShards) IsDatabaseDeleted(collection.DatabaseID) bool        { return false }
func (emptyDataShards) IsCollectionDeleted(*shardproto.CollectionSpec) bool { return false }
func (emptyDataShards) IsDatabaseHidden(collection.DatabaseID) bool         { return false }
func (emptyDataShards) IsCollectionHidden(collection.ID) bool               { return false }
func (emptyDataShards) HasCollection(collection.ID) bool                    { return false }
func (emptyDataShards) GetFinishedBefore(statemachine.ShardID) uint64       { return 0 }
func (s emptyDataShards) FollowsAcceptedLoss() bool                         { return s.followsAcceptedLoss }

func TestBackupAfterAnAcceptedLossOmitsACollectionThatItsShardLacks(t *testing.T) {
	for followsAcceptedLoss, expectedCount := range map[bool]int{false: 1, true: 0} {
		image, arguments := NewImage(0, time.Time{}), newRequest(defaultTenant, DefaultDatabaseName)
		requireCode(t, image.FinishLoad(), errcode.OK)
		arguments.Collection = Collection{ID: collection.ID{1}, Name: "lost"}
		_, err := image.machine.applyCommand(&statemachine.Command{Body: wire.Marshal(arguments)}, image.machine.createCollection)
		requireCode(t, err, errcode.OK)
		if specs := image.ApplyDeletions(1, emptyDataShards{followsAcceptedLoss}); len(specs) != expectedCount {
			t.Errorf("follows_accepted_loss=%t: specs=%v, expected %d", followsAcceptedLoss, specs, expectedCount)
		}
	}
}
