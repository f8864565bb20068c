package index

import (
	"math"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

// listCentroids ranks the IVF lists.
type listCentroids struct {
	centroids []float32 // row-major, in the code space
	// spreads holds, for inner product only, half the mean squared norm of a list's rows less that of its
	// centroid. Averaging shortens the centroid of a wide list, whose best rows beat those of a narrow one.
	// Subtracting the spread from the score ranks the lists of unit vectors as l2 does.
	spreads []float32
	// centroidRecords holds the 4-bit codes of each centroid, their scale, and the part of its score that does not depend
	// on the query. They are an eighth of its size, and bound its score closely enough that few centroids are read.
	centroidRecords []byte
	maxCentroidNorm float64
}

// encodeCentroids derives centroidRecords from centroids.
func (l *listCentroids) encodeCentroids(q *quantizer) {
	dimension, recordSize := q.paddedDimension, q.getRecordSize()
	l.centroidRecords = make([]byte, len(l.spreads)*recordSize)
	unusedSigns := make([]byte, q.getBlockSize())
	for listIndex := range l.spreads {
		centroid, record := l.centroids[listIndex*dimension:][:dimension], l.centroidRecords[listIndex*recordSize:][:recordSize]
		norm, scale := vector.ComputeNorm(centroid), float32(0)
		if norm >= minResidualNorm {
			scale = float32(norm*norm) / vector.EncodeResidual(unusedSigns, 0, record[:dimension/2], centroid, centroid, float32(norm)).NibbleResidual
		}
		bias := float32(norm * norm / 2)
		if q.space == collection.SpaceInnerProduct {
			bias = -vector.ComputeDotProduct(q.origin, centroid)
		}
		putFloats(record[dimension/2:], scale, bias)
		l.maxCentroidNorm = max(l.maxCentroidNorm, norm)
	}
}

// centroidBounds computes lower bounds on codeQuery.scoreCentroid for one query. Their margin is that which
// guarantees that a stored vector finds itself.
type centroidBounds struct {
	query                      *codeQuery
	records                    []byte
	scoreOffset, productOffset float64
	// maxSquaredDistance bounds the squared distance of the query from any centroid.
	maxSquaredDistance float64
}

func newCentroidBounds(query *codeQuery, lists *listCentroids) centroidBounds {
	norm := vector.ComputeNorm(query.transformed)
	maxDistance, scoreOffset := norm+lists.maxCentroidNorm, norm*norm/2
	magnitude := maxDistance * maxDistance
	if query.isInnerProduct {
		scoreOffset = -query.originProduct
		magnitude += math.Abs(scoreOffset) + (norm+vector.ComputeNorm(query.uncentered))*lists.maxCentroidNorm
	}
	marginScale := math.Sqrt(vector.EstimateRedundancy(query.transformed, nil))
	return centroidBounds{
		query: query, records: lists.centroidRecords, maxSquaredDistance: maxDistance * maxDistance,
		scoreOffset:   scoreOffset - relativeRoundingError*magnitude - minResidualNorm*norm,
		productOffset: marginScale*queryDeviationCount*(nibbleErrorFactor*norm+query.byteErrorDeviation) - query.nibbleOffset,
	}
}

// boundScores sets scores[i] to the bound for listIndexes[i].
func (b *centroidBounds) boundScores(scores []float32, listIndexes []uint32) {
	recordSize := len(b.query.bytes)/2 + recordFactorBytes
	vector.ComputeNibbleProducts(scores, b.query.bytes, b.records, recordSize, listIndexes)
	for index, listIndex := range listIndexes {
		factors := getRecordFactors(b.records, recordSize, listIndex)
		scores[index] = float32(b.scoreOffset + readFloat(factors[4:]) - readFloat(factors)*(b.query.byteStep*float64(scores[index])+b.productOffset))
	}
}

// rankedList is an IVF list and its score, or a lower bound on that.
type rankedList struct {
	score     float64
	listIndex uint32
	isExact   bool
}

// listQueue yields IVF lists by ascending score, which is that of the centroid less the spread.
type listQueue struct {
	// lists is a min-heap.
	lists       []rankedList
	listIndexes []uint32
	scores      []float32
}

// rankLists fills the queue with all lists.
func (q *listQueue) rankLists(query *codeQuery, lists *listCentroids) {
	listCount, bounds := len(lists.spreads), newCentroidBounds(query, lists)
	for len(q.listIndexes) < listCount {
		q.listIndexes = append(q.listIndexes, uint32(len(q.listIndexes)))
	}
	q.lists, q.scores = resizeSlice(q.lists, listCount), resizeSlice(q.scores, listCount)
	bounds.boundScores(q.scores, q.listIndexes[:listCount])
	for listIndex, spread := range lists.spreads {
		q.lists[listIndex] = rankedList{score: float64(q.scores[listIndex]) - float64(spread), listIndex: uint32(listIndex)}
	}
	for index := listCount/2 - 1; index >= 0; index-- {
		q.siftDown(index, q.lists[index])
	}
}

// siftDown replaces the element at index with list, and restores the order below it.
func (q *listQueue) siftDown(index int, list rankedList) {
	lists := q.lists
	for child := 2*index + 1; child < len(lists); child = 2*index + 1 {
		// The sign of the difference selects the smaller child without a branch.
		child += int(math.Float64bits(lists[min(child+1, len(lists)-1)].score-lists[child].score) >> 63)
		child = min(child, len(lists)-1)
		if lists[child].score >= list.score {
			break
		}
		lists[index], index = lists[child], child
	}
	lists[index] = list
}

// scoreFirstList replaces the smallest bound with the score of its list. The arguments are those of rankLists.
func (q *listQueue) scoreFirstList(query *codeQuery, lists *listCentroids) {
	dimension, listIndex := len(query.transformed), q.lists[0].listIndex
	q.siftDown(0, rankedList{query.scoreCentroid(lists.centroids[int(listIndex)*dimension:][:dimension]) - float64(lists.spreads[listIndex]), listIndex, true})
}

// popNearestList removes the next list of a non-empty queue.
func (q *listQueue) popNearestList(query *codeQuery, lists *listCentroids) (listIndex int) {
	for !q.lists[0].isExact {
		q.scoreFirstList(query, lists)
	}
	nearest := q.lists[0]
	q.siftDown(0, q.lists[len(q.lists)-1])
	q.lists = q.lists[:len(q.lists)-1]
	return int(nearest.listIndex)
}
