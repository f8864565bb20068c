package rawsocket

import (
	"testing"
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
