package gateway

import (
	"fmt"
	"net/http"
	"path"
	"strconv"
	"testing"

	"github.com/nerola/logvec/internal/statemachine"
)

func TestVersionAndTokenOfAnotherCollectionAreRefused(t *testing.T) {
	s := startServer(t, Config{})
	source := s.createFilledCollection("source")
	fork := s.requireResponse(testAdminKey, "POST", source+"/fork", `{"new_name":"forked"}`, 200)
	staleVersion, staleToken := s.readVersion(source), s.createReadToken(source)
	for _, other := range []string{s.createFilledCollection("copy"), defaultDatabasePath + "/collections/" + fork.getField(t, "id")} {
		s.requireResponse(testAdminKey, "POST", other+"/update", formatVersionedUpdate(staleVersion), 409)
		s.requireResponse(testAdminKey, "POST", other+"/conditional/commit", formatCommit(staleToken), 412, "StaleReadError")
		s.requireResponse(testAdminKey, "POST", other+"/conditional/get", `{"read_token":`+staleToken+`}`, 412, "StaleReadError")
		s.requireResponse(testAdminKey, "POST", other+"/update", formatVersionedUpdate(s.readVersion(other)), 200)
		s.requireResponse(testAdminKey, "POST", other+"/conditional/commit", formatCommit(s.createReadToken(other)), 200)
	}
}

func TestVersionTokenAndCursorOfAnEarlierHistoryAreRefused(t *testing.T) {
	s := startServer(t, Config{})
	notes := s.createFilledCollection("notes")
	staleVersion, staleToken := s.readVersion(notes), s.createReadToken(notes)
	readPage := func(cursor string) string { return `{"limit":1,"cursor":"` + cursor + `"}` }
	staleCursor := s.readVersioned(notes+"/get", readPage("")).NextCursor
	s.requireResponse(testAdminKey, "POST", notes+"/get", readPage(staleCursor), 200, `"ids":["b"]`)
	for shardID := range statemachine.ShardID(2) {
		requireNoError(t, s.gateway.config.Shards.StartHistory(t.Context(), shardID+1, 1))
	}
	s.requireResponse(testAdminKey, "POST", notes+"/update", formatVersionedUpdate(staleVersion), 409)
	s.requireResponse(testAdminKey, "POST", notes+"/conditional/commit", formatCommit(staleToken), 412, "accepted loss")
	s.requireResponse(testAdminKey, "POST", notes+"/get", readPage(staleCursor), 400, "accepted loss")
	s.requireResponse(testAdminKey, "POST", notes+"/update", formatVersionedUpdate(s.readVersion(notes)), 200)
}

func TestEveryRouteReportsTheSameVersion(t *testing.T) {
	s := startServer(t, Config{})
	paths := []string{s.createFilledCollection("first"), s.createFilledCollection("second")}
	const query = `"query_embeddings":[[1]],"ids":["a"],"include":["versions"]}`
	for _, notes := range paths {
		expected := strconv.FormatUint(s.readVersion(notes), 10)
		s.requireResponse(testAdminKey, "POST", notes+"/query", `{`+query, 200, `"versions":[[`+expected+`]]`)
		for _, route := range []string{"/changes", "/conditional/get"} {
			s.requireResponse(testAdminKey, "POST", notes+route, `{"include":["versions"]}`, 200, `"versions":[`+expected+`,`)
		}
	}
	body := fmt.Sprintf(`{"collections":[%q,%q],%s`, path.Base(paths[0]), path.Base(paths[1]), query)
	expected := fmt.Sprintf(`"versions":[[%d,%d]]`, s.readVersion(paths[0]), s.readVersion(paths[1]))
	s.requireResponse(testAdminKey, "POST", defaultDatabasePath+"/query", body, 200, expected)
}

func TestTokensThatWereNotIssuedReadNothing(t *testing.T) {
	s := startServer(t, Config{})
	source := s.createFilledCollection("source")
	s.requireResponse(testAdminKey, "POST", source+"/delete", `{"ids":["a"]}`, 200)
	fork := defaultDatabasePath + "/collections/" + s.requireResponse(testAdminKey, "POST", source+"/fork", `{"new_name":"forked"}`, 200).getField(t, "id")
	issued := s.readVersioned(fork+"/conditional/get", `{}`).ReadToken
	for _, token := range []uint64{issued - 1, issued - 2, issued - 3, 1, 2, 3} {
		s.requireResponse(testAdminKey, "POST", fork+"/conditional/get", fmt.Sprintf(`{"read_token":%d}`, token), 412)
	}
}

// Release 7af6b8b gave clients plain offsets.
func TestVersionsAndTokensOfAnEarlierReleaseAreRefused(t *testing.T) {
	s := startServerOn(t, Config{}, listenOnLoopback(t), &http.Transport{})
	notes := s.createFilledCollection("notes")
	s.requireResponse(testAdminKey, "POST", notes+"/update", formatVersionedUpdate(1), 409)
	s.requireResponse(testAdminKey, "POST", notes+"/conditional/commit", formatCommit("3"), 412, "StaleReadError")
}

func TestCommitWithoutOperationsChecksItsReads(t *testing.T) {
	s := startServer(t, Config{})
	notes := s.createFilledCollection("notes")
	commitFormat := `{"read_token":` + s.createReadToken(notes) + `,"read_ids":[%q],"operations":[]}`
	s.requireResponse(testAdminKey, "POST", notes+"/delete", `{"ids":["a"]}`, 200)
	s.requireResponse(testAdminKey, "POST", notes+"/conditional/commit", fmt.Sprintf(commitFormat, "a"), 409)
	s.requireResponse(testAdminKey, "POST", notes+"/conditional/commit", fmt.Sprintf(commitFormat, "b"), 200, `"record_count":0`)
}
