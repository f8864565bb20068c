package lazy

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaiterEndsWithTheChannelOrTheContext(t *testing.T) {
	const soon, late, never = MinDelay / 10, 10 * MinDelay, time.Hour
	for name, test := range map[string]struct {
		closeDelay, cancelDelay, timeout, expectedWait time.Duration
		expectedErr                                    error
	}{
		"early close":        {soon, never, never, soon, nil},
		"late close":         {late, never, never, late, nil},
		"early deadline":     {never, never, soon, soon, context.DeadlineExceeded},
		"early cancellation": {never, soon, never, MinDelay, context.Canceled},
		"late cancellation":  {never, late, never, late, context.Canceled},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			done, startTime := make(chan struct{}), time.Now()
			defer time.AfterFunc(test.closeDelay, func() { close(done) }).Stop()
			defer time.AfterFunc(test.cancelDelay, cancel).Stop()
			if err := new(Waiter).WaitForClose(ctx, done); !errors.Is(err, test.expectedErr) || time.Since(startTime) != test.expectedWait {
				t.Errorf("%s: error=%v after %v, expected %v after %v", name, err, time.Since(startTime), test.expectedErr, test.expectedWait)
			}
		})
	}
}
