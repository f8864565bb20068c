package bench

import (
	"context"
	"time"
)

// wakeStride is a prime above any number of collections, so its multiples visit each index once.
const wakeStride = 2_654_435_761

// selectWakeIndex is a permutation of [0, collectionCount). Neighbors in rank were loaded together and share a pack, so
// a burst in that order would read a few objects at a time.
func selectWakeIndex(sequence, collectionCount int) int {
	return int(uint64(sequence%collectionCount) * wakeStride % uint64(collectionCount))
}

// runWakeBurst queries small collections that this run has not read, once each. It continues after those of earlier
// runs, which may still be cached.
func (r *runner) runWakeBurst(ctx context.Context) {
	ranked := r.data.Ranked
	count := min(scaleCount(wakeCollectionCount, r.options.Scale*r.options.WakeFactor)/r.options.CopyCount, len(ranked))
	random, endSequence := r.createRandom(4), r.data.WakeCount+len(ranked)
	ctx, cancel := context.WithTimeout(ctx, wakeDuration)
	defer cancel()
	generateArrivals(ctx, random, float64(count)/wakeDuration.Seconds(), func(scheduledTime time.Time) {
		for r.data.WakeCount < endSequence {
			model := ranked[selectWakeIndex(r.data.WakeCount, len(ranked))]
			r.data.WakeCount++
			if _, isFirstTouch := model.startRead(); isFirstTouch && model.Class == classSmall {
				r.startSearch(random, model, scheduledTime, seriesWakeQuery)
				return
			}
		}
	})
}
