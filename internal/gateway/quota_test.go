package gateway

import (
	"context"
	"fmt"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func formatUpsert(documentBytes int) string {
	return `{"ids":["a"],"embeddings":[[1]],"documents":["` + strings.Repeat("x", documentBytes) + `"]}`
}

// measureStoredBytes returns after a measurement that began during the call.
func (s *testServer) measureStoredBytes(collectionPath string) {
	time.Sleep(3 * time.Second)
	s.sendText(testAdminKey, "POST", collectionPath+"/upsert", formatUpsert(1))
	time.Sleep(5 * time.Second)
}

func TestStorageQuotaRefusesOnlyGrowthOfCollectionAttributes(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner, text := s.createTenant("acme"), strings.Repeat("x", 2000)
		configuration := `{"embedding_function":{"type":"known","name":"custom","config":{"prompt":"` + text + `"}}}`
		s.requireResponse(owner.key, "PUT", owner.collectionPath, `{"new_metadata":{"a":"`+text+`"}}`, 200)
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":1}`, 200)
		s.measureStoredBytes(owner.collectionPath)
		for _, step := range []struct {
			method, path, body string
			expectedStatus     int
		}{
			{"PUT", owner.collectionPath, `{"new_metadata":{"a":"x` + text + `"}}`, 422},
			{"PUT", owner.collectionPath, `{"new_configuration":` + configuration + `}`, 422},
			{"POST", owner.databasePath + "/collections", `{"name":"large","configuration":` + configuration + `}`, 422},
			{"POST", owner.databasePath + "/collections", `{"name":"empty"}`, 200},
			{"PUT", owner.collectionPath, `{"new_name":"renamed"}`, 200},
			{"PUT", owner.collectionPath, `{"new_metadata":{"a":1}}`, 200},
		} {
			if response := s.sendText(owner.key, step.method, step.path, step.body); response.status != step.expectedStatus {
				t.Errorf("%s %.40s: status=%d, expected %d", step.method, step.body, response.status, step.expectedStatus)
			}
		}
	})
}

func TestStorageQuotaHoldsWhileADataShardIsUnavailable(t *testing.T) {
	for expectedStatus, documentBytes := range map[int]int{200: 1000, 503: 6000, 422: 11_000} {
		runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			owner := s.createTenant("acme")
			selectShard := func(collectionPath string) statemachine.ShardID {
				id, err := parseCollectionID(path.Base(collectionPath))
				requireNoError(t, err)
				return s.gateway.config.Shards.SelectShard(id)
			}
			failedShard, healthyPath := selectShard(owner.collectionPath), owner.collectionPath
			for index := 0; selectShard(healthyPath) == failedShard; index++ {
				created := s.requireResponse(owner.key, "POST", owner.databasePath+"/collections", fmt.Sprintf(`{"name":"notes-%d"}`, index), 200)
				healthyPath = owner.databasePath + "/collections/" + created.getField(t, "id")
			}
			s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":10000}`, 200)
			s.requireResponse(owner.key, "POST", owner.collectionPath+"/upsert", formatUpsert(6000), 200)
			s.measureStoredBytes(healthyPath)
			s.log.SetInterceptor(func(ctx context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
				if address.Shard != failedShard {
					return execute()
				}
				clock.SleepFor(ctx, statemachine.RequestTimeout)
				return nil, errcode.Errorf(errcode.Unavailable, "shard has no leader")
			})
			s.requireResponse(owner.key, "POST", healthyPath+"/upsert", formatUpsert(documentBytes), 200)
			s.measureStoredBytes(healthyPath)
			s.requireResponse(owner.key, "POST", healthyPath+"/upsert", formatUpsert(1), expectedStatus)
		})
	}
}

func TestStorageQuotaDoesNotRefuseFromAnExpiredMeasurement(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":100000}`, 200)
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/upsert", formatUpsert(6000), 200)
		s.measureStoredBytes(owner.collectionPath)
		s.deleteWithHeader(owner.key, owner.databasePath+"/collections/notes", "true", 200)
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":1000}`, 200)
		s.requireResponse(owner.key, "POST", s.createCollection(owner.databasePath)+"/upsert", formatUpsert(1), 200)
	})
}

