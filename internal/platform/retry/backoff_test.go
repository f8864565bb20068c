package retry

import (
	"testing"
	"time"
)

func TestDelayDoublesWithoutOverflow(t *testing.T) {
	backoff := Backoff{Initial: 30 * time.Millisecond, Max: time.Second}
	expected := backoff.Initial
	for attemptIndex := range 200 {
		if actual := backoff.GetDelay(attemptIndex); actual != expected {
			t.Fatalf("attempt_index=%d: delay=%s, expected %s", attemptIndex, actual, expected)
		}
		expected = min(2*expected, backoff.Max)
	}
}
