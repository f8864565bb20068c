package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// skipNextExpiry answers one expiry with a success and no effect, as Apply does after a correction of the clock.
func (s *testServer) skipNextExpiry() {
	var isSkipped atomic.Bool
	s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if isCommand && address == shardproto.GetAddress(address.Shard, shardproto.CommandExpireRecords) && !isSkipped.Swap(true) {
			return nil, nil
		}
		return execute()
	})
}

func TestRequestFindsNoExpiredRecordAfterASkippedExpiry(t *testing.T) {
	for _, test := range []struct{ route, body, expected string }{
		{"get", `{}`, `"ids":[]`},
		{"add", `{"ids":["a"],"embeddings":[[2]]}`, `"metadatas":[null]`},
		{"upsert", `{"ids":["a"],"embeddings":[[2]]}`, `"metadatas":[null]`},
		{"update", `{"ids":["a"],"metadatas":[{"logvec:expires_at":null}]}`, `"ids":[]`},
	} {
		t.Run(test.route, func(t *testing.T) {
			runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
				owner := s.createTenant("acme")
				path := s.createEmptyCollection(owner)
				s.requireResponse(owner.key, "POST", path+"/add", formatExpiringRecord("a", time.Minute), 201)
				time.Sleep(time.Minute + 3*time.Second)
				s.skipNextExpiry()
				switch test.route {
				case "get":
				case "add":
					s.requireResponse(owner.key, "POST", path+"/add", test.body, 201)
				default:
					s.requireResponse(owner.key, "POST", path+"/"+test.route, test.body, 200)
				}
				s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, test.expected)
			})
		})
	}
}

func TestWriteOfAPastTimeTakesEffectWithoutAnExpiry(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		s.requireResponse(owner.key, "POST", path+"/add", formatExpiringRecord("absent", -5*time.Second), 201)
		s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["a"],"embeddings":[[1,2]]}`, 400, "dimension")
		s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["added","upserted","updated","patched"],"embeddings":[[1],[1],[1],[1]]}`, 201)
		s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address == shardproto.GetAddress(address.Shard, shardproto.CommandExpireRecords) {
				t.Error("an expired record was logged, so a read could precede its expiry")
			}
			return execute()
		})
		const columns = `"embeddings":[[1],[1],[1]],"metadatas":[{"logvec:expires_at":1e9},{"logvec:expires_at":1e9},{"k":1}]}`
		s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["added","absent","first"],`+columns, 201)
		s.requireResponse(owner.key, "POST", path+"/upsert", `{"ids":["upserted","absent","second"],`+columns, 200)
		s.requireResponse(owner.key, "POST", path+"/update", `{"ids":["updated","absent","third"],`+columns, 200)
		s.requireResponse(owner.key, "POST", path+"/patch", `{"ids":["patched"],"metadata":{"logvec:expires_at":1e9}}`, 200, `"patched":1`)
		s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":["added","first","second"]`, `"metadatas":[null,{"k":1},{"k":1}]`)
	})
}

func TestAddOfAPastTimeIsCountedAndSetsTheDimensionBesideATTL(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		s.requireResponse(owner.key, "PUT", path, `{"new_metadata":{"logvec:ttl_seconds":60}}`, 200)
		commit := `{"operations":[{"operation":"add","payload":` + formatExpiringRecord("absent", -5*time.Second) + `}]}`
		s.requireResponse(owner.key, "POST", path+"/conditional/commit", commit, 200, `"record_count":1`)
		s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["a"],"embeddings":[[1,2]]}`, 400, "dimension")
		s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":[]`)
	})
}

func TestAddInATransactionCanOmitTheTTL(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		s.requireResponse(owner.key, "PUT", path, `{"new_metadata":{"logvec:ttl_seconds":1}}`, 200)
		s.requireResponse(owner.key, "POST", path+"/conditional/commit", `{"read_ids":[],"operations":[{"operation":"add","payload":{
			"ids":["null","literal","default"],"embeddings":[[1],[1],[1]],
			"metadatas":[{"logvec:expires_at":null},{"logvec:literal:expires_at":1},null]}}]}`, 200)
		time.Sleep(time.Minute)
		s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":["null","literal"]`)
	})
}

func TestInsertionFollowsAPastTimeOfTheSameRequest(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["a","b"],"embeddings":[[1],[1]],"documents":["old","old"]}`, 201)
		const past = `{"logvec:expires_at":1e9}`
		s.requireResponse(owner.key, "POST", path+"/conditional/commit", `{"operations":[
			{"operation":"update","payload":{"ids":["a","b"],"metadatas":[`+past+`,`+past+`]}},
			{"operation":"add","payload":{"ids":["a"],"embeddings":[[2]],"documents":["new"]}},
			{"operation":"upsert","payload":{"ids":["b"],"embeddings":[[2]]}},
			{"operation":"update","payload":{"ids":["a"],"metadatas":[{"logvec:expires_at":4000000000}]}}]}`, 200)
		s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["c","c"],"embeddings":[[1],[2]],"metadatas":[`+past+`,{"k":1}]}`, 201)
		s.requireResponse(owner.key, "POST", path+"/upsert", `{"ids":["d","d"],"embeddings":[[1],[2]],"metadatas":[`+past+`,{"k":1}]}`, 200)
		time.Sleep(3 * time.Second)
		s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":["a","b","c","d"]`, `"documents":["new",null,null,null]`)
	})
}

func TestLaterOperationOfATransactionReplacesAPastTime(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["updated"],"embeddings":[[1]],"documents":["kept"]}`, 201)
		const past = `{"logvec:expires_at":1e9}`
		s.requireResponse(owner.key, "POST", path+"/conditional/commit", `{"operations":[
			{"operation":"add","payload":{"ids":["added","expired"],"embeddings":[[1],[1]],"metadatas":[`+past+`,`+past+`]}},
			{"operation":"update","payload":{"ids":["updated"],"metadatas":[`+past+`]}},
			{"operation":"update","payload":{"ids":["added","updated","expired"],
				"metadatas":[{"logvec:expires_at":null},{"logvec:expires_at":4000000000},{"k":1}]}}]}`, 200)
		s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":["updated","added"]`, `"documents":["kept",null]`)
	})
}
