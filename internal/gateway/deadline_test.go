package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedDeadlineIsNeverLateAndBarelyEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		var deadlines sharedDeadlines
		distinctDeadlines := map[time.Time]bool{}
		for index := range 1000 {
			// Some requests reach the gateway's handler out of order.
			startTime := time.Now().Add(-time.Duration(index%250/249) * time.Second)
			deadline, _ := deadlines.getContext(startTime, timeout).Deadline()
			if advance := startTime.Add(timeout).Sub(deadline); advance < 0 || advance > timeout/deadlineDivisor {
				t.Fatalf("request=%d: the deadline is %v early", index, advance)
			}
			distinctDeadlines[deadline] = true
			time.Sleep(100 * time.Microsecond)
		}
		if len(distinctDeadlines) > 20 {
			t.Errorf("1,000 requests in 100 ms created %d contexts", len(distinctDeadlines))
		}
	})
}
