package catalog

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// dropTTLFlags makes the data shards lose each later CommandEnableTTL, as in a rollback.
func (f *fixture) dropTTLFlags() {
	f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if isCommand && address == shardproto.GetAddress(address.Shard, shardproto.CommandEnableTTL) {
			return wire.Marshal(shardproto.Empty{}), nil
		}
		return execute()
	})
}

func TestNewLeaderRepairsTheLostFlagOfATTL(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.dropTTLFlags()
		padding := `"k":"` + strings.Repeat("x", 2*maxSmallAttributeBytes) + `"}`
		hasTTL := map[collection.ID]bool{}
		for name, metadata := range map[string]string{
			"small": ` {"logvec:ttl_seconds":1}`, "large": ` {"logvec:ttl_seconds":1,` + padding, "plain": `{` + padding,
		} {
			id := f.createCollection(defaultTenant, name, errcode.OK).ID
			requireCode(t, f.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, id, UpdateRequest{Metadata: []byte(metadata)}), errcode.OK)
			hasTTL[id] = name != "plain"
		}
		restarted := statemachinetest.NewClusterAfterLoss(f.cluster.CopyDisks(), 0,
			shard.NewService(shard.Config{}), NewService(recycleAge), NewTenantService(recycleAge))
		defer restarted.Close()
		time.Sleep(time.Second)
		for id, expected := range hasTTL {
			isEnabled, err := NewClient(restarted).data.IsTTLEnabled(t.Context(), collection.Reference{Tenant: tenant.DefaultName, Database: DefaultDatabaseName, ID: id})
			if err != nil || isEnabled != expected {
				t.Errorf("collection_id=%s: is_enabled=%t error=%v, expected %t", id, isEnabled, err, expected)
			}
		}
	})
}

func TestUndeleteSetsTheLostFlagOfATTL(t *testing.T) {
	runForEachBinScope(t, func(t *testing.T, f *fixture, scope binScope) {
		_, first := f.fillTenant(1)
		f.dropTTLFlags()
		update := UpdateRequest{Metadata: []byte(` {"logvec:ttl_seconds":1}`)}
		requireCode(t, f.UpdateCollection(t.Context(), f.readTenant("acme"), DefaultDatabaseName, first.ID, update), errcode.OK)
		requireCode(t, scope.restoreEntry(t.Context(), f, f.recycleTarget(scope)), errcode.OK)
		restored, err := f.ListCollections(t.Context(), f.readTenant("acme"), DefaultDatabaseName, 0, -1)
		requireCode(t, err, errcode.OK)
		if isEnabled, err := f.data.IsTTLEnabled(t.Context(), getReference(f.readTenant("acme"), restored[0].ID)); !isEnabled {
			t.Errorf("is_enabled=false error=%v, expected the flag of the undeleted collection", err)
		}
	})
}

// The data shards lose the TTL's flag and the undelete. The leader's repair runs before the reconciliation has repeated that.
func TestRepeatedUndeleteSetsTheLostFlagOfATTL(t *testing.T) {
	for metadata, expected := range map[string]bool{` {"logvec:ttl_seconds":1}`: true, `{"k":1}`: false} {
		synctest.Test(t, func(t *testing.T) {
			c, ctx := startLifecycleCluster(t, nil), t.Context()
			c.requireNoError(c.addTenant("acme"))
			owner, err := c.tenants.ReadTenant(ctx, "acme")
			c.requireNoError(err)
			time.Sleep(settleDelay)
			disks, catalogID := c.cluster.CopyDisks(), c.selectShard("acme")
			originals, err := c.ListCollections(ctx, owner, "main", 0, -1)
			c.requireNoError(err)
			for _, original := range originals {
				c.requireNoError(c.UpdateCollection(ctx, owner, "main", original.ID, UpdateRequest{Metadata: []byte(metadata)}))
			}
			c.requireNoError(c.RecycleDatabase(ctx, owner, "main"))
			c.requireNoError(c.selectOperations("database", "undelete")[0].execute())
			time.Sleep(settleDelay)
			copies, err := c.ListCollections(ctx, owner, "main", 0, -1)
			c.requireNoError(err)
			disks[catalogID] = c.cluster.CopyDisks()[catalogID]
			c.stopCluster()

			c = startLifecycleCluster(t, disks)
			defer c.stopCluster()
			time.Sleep(settleDelay)
			var lostCopies []collection.Reference
			for _, listed := range copies {
				found, err := c.data.FindCollection(ctx, listed.ID)
				if c.requireNoError(err); found == nil {
					lostCopies = append(lostCopies, collection.Reference{Tenant: "acme", Database: "main", ID: listed.ID})
				}
			}
			if len(lostCopies) == 0 {
				t.Fatalf("the data shards have all of copy_count=%d, expected a lost undelete", len(copies))
			}
			c.requireNoError(Reconcile(ctx, c.cluster, lifecycleShardCount))
			for _, reference := range lostCopies {
				if isEnabled, err := c.data.IsTTLEnabled(ctx, reference); err != nil || isEnabled != expected {
					t.Errorf("collection_id=%s: is_enabled=%t error=%v, expected %t", reference.ID, isEnabled, err, expected)
				}
			}
		})
	}
}

func TestMetadataUpdateIsRepeatedAfterAConcurrentChange(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for name, concurrent := range map[string]string{"small": "a", "large": strings.Repeat("a", 2*maxSmallAttributeBytes)} {
			id := f.createCollection(defaultTenant, name, errcode.OK).ID
			changeConcurrently := sync.OnceFunc(func() {
				requireCode(t, f.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, id, UpdateRequest{Metadata: []byte(concurrent)}), errcode.OK)
			})
			update := UpdateRequest{UpdateMetadata: func(current []byte) []byte {
				changeConcurrently()
				return []byte(string(current) + "b")
			}}
			requireCode(t, f.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, id, update), errcode.OK)
			if stored, err := f.GetCollectionByID(t.Context(), defaultTenant, DefaultDatabaseName, id); string(stored.Metadata) != concurrent+"b" {
				t.Errorf("metadata=%q error=%v, expected %q", stored.Metadata, err, concurrent+"b")
			}
		}
	})
}

func TestMetadataUpdateRestoresNoRemovedValueBeforeTheFinalization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewClusterAtVersion(version.Floor, 3, shard.NewService(shard.Config{}), NewService(recycleAge), NewTenantService(recycleAge))
		defer cluster.Close()
		f := &fixture{Client: NewClient(cluster), t: t, cluster: cluster}
		id := f.createCollection(defaultTenant, "notes", errcode.OK).ID
		updateCollection := func(update UpdateRequest) {
			requireCode(t, f.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, id, update), errcode.OK)
		}
		updateCollection(UpdateRequest{Metadata: []byte("removed")})
		removeConcurrently := sync.OnceFunc(func() { updateCollection(UpdateRequest{Metadata: []byte("a")}) })
		updateCollection(UpdateRequest{Metadata: []byte("b"), UpdateMetadata: func(current []byte) []byte {
			removeConcurrently()
			return []byte(string(current) + "b")
		}})
		if stored, err := f.GetCollectionByID(t.Context(), defaultTenant, DefaultDatabaseName, id); string(stored.Metadata) != "b" {
			t.Errorf("metadata=%q error=%v, expected the replacement %q", stored.Metadata, err, "b")
		}
	})
}
