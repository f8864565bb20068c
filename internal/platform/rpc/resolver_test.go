package rpc

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

func TestSlowLookupServesALaterDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration = 5 * time.Second
		startTime := time.Now()
		resolver := &hostResolver{lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			address := "192.0.2.1"
			if time.Since(startTime) > 0 {
				address = "192.0.2.2"
			}
			if !clock.SleepFor(ctx, lookupDuration) {
				return nil, ctx.Err()
			}
			return []string{address}, nil
		}}
		for _, expected := range [][]string{nil, {"192.0.2.1"}, {"192.0.2.2"}} {
			ctx, cancel := context.WithTimeout(t.Context(), DefaultSilenceTimeout)
			addresses, err := resolver.resolveHost(ctx, "log-0")
			cancel()
			if !slices.Equal(addresses, expected) || (err == nil) != (expected != nil) {
				t.Errorf("addresses=%v and error=%v, expected %v", addresses, err, expected)
			}
			time.Sleep(lookupDuration)
		}
	})
}
