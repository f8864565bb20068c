package segment

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIDFilterHasNoFalseNegativeAndFewFalsePositives(t *testing.T) {
	const probeCount = 20_000
	random := rand.New(rand.NewPCG(1, 1))
	for _, entryCount := range []int{1, 2, 50_000} {
		for _, partitionBits := range []int{0, 6} {
			drawHash := func() uint64 { return ^(random.Uint64() >> partitionBits) }
			hashes := make([]uint64, entryCount)
			for index := range hashes {
				hashes[index] = drawHash()
			}
			filter, positiveCount := newIDFilter(entryCount, slices.Min(hashes), slices.Max(hashes)), 0
			for _, hash := range hashes {
				filter.addHash(hash)
			}
			for range probeCount {
				if filter.mayContainHash(drawHash()) {
					positiveCount++
				}
			}
			hasFalseNegative := slices.ContainsFunc(hashes, func(hash uint64) bool { return !filter.mayContainHash(hash) })
			if hasFalseNegative || positiveCount > probeCount/50 {
				t.Errorf("entry_count=%d partition_bits=%d: has_false_negative=%t, positive_count=%d of %d",
					entryCount, partitionBits, hasFalseNegative, positiveCount, probeCount)
			}
		}
	}
}
