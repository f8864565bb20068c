package table_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/overload"
)

// The damaged block is near the end of 8 MiB, so only a verification that continues without its Meter detects it.
func TestVerificationOfAReadEndsWithItsMeter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMappedCollection(t, 16, 4, 512<<10)
		loaded := c.loadTable(t)
		getAll := func(admitResult func(*overload.Meter, context.CancelFunc) error) error {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var meter overload.Meter
			meter.Start(ctx, overload.NewScheduler(overload.Config{}, nil), "tenant")
			defer meter.Stop()
			_, err := loaded.Get(&meter, &table.GetRequest{
				Limit: table.NoLimit, Include: includeAll, AdmitResult: func(int) error { return admitResult(&meter, cancel) },
			})
			return err
		}
		acceptResult := func(*overload.Meter, context.CancelFunc) error { return nil }
		requireNoError(t, getAll(acceptResult))
		c.invertBlock(t, 7<<20)
		// A charge of 1 s makes the Meter fail before the verification, and one of 0 during it.
		for _, charge := range []time.Duration{time.Second, 0} {
			err := getAll(func(meter *overload.Meter, cancel context.CancelFunc) error {
				cancel()
				return meter.Charge(charge)
			})
			if readCount := c.objects.readCount.Load(); !errors.Is(err, context.Canceled) || readCount > 0 {
				t.Fatalf("charge=%v: error = %v, read_count=%d, expected context.Canceled and 0", charge, err, readCount)
			}
		}
		if err := getAll(acceptResult); err != nil || c.objects.readCount.Load() == 0 {
			t.Errorf("error = %v with a running Meter, expected none, and a fetch of the damaged block", err)
		}
	})
}
