package objectstore

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// measureTransferRate returns MiB per second.
func measureTransferRate(t *testing.T, pacer *Pacer, mebibyteCount int) float64 {
	startTime, data := time.Now(), make([]byte, 1<<20)
	err := runAttempts(WithPacer(t.Context(), pacer), getStallTimeout, func(current attempt) error {
		for range mebibyteCount {
			if _, err := io.Copy(io.Discard, current.wrapBody(bytes.NewReader(data), len(data))); err != nil {
				return err
			}
		}
		return current.ctx.Err()
	})
	if err != nil {
		t.Fatal(err)
	}
	return float64(mebibyteCount) / time.Since(startTime).Seconds()
}

func TestPacerFollowsTheMeanDemandAndDrainsABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packMebibytes, packInterval, meanRate = 48, 2 * time.Second, 24
		var pacer Pacer
		var rate float64
		for range 50 {
			nextTime := time.Now().Add(packInterval)
			rate = measureTransferRate(t, &pacer, packMebibytes)
			time.Sleep(time.Until(nextTime))
		}
		if rate < 1.2*meanRate || rate > 1.6*meanRate {
			t.Errorf("rate=%.0f MiB/s at mean_rate=%d, expected about 1.5 times that", rate, meanRate)
		}
		time.Sleep(time.Hour)
		if rate := measureTransferRate(t, &pacer, 1500); rate < 55 {
			t.Errorf("rate=%.0f MiB/s for a backlog of 1500 MiB, expected at least 55", rate)
		}
	})
}
