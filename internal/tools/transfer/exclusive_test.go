package transfer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/clock/clocktest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestImportWithoutMergeKeepsConcurrentWrites(t *testing.T) {
	const upsertB = `{"ids":["b"],"embeddings":[[9]]}`
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		// The application writes after the first of two batches.
		for index, test := range []struct {
			fileIDs, body, expectedVector string
			expectedErr                   error
		}{
			{"aacb", upsertB, "[9.0]", errConcurrentWrite},
			{"abcb", upsertB, "[9.0]", errConcurrentWrite},
			{"aabb", `{"ids":["other"],"embeddings":[[9]]}`, "[3.0]", nil},
			{"bbabcb", "", "[5.0]", nil},
		} {
			var lines []byte
			for position, id := range test.fileIDs {
				lines = fmt.Appendf(lines, `{"id":"%c","embedding":[%d]}`+"\n", id, position)
			}
			client := c.openCollection(fmt.Sprint("notes-", index), "")
			options := ImportOptions{BatchSize: 2, Progress: func(recordCount, _, _ int64) {
				if recordCount == 2 && test.body != "" {
					requireNoError(t, client.sendWrite(t.Context(), "upsert", []byte(test.body)))
				}
			}}
			err := importBytes(t.Context(), FormatJSONLines, lines, NewExclusiveWriter(client), options)
			stored, readErr := client.getLines(t.Context(), []string{"b"})
			if requireNoError(t, readErr); !errors.Is(err, test.expectedErr) || !strings.Contains(string(stored["b"]), test.expectedVector) {
				t.Errorf("file_ids=%s: error = %v, record = %s", test.fileIDs, err, stored["b"])
			}
		}
	})
}

func TestConcurrentBatchesWithRepeatedIDsAreNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		var lines []byte
		for index := range 200 {
			lines = fmt.Appendf(lines, `{"id":"%d","embedding":[1],"metadata":{"logvec:expires_at":%d}}`+"\n", index%70, 1e9+3e9*int64(index%3))
		}
		writer := NewExclusiveWriter(startCluster(t).openCollection("notes", ""))
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, lines, writer, ImportOptions{BatchSize: 7, Concurrency: 4}))
	})
}

func TestFirstMigrationKeepsConcurrentWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for route, body := range map[string]string{"upsert": `{"ids":["a"],"embeddings":[[2]]}`, "delete": `{"ids":["a"]}`} {
			application, isWritten := c.openCollection("copy-"+route, ""), false
			migration := Migration{Source: c.fillCollection("source", "l2", `{"id":"a","embedding":[1]}`), Progress: func(_, _, _ int64) {
				if !isWritten {
					requireNoError(t, application.sendWrite(t.Context(), route, []byte(body)))
				}
				isWritten = true
			}}
			if _, result, err := c.copyAsL2(migration, "copy-"+route, "null"); !errors.Is(err, errConcurrentWrite) || result.WrittenCount != 1 {
				t.Errorf("after the %s: result=%+v error=%v", route, result, err)
			}
		}
	})
}

func TestRepeatedIDDoesNotRestoreADeletedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).openCollection("notes", "")
		writer, lines := NewExclusiveWriter(client), []byte(`{"id":"a","embedding":[1]}`)
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, lines, writer, ImportOptions{}))
		requireNoError(t, client.sendWrite(t.Context(), "delete", []byte(`{"ids":["a"]}`)))
		err := importBytes(t.Context(), FormatJSONLines, lines, writer, ImportOptions{})
		ids, readErr := client.listIDs(t.Context())
		if requireNoError(t, readErr); !errors.Is(err, errConcurrentWrite) || len(ids) != 0 {
			t.Errorf("error = %v, ids = %q", err, ids)
		}
	})
}

