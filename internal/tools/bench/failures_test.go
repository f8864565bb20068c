package bench

import (
	"maps"
	"testing"
)

func TestFailuresOfOneCauseAreCountedTogether(t *testing.T) {
	first, second := messageCounts{}, messageCounts{}
	first.addFailure(seriesWrite, nil)
	first.addFailure(seriesWrite, &statusError{429, "shard=7 waited 1.5s"})
	second.addFailure(seriesWrite, &statusError{429, "shard=12 waited 900ms"})
	second.addFailure(seriesQuery, &statusError{503, "no quorum"})
	expected := messageCounts{"write, 429: shard=N waited N": 2, "query, 503: no quorum": 1}
	if merged := first.mergeCounts(second); !maps.Equal(merged, expected) {
		t.Errorf("counts=%v, expected %v", merged, expected)
	}
}
