package query

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/query/plan"
)

// The documents have U+2019, which only the later analyzer equates with an apostrophe. A result thus shows which index was read.
func TestKnownIssueSegmentAnswersFromItsEarlierTextIndexUntilItIsRewritten(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 1 << 30, startVersion: version.StateValidation - 1}
	options.shard.LargeBytes = 4 << 10
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := createLargeTextModel(cluster)
		model.padding += " can’t Strasse ท"
		model.writeRecords(record.OperationUpsert, formatIDs(0, 4500))
		cluster.truncateLog()
		countResults := func(analyzer text.Analyzer, words ...string) (rowCounts []int) {
			var searches []plan.Search
			for _, word := range words {
				query := &text.Query{Analyzer: analyzer}
				for term := range analyzer.IterateTerms([]byte(word)) {
					query.Terms = append(query.Terms, text.WeightedTerm{Term: term, Weight: 1})
				}
				if analyzer == text.AnalyzerCaseFold {
					query.AddLowerCaseTerms([]byte(word))
				}
				searches = append(searches, plan.Search{
					Retrievers: []plan.Retriever{{Terms: query, UsesStatistics: true, Limit: 5000}},
					Expression: []plan.Instruction{{Operator: plan.OperatorRetriever}}, Limit: NoLimit,
				})
			}
			var result Result
			requireNoError(t, cluster.nodes[0].RunSearches(t.Context(), model.reference, searches, &result))
			for _, rows := range result.Lists {
				rowCounts = append(rowCounts, len(rows))
			}
			return rowCounts
		}
		cluster.restartNodes()
		countResults(text.AnalyzerLowerCase, "can’t")
		time.Sleep(5 * time.Second)
		cluster.log.RaiseVersion(version.StateValidation)
		for _, expected := range [][]int{{4500, 0, 4500, 4500}, {4500, 4500, 4500, 0}} {
			cluster.restartNodes()
			// Only the earlier analyzer takes the consonant of the last query for a word.
			if rowCounts := countResults(text.AnalyzerCaseFold, "CAN’T", "can't", "Strasse Straße", "ทำ"); !slices.Equal(rowCounts, expected) {
				t.Fatalf("row_counts=%v, expected %v", rowCounts, expected)
			}
			time.Sleep(5 * time.Second)
		}
	})
}
