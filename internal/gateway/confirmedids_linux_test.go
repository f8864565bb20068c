package gateway

import (
	"context"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestUnconfirmedVersion4IDRefreshesTheTenantCache(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		revoked := s.createTenant("acme")
		confirmedPath := revoked.databasePath + "/collections/" + uuid.NewString() + "/count"
		s.requireResponse(revoked.key, "GET", confirmedPath, "", 404)
		otherNode := tenant.NewClient(tenant.Config{Client: s.log})
		defer otherNode.Close()
		target, err := otherNode.ReadTenant(t.Context(), "acme")
		requireNoError(t, err)
		synctest.Wait()
		requireNoError(t, otherNode.RevokeKey(t.Context(), target, revoked.keyID))
		// 404 shows that the stale cache accepted the key without a refresh.
		s.requireResponse(revoked.key, "GET", confirmedPath, "", 404)
		s.requireResponse(revoked.key, "GET", revoked.databasePath+"/collections/"+uuid.NewString()+"/count", "", 401)
	})
}

func TestVersion4IDDoesNotRequireTheSystemShard(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.log.SetInterceptor(func(ctx context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			if address.Service == statemachine.ServiceTenants {
				clock.SleepFor(ctx, statemachine.RequestTimeout)
				return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
			}
			return execute()
		})
		startTime := time.Now()
		for range 20 {
			s.requireResponse(owner.key, "GET", owner.databasePath+"/collections/"+uuid.NewString()+"/count", "", 404)
		}
		if elapsed := time.Since(startTime); elapsed >= 2*time.Second {
			t.Errorf("20 requests took elapsed=%v, expected less than 2s", elapsed)
		}
	})
}

// createVersion4Collection creates a collection in its data shard with an ID of an earlier release, and returns its path.
func (s *testServer) createVersion4Collection(owner testTenant) string {
	id := uuid.New()
	requireNoError(s.t, s.gateway.config.Shards.CreateCollection(s.t.Context(), shard.CollectionSpec{
		Reference: collection.Reference{Tenant: owner.name, Database: "main", ID: collection.ID(id)}, DatabaseID: collection.DatabaseID(uuid.New()),
	}))
	return owner.databasePath + "/collections/" + id.String()
}

func (s *testServer) failServices(services ...statemachine.ServiceID) {
	s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
		if slices.Contains(services, address.Service) {
			return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
		}
		return execute()
	})
}

func TestStaleKeyIsRefusedForVersion4IDOfSuccessor(t *testing.T) {
	s := startServer(t, Config{})
	stale, log := s.startSecondNode()
	deleted, other := s.createTenant("acme"), s.createTenant("other")
	stale.requireUnchanged(other)
	log.isSeparated.Store(true)
	s.requireResponse(testAdminKey, "DELETE", deleted.path, "", 200)
	successor := s.createTenant("acme")
	successor.collectionPath = s.createVersion4Collection(successor)
	// The request of a live tenant must not confirm the ID for the deleted one.
	stale.requireResponse(other.key, "GET", other.databasePath+"/collections/"+path.Base(successor.collectionPath)+"/count", "", 404)
	forEachRequest(stale, successor, successor, func(r *route, method, path, body string) {
		if r.hasCollectionID {
			if response := stale.sendText(deleted.key, method, path, body); response.status != 401 && response.status != 404 {
				t.Errorf("%s %s: status=%d, expected 401 or 404", r.name, body, response.status)
			}
		}
	})
	s.failServices(statemachine.ServiceCatalog)
	stale.requireResponse(deleted.key, "GET", successor.collectionPath+"/count", "", 503)
}

func TestVersion4IDRequiresTheCatalogOnlyIfItMayBeNewerThanTheTenantCache(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		olderPath := s.createVersion4Collection(owner)
		time.Sleep(time.Second)
		s.failServices(statemachine.ServiceTenants, statemachine.ServiceCatalog)
		time.Sleep(time.Second)
		s.requireResponse(owner.key, "GET", olderPath+"/count", "", 200)
		newerPath := s.createVersion4Collection(owner)
		s.requireResponse(owner.key, "GET", newerPath+"/count", "", 503)
		s.log.Restart()
		s.requireResponse(owner.key, "GET", newerPath+"/count", "", 503)
		s.failServices(statemachine.ServiceTenants)
		s.requireResponse(owner.key, "GET", newerPath+"/count", "", 200)
	})
}
