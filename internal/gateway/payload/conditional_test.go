package payload

import (
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

// An accepted commit must be a batch that no fold can reject.
func FuzzParseCommitAndPatch(f *testing.F) {
	f.Add(`{"read_token":4,"read_ids":["a",""],"operations":[{"payload":{"ids":["z"],"embeddings":[[1,2]]},"operation":"add"},
		{"operation":"delete","payload":{"ids":["a"],"where":null}},{"operation":"update","payload":{"ids":["b"]}}]}`)
	f.Add(`{"operations":[{"operation":"upsert","payload":{"ids":["z"],"embeddings":[null]}}]}`)
	f.Add(`{"operations":[{"operation":"delete","payload":{"ids":["z"]}},{"payload":{"documents":["a"]}}]}`)
	f.Add(`{"where":{"user":1},"metadata":{"a":null},"increment":{"b":1.5,"c":2}}`)
	f.Add(`{"ids":["a","b"],"if_versions":[null,7]}`)
	f.Fuzz(func(t *testing.T, body string) {
		var parser Parser
		if patch, err := parser.ParsePatch([]byte(body)); err == nil {
			if _, err := record.AppendSums(nil, patch.Metadata, patch.Increments); err != nil {
				t.Errorf("the increments of an accepted patch conflict with its metadata: %v", err)
			}
		}
		if _, err := parser.ParseDelete([]byte(body)); err == nil {
			for _, precondition := range parser.GetPreconditions() {
				if len(precondition.ID) == 0 || precondition.Version > maxSafeInteger {
					t.Errorf("precondition=%+v is invalid", precondition)
				}
			}
		}
		commit, err := parser.ParseCommit([]byte(body), 0)
		if err != nil || commit.RecordCount == 0 {
			return
		}
		batch, _, err := record.ReadBatch(commit.Batch)
		if err != nil || batch.RecordCount != commit.RecordCount {
			t.Fatalf("record_count=%d error=%v, expected %d", batch.RecordCount, err, commit.RecordCount)
		}
		if err := table.New(table.Config{}).ApplyBatches(t.Context(), 0, commit.Batch); err != nil {
			t.Errorf("the fold rejects the batch: %v", err)
		}
	})
}
