package table_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

const rankingDimension = 128

// computeReferenceDistance does not use package vector.
func computeReferenceDistance(space collection.Space, a, b []float32) float64 {
	var ab, aa, bb, squaredDistance float64
	for index := range a {
		x, y := float64(a[index]), float64(b[index])
		ab, aa, bb, squaredDistance = ab+x*y, aa+x*x, bb+y*y, squaredDistance+(x-y)*(x-y)
	}
	return [...]float64{squaredDistance, -ab / max(math.Sqrt(aa*bb), 1e-300), -ab}[space]
}

// findNearestNumbers returns the indexes of the resultCount nearest vectors. The lower index wins a tie.
func findNearestNumbers(space collection.Space, query []float32, vectors [][]float32, resultCount int) []int {
	numbers, distances := make([]int, len(vectors)), make([]float64, len(vectors))
	for number := range vectors {
		numbers[number], distances[number] = number, computeReferenceDistance(space, query, vectors[number])
	}
	sort.SliceStable(numbers, func(left, right int) bool { return distances[numbers[left]] < distances[numbers[right]] })
	return numbers[:resultCount]
}

// checkRankingInAllLayouts inserts vectors, overwrites a third of them in random order with equal values, and
// compares searches of the tail, of a segment with a tail, of two segments and of their merge with exact results.
func checkRankingInAllLayouts(t *testing.T, space collection.Space, vectors, queries [][]float32) {
	const maxResultCount = 25
	var records, overwritten []record.Record
	for number := range vectors {
		records = append(records, record.Record{ID: formatID(number), Vector: vectors[number]})
	}
	for _, number := range rand.New(rand.NewPCG(3, 4)).Perm(len(vectors))[:len(vectors)/3] {
		overwritten = append(overwritten, records[number])
	}
	var expected [][]int
	for _, query := range queries {
		expected = append(expected, findNearestNumbers(space, query, vectors, maxResultCount))
	}
	checkLayout := func(layout string, source *table.Table) {
		for _, resultCount := range []int{1, 7, maxResultCount} {
			lists, err := source.Search(t.Context(), &table.SearchRequest{Vectors: queries, ResultCount: resultCount})
			requireNoError(t, err)
			for queryIndex, rows := range lists {
				var numbers []int
				for row := range rows.IterateRows() {
					numbers = append(numbers, int(row.InsertionOffset))
				}
				if expected := expected[queryIndex][:resultCount]; !slices.Equal(numbers, expected) {
					t.Fatalf("layout=%q query_index=%d: rows=%v, expected %v", layout, queryIndex, numbers, expected)
				}
			}
		}
	}
	inserts := appendBatch(nil, record.OperationAdd, nil, records...)
	overwrites := appendBatch(nil, record.OperationUpsert, nil, overwritten...)
	stored := newStoredCollection()
	stored.config.Space = space
	source := table.New(stored.config)
	requireNoError(t, source.ApplyBatches(t.Context(), 0, slices.Concat(inserts, overwrites)))
	checkLayout("tail", source)
	stored.flushIndexed(t, inserts)
	source = stored.loadTable(t)
	requireNoError(t, source.ApplyBatches(t.Context(), source.GetOffset(), overwrites))
	checkLayout("segment and tail", source)
	stored.flushIndexed(t, overwrites)
	checkLayout("two segments", stored.loadTable(t))
	stored.compactSegments(t, 0, 2, nil)
	checkLayout("merged segment", stored.loadTable(t))
}

// runRankingTests covers each space and each scan method. makeQueries receives the stored vectors.
func runRankingTests(
	t *testing.T, drawVector func(*rand.Rand) []float32, makeQueries func(*rand.Rand, [][]float32) [][]float32,
) {
	for _, space := range []collection.Space{collection.SpaceL2, collection.SpaceCosine, collection.SpaceInnerProduct} {
		for _, rowCount := range []int{30, 1000, 5000, 17_000} {
			if isRaceEnabled() && rowCount > 1000 && space != collection.SpaceL2 {
				continue // The race detector makes these cases take minutes of CPU time.
			}
			t.Run(fmt.Sprintf("space=%d/rows=%d", space, rowCount), func(t *testing.T) {
				t.Parallel()
				random, vectors := rand.New(rand.NewPCG(1, 2)), make([][]float32, rowCount)
				for number := range vectors {
					vectors[number] = drawVector(random)
				}
				checkRankingInAllLayouts(t, space, vectors, makeQueries(random, vectors))
			})
		}
	}
}

func TestSearchRanksRowsThatFloat32CannotDistinguish(t *testing.T) {
	drawVector := func(random *rand.Rand) []float32 {
		values := makeVector(random, rankingDimension)
		values[0] = float32(100_000 + 10*random.IntN(3))
		return values
	}
	runRankingTests(t, drawVector, func(random *rand.Rand, _ [][]float32) (queries [][]float32) {
		for _, factor := range []float32{1, 0, -1, 10} {
			query := drawVector(random)
			query[0] *= factor
			queries = append(queries, query)
		}
		return queries
	})
}

func TestEqualDistancesAreInInsertionOrder(t *testing.T) {
	for _, distinctCount := range []uint64{1, 3, 2000} {
		t.Run(fmt.Sprint("distinct=", distinctCount), func(t *testing.T) {
			runRankingTests(t, func(random *rand.Rand) []float32 {
				return makeVector(rand.New(rand.NewPCG(5, random.Uint64N(distinctCount))), rankingDimension)
			}, func(random *rand.Rand, vectors [][]float32) [][]float32 {
				return [][]float32{vectors[9], makeVector(random, rankingDimension), make([]float32, rankingDimension)}
			})
		})
	}
}

// The duplicates exceed the candidates whose bounds a search stores.
func TestDeferredCandidatesAreInInsertionOrder(t *testing.T) {
	vectors := slices.Repeat([][]float32{{1, 2, 3}}, 70_000)
	checkRankingInAllLayouts(t, collection.SpaceL2, vectors, [][]float32{{1, 2, 3}, {3, 2, 1}})
}
