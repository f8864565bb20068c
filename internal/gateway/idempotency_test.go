package gateway

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// sendWithHeaders posts body with the headers in namesAndValues.
func (s *testServer) sendWithHeaders(path, body string, namesAndValues ...string) testResponse {
	request := s.createRequest(testAdminKey, http.MethodPost, path, strings.NewReader(body))
	for pair := range slices.Chunk(namesAndValues, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	return s.sendRequest(request)
}

func TestInvalidIdempotencyHeadersAreRefusedAndNoKeyIsLogged(t *testing.T) {
	const key, body = "confidential", `{"ids":["a"],"embeddings":[[1]]}`
	var logs bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&logs, &slog.HandlerOptions{Level: slog.LevelDebug}))
	runInVirtualTime(t, Config{Logger: logger}, func(t *testing.T, s *testServer) {
		path := s.createCollection(defaultDatabasePath)
		issueTime := s.sendWithHeaders(path+"/issue_time", "").getField(t, "issue_time")
		for _, headers := range [][]string{
			{idempotencyKeyHeader, ""},
			{idempotencyKeyHeader, strings.Repeat(key, 11)},
			{idempotencyKeyHeader, key, idempotencyKeyHeader, key},
			{issueTimeHeader, issueTime},
			{idempotencyKeyHeader, key, issueTimeHeader, key},
			{idempotencyKeyHeader, key, issueTimeHeader, ""},
			{idempotencyKeyHeader, key, issueTimeHeader, strings.Repeat("0", len(issueTime))},
			{idempotencyKeyHeader, key, issueTimeHeader, issueTime, issueTimeHeader, issueTime},
		} {
			s.sendWithHeaders(path+"/add", body, headers...).requireContent(t, fmt.Sprint(headers), 400)
		}
		s.sendWithHeaders(path+"/cancel", "").requireContent(t, "cancel without a key", 400, idempotencyKeyHeader)
		s.requireResponse(testAdminKey, "POST", path+"/get", "{}", 200, `"ids":[]`)
		s.sendWithHeaders(path+"/add", body, idempotencyKeyHeader, key).requireContent(t, "add", 201)
		s.sendWithHeaders(path+"/update", body, idempotencyKeyHeader, key).requireContent(t, "update", 409)
	})
	if text := logs.String(); strings.Contains(text, key) || !strings.Contains(text, "status=409") {
		t.Errorf("expected every request but no key in the log:\n%s", text)
	}
}

func TestRepetitionOfAWriteWithoutEffectAppliesNothing(t *testing.T) {
	s := startServer(t, Config{})
	path := s.createCollection(defaultDatabasePath)
	for range 2 {
		for body, expected := range map[string]string{
			`{"where":{"k":1}}`: `{"deleted":0}`, `{"ids":["a"]}`: `{"deleted":1}`,
		} {
			s.sendWithHeaders(path+"/delete", body, idempotencyKeyHeader, body).requireContent(t, body, 200, expected)
		}
		const body = `{"ids":["a"],"embeddings":[[1]],"metadatas":[{"k":1}]}`
		s.sendWithHeaders(path+"/add", body, idempotencyKeyHeader, "add").requireContent(t, "add", 201)
		s.requireResponse(testAdminKey, "POST", path+"/get", "{}", 200, `"ids":["a"]`)
	}
}

func TestRepetitionSucceedsAtTheStorageQuota(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		upsertWithKey := func(key string) testResponse {
			return s.sendWithHeaders(owner.collectionPath+"/upsert", formatUpsert(1), idempotencyKeyHeader, key)
		}
		upsertWithKey("first").requireContent(t, "first request", 200)
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":1}`, 200)
		s.measureStoredBytes(owner.collectionPath)
		upsertWithKey("second").requireContent(t, "new key", 422)
		upsertWithKey("first").requireContent(t, "repetition", 200)
	})
}

func TestKeysOfAnotherTenantsCollectionAreUnreachable(t *testing.T) {
	s := startServer(t, Config{})
	owner, caller := s.createTenant("owner"), s.createTenant("caller")
	deleteWithKey := func(collectionPath, key string) testResponse {
		return s.sendWithHeaders(collectionPath+"/delete", `{"where":{"k":1}}`, idempotencyKeyHeader, key)
	}
	deleteWithKey(owner.collectionPath, "used").requireContent(t, "first delete", 200)
	foreignPath := caller.databasePath + "/collections/" + path.Base(owner.collectionPath)
	deleteWithKey(foreignPath, "used").requireContent(t, "foreign repetition", 404)
	s.sendWithHeaders(foreignPath+"/cancel", "", idempotencyKeyHeader, "new").requireContent(t, "foreign cancel", 404)
	deleteWithKey(owner.collectionPath, "new").requireContent(t, "second delete", 200)
}

func TestNoWriteIgnoresAnIdempotencyKey(t *testing.T) {
	s := startServer(t, Config{AllowReset: true})
	owner, recordRoutes := s.createTenant("other"), []string{"add", "upsert", "update", "delete", "patch", commitRoute}
	sendKeyed := func(method, path, body string) testResponse {
		request := s.createRequest(testAdminKey, method, path, strings.NewReader(body))
		request.Header.Set(idempotencyKeyHeader, fmt.Sprintf("%x", xxhash.Sum64String(path+body)))
		return s.sendRequest(request)
	}
	forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
		if r.isWrite() && !slices.Contains(recordRoutes, r.name) && r.name != "cancel" && r.name != "issue_time" {
			sendKeyed(method, path, body).requireContent(t, r.name, 400, "accepts no "+idempotencyKeyHeader)
		}
	})
	s.requireUnchanged(owner)
	forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
		if slices.Contains(recordRoutes, r.name) && sendKeyed(method, path, body).status/100 == 2 {
			key := fmt.Sprintf("%x", xxhash.Sum64String(path+body))
			s.sendWithHeaders(owner.collectionPath+"/cancel", "", idempotencyKeyHeader, key).requireContent(t, r.name+body, 200, `"applied":true`)
		}
	})
}
