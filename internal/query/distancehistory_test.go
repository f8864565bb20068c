package query

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestDistanceLimitIsTightAndRarelyExceeded(t *testing.T) {
	const mean, deviation, classCount, searchCount = 1.5, 0.01, 40, 1100
	var history distanceHistory
	random, exceededCount := rand.New(rand.NewPCG(1, 1)), 0
	for classIndex := range classCount {
		class, outlier := searchClass{limit: classIndex}, []float32{2, 0, float32(math.Inf(1))}[classIndex%3]
		for index := range searchCount {
			distance := float32(mean + deviation*random.NormFloat64())
			limit, isKnown := history.predictLimit(class)
			if isKnown != (index >= minDistanceCount) || limit > mean+25*deviation || index >= 64 && limit > mean+5.5*deviation {
				t.Fatalf("class=%d search=%d: limit=%g is_known=%t", classIndex, index, limit, isKnown)
			}
			if isKnown && distance >= limit {
				exceededCount++
			}
			if index%300 == classIndex {
				distance = outlier
			}
			history.recordDistance(class, distance)
		}
	}
	if exceededCount > classCount*searchCount/300 {
		t.Errorf("exceeded_count=%d of %d searches, expected at most one in 300", exceededCount, classCount*searchCount)
	}
}

func TestFrequentOutliersRemoveTheDistanceLimit(t *testing.T) {
	var history distanceHistory
	for index := range 2 * distanceWindowLength {
		if _, isKnown := history.predictLimit(searchClass{}); isKnown && index > 100 {
			t.Fatalf("search=%d has a limit, although every 50th result is short", index)
		}
		history.recordDistance(searchClass{}, []float32{float32(math.Inf(1)), 1}[min(index%50, 1)])
	}
}

func TestDistanceHistoryBoundsItsClasses(t *testing.T) {
	var history distanceHistory
	for limit := range maxSearchClassCount + 10 {
		history.recordDistance(searchClass{limit: limit}, 1)
	}
	if len(history.windows) != maxSearchClassCount {
		t.Errorf("class_count=%d, expected %d", len(history.windows), maxSearchClassCount)
	}
}
