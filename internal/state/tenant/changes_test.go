package tenant

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// createHistory returns a system shard in which names were created.
func createHistory(t *testing.T, names ...string) *fixture {
	f := newFixture(t)
	for _, name := range names {
		requireCode(t, f.local.CreateTenant(t.Context(), name), errcode.OK)
	}
	return f
}

// loadCache returns a cache without periodic refreshes.
func (f *fixture) loadCache(t *testing.T) *cache {
	loaded := newCache(f.cluster, slog.New(slog.DiscardHandler))
	requireCode(t, loaded.fetchChanges(t.Context(), f.cluster.Read), errcode.OK)
	return loaded
}

func requireCachedTenants(t *testing.T, c *cache, expectedNames ...string) {
	t.Helper()
	expected := []*Tenant{{Name: DefaultName}}
	for _, name := range expectedNames {
		expected = append(expected, &Tenant{Name: name})
		if c.lookUpTenant(name) == nil {
			t.Errorf("the cache lacks tenant=%q", name)
		}
	}
	if names := c.findAbsentNames(expected); len(names) > 0 {
		t.Errorf("the cache has the unexpected tenants=%q", names)
	}
}

func TestCacheDiscardsTheTenantsOfALostHistory(t *testing.T) {
	for _, names := range [][]string{{"a"}, {"a", "b"}, {"a", "b", "c"}} {
		t.Run(fmt.Sprint("change_count=", len(names)), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := createHistory(t, "lost-1", "lost-2").loadCache(t)
				requireCode(t, c.fetchChanges(t.Context(), createHistory(t, names...).cluster.Read), errcode.OK)
				requireCachedTenants(t, c, names...)
			})
		})
	}
}

func TestConcurrentRefreshesDoNotMixTwoHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, lost, current := createHistory(t).loadCache(t), createHistory(t, "lost"), createHistory(t, "a", "b")
		c.client = current.cluster
		readCount := 0
		read := func(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
			readCount++
			if readCount == 1 {
				requireCode(t, c.fetchChanges(ctx, lost.cluster.Read), errcode.OK)
			}
			return current.cluster.Read(ctx, address, body)
		}
		requireCode(t, c.fetchChanges(t.Context(), read), errcode.OK)
		requireCachedTenants(t, c, "a", "b")
	})
}

func TestRefreshWithinAHistoryNeverLoadsAllTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createHistory(t, "deleted")
		c := f.loadCache(t)
		read := func(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
			reply, err := f.cluster.Read(ctx, address, body)
			var changes changeSet
			if wire.Unmarshal(reply, &changes) != nil || changes.IsComplete {
				t.Errorf("changes=%+v error=%v, expected an incremental reply", changes, err)
			}
			return reply, err
		}
		f.createTenantWithKey(t, "acme", false)
		requireCode(t, f.local.DeleteTenant(t.Context(), &Tenant{Name: "deleted"}, lockNothing), errcode.OK)
		requireCode(t, c.fetchChanges(t.Context(), read), errcode.OK)
		f.cluster.Restart()
		requireCode(t, c.fetchChanges(t.Context(), read), errcode.OK)
		requireCachedTenants(t, c, "acme")
	})
}
