package index

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

var (
	allSpaces  = []collection.Space{collection.SpaceL2, collection.SpaceCosine, collection.SpaceInnerProduct}
	spaceNames = []string{"l2", "cosine", "ip"}
)

// drawFunc fills values with a random vector. progress runs from 0 to 1 over the rows; it is negative for a query.
type drawFunc func(random *rand.Rand, progress float64, values []float32)

func addGaussian(random *rand.Rand, values []float32, expectedNorm float64) {
	deviation := expectedNorm / math.Sqrt(float64(len(values)))
	for index := range values {
		values[index] += float32(deviation * random.NormFloat64())
	}
}

func addScaled(values, addend []float32, factor float64) {
	for index, value := range addend {
		values[index] += float32(factor) * value
	}
}

func scaleToNorm(values []float32, norm float64) {
	factor := norm / vector.ComputeNorm(values)
	for index := range values {
		values[index] = float32(factor * float64(values[index]))
	}
}

func drawUnitVector(random *rand.Rand, _ float64, values []float32) {
	addGaussian(random, values, 1)
	scaleToNorm(values, 1)
}

// newDistribution returns the named distribution of vectors.
func newDistribution(name string, rowCount, dimension int) drawFunc {
	directions := generateVectors(drawUnitVector, 4096, dimension, 99, false)
	getDirection := func(index int) []float32 { return directions[index%4096*dimension:][:dimension] }
	// Topics have Zipf sizes; each is an 8-dimensional subspace plus noise, around a common mean.
	drawTopic := func(random *rand.Rand, values []float32, separation, noise float64) {
		topic := int(math.Pow(500, random.Float64()))
		addScaled(values, getDirection(0), 0.6)
		addScaled(values, getDirection(topic), separation)
		for axis := range 8 {
			addScaled(values, getDirection(500+7*topic+axis), 0.15*random.NormFloat64())
		}
		addGaussian(random, values, noise)
		scaleToNorm(values, 1)
	}
	return map[string]drawFunc{
		"uniform": drawUnitVector,
		"unit_cube": func(random *rand.Rand, _ float64, values []float32) {
			for index := range values {
				values[index] = random.Float32()
			}
		},
		"clustered":        func(random *rand.Rand, _ float64, values []float32) { drawTopic(random, values, 0.6, 0.3) },
		"weakly_clustered": func(random *rand.Rand, _ float64, values []float32) { drawTopic(random, values, 0.25, 0.8) },
		"shifted_queries": func(random *rand.Rand, progress float64, values []float32) {
			if drawTopic(random, values, 0.6, 0.3); progress < 0 {
				addScaled(values, getDirection(4095), 0.5)
				addGaussian(random, values, 0.8)
			}
		},
		"drifting": func(random *rand.Rand, progress float64, values []float32) {
			if progress < 0 {
				progress = random.Float64()
			}
			addScaled(values, getDirection(0), 3*math.Cos(3*progress))
			addScaled(values, getDirection(1), 3*math.Sin(3*progress))
			addGaussian(random, values, 1)
		},
		// Groups of about 50 rows; half of the rows are exact copies and half are near-duplicates.
		"duplicates": func(random *rand.Rand, progress float64, values []float32) {
			if progress < 0 {
				drawUnitVector(random, progress, values)
				return
			}
			drawUnitVector(rand.New(rand.NewPCG(7, random.Uint64N(uint64(rowCount/50+1)))), progress, values)
			addGaussian(random, values, 0.001*float64(random.IntN(2)))
		},
		"unnormalized": func(random *rand.Rand, _ float64, values []float32) {
			addGaussian(random, values, 1)
			addScaled(values, getDirection(0), 0.5)
			scaleToNorm(values, 1000*math.Exp(random.NormFloat64()))
		},
		"subspace": func(random *rand.Rand, _ float64, values []float32) {
			for axis := range 12 {
				addScaled(values, getDirection(axis), random.NormFloat64())
			}
		},
		"sparse": func(random *rand.Rand, _ float64, values []float32) {
			for range 6 {
				values[random.IntN(dimension)] += random.Float32()
			}
		},
	}[name]
}

var distributionNames = []string{
	"uniform", "unit_cube", "clustered", "weakly_clustered", "shifted_queries", "drifting", "duplicates", "unnormalized", "subspace", "sparse",
}

// runInParallel calls function for each index below count, on at most 8 goroutines.
func runInParallel(count int, function func(index int)) {
	var workers sync.WaitGroup
	workerCount := min(runtime.GOMAXPROCS(0), 8)
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < count; index += workerCount {
				function(index)
			}
		})
	}
	workers.Wait()
}

func generateVectors(draw drawFunc, count, dimension int, seed uint64, isQuery bool) []float32 {
	vectors := make([]float32, count*dimension)
	runInParallel((count+255)/256, func(batch int) {
		random := rand.New(rand.NewPCG(seed, uint64(batch)))
		for row := 256 * batch; row < min(count, 256*batch+256); row++ {
			progress := float64(row) / float64(count)
			if isQuery {
				progress = -1
			}
			draw(random, progress, vectors[row*dimension:][:dimension])
		}
	})
	return vectors
}

