package multiraft

import (
	"testing"
	"time"
)

func TestProbeSuspendsExtensionOnlyWhileThroughputRises(t *testing.T) {
	const durationMilliseconds = 10_000
	for name, test := range map[string]struct {
		countArrivals func(millisecond int, isExtended bool) int64
		// These bound the share of the time without extension.
		minShare, maxShare float64
	}{
		"open loop": {func(int, bool) int64 { return 6 }, 0.005, 0.01},
		"closed loop": {func(_ int, isExtended bool) int64 {
			return map[bool]int64{true: 3, false: 6}[isExtended]
		}, 0.85, 0.9},
		"open loop whose rate triples at a probe": {func(millisecond int, _ bool) int64 {
			return map[bool]int64{true: 3, false: 9}[millisecond < 4000]
		}, 0.005, 0.11},
		"open loop with a backlog of 20 ms at each probe": {func(millisecond int, _ bool) int64 {
			return map[bool]int64{true: 6 * 21, false: 6}[millisecond%1000 == 1]
		}, 0.005, 0.04},
	} {
		var probe extensionProbe
		suspendedCount := 0
		for millisecond := range durationMilliseconds {
			isExtended := probe.allowsExtension(time.UnixMilli(int64(millisecond)))
			if probe.arrivalCount.Add(test.countArrivals(millisecond, isExtended)); !isExtended {
				suspendedCount++
			}
		}
		if share := float64(suspendedCount) / durationMilliseconds; share < test.minShare || share > test.maxShare {
			t.Errorf("%s: suspended share=%.3f, expected %v to %v", name, share, test.minShare, test.maxShare)
		}
	}
}