func TestInitialOffsetIncludesOnlyOperationsThatLeftNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for route, body := range map[string]string{"delete": `{"ids":["a"]}`, "upsert": `{"ids":["a"],"embeddings":[[2]]}`} {
			writer := NewExclusiveWriter(c.openCollection("notes-"+route, ""))
			requireNoError(t, writer.Client.sendWrite(t.Context(), route, []byte(body)))
			requireNoError(t, writer.ReadInitialOffset(t.Context()))
			lines := []byte(strings.Repeat(`{"id":"a","embedding":[1]}`+"\n", 2))
			err := importBytes(t.Context(), FormatJSONLines, lines, writer, ImportOptions{BatchSize: 1})
			if expected := map[string]error{"upsert": errConcurrentWrite}[route]; !errors.Is(err, expected) {
				t.Errorf("after the %s: error = %v, expected %v", route, err, expected)
			}
		}
	})
}

func TestExpiryDuringAFirstMigrationIsNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		c := startCluster(t)
		line := fmt.Sprintf(`{"id":"a","embedding":[1],"metadata":{"logvec:literal:expires_at":%d}}`, time.Now().Unix()+20)
		migration := Migration{Source: c.fillCollection("source", "l2", line), Progress: func(_, _, _ int64) { time.Sleep(time.Minute) }}
		destination, result, err := c.copyAsL2(migration, "copy", "null")
		ids, readErr := destination.listIDs(t.Context())
		if requireNoError(t, readErr); err != nil || result.WrittenCount != 1 || len(ids) != 0 {
			t.Errorf("result=%+v ids=%q error=%v", result, ids, err)
		}
	})
}

// conflictingTransport answers one commit with 412, as a cluster does whose finalization has ended every read token.
type conflictingTransport struct {
	http.RoundTripper
	remainingCommitCount int
}

func (c *conflictingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/commit") {
		if c.remainingCommitCount--; c.remainingCommitCount == 0 {
			return (&frontEndTransport{status: http.StatusPreconditionFailed, body: `{"error":"StaleReadError","message":"stale"}`}).RoundTrip(request)
		}
	}
	return c.RoundTripper.RoundTrip(request)
}

func TestChangeOfVersionsWithoutAWriteIsNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startCluster(t).openCollection("notes", "")
		client.HTTPClient = &http.Client{Transport: &conflictingTransport{client.HTTPClient.Transport, 2}}
		lines := []byte(`{"id":"a","embedding":[1]}` + "\n" + `{"id":"a","embedding":[2]}`)
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, lines, NewExclusiveWriter(client), ImportOptions{BatchSize: 1}))
		stored, err := client.getLines(t.Context(), []string{"a"})
		if requireNoError(t, err); !strings.Contains(string(stored["a"]), "[2.0]") {
			t.Errorf("record = %s, expected the second embedding", stored["a"])
		}
	})
}

func TestFirstMigrationKeepsTheDeleteOfARecordThatItFoundEqual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		var lines []byte
		for index := range recordPageLength {
			lines = fmt.Appendf(lines, `{"id":"%d","embedding":[1]}`+"\n", index)
		}
		// The application writes the last record after the first page, and deletes it after the second.
		application, writes := c.openCollection("copy", ""), [][2]string{{"upsert", `{"ids":["z"],"embeddings":[[1]]}`}, {"delete", `{"ids":["z"]}`}}
		migration := Migration{Source: c.fillCollection("source", "l2", string(lines)+`{"id":"z","embedding":[1]}`), Progress: func(_, _, _ int64) {
			if len(writes) > 0 {
				requireNoError(t, application.sendWrite(t.Context(), writes[0][0], []byte(writes[0][1])))
				writes = writes[1:]
			}
		}}
		if _, result, err := c.copyAsL2(migration, "copy", "null"); !errors.Is(err, errConcurrentWrite) || result.WrittenCount != recordPageLength {
			t.Errorf("result=%+v error=%v", result, err)
		}
	})
}

