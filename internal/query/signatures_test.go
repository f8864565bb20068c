package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

// createLargeTextModel flushes over 2 MiB of documents into one segment.
func createLargeTextModel(cluster *testCluster) *recordModel {
	model := &recordModel{modelCollection: cluster.createCollection("tenant", 4), records: map[string]*modelRecord{}, padding: strings.Repeat(" ", 500)}
	model.writeRecords(record.OperationUpsert, formatIDs(0, 4500))
	cluster.truncateLog()
	return model
}

func TestTextIndexIsStoredOnlyAfterAReadHasNeededIt(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 1 << 30}
	options.shard.LargeBytes = 4 << 10
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		selectText := func(text string) Selector {
			return Selector{Filter: filter.AppendFilter(nil, filter.NewDocumentContains([]byte(text)))}
		}
		countRows := plan.CountRows
		search := plan.Plan{Rank: plan.Rank{Terms: &text.Query{Terms: []text.WeightedTerm{{Term: 1, Weight: 1}}}}, Limit: 1}
		for _, needingPlan := range []plan.Plan{countRows(selectText("word7")), search} {
			model := createLargeTextModel(cluster)
			readManifestAfter := func(reads ...plan.Plan) *collection.Manifest {
				for _, read := range reads {
					_, err := cluster.nodes[0].serveRead(t.Context(), &operation{Plan: read, key: view.Key{Collection: model.reference}})
					requireNoError(t, err)
				}
				time.Sleep(5 * time.Second)
				return cluster.getManifest(model.modelCollection)
			}
			fewRows := selectText("word7")
			fewRows.IDs = [][]byte{[]byte(formatIDs(0, 1)[0])}
			before := readManifestAfter(countRows(Selector{}), countRows(fewRows), countRows(selectText("d7")))
			if len(before.Segments) != 1 || before.Segments[0].IsTextIndexed {
				t.Fatalf("segments=%+v, expected one without a text index", before.Segments)
			}
			after := readManifestAfter(needingPlan)
			if len(after.Segments) != 1 || !after.Segments[0].IsTextIndexed || after.Segments[0].Length < before.Segments[0].Length+collection.MinTextIndexBytes/4 {
				t.Fatalf("segments=%+v, expected %+v with a text index", after.Segments, before.Segments)
			}
			if repeated := readManifestAfter(needingPlan, needingPlan); repeated.Version != after.Version {
				t.Fatalf("segments=%+v were rewritten again", repeated.Segments)
			}
		}
	})
}

// The first filters scan the documents, and the later ones read stored signatures and a stored inverted index.
func TestStoredTextSectionsMatchModel(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 1 << 30}
	options.shard.LargeBytes = 4 << 10
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := createLargeTextModel(cluster)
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
		for index := range 52 {
			if index == 12 {
				time.Sleep(5 * time.Second)
				if segments := cluster.getManifest(model.modelCollection).Segments; !segments[0].IsTextIndexed {
					t.Fatalf("segments=%+v, expected a text index in the first", segments)
				}
				cluster.restartNodes()
				model.writeRecords(record.OperationUpsert, model.sampleIDs(100, 4500))
				model.writeRecords(record.OperationDelete, model.sampleIDs(100, 4500))
			}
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

func TestTextIndexOfTheEarlierAnalyzerIsRewrittenOnce(t *testing.T) {
	t.Run("large", func(t *testing.T) { checkRewriteOfEarlierTextIndex(t, 4<<10) })
	t.Run("small", func(t *testing.T) { checkRewriteOfEarlierTextIndex(t, 1<<30) })
}

func checkRewriteOfEarlierTextIndex(t *testing.T, largeBytes int64) {
	options := clusterOptions{diskCacheBytes: 1 << 30, startVersion: version.StateValidation - 1}
	options.shard.LargeBytes = largeBytes
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := createLargeTextModel(cluster)
		readManifestAfter := func(analyzer text.Analyzer) *collection.Manifest {
			query := &text.Query{Terms: []text.WeightedTerm{{Term: 1, Weight: 1}}, Analyzer: analyzer}
			_, err := cluster.nodes[0].serveRead(t.Context(), &operation{Plan: plan.Plan{Rank: plan.Rank{Terms: query}, Limit: 1}, key: view.Key{Collection: model.reference}})
			requireNoError(t, err)
			time.Sleep(5 * time.Second)
			return cluster.getManifest(model.modelCollection)
		}
		if readManifestAfter(text.AnalyzerLowerCase); int64(cluster.getManifest(model.modelCollection).Segments[0].Length) < largeBytes {
			model.writeRecords(record.OperationUpsert, formatIDs(0, 1)) // Only the next merge of a small collection stores an index.
			cluster.truncateLog()
			time.Sleep(time.Minute)
		}
		if segments := readManifestAfter(text.AnalyzerLowerCase).Segments; !segments[0].IsTextIndexed || segments[0].IsTextCaseFolded {
			t.Fatalf("segments=%+v, expected an index in lower case", segments)
		}
		cluster.restartNodes()
		cluster.log.RaiseVersion(version.StateValidation)
		model.checkRankedSearch(cluster.nodes[0])
		rewritten := readManifestAfter(text.AnalyzerCaseFold)
		if len(rewritten.Segments) != 1 || !rewritten.Segments[0].IsTextCaseFolded {
			t.Fatalf("segments=%+v, expected one with a case-folded index", rewritten.Segments)
		}
		cluster.restartNodes()
		cluster.log.Restart()
		model.checkRankedSearch(cluster.nodes[0])
		for _, analyzer := range []text.Analyzer{text.AnalyzerLowerCase, text.AnalyzerCaseFold} {
			if repeated := readManifestAfter(analyzer); repeated.Version != rewritten.Version {
				t.Fatalf("analyzer=%d: segments=%+v were rewritten again", analyzer, repeated.Segments)
			}
		}
	})
}
