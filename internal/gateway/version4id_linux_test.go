package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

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
	requireNoError(s.t, s.gateway.config.Shards.CreateCollection(s.t.Context(), shardproto.CollectionSpec{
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

func TestStoredVersion4IDNeedsNoOtherShardAfterARestart(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("acme")
	collectionPath := s.createVersion4Collection(owner)
	s.failServices(statemachine.ServiceTenants, statemachine.ServiceCatalog)
	s.log.Restart()
	s.requireResponse(owner.key, "GET", collectionPath+"/count", "", 200)
}

// No running release creates an ID of version 4, so every gateway starts after the creation of such a collection.
func TestDeletedKeyIsRefusedForVersion4IDOfSuccessor(t *testing.T) {
	s := startServer(t, Config{})
	deleted := s.createTenant("acme")
	s.requireResponse(testAdminKey, "DELETE", deleted.path, "", 200)
	successor := s.createTenant("acme")
	successor.collectionPath = s.createVersion4Collection(successor)
	node, _ := s.startSecondNode()
	node.requireResponse(successor.key, "GET", successor.collectionPath+"/count", "", 200)
	forEachRequest(node, successor, successor, func(r *route, method, path, body string) {
		if r.hasCollectionID || r.name == "query_collections" {
			if response := node.sendText(deleted.key, method, path, body); response.status != 401 {
				t.Errorf("%s %s: status=%d, expected 401", r.name, body, response.status)
			}
		}
	})
}
