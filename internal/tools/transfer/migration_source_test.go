package transfer

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/clock/clocktest"
)

// In these tests the source is another collection of the cluster, which has Chroma's API.

func (c *testCluster) fillCollection(name, space, lines string) *Client {
	client := c.openCollection(name, space)
	requireNoError(c.t, importBytes(c.t.Context(), FormatJSONLines, []byte(lines), client, ImportOptions{}))
	return client
}

// copyAsL2 copies source to the collection name. Its description has metadata, and always the space l2.
func (c *testCluster) copyAsL2(migration Migration, name, metadata string) (*Client, MigrationResult, error) {
	described := ChromaCollection{ID: migration.Source.collection.ID, Name: name}
	described.Configuration.HNSW = jsonObject{"space": []byte(`"l2"`)}
	requireNoError(c.t, json.Unmarshal([]byte(metadata), &described.Metadata))
	migration.Destination = c.openCollection("unused", "")
	result, err := migration.CopyCollection(c.t.Context(), &described)
	return migration.Destination, result, err
}

func TestMigrationMeasuresTheSpaceThatChromaReportsAsL2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, copyCount := startCluster(t), 0
		for _, space := range spaceNames {
			// The second has the length at which the first query cannot tell cosine from ip.
			for index, embedding := range []string{"[0.6,0.8]", "[0.33333333,0]", "[1e-5,0]", "[-3e4,7]"} {
				source := c.fillCollection(fmt.Sprint("source-", space, index), space, `{"id":"a","embedding":`+embedding+"}")
				for _, metadata := range []string{"null", `{"hnsw:space":"cosine"}`} {
					copyCount++
					destination, result, err := c.copyAsL2(Migration{Source: source}, fmt.Sprint("copy-", copyCount), metadata)
					if err != nil || result.RecordCount != 1 || destination.GetSpace() != space {
						t.Errorf("space=%s embedding=%s metadata=%s: copied_space=%s error=%v", space, embedding, metadata, destination.GetSpace(), err)
					}
				}
			}
		}
		empty := Migration{Source: c.openCollection("empty", "cosine")}
		if _, _, err := c.copyAsL2(empty, "empty-copy", `{"hnsw:space":"cosine"}`); !strings.Contains(fmt.Sprint(err), "distance function is unknown") {
			t.Errorf("without a record: error = %v", err)
		}
		// modify has replaced the metadata with the key.
		if _, _, err := c.copyAsL2(empty, "empty-copy", `{"owner":"ann"}`); !strings.Contains(fmt.Sprint(err), "distance function is unknown") {
			t.Errorf("without a record and the key: error = %v", err)
		}
		c.openCollection("empty-copy", "cosine")
		_, _, err := c.copyAsL2(empty, "empty-copy", `{"hnsw:space":"cosine"}`)
		requireNoError(t, err)
	})
}

func TestRepeatedMigrationUndoesLaterWritesOnlyWithMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		migration := Migration{Source: c.fillCollection("source", "l2", `{"id":"a","embedding":[1]}`)}
		destination, _, err := c.copyAsL2(migration, "copy", "null")
		requireNoError(t, err)
		_, _, err = c.copyAsL2(migration, "copy", "null")
		requireNoError(t, err)
		for _, write := range [][2]string{{"upsert", `{"ids":["a"],"embeddings":[[2]]}`}, {"delete", `{"ids":["a"]}`}} {
			requireNoError(t, destination.sendWrite(t.Context(), write[0], []byte(write[1])))
			if _, result, err := c.copyAsL2(migration, "copy", "null"); !strings.Contains(fmt.Sprint(err), "set --merge") || result.WrittenCount != 0 {
				t.Errorf("after the %s: result=%+v error=%v", write[0], result, err)
			}
		}
		// A record that Source has deleted does not stop the copy of the others.
		c.fillCollection("copy", "l2", `{"id":"extra","embedding":[1]}`)
		migration.Merges = true
		if _, result, err := c.copyAsL2(migration, "copy", "null"); !strings.Contains(fmt.Sprint(err), "set --delete-missing") || result.WrittenCount != 1 {
			t.Errorf("with Merges: result=%+v error=%v", result, err)
		}
	})
}

