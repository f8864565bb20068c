package query

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	dto "github.com/prometheus/client_model/go"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/plan"
)

// modelScorer returns false for a record that its retriever cannot select.
type modelScorer func(*modelRecord) (float64, bool)

func (m *recordModel) computeIDF(hasTerm func(*modelRecord) bool) float64 {
	count := 0.0
	for _, r := range m.records {
		if hasTerm(r) {
			count++
		}
	}
	return math.Log1p((float64(len(m.records)) - count + 0.5) / (count + 0.5))
}

func (m *recordModel) createTextRetriever() (plan.Retriever, modelScorer) {
	query, weights, tokenCount := &text.Query{Analyzer: text.AnalyzerCaseFold}, map[string]float64{}, 0
	for _, word := range m.createWords(1 + m.random.IntN(5)) {
		weights[word] = m.computeIDF(func(r *modelRecord) bool { return slices.Contains(r.words, word) })
	}
	words := slices.Sorted(maps.Keys(weights))
	for term := range text.AnalyzerCaseFold.IterateTerms([]byte(strings.Join(words, " "))) {
		query.Terms = append(query.Terms, text.WeightedTerm{Term: term, Weight: 1})
	}
	for _, r := range m.records {
		tokenCount += len(r.words)
	}
	meanLength := float64(tokenCount) / float64(len(m.records))
	return plan.Retriever{Terms: query, UsesStatistics: true}, func(r *modelRecord) (float64, bool) {
		sum := 0.0
		for _, word := range words {
			frequency := 0.0
			for _, other := range r.words {
				if other == word {
					frequency++
				}
			}
			sum += weights[word] * frequency * 2.2 / (frequency + 1.2*(0.25+0.75*float64(len(r.words))/meanLength))
		}
		return float64(float32(-sum)), sum > 0
	}
}

func (m *recordModel) createSparseRetriever() (plan.Retriever, modelScorer) {
	retriever := plan.Retriever{Terms: &text.Query{SparseKey: "sparse"}, UsesStatistics: m.random.IntN(2) == 0}
	findElement := func(r *modelRecord, index uint32) (float64, bool) {
		stored, _ := r.metadata["sparse"].(record.SparseVector)
		if position := slices.Index(stored.Indices, index); position >= 0 {
			return float64(stored.Values[position]), true
		}
		return 0, false
	}
	query := m.createSparseVector()
	weights := make([]float64, len(query.Indices))
	for position, index := range query.Indices {
		weights[position] = float64(query.Values[position])
		retriever.Terms.Terms = append(retriever.Terms.Terms, text.WeightedTerm{Term: text.Term(index), Weight: weights[position]})
		if retriever.UsesStatistics {
			weights[position] *= m.computeIDF(func(r *modelRecord) bool { _, isFound := findElement(r, index); return isFound })
		}
	}
	return retriever, func(r *modelRecord) (_ float64, hasTerm bool) {
		sum := 0.0
		for position, index := range query.Indices {
			value, isFound := findElement(r, index)
			sum, hasTerm = sum+weights[position]*value, hasTerm || isFound
		}
		return float64(float32(1 - sum)), hasTerm
	}
}

func (m *recordModel) createRetriever() (retriever plan.Retriever, computeScore modelScorer) {
	const maxExactWriteCount = 1000
	switch choice := m.random.IntN(3); {
	case choice == 0 && m.writeCount < maxExactWriteCount:
		query := m.createVector()
		retriever.Vector = wire.CastToBytes(query)
		computeScore = func(r *modelRecord) (float64, bool) {
			return float64(vector.ComputeDistance(collection.SpaceL2, query, r.vector)), true
		}
	case choice == 1:
		retriever, computeScore = m.createSparseRetriever()
	default:
		retriever, computeScore = m.createTextRetriever()
	}
	retriever.Limit, retriever.ReturnsRank = selectElement(m.random, []int{0, 1, 10, 10, 200, 200}), m.random.IntN(3) == 0
	retriever.Default = selectElement(m.random, []*float64{nil, new(0.0), new(7.0)})
	return retriever, computeScore
}

// createSearchFilter may combine a result of createFilter with a condition on IDs.
func (m *recordModel) createSearchFilter() (*filter.Filter, func(*modelRecord) bool) {
	where, isMatch := m.createFilter()
	ids := m.sampleIDs(40, len(m.records))
	var values []record.Value
	for _, id := range ids {
		values = append(values, encodeModelValue(id))
	}
	switch choice := m.random.IntN(4); {
	case choice == 0:
		return filter.NewAnd(where, filter.Negate(filter.NewIDEquals(values...))), func(r *modelRecord) bool { return isMatch(r) && !slices.Contains(ids, r.id) }
	case choice == 1 && where != nil:
		return filter.NewOr(where, filter.NewIDEquals(values...)), func(r *modelRecord) bool { return isMatch(r) || slices.Contains(ids, r.id) }
	default:
		return where, isMatch
	}
}

type scoredRecord struct {
	*modelRecord
	score float64
}

func rankRecords(records []*modelRecord, computeScore modelScorer) (ranked []scoredRecord) {
	for _, r := range records {
		if score, isSelected := computeScore(r); isSelected {
			ranked = append(ranked, scoredRecord{r, score})
		}
	}
	slices.SortFunc(ranked, func(left, right scoredRecord) int {
		return cmp.Or(cmp.Compare(left.score, right.score), left.insertionIndex-right.insertionIndex)
	})
	return ranked
}

