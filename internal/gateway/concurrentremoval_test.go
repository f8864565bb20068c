package gateway

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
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

// listBesideDeletionsOnPreviousRelease lists while "replaced" is replaced before each description, of which the leaders
// return only the fields of 7af6b8b. It returns the body and the number of descriptions.
func listBesideDeletionsOnPreviousRelease(s *testServer) (body string, descriptionCount int32) {
	owner := s.createTenant("acme")
	s.requireResponse(owner.key, "GET", owner.databasePath+"/collections", "", 200) // Only "replaced" needs a description.
	replacementCount := replaceCollectionBeforeEachDescription(s, owner, true, false)
	replaceCollection := s.log.GetInterceptor()
	s.log.SetInterceptor(func(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		reply, err := replaceCollection(ctx, address, isCommand, execute)
		if err != nil || isCommand || address != shardproto.GetAddress(address.Shard, shardproto.ReadDescriptions) {
			return reply, err
		}
		var descriptions []shardproto.Description
		err = wire.Unmarshal(reply, &descriptions)
		for index := range descriptions {
			if !descriptions[index].Exists {
				descriptions[index] = shardproto.Description{}
			}
		}
		return wire.Marshal(descriptions), err
	})
	return s.requireResponse(owner.key, "GET", owner.databasePath+"/collections", "", 200, `"replaced"`).body, replacementCount.Load()
}

func TestListingRepeatsAPageOnceBesideDeletionsOnThePreviousRelease(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		if _, descriptionCount := listBesideDeletionsOnPreviousRelease(s); descriptionCount != 2 {
			t.Errorf("description_count=%d, expected 2", descriptionCount)
		}
	})
}

// This asserts the known issue J25. The expected dimension is 1.
func TestKnownIssueListingOmitsTheDimensionOfADeletionOnThePreviousRelease(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		if body, _ := listBesideDeletionsOnPreviousRelease(s); !strings.Contains(body, `"dimension":null`) {
			t.Errorf("body=%s has no null dimension, so J25 is fixed", body)
		}
	})
}

// listPageAfterDeletions lists with limit=1 and an empty cache of dimensions. The first collection is permanently deleted
// before its description, and so is the second, which only the repeated page has.
func listPageAfterDeletions(s *testServer, restartsShards bool, expectedName string) {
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
	s.requireResponse(owner.key, "GET", collectionsPath+"?limit=1", "", 200, `"name":"`+expectedName+`"`, `"dimension":1`)
}

func TestLimitedListingHasTheDimensionOfACollectionThatEntersItsRepeatedPage(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) { listPageAfterDeletions(s, false, "aab") })
}

func TestLimitedListingOmitsACollectionWhoseDimensionARestartHasDiscarded(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) { listPageAfterDeletions(s, true, "notes") })
}

func TestListingOmitsACollectionWhoseDimensionARestartHasDiscarded(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.requireResponse(owner.key, "GET", owner.databasePath+"/collections", "", 200)
		replaceCollectionBeforeEachDescription(s, owner, true, true)
		if body := s.requireResponse(owner.key, "GET", owner.databasePath+"/collections", "", 200, `"replaced"`).body; strings.Contains(body, `"dimension":null`) {
			t.Errorf("body=%s, expected a dimension for each collection", body)
		}
	})
}

// Each page has a new collection without a dimension: one that is deleted before its description, or an unfinished creation.
func TestListingRepeatsAPageOnceBesideCollectionsWithoutADimension(t *testing.T) {
	for _, isCreationFailing := range []bool{false, true} {
		runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			owner := s.createTenant("acme")
			collectionsPath := owner.databasePath + "/collections"
			var descriptionCount atomic.Int32
			var isChanging atomic.Bool
			createCollection := func() {
				s.sendText(owner.key, "POST", collectionsPath, `{"name":"empty`+strconv.Itoa(int(descriptionCount.Load()))+`"}`)
			}
			s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
				if isCommand && isCreationFailing && address.Service == statemachine.ServiceCollections {
					return nil, errcode.Errorf(errcode.Unavailable, "the disk is full")
				}
				isDescription := !isCommand && address == shardproto.GetAddress(address.Shard, shardproto.ReadDescriptions)
				if isDescription && descriptionCount.Load() < 100 && isChanging.CompareAndSwap(false, true) {
					defer isChanging.Store(false)
					if index := int(descriptionCount.Add(1)) - 1; !isCreationFailing {
						s.deleteWithHeader(owner.key, collectionsPath+"/empty"+strconv.Itoa(index), "true", 200)
					}
					createCollection()
				}
				return execute()
			})
			isChanging.Store(true)
			s.requireResponse(owner.key, "GET", collectionsPath, "", 200) // Only the new collections need a description.
			createCollection()
			isChanging.Store(false)
			s.requireResponse(owner.key, "GET", collectionsPath, "", 200, `"empty1"`)
			if count := descriptionCount.Load(); count != 2 {
				t.Errorf("is_creation_failing=%t: description_count=%d, expected 2", isCreationFailing, count)
			}
		})
	}
}

func TestForkHasADimensionThatItsSourceGetsBeforeTheLock(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		var hasRecord, isDeleted atomic.Bool
		s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if !isCommand && address == shardproto.GetAddress(address.Shard, shardproto.ReadForkAdmission) && !hasRecord.Swap(true) {
				s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
			}
			if !isCommand && address == shardproto.GetAddress(address.Shard, shardproto.ReadDescriptions) && !isDeleted.Swap(true) {
				s.deleteWithHeader(owner.key, owner.databasePath+"/collections/forked", "true", 200)
				s.log.Restart()
			}
			return execute()
		})
		s.requireResponse(owner.key, "POST", path+"/fork", `{"new_name":"forked"}`, 200, `"dimension":1`)
	})
}

func TestGetOrCreateDoesNotReturnACollectionWhoseDimensionARestartHasDiscarded(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		collectionsPath := owner.databasePath + "/collections"
		var deletedID string
		var isCreated, isDeleted atomic.Bool
		s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address.Service == statemachine.ServiceCatalog && address.OrderKey != 0 && !isCreated.Swap(true) {
				deletedID = s.requireResponse(owner.key, "POST", collectionsPath, `{"name":"shared"}`, 200).getField(t, "id")
				s.requireResponse(owner.key, "POST", collectionsPath+"/"+deletedID+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
			}
			if !isCommand && address == shardproto.GetAddress(address.Shard, shardproto.ReadDescriptions) && !isDeleted.Swap(true) {
				s.deleteWithHeader(owner.key, collectionsPath+"/shared", "true", 200)
				s.log.Restart()
			}
			return execute()
		})
		if id := s.requireResponse(owner.key, "POST", collectionsPath, `{"name":"shared","get_or_create":true}`, 200).getField(t, "id"); id == deletedID || !isDeleted.Load() {
			t.Errorf("id=%s is_deleted=%t, expected a new collection after the deletion", id, isDeleted.Load())
		}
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