func TestMigrationIntoACollectionWithATTLKeepsRecordsPermanent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		migration := Migration{Source: c.fillCollection("source", "l2", `{"id":"a","embedding":[1]}`)}
		if _, result, err := c.copyAsL2(migration, "copy", `{"logvec:ttl_seconds":3600}`); err != nil || result != (MigrationResult{RecordCount: 1, WrittenCount: 1}) {
			t.Errorf("result=%+v error=%v", result, err)
		}
	})
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func createResponse(status int, body string) (*http.Response, error) {
	response := httptest.NewRecorder()
	response.WriteHeader(status)
	_, err := response.WriteString(body)
	return response.Result(), err
}

func TestMigrationRepeatsAndSplitsReadsAfterStatus500(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, requestCount := startCluster(t), 0
		source := c.fillCollection("source", "l2", `{"id":"a","embedding":[1]}`+"\n"+`{"id":"b","embedding":[2]}`)
		source.HTTPClient = &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
			reader, _ := request.GetBody() // The body is in memory.
			body, _ := io.ReadAll(reader)
			if requestCount++; requestCount%2 == 1 || strings.Contains(string(body), `["a","b"]`) {
				return createResponse(http.StatusInternalServerError, `{"message":"Error finding id"}`)
			}
			return c.HTTPClient.Transport.RoundTrip(request)
		})}
		if _, result, err := c.copyAsL2(Migration{Source: source}, "copy", "null"); err != nil || result.WrittenCount != 2 {
			t.Errorf("result=%+v error=%v", result, err)
		}
	})
}

func TestListingSkipsNoCollectionBesideADeletion(t *testing.T) {
	var stored []map[string]string
	for index := range collectionPageLength + 1 {
		stored = append(stored, map[string]string{"id": fmt.Sprint(index)})
	}
	client := Client{Endpoints: []string{"http://chroma"}, RetryTimeout: time.Second}
	client.HTTPClient = &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
		var limit, offset int
		_, err := fmt.Sscanf(request.URL.RawQuery, "limit=%d&offset=%d", &limit, &offset)
		requireNoError(t, err)
		page, err := json.Marshal(stored[offset:min(offset+limit, len(stored))])
		requireNoError(t, err)
		stored = stored[len(stored)-collectionPageLength:]
		return createResponse(http.StatusOK, string(page))
	})}
	if collections, err := client.ListCollections(t.Context()); err != nil || len(collections) != collectionPageLength+1 {
		t.Errorf("collection_count=%d error=%v, expected %d", len(collections), err, collectionPageLength+1)
	}
}

func TestCreationKeepsMetadataThatContradictsTheConfiguration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for index, metadata := range []string{
			`{"hnsw:ef":200}`, `{"hnsw:search_ef":7,"hnsw:space":"cosine","owner":"ann"}`, `{"hnsw:M":"many","logvec:ttl_seconds":60}`,
			`{"text":"` + strings.Repeat("<", 300_000) + `"}`,
		} {
			settings, name := Settings{Space: "cosine"}, fmt.Sprint("copy-", index)
			requireNoError(t, json.Unmarshal([]byte(strings.ReplaceAll(metadata, "<", `\u003c`)), &settings.Metadata))
			client := c.openCollection("unused", "")
			requireNoError(t, client.OpenCollection(t.Context(), name, settings))
			described, err := client.sendRequest(t.Context(), &apiRequest{method: http.MethodGet, path: "/" + name})
			for _, expected := range []string{`"metadata":` + metadata, `"hnsw":{"space":"cosine","ef_construction":100,"ef_search":100,`} {
				if !strings.Contains(string(described), expected) {
					t.Errorf("collection=%.400s error=%v, expected %.100s", described, err, expected)
				}
			}
		}
	})
}

// Chroma stores a key that starts with logvec: like any other.
func TestMigrationOfReservedKeysFinishesOrNamesTheRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		c := startCluster(t)
		createSource := func(name, key string) Migration {
			return Migration{Source: c.fillCollection(name, "l2", `{"id":"a","embedding":[1]}`+"\n"+`{"id":"b","embedding":[1],"metadata":{"`+key+`":1e9}}`)}
		}
		expired := createSource("expired", "logvec:literal:expires_at")
		for _, expectedCount := range []int{1, 0} {
			if _, result, err := c.copyAsL2(expired, "expired-copy", "null"); err != nil || result.WrittenCount != expectedCount {
				t.Errorf("a past expiry time: result=%+v error=%v, expected written_count=%d", result, err, expectedCount)
			}
		}
		_, _, err := c.copyAsL2(createSource("other", "logvec:literal:other"), "other-copy", "null")
		if !strings.HasPrefix(fmt.Sprint(err), `record "b": logvec:other: `) {
			t.Errorf("another key: error = %v", err)
		}
	})
}
