package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
)

// The documents exceed 2 MiB, so their segment stores signatures and an inverted index.
func TestStoredTextSectionsMatchModel(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 1 << 30}
	options.shard.LargeBytes = 4 << 10
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := &recordModel{modelCollection: cluster.createCollection("tenant", 4), records: map[string]*modelRecord{}, padding: strings.Repeat(" ", 500)}
		model.writeRecords(record.OperationUpsert, formatIDs(0, 4500))
		cluster.truncateLog()
		model.writeRecords(record.OperationUpsert, model.sampleIDs(100, 4500))
		model.writeRecords(record.OperationDelete, model.sampleIDs(100, 4500))
		var createFilter func(depth int) *filter.Filter
		createFilter = func(depth int) *filter.Filter {
			phrase := strings.Join(model.createWords(1+model.random.IntN(2)), " ")
			switch choice := model.random.IntN(4 + 2*depth); {
			case choice >= 4:
				return selectElement(model.random, []func(...*filter.Filter) *filter.Filter{filter.NewAnd, filter.NewOr})(createFilter(depth-1), createFilter(depth-1))
			case choice == 3:
				return filter.Negate(filter.NewDocumentContains([]byte(phrase)))
			case choice == 2:
				leaf, err := filter.NewDocumentRegex(fmt.Appendf(nil, `(?i)%s\b`, strings.ToUpper(phrase)))
				requireNoError(t, err)
				return leaf
			default:
				return filter.NewDocumentContains([]byte(phrase[model.random.IntN(4):]))
			}
		}
		for index := range 40 {
			where := createFilter(index % 3)
			expected := model.findRecords(func(r *modelRecord) bool { return where.MatchRecord(nil, []byte(r.document)) })
			var result Result
			request := GetRequest{Collection: model.reference, Selector: Selector{Filter: filter.AppendFilter(nil, where)}, Limit: NoLimit}
			requireNoError(t, cluster.nodes[0].Get(t.Context(), &request, &result))
			if !slices.EqualFunc(result.Lists[0], expected, func(row Row, r *modelRecord) bool { return string(row.ID) == r.id }) {
				t.Fatalf("filter=%q selected %d rows, expected %d", request.Filter, len(result.Lists[0]), len(expected))
			}
			if index%4 == 0 {
				model.checkRankedSearch(cluster.nodes[0])
			}
		}
	})
}
