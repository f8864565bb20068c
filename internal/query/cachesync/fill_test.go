package cachesync

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFullCacheReplacesItsSecondaryCopiesOncePerPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roomShare, offeredCountPerPoll = 1e-4, 100
		var f filler
		replacedShare := 0.0
		for range minReplacementPeriod / pollInterval {
			for range offeredCountPerPoll {
				if f.admitReplacement(roomShare) {
					replacedShare += roomShare
				}
			}
			time.Sleep(pollInterval)
		}
		if replacedShare < 0.95 || replacedShare > 1.05 {
			t.Errorf("replaced_share=%.2f after %s, expected 1", replacedShare, minReplacementPeriod)
		}
	})
}
