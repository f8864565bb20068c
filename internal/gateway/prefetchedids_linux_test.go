package gateway

import (
	"path"
	"testing"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestPrefetchedVersion4IDNeedsNoOtherShardAfterARestart(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("acme")
	collectionPaths := []string{s.createVersion4Collection(owner)}
	node, _ := s.startSecondNode()
	waitForPrefetch := func(collectionPath string) {
		id := collection.ID(uuid.MustParse(path.Base(collectionPath)))
		waitUntil(t, "the ID is prefetched", func() bool { return node.gateway.prefetchedIDs.containsID(id) })
	}
	waitForPrefetch(collectionPaths[0])
	collectionPaths = append(collectionPaths, s.createVersion4Collection(owner))
	waitForPrefetch(collectionPaths[1])
	s.failServices(statemachine.ServiceTenants, statemachine.ServiceCatalog)
	s.log.Restart()
	node.updatePrefetchedLists() // A prefetch during the outage must keep the published lists.
	for _, collectionPath := range collectionPaths {
		node.requireResponse(owner.key, "GET", collectionPath+"/count", "", 200)
	}
}

func TestPrefetchDoesNotConfirmAnIDForAStaleTenantCache(t *testing.T) {
	s := startServer(t, Config{})
	s.createVersion4Collection(s.createTenant("other")) // Without an ID of version 4, prefetching ends.
	stale, log := s.startSecondNode()
	deleted := s.createTenant("acme")
	stale.requireResponse(deleted.key, "GET", deleted.collectionPath+"/count", "", 200)
	log.isSeparated.Store(true)
	s.requireResponse(testAdminKey, "DELETE", deleted.path, "", 200)
	successorPath := s.createVersion4Collection(s.createTenant("acme"))
	stale.updatePrefetchedLists()
	stale.requireResponse(deleted.key, "GET", successorPath+"/count", "", 401)
}

func (s *testServer) updatePrefetchedLists() {
	for index := range s.log.GetShardCount() {
		requireNoError(s.t, s.gateway.prefetchedIDs.updateList(s.t.Context(), statemachine.ShardID(index+1)))
	}
}
