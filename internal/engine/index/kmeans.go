package index

import (
	"context"
	"math/rand/v2"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/overload"
)

const kMeansIterationCount = 6

// runKMeans returns centroidCount centroids of the row-major sample, and each sample row's centroid
// before the last update. The sample has at least centroidCount rows.
func runKMeans(ctx context.Context, random *rand.Rand, sample []float32, dimension, centroidCount int) (centroids []float32, assignments []uint32, err error) {
	getRow := func(rows []float32, index int) []float32 { return rows[index*dimension:][:dimension] }
	centroids, assignments = make([]float32, centroidCount*dimension), make([]uint32, len(sample)/dimension)
	for index, row := range random.Perm(len(assignments))[:centroidCount] {
		copy(getRow(centroids, index), getRow(sample, row))
	}
	rowCounts := make([]int, centroidCount)
	for iteration := range kMeansIterationCount {
		matrix := vector.NewCentroidMatrix(centroids, dimension)
		for start := 0; start < len(assignments); start += buildBatchRowCount {
			if err := overload.YieldProcessor(ctx); err != nil {
				return nil, nil, err
			}
			end := min(start+buildBatchRowCount, len(assignments))
			matrix.AssignRows(assignments[start:end], sample[start*dimension:end*dimension])
		}
		clear(centroids)
		clear(rowCounts)
		for row, index := range assignments {
			negatedSum := getRow(centroids, int(index))
			vector.ScaleAndSubtract(negatedSum, negatedSum, 1, getRow(sample, row))
			rowCounts[index]++
		}
		for index, rowCount := range rowCounts {
			centroid := getRow(centroids, index)
			// An empty cluster, or one that a single row captured, restarts at a random row, which
			// tends to split a large cluster.
			if rowCount == 0 || rowCount == 1 && iteration < kMeansIterationCount-2 {
				copy(centroid, getRow(sample, random.IntN(len(assignments))))
				continue
			}
			for component := range centroid {
				centroid[component] /= -float32(rowCount)
			}
		}
	}
	return centroids, assignments, nil
}

// computeSpreads sets each list's spread to half the mean squared distance of its sample rows from its centroid.
func computeSpreads(lists *listCentroids, sample []float32, assignments []uint32) {
	dimension, rowCounts := len(sample)/len(assignments), make([]float32, len(lists.spreads))
	for row, index := range assignments {
		spread := vector.ComputeSquaredDistance(sample[row*dimension:][:dimension], lists.centroids[int(index)*dimension:][:dimension]) / 2
		rowCounts[index]++
		lists.spreads[index] += (spread - lists.spreads[index]) / rowCounts[index]
	}
}