func TestStorageQuotaRefusesTheFirstWriteOnANode(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/upsert", formatUpsert(6000), 200)
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":1000}`, 200)
		s.log.SetInterceptor(func(ctx context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			clock.SleepFor(ctx, time.Millisecond)
			return execute()
		})
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/upsert", formatUpsert(1), 422)
	})
}

func TestQuotaChangeRemovesNoLimitSilently(t *testing.T) {
	s := startServer(t, Config{})
	path := s.createTenant("acme").path + "/quota"
	s.requireResponse(testAdminKey, "PUT", path, `{"max_collections":5,"requests_per_second":9}`, 200, "{}")
	s.requireResponse(testAdminKey, "PATCH", path, `{"max_stored_bytes":7,"requests_per_second":0}`, 200)
	s.requireResponse(testAdminKey, "GET", path, "", 200,
		`"max_collections":5`, `"max_stored_bytes":7`, `"requests_per_second":0`)
	s.requireResponse(testAdminKey, "PUT", path, `{"max_collections":6}`, 200, `{"removed_limits":{"max_stored_bytes":7}}`)
}

func TestConcurrentQuotaPatchesKeepEveryLimit(t *testing.T) {
	s := startServer(t, Config{})
	path := s.createTenant("acme").path + "/quota"
	for limit := 1000; limit < 1020; limit++ {
		var patches sync.WaitGroup
		var fields []string
		for _, name := range []string{"requests_per_second", "max_collections", "max_stored_bytes"} {
			field := fmt.Sprintf("%q:%d", name, limit)
			fields = append(fields, field)
			patches.Go(func() { s.requireResponse(testAdminKey, "PATCH", path, "{"+field+"}", 200, field) })
		}
		patches.Wait()
		s.requireResponse(testAdminKey, "GET", path, "", 200, fields...)
	}
}

func TestQuotasCoverConditionalWritesAndForks(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_collections":1}`, 200)
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/fork", `{"new_name":"forked"}`, 422)
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":1}`, 200)
		s.measureStoredBytes(owner.collectionPath)
		for _, step := range []struct {
			route, body    string
			expectedStatus int
		}{
			{"fork", `{"new_name":"forked"}`, 422},
			{"patch", `{"ids":["secret-acme"],"increment":{"k":1}}`, 422},
			{"upsert", `{"ids":["new"],"embeddings":[[1]],"if_versions":[0]}`, 422},
			{"conditional/commit", `{"operations":[{"operation":"add","payload":{"ids":["new"],"embeddings":[[1]]}}]}`, 422},
			{"patch", `{"ids":["secret-acme"],"metadata":{"k":null,"j":1}}`, 422},
			{"patch", `{"ids":["secret-acme"],"metadata":{"k":null},"increment":{"j":1}}`, 422},
			{"conditional/commit", `{"operations":[{"operation":"update","payload":{"ids":["a"],"metadatas":[{"k":1}]}}]}`, 422},
			{"patch", `{"ids":["secret-acme"],"metadata":{"k":null}}`, 200},
			{"conditional/commit", `{"operations":[{"operation":"update","payload":{"ids":["a"],"metadatas":[{"k":null}]}}]}`, 200},
			{"conditional/get", `{}`, 200},
			{"changes", `{}`, 200},
			{"delete", `{"ids":["new"],"if_versions":[0]}`, 200},
			{"conditional/commit", `{"operations":[{"operation":"delete","payload":{"ids":["a"]}}]}`, 200},
		} {
			s.requireResponse(owner.key, "POST", owner.collectionPath+"/"+step.route, step.body, step.expectedStatus)
		}
	})
}

func TestForksExceedTheStorageQuotaByAtMostOne(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":15000}`, 200)
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/upsert", formatUpsert(10_000), 200)
		var forks sync.WaitGroup
		for index := range 20 {
			forks.Go(func() {
				s.sendText(owner.key, "POST", owner.collectionPath+"/fork", fmt.Sprintf(`{"new_name":"fork%d"}`, index))
			})
		}
		forks.Wait()
		s.requireResponse(owner.key, "GET", owner.path+"/usage", "", 200, `"collection_count":2,`)
	})
}
