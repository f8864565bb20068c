package gateway

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// runBeforeRead calls action once, before the shards' read of kind that follows skipCount others.
func (s *testServer) runBeforeRead(kind statemachine.Kind, skipCount int32, action func()) {
	var readCount atomic.Int32
	s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if expected := shardproto.GetAddress(address.Shard, kind); !isCommand && address.Service == expected.Service && address.Kind == kind && readCount.Add(1) == skipCount+1 {
			action()
		}
		return execute()
	})
}

func TestCommitWithoutOperationsConflictsWithAnExpiredRecordThatIsAddedAgain(t *testing.T) {
	for skipCount := range int32(5) {
		runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
			owner := s.createTenant("acme")
			path := s.createEmptyCollection(owner)
			s.requireResponse(owner.key, "POST", path+"/add", formatExpiringRecord("lease", time.Second), 201)
			commit := `{"read_token":` + s.createReadToken(path) + `,"read_ids":["lease"],"operations":[]}`
			time.Sleep(5 * time.Second)
			s.runBeforeRead(shardproto.ReadTail, skipCount, func() {
				s.sendText(owner.key, "POST", path+"/add", formatExpiringRecord("lease", time.Hour))
			})
			s.requireResponse(owner.key, "POST", path+"/conditional/commit", commit, 409)
		})
	}
}

func TestListingBesideADeletionOmitsNoDimension(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		collectionsPath := owner.databasePath + "/collections"
		id := s.requireResponse(owner.key, "POST", collectionsPath, `{"name":"deleted"}`, 200).getField(t, "id")
		s.requireResponse(owner.key, "POST", collectionsPath+"/"+id+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
		s.requireResponse(owner.key, "GET", collectionsPath+"?limit=1&offset=1", "", 200) // Only "deleted" needs a description.
		s.runBeforeRead(shardproto.ReadDescriptions, 0, func() { s.sendText(owner.key, "DELETE", collectionsPath+"/deleted", "") })
		if body := s.requireResponse(owner.key, "GET", collectionsPath, "", 200, `"dimension":1`).body; strings.Contains(body, `"deleted"`) {
			t.Errorf("body=%s, expected no deleted collection", body)
		}
	})
}

func TestForkThatIsDeletedBeforeItsResponseHasItsDimension(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.runBeforeRead(shardproto.ReadDescriptions, 0, func() {
			s.requireResponse(owner.key, "DELETE", owner.databasePath+"/collections/forked", "", 200)
		})
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/fork", `{"new_name":"forked"}`, 200, `"dimension":1`)
		s.requireResponse(owner.key, "GET", owner.databasePath+"/collections/forked", "", 404)
	})
}

// replaceCollectionBeforeEachDescription deletes the collection "replaced" before each description of a listing, and
// creates it again with a record. It returns the number of replacements.
func replaceCollectionBeforeEachDescription(s *testServer, owner testTenant, isPermanent, restartsShards bool) *atomic.Int32 {
	collectionsPath := owner.databasePath + "/collections"
	createCollection := func() {
		id := s.requireResponse(owner.key, "POST", collectionsPath, `{"name":"replaced"}`, 200).getField(s.t, "id")
		s.requireResponse(owner.key, "POST", collectionsPath+"/"+id+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
	}
	createCollection()
	var replacementCount atomic.Int32
	var isReplacing atomic.Bool
	s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		isDescription := !isCommand && address == shardproto.GetAddress(address.Shard, shardproto.ReadDescriptions)
		if isDescription && replacementCount.Load() < 100 && isReplacing.CompareAndSwap(false, true) {
			defer isReplacing.Store(false)
			replacementCount.Add(1)
			s.deleteWithHeader(owner.key, collectionsPath+"/replaced", strconv.FormatBool(isPermanent), 200)
			if restartsShards {
				s.log.Restart()
			}
			createCollection()
		}
		return execute()
	})
	return &replacementCount
}

func TestListingRepeatsAPageOnceBesideContinualDeletions(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.requireResponse(owner.key, "GET", owner.databasePath+"/collections", "", 200) // Only "replaced" needs a description.
		replacementCount := replaceCollectionBeforeEachDescription(s, owner, false, false)
		s.requireResponse(owner.key, "GET", owner.databasePath+"/collections", "", 200, `"replaced"`)
		if count := replacementCount.Load(); count != 2 {
			t.Errorf("description_count=%d, expected 2", count)
		}
	})
}

func TestListingHasTheDimensionOfACollectionThatLivesWithinIt(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
			owner := s.createTenant("acme")
			replaceCollectionBeforeEachDescription(s, owner, isPermanent, false)
			s.requireResponse(owner.key, "GET", owner.databasePath+"/collections?offset=1", "", 200, `"replaced"`, `"dimension":1`)
		})
	}
}

// listPageAfterDeletions lists with limit=1 and an empty cache of dimensions. The first collection is permanently deleted
// before its description, and so is the second, which only the repeated page has.
func listPageAfterDeletions(s *testServer, restartsShards bool, expectedDimension string) {
	owner := s.createTenant("acme")
	collectionsPath, names := owner.databasePath+"/collections", []string{"aaa", "aab"}
	for _, name := range names {
		id := s.requireResponse(owner.key, "POST", collectionsPath, `{"name":"`+name+`"}`, 200).getField(s.t, "id")
		s.requireResponse(owner.key, "POST", collectionsPath+"/"+id+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
	}
	var deletionCount atomic.Int32
	var isDeleting atomic.Bool
	s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		isDescription := !isCommand && address == shardproto.GetAddress(address.Shard, shardproto.ReadDescriptions)
		if isDescription && int(deletionCount.Load()) < len(names) && isDeleting.CompareAndSwap(false, true) {
			defer isDeleting.Store(false)
			s.deleteWithHeader(owner.key, collectionsPath+"/"+names[deletionCount.Add(1)-1], "true", 200)
			if restartsShards {
				s.log.Restart()
			}
		}
		return execute()
	})
	s.requireResponse(owner.key, "GET", collectionsPath+"?limit=1", "", 200, `"aab"`, `"dimension":`+expectedDimension)
}

func TestLimitedListingHasTheDimensionOfACollectionThatEntersItsRepeatedPage(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) { listPageAfterDeletions(s, false, "1") })
}

// The expected dimension is 1.
func TestKnownIssueLimitedListingOmitsADimensionThatARestartHasDiscarded(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) { listPageAfterDeletions(s, true, "null") })
}

// The expected dimension is 1.
func TestKnownIssueListingOmitsADimensionThatARestartHasDiscarded(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.requireResponse(owner.key, "GET", owner.databasePath+"/collections", "", 200)
		replaceCollectionBeforeEachDescription(s, owner, true, true)
		s.requireResponse(owner.key, "GET", owner.databasePath+"/collections", "", 200, `"dimension":null`)
	})
}

func TestListingWithCachedDimensionsReadsNoDataShard(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		collectionsPath := owner.databasePath + "/collections"
		s.requireResponse(owner.key, "GET", collectionsPath, "", 200, `"dimension":1`)
		s.runBeforeRead(shardproto.ReadDescriptions, 0, func() {
			t.Error("the listing sent ReadDescriptions, so it would hold its memory during an outage of the data shard")
		})
		s.requireResponse(owner.key, "GET", collectionsPath, "", 200, `"dimension":1`)
	})
}