// dataset holds rows and fresh queries from one distribution.
type dataset struct {
	dimension, rowCount int
	vectors             []float32
	queries             [][]float32
}

func newDataset(distributionName string, rowCount, dimension, queryCount int) *dataset {
	draw := newDistribution(distributionName, rowCount, dimension)
	queries := generateVectors(draw, queryCount, dimension, 2, true)
	return &dataset{dimension, rowCount, generateVectors(draw, rowCount, dimension, 1, false), slices.Collect(slices.Chunk(queries, dimension))}
}

func (d *dataset) getVector(row uint32) []float32 {
	return d.vectors[int(row)*d.dimension:][:d.dimension]
}

func (d *dataset) fetchVectors(_ context.Context, rows []uint32, destination []float32) error {
	for index, row := range rows {
		if index > 0 && row <= rows[index-1] || len(destination) != len(rows)*d.dimension {
			panic("fetch: rows are not ascending, or destination has the wrong length")
		}
		copy(destination[index*d.dimension:], d.getVector(row))
	}
	return nil
}

func (d *dataset) serializeIndex(t testing.TB, space collection.Space) []byte {
	t.Helper()
	var output bytes.Buffer
	sizeBytes, err := Build(t.Context(), BuildInput{Space: space, Dimension: d.dimension, RowCount: d.rowCount, Fetch: d.fetchVectors}, &output)
	if err != nil || sizeBytes != int64(output.Len()) {
		t.Fatalf("Build: size_bytes=%d written=%d error=%v", sizeBytes, output.Len(), err)
	}
	return output.Bytes()
}

func (d *dataset) buildIndexPart(t testing.TB, space collection.Space) Part {
	t.Helper()
	x, err := Open(d.serializeIndex(t, space))
	if err != nil {
		t.Fatal(err)
	}
	return Part{Index: x, Fetch: d.fetchVectors}
}

func (d *dataset) buildSetPart(space collection.Space) Part {
	set := NewSet(space, d.dimension)
	for values := range slices.Chunk(d.vectors, d.dimension) {
		set.Append(values)
	}
	return Part{Set: set, RowCount: d.rowCount}
}

// chooseRows returns each row with probability share, ascending.
func (d *dataset) chooseRows(share float64) []uint32 {
	random, rows := rand.New(rand.NewPCG(3, 3)), []uint32{}
	for row := range uint32(d.rowCount) {
		if random.Float64() < share {
			rows = append(rows, row)
		}
	}
	return rows
}

func convertToBitmap(rows []uint32) []uint64 {
	bitmap := []uint64{}
	for _, row := range rows {
		for int(row/64) >= len(bitmap) {
			bitmap = append(bitmap, 0)
		}
		bitmap[row/64] |= 1 << (row % 64)
	}
	return bitmap
}

// computeAllDistances is the reference for every search: the distance of each row.
func (d *dataset) computeAllDistances(space collection.Space, query []float32) []float32 {
	distances := make([]float32, d.rowCount)
	for row := range distances {
		distances[row] = vector.ComputeDistance(space, query, d.getVector(uint32(row)))
	}
	return distances
}

// checkResults verifies the count, order, distinctness, filter and distances of results, and returns
// their recall. Rows at the distance of the last true neighbour count as correct.
func checkResults(t testing.TB, results []Result, count int, distances []float32, allowedRows []uint32) float64 {
	t.Helper()
	if count = min(count, len(allowedRows)); len(results) != count {
		t.Errorf("result_count=%d, expected %d", len(results), count)
	}
	if len(results) == 0 {
		return 1
	}
	lastDistance, closerCount := results[len(results)-1].Distance, 0
	var closerDistances []float32
	for _, row := range allowedRows {
		if distances[row] <= lastDistance {
			closerDistances = append(closerDistances, distances[row])
		}
	}
	slices.Sort(closerDistances)
	seen := make(map[uint32]bool)
	for index, result := range results {
		_, isAllowed := slices.BinarySearch(allowedRows, result.Row)
		if !isAllowed || seen[result.Row] || result.Distance != distances[result.Row] || index > 0 && result.Distance < results[index-1].Distance {
			t.Errorf("result %d = %+v: allowed=%t repeated=%t exact_distance=%g", index, result, isAllowed, seen[result.Row], distances[result.Row])
			return 0
		}
		seen[result.Row] = true
		if result.Distance <= closerDistances[min(count, len(closerDistances))-1] {
			closerCount++
		}
	}
	return float64(closerCount) / float64(count)
}

func searchParts(t testing.TB, searcher *Searcher, query Query, parts ...Part) []Result {
	t.Helper()
	results, err := searcher.Search(t.Context(), query, parts, nil)
	if err != nil {
		t.Errorf("Search: %v", err)
	}
	return results
}
