package objectstore

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestPausedAttemptIsRepeatedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		sendWithPause := func(current attempt) error {
			attemptCount++
			time.Sleep(2 * retryBudget)
			return current.ctx.Err()
		}
		if err := runAttempts(t.Context(), getStallTimeout, sendWithPause); attemptCount != 2 || !errors.Is(err, errStalled) {
			t.Errorf("attempt_count=%d error=%v, expected 2 stalled attempts", attemptCount, err)
		}
		attemptCount = 0
		if err := runAttempts(WithoutRetries(t.Context()), getStallTimeout, sendWithPause); attemptCount != 1 {
			t.Errorf("attempt_count=%d error=%v, expected 1 attempt without retries", attemptCount, err)
		}
	})
}
