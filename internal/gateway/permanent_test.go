package gateway

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/version"
)

func TestUpsertKeepsARecordPermanentWhicheverWriteMadeItSo(t *testing.T) {
	const record = `"ids":["a"],"embeddings":[[1]],"metadatas":[{"logvec:expires_at":%s}]`
	for _, write := range []struct {
		route, bodyFormat string
		needsRecord       bool
		status            int
	}{
		{"add", `{` + record + `}`, false, 201},
		{"upsert", `{` + record + `}`, true, 200},
		{"update", `{` + record + `}`, true, 200},
		{"patch", `{"ids":["a"],"metadata":{"logvec:expires_at":%s}}`, true, 200},
		{"conditional/commit", `{"operations":[{"operation":"update","payload":{` + record + `}}]}`, true, 200},
	} {
		for _, value := range []string{"null", "false"} {
			runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
				owner := s.createTenant("acme")
				path := s.createEmptyCollection(owner)
				s.requireResponse(owner.key, "PUT", path, `{"new_metadata":{"logvec:ttl_seconds":60}}`, 200)
				if write.needsRecord {
					s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
				}
				s.requireResponse(owner.key, "POST", path+"/"+write.route, fmt.Sprintf(write.bodyFormat, value), write.status)
				s.requireResponse(owner.key, "POST", path+"/upsert", `{"ids":["a","b"],"embeddings":[[2],[2]]}`, 200)
				time.Sleep(90 * time.Second)
				s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":["a"]`, `"metadatas":[{"logvec:expires_at":false}]`)
				s.requireResponse(owner.key, "POST", path+"/upsert", formatExpiringRecord("a", time.Minute), 200)
				time.Sleep(90 * time.Second)
				s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":[]`)
			})
		}
	}
}

func TestLiteralNullStoresNoExpiryKeyDespiteATTL(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		s.requireResponse(owner.key, "PUT", path, `{"new_metadata":{"logvec:ttl_seconds":60}}`, 200)
		s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["a","b"],"embeddings":[[1],[1]],
			"metadatas":[{"logvec:literal:expires_at":null},{"logvec:expires_at":null}]}`, 201)
		time.Sleep(90 * time.Second)
		s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"metadatas":[null,{"logvec:expires_at":false}]`)
	})
}

func TestMetadataChangeKeepsTheTTLUnlessItNamesIt(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		for _, test := range []struct{ metadata, expectedIDs string }{
			{`{"team":"a"}`, `[]`}, {`{"team":null}`, `[]`}, {`{"logvec:ttl_seconds":false}`, `["a"]`}, {`{"logvec:ttl_seconds":null}`, `["a"]`},
		} {
			s.requireResponse(owner.key, "POST", path+"/delete", `{"ids":["a"]}`, 200)
			s.requireResponse(owner.key, "PUT", path, `{"new_metadata":{"logvec:ttl_seconds":0.5}}`, 200)
			s.requireResponse(owner.key, "PUT", path, `{"new_metadata":`+test.metadata+`}`, 200)
			s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
			time.Sleep(time.Minute)
			s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":`+test.expectedIDs)
		}
	})
}

func TestNoRecordBecomesPermanentBeforeTheFinalization(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	s := startServerAtVersion(t, version.Floor, Config{}, listener, &http.Transport{})
	owner := s.createTenant("acme")
	path := s.createEmptyCollection(owner)
	s.requireResponse(owner.key, "PUT", path, `{"new_metadata":{"logvec:ttl_seconds":60}}`, 200)
	const bodyFormat = `{"ids":["a"],"embeddings":[[1]],"metadatas":[{"logvec:expires_at":%s}]}`
	s.requireResponse(owner.key, "POST", path+"/upsert", fmt.Sprintf(bodyFormat, "false"), 501)
	s.requireResponse(owner.key, "POST", path+"/upsert", fmt.Sprintf(bodyFormat, "null"), 200)
	s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"metadatas":[null]`)
}
