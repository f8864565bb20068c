package transfer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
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
		var lines []byte
		for index := range 200 {
			lines = fmt.Appendf(lines, `{"id":"%d","embedding":[1],"metadata":{"logvec:expires_at":%d}}`+"\n", index%70, 4e9*int64(index%3))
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
