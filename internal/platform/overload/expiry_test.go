package overload

import (
	"context"
	"errors"
	"testing"
	"time"
)

// On a busy node, a waiter can first run after both its work deadline and its context have expired.
func TestWaitThatOutlastsItsContextEndsAsATimeout(t *testing.T) {
	ctx, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	for range 100 {
		if err := waitForGrant(ctx, nil, getWorkDeadline(ctx)); !errors.Is(err, errTimeout) {
			t.Fatalf("err=%v, expected %v", err, errTimeout)
		}
	}
}
