package query

import (
	"math"
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// A prediction derives from the last distanceWindowLength distances, and needs minDistanceCount.
	distanceWindowLength, minDistanceCount = 512, 4
	// From this many distances on, only every predictionInterval-th, and one beyond the limit, renews the prediction.
	predictionInterval = 32
	// An outlier is this many median absolute deviations from the median: 5.4 standard deviations of Gaussian distances.
	outlierDeviationCount = 8
	// A prediction disregards one distant outlier, and one more per distancesPerOutlier distances. Each search like those
	// takes a second round, so more of them would determine the p99.
	distancesPerOutlier = 256
	// maxSearchClassCount classes take 9 MiB.
	maxSearchClassCount = 4096
)

// searchClass is a set of searches whose last results tend to be at similar distances.
type searchClass struct {
	id         collection.ID
	limit      int
	isFiltered bool
}

// distanceHistory predicts a limit on the distance of a search's last result from those of recent searches. A class beyond
// maxSearchClassCount replaces a random one. The zero value is empty. It is safe for concurrent use.
type distanceHistory struct {
	mutex   sync.Mutex // guards windows and their contents
	windows map[searchClass]*distanceWindow
}

type distanceWindow struct {
	// distances is a ring buffer of the last ones of distanceCount.
	distances     []float32
	distanceCount int
	// limit is +Inf if there is no prediction.
	limit float32
}

// predictLimit returns a distance that about one search in 500 exceeds, or false if there is none.
func (h *distanceHistory) predictLimit(class searchClass) (limit float32, isKnown bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if window := h.windows[class]; window != nil && window.limit <= math.MaxFloat32 {
		return window.limit, true
	}
	return 0, false
}

// recordDistance adds the distance of a last result, which is +Inf if the result was short.
func (h *distanceHistory) recordDistance(class searchClass, distance float32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	window := h.openWindowLocked(class)
	if len(window.distances) < distanceWindowLength {
		window.distances = append(window.distances, distance)
	} else {
		window.distances[window.distanceCount%distanceWindowLength] = distance
	}
	window.distanceCount++
	if count := window.distanceCount; count >= minDistanceCount &&
		(count < predictionInterval || count%predictionInterval == 0 || distance >= window.limit && window.limit <= math.MaxFloat32) {
		window.limit = computeDistanceLimit(window.distances)
	}
}

func (h *distanceHistory) openWindowLocked(class searchClass) *distanceWindow {
	if window := h.windows[class]; window != nil {
		return window
	}
	if h.windows == nil {
		h.windows = map[searchClass]*distanceWindow{}
	}
	for replaced := range h.windows {
		if len(h.windows) < maxSearchClassCount {
			break
		}
		delete(h.windows, replaced)
	}
	h.windows[class] = &distanceWindow{limit: float32(math.Inf(1))}
	return h.windows[class]
}

// computeDistanceLimit returns a value above all distances but a few outliers. It also exceeds the prediction bound of a
// Gaussian distribution, because the largest of few distances is too low.
func computeDistanceLimit(distances []float32) float32 {
	sorted := slices.Sorted(slices.Values(distances))
	median, deviations := float64(sorted[len(sorted)/2]), make([]float64, len(sorted))
	if math.IsInf(median, 1) {
		return float32(median)
	}
	for index, distance := range sorted {
		deviations[index] = math.Abs(float64(distance) - median)
	}
	slices.Sort(deviations)
	maxDeviation := outlierDeviationCount * deviations[len(deviations)/2]
	for range 1 + len(sorted)/distancesPerOutlier {
		if float64(sorted[len(sorted)-1]) > median+maxDeviation {
			sorted = sorted[:len(sorted)-1]
		}
	}
	var count, sum, squareSum float64
	for _, distance := range sorted {
		if deviation := float64(distance) - median; math.Abs(deviation) <= maxDeviation {
			count, sum, squareSum = count+1, sum+deviation, squareSum+deviation*deviation
		}
	}
	// The factor approximates the 99.7% quantile of Student's t distribution, times sqrt(1 + 1/count).
	bound := median + sum/count + (2.8+15/(count-1))*math.Sqrt(max(0, squareSum-sum*sum/count)/(count-1))
	return math.Nextafter32(max(sorted[len(sorted)-1], float32(bound)), float32(math.Inf(1)))
}