// importWithoutSegments imports new and repeated IDs while the query nodes have no cached segment and can read none.
func importWithoutSegments(t *testing.T, hasOtherWriter bool) error {
	c, client := startClusterWithShortLease(t)
	encodeLines := func(firstID int) (lines []byte) {
		for index := range 60 {
			lines = fmt.Appendf(lines, `{"id":"%d","embedding":[%d]}`+"\n", firstID+index, firstID)
		}
		return lines
	}
	writer, options := NewExclusiveWriter(client), ImportOptions{BatchSize: 10, Concurrency: 3}
	requireNoError(t, importBytes(t.Context(), FormatJSONLines, encodeLines(0), writer, options))
	if hasOtherWriter {
		requireNoError(t, writer.Client.sendWrite(t.Context(), "upsert", []byte(`{"ids":["other"],"embeddings":[[9]]}`)))
	}
	time.Sleep(10 * time.Second)
	c.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
		if method == objectstore.MethodGet && strings.HasPrefix(key, "segments/") {
			return errors.New("the test refuses reads of segments")
		}
		return execute()
	})
	c.ShutDownNode("query-0")
	c.ShutDownNode("query-1")
	c.StartNodes("query-0", "query-1")
	c.WaitUntilReady()
	c.HTTPClient.CloseIdleConnections()
	if _, err := client.listIDs(t.Context()); !hasStatus(err, http.StatusServiceUnavailable) {
		t.Fatalf("error = %v, expected status 503 for a read of the records", err)
	}
	for _, firstID := range []int{60, 90} {
		if err := importBytes(t.Context(), FormatJSONLines, encodeLines(firstID), writer, options); err != nil {
			return err
		}
	}
	c.Store.SetInterceptor(nil)
	writer.RetryTimeout = time.Minute
	if ids, err := writer.listIDs(t.Context()); err != nil || len(ids) != 150 {
		t.Errorf("record_count=%d error=%v, expected 150", len(ids), err)
	}
	return nil
}

func TestImportWithoutOtherWritersReadsNoSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requireNoError(t, importWithoutSegments(t, false)) })
}

// This asserts the README's known issue M27.
func TestKnownIssueImportBesideAnotherWriterReadsSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := importWithoutSegments(t, true); !hasStatus(err, http.StatusServiceUnavailable) {
			t.Errorf("error = %v, expected status 503; remove M27 from the known issues if it is fixed", err)
		}
	})
}

func TestExpiryIsNoConflictForARepeatedID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		client := startCluster(t).openCollection("notes", "")
		writer := NewExclusiveWriter(client)
		lines := fmt.Appendf(nil, `{"id":"expired","embedding":[1],"metadata":{"logvec:expires_at":%d}}`+"\n"+`{"id":"kept","embedding":[1]}`, time.Now().Unix()+20)
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, lines, writer, ImportOptions{}))
		time.Sleep(time.Minute)
		if ids, err := client.listIDs(t.Context()); err != nil || len(ids) != 1 {
			t.Fatalf("ids=%q error=%v, expected only the record without an expiry time", ids, err)
		}
		lines = []byte(`{"id":"expired","embedding":[2]}` + "\n" + `{"id":"kept","embedding":[2]}`)
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, lines, writer, ImportOptions{}))
		stored, err := client.getLines(t.Context(), []string{"expired", "kept"})
		if requireNoError(t, err); !strings.Contains(string(stored["expired"]), "[2.0]") || !strings.Contains(string(stored["kept"]), "[2.0]") {
			t.Errorf("records=%q, expected the second embeddings", stored)
		}
		requireNoError(t, client.sendWrite(t.Context(), "delete", []byte(`{"ids":["kept"]}`)))
		if err := importBytes(t.Context(), FormatJSONLines, lines, writer, ImportOptions{}); !errors.Is(err, errConcurrentWrite) {
			t.Errorf("after a delete: error = %v, expected %v", err, errConcurrentWrite)
		}
	})
}

