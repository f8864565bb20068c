package gateway

import (
	"testing"
	"time"
)

func TestPollIntervalFollowsTheMedianOfABusyNode(t *testing.T) {
	const maxPollInterval = 2 * time.Millisecond
	for _, testCase := range []struct {
		waitingCount             int
		median, expectedInterval time.Duration
	}{
		{minBatchedRequestCount - 1, 4 * time.Millisecond, 0},
		{minBatchedRequestCount, 4 * time.Millisecond, 4 * time.Millisecond / pollsPerRequest},
		{minBatchedRequestCount, time.Second, maxPollInterval},
	} {
		pacer := pollPacer{maxInterval: maxPollInterval}
		for range testCase.waitingCount {
			pacer.beginRequest()
		}
		for range 500 {
			for _, duration := range []time.Duration{time.Minute, testCase.median, testCase.median} {
				pacer.beginRequest()
				pacer.finishRequest(duration)
			}
		}
		if interval := pacer.getInterval(); interval != testCase.expectedInterval {
			t.Errorf("%+v: interval=%v", testCase, interval)
		}
	}
}