// createSearch returns a search for the sum of the metadata value "level" and of random retrievers, and its expected result.
func (m *recordModel) createSearch() (plan.Search, []scoredRecord) {
	where, isMatch := m.createSearchFilter()
	records := m.findRecords(isMatch)
	search := plan.Search{
		Filter: filter.AppendFilter(nil, where), SkipCount: m.random.IntN(2), Limit: 50, Include: IncludeDocument,
		Expression: []plan.Instruction{{Operator: plan.OperatorMetadata, MetadataKey: []byte("level")}},
	}
	values := make([]map[*modelRecord]float64, 1+m.random.IntN(2))
	for index := range values {
		retriever, computeScore := m.createRetriever()
		search.Retrievers = append(search.Retrievers, retriever)
		search.Expression = append(search.Expression, plan.Instruction{Operator: plan.OperatorRetriever}, plan.Instruction{Operator: plan.OperatorAdd})
		ranked := rankRecords(records, computeScore)
		values[index] = map[*modelRecord]float64{}
		for rank, r := range ranked[:min(retriever.Limit, len(ranked))] {
			if values[index][r.modelRecord] = r.score; retriever.ReturnsRank {
				values[index][r.modelRecord] = float64(rank)
			}
		}
	}
	expected := rankRecords(records, func(r *modelRecord) (sum float64, isCandidate bool) {
		level, _ := r.metadata["level"].(int64)
		sum = float64(level)
		for index, retriever := range search.Retrievers {
			value, isSelected := values[index][r]
			if !isSelected && retriever.Default == nil {
				return 0, false
			} else if !isSelected {
				value = *retriever.Default
			}
			sum, isCandidate = sum+value, isCandidate || isSelected
		}
		return sum, isCandidate
	})
	if m.random.IntN(2) == 0 {
		search.Grouping = &plan.Grouping{GroupKeys: []string{selectElement(m.random, modelKeys)}, SortKeys: []string{"mixed"}, IsDescending: true, Limit: 3}
		expected = groupRecords(search.Grouping, expected)
	}
	return search, expected[min(search.SkipCount, len(expected)):min(search.SkipCount+search.Limit, len(expected))]
}

// groupRecords supports one group key and one descending sort key.
func groupRecords(grouping *plan.Grouping, ranked []scoredRecord) (kept []scoredRecord) {
	for index, r := range ranked {
		earlierCount := 0
		for otherIndex, other := range ranked {
			compareKey := func(keys []string) int { return compareModelValues(other.metadata[keys[0]], r.metadata[keys[0]]) }
			if compareKey(grouping.GroupKeys) == 0 && cmp.Or(compareKey(grouping.SortKeys), index-otherIndex) > 0 {
				earlierCount++
			}
		}
		if earlierCount < grouping.Limit {
			kept = append(kept, r)
		}
	}
	return kept
}

func (m *recordModel) checkRankedSearch(node *testNode) {
	search, expected := m.createSearch()
	var result Result
	requireNoError(m.t, node.RunSearches(m.t.Context(), m.reference, []plan.Search{search}, &result))
	if len(result.Lists[0]) != len(expected) {
		m.t.Fatalf("search=%+v returned %d rows, expected %d", search, len(result.Lists[0]), len(expected))
	}
	for index, row := range result.Lists[0] {
		if r := expected[index]; string(row.ID) != r.id || row.Distance != float32(r.score) || string(row.Document) != r.document || row.Metadata != nil {
			m.t.Fatalf("search=%+v: row %d is %+v, expected id=%s, score=%v", search, index, row, r.id, r.score)
		}
	}
}

func TestSearchesMatchModelAcrossCompactionsAndSplits(t *testing.T) {
	runRecordModelTest(t, func(model *recordModel, node *testNode) {
		model.checkRankedSearch(node)
		model.checkRankedSearch(node)
	})
}

// Each batch rewrites every record, and concurrent requests advance the view.
func TestSearchesOfOneRequestReadOneSnapshot(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model := &recordModel{modelCollection: cluster.createCollection("tenant", 4), records: map[string]*modelRecord{}}
		searches := slices.Repeat([]plan.Search{{Limit: NoLimit, Include: IncludeVector}}, 64)
		var readers sync.WaitGroup
		for range 50 {
			model.writeRecords(record.OperationUpsert, formatIDs(0, 20))
			readers.Go(func() {
				var result Result
				err := cluster.nodes[0].RunSearches(t.Context(), model.reference, searches, &result)
				if err != nil || slices.ContainsFunc(result.Lists, func(rows []Row) bool { return !slices.Equal(rows[0].Vector, result.Lists[0][0].Vector) }) {
					t.Errorf("error=%v, or the searches of one request returned different vectors", err)
				}
			})
		}
		readers.Wait()
	})
}

// A page in insertion order is located by counts. That would cut a ranked list at an insertion offset.
func TestLongRankedListTakesOneRound(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 1, func() {})
		cluster.waitUntilMoved(model)
		countRounds := func() (roundCount float64) {
			for _, node := range cluster.nodes {
				var metric dto.Metric
				requireNoError(t, node.metrics.roundCount.Write(&metric))
				roundCount += metric.GetCounter().GetValue()
			}
			return roundCount
		}
		retriever := plan.Retriever{Terms: &text.Query{SparseKey: "sparse"}, Limit: 2 * maxUnlocatedIDCount}
		search := plan.Search{Filter: createGroupFilter(1), Retrievers: []plan.Retriever{retriever}, Expression: []plan.Instruction{{Operator: plan.OperatorRetriever}}}
		previousCount := countRounds()
		requireNoError(t, cluster.nodes[0].RunSearches(t.Context(), model.reference, []plan.Search{search}, new(Result)))
		if roundCount := countRounds() - previousCount; roundCount != 1 {
			t.Errorf("round_count=%v, expected 1", roundCount)
		}
	})
}