// interleavingTransport calls write before it forwards the first commit.
type interleavingTransport struct {
	http.RoundTripper
	write func()
}

func (i *interleavingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if write := i.write; write != nil && strings.HasSuffix(request.URL.Path, "/commit") {
		i.write = nil
		write()
	}
	return i.RoundTripper.RoundTrip(request)
}

func TestImportKeepsAWriteBetweenItsTokenAndItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startClusterWithShortLease(t)
		for index, test := range []struct {
			route, body, fileID string
			expectedErr         error
		}{
			{"upsert", `{"ids":["new"],"embeddings":[[9]]}`, "new", errConcurrentWrite},
			{"upsert", `{"ids":["sent"],"embeddings":[[9]]}`, "sent", errConcurrentWrite},
			{"delete", `{"ids":["sent"]}`, "sent", errConcurrentWrite},
			{"delete", `{"where":{"k":1}}`, "sent", errConcurrentWrite},
			{"upsert", `{"ids":["other"],"embeddings":[[9]]}`, "new", nil},
		} {
			// The longer delay lets a flush end the token.
			for _, delay := range []time.Duration{0, 20 * time.Second} {
				name := fmt.Sprint("notes-", index, "-", delay)
				application, writer := c.openCollection(name, ""), NewExclusiveWriter(c.openCollection(name, ""))
				requireNoError(t, writer.UpsertRecords(t.Context(), []byte(`{"ids":["sent"],"embeddings":[[1]],"metadatas":[{"k":1}]}`)))
				writer.HTTPClient = &http.Client{Transport: &interleavingTransport{c.HTTPClient.Transport, func() {
					requireNoError(t, application.sendWrite(t.Context(), test.route, []byte(test.body)))
					time.Sleep(delay)
				}}}
				err := writer.UpsertRecords(t.Context(), fmt.Appendf(nil, `{"ids":[%q],"embeddings":[[2]]}`, test.fileID))
				stored, readErr := application.getLines(t.Context(), []string{test.fileID})
				if requireNoError(t, readErr); !errors.Is(err, test.expectedErr) || strings.Contains(string(stored[test.fileID]), "[2.0]") != (err == nil) {
					t.Errorf("%s %s, delay=%s: error = %v, record = %s", test.route, test.body, delay, err, stored[test.fileID])
				}
			}
		}
	})
}

func TestSkippingImportDoesNotRestoreADeletedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		client := startCluster(t).openCollection("notes", "")
		client.SkipsExisting = true
		writer := NewExclusiveWriter(client)
		importLines := func(lines string) error {
			return importBytes(t.Context(), FormatJSONLines, []byte(lines), writer, ImportOptions{SkipsExisting: true, BatchSize: 1})
		}
		requireNoError(t, importLines(`{"id":"expired","embedding":[1],"metadata":{"logvec:expires_at":1e9}}`+"\n"+
			`{"id":"kept","embedding":[1]}`+"\n"+`{"id":"kept","embedding":[2]}`+"\n"+`{"id":"deleted","embedding":[1]}`))
		requireNoError(t, client.sendWrite(t.Context(), "delete", []byte(`{"ids":["deleted"]}`)))
		requireNoError(t, client.sendWrite(t.Context(), "upsert", []byte(`{"ids":["other"],"embeddings":[[1]]}`)))
		requireNoError(t, importLines(`{"id":"other","embedding":[2]}`+"\n"+`{"id":"new","embedding":[1]}`))
		err := importLines(`{"id":"deleted","embedding":[2]}`)
		stored, readErr := client.getLines(t.Context(), []string{"expired", "kept", "deleted", "other", "new"})
		if requireNoError(t, readErr); !errors.Is(err, errConcurrentWrite) || len(stored) != 3 || strings.Contains(fmt.Sprintf("%s", stored), "[2.0]") {
			t.Errorf("error = %v, records=%q", err, stored)
		}
	})
}
