package table_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/version"
)

var passagesPath = flag.String("table.passages", "", "file with one passage per line, as tools/embeddings writes it")

// BenchmarkTextIndexCost flushes and merges real documents of about 300 bytes, with and without a text index. Run it with -cpu 1.
func BenchmarkTextIndexCost(b *testing.B) {
	if *passagesPath == "" {
		b.Skip("-table.passages is not set")
	}
	content, err := os.ReadFile(*passagesPath)
	requireNoError(b, err)
	passages := bytes.Split(content, []byte("\n"))
	for _, rowCount := range []int{1000, 20_000, 250_000} {
		w, stored := newWorkload(rowCount/200), newCachedCollection(b)
		var batches []byte
		for number := range rowCount {
			written := w.makeRecord(number)
			for written.Document = nil; len(written.Document) < 250; {
				written.Document = append(append(written.Document, passages[w.IntN(len(passages))]...), ' ')
			}
			batches = appendBatch(batches, record.OperationUpsert, nil, written)
		}
		flush := stored.planFlush(batches)
		stored.flushIndexed(b, batches)
		merge := &table.Compaction{Config: stored.config, ClusterVersion: version.Binary, Segments: stored.manifest.Segments}
		for index, compaction := range []*table.Compaction{flush, flush, merge, merge} {
			compaction.IndexesText = index%2 == 1
			b.Run(fmt.Sprintf("rows=%d/is_merge=%t/indexes_text=%t", rowCount, compaction == merge, compaction.IndexesText), func(b *testing.B) {
				for b.Loop() {
					entry, err := table.Compact(b.Context(), compaction, io.Discard)
					requireNoError(b, err)
					b.ReportMetric(float64(entry.Length)/float64(rowCount), "B/row")
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*rowCount), "us/row")
			})
		}
	}
}
