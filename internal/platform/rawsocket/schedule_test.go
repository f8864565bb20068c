package rawsocket

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestPollsPrecedeTheBatches(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct{ batchDuration, elapsed, expectedDelay time.Duration }{
		"idle log":              {0, 0, 0},
		"short batch":           {3 * ms, ms, ms},
		"early in a batch":      {8 * ms, 2 * ms, 5 * ms},
		"just before a batch":   {8 * ms, 7 * ms, 8 * ms},
		"next batch is overdue": {9 * ms, 15 * ms, 3 * ms},
		"log has become idle":   {8 * ms, 40 * ms, 0},
	} {
		var schedule PollSchedule
		startTime := time.Now()
		schedule.SetBatch(startTime, test.batchDuration)
		if delay := schedule.finishPoll(startTime.Add(test.elapsed)); delay != test.expectedDelay {
			t.Errorf("%s: delay=%v, expected %v", name, delay, test.expectedDelay)
		}
	}
	if delay := new(PollSchedule).finishPoll(time.Now()); delay != 0 {
		t.Errorf("delay=%v without a log, expected 0", delay)
	}
}

func TestLateBatchMovesItsPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule PollSchedule
		var delays []time.Duration
		schedule.setPoller(nil, func(delay time.Duration) { delays = append(delays, delay) })
		schedule.SetBatch(time.Now(), minSynchronizedDuration-1)
		schedule.SetBatch(time.Now().Add(-2*time.Millisecond), 8*time.Millisecond)
		if expected := []time.Duration{6*time.Millisecond - pollAdvance}; !slices.Equal(delays, expected) {
			t.Errorf("delays=%v, expected %v", delays, expected)
		}
	})
}
