package wallclock

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	// The store reports whole seconds, so a measurement polls it until its second changes.
	storePollInterval = 25 * time.Millisecond
	maxPollDuration   = 1200 * time.Millisecond
	// storeTimeout bounds one request, and is the delay after a failed one.
	storeTimeout = time.Second
	// confirmationTolerance is the difference within which two clocks count as equal. A shard's clock lags by as much.
	confirmationTolerance = 100 * time.Millisecond
	// maxFirstLag is what the rounding of expiry times and the shard's margins leave of the 2 s within which a record expires.
	maxFirstLag = 500 * time.Millisecond
)

type originRange struct{ lowest, highest time.Duration }

func (r originRange) includeRange(other originRange) originRange {
	return originRange{min(r.lowest, other.lowest), max(r.highest, other.highest)}
}

// measureStoreClock updates c.storeOrigin, and returns the least delay before the next measurement.
func (c *Clock) measureStoreClock(ctx context.Context) time.Duration {
	defer c.markStoreSampled()
	for deadline := time.Now().Add(maxPollDuration); ; {
		isFinished, err := c.sampleStoreClock(ctx)
		if err != nil {
			c.config.Logger.Warn("records may expire late, because the object store's time is unknown", "error", err)
			return storeTimeout
		}
		if !c.awaitsNextSecond() {
			c.markStoreSampled()
		}
		if isFinished || time.Now().After(deadline) || !clock.SleepFor(ctx, storePollInterval) {
			return sampleInterval
		}
	}
}

// awaitsNextSecond reports whether the store's samples allow the wall clock's time, but their lower bound lags it by over
// maxFirstLag. If the wall clock is right, the store's second then ends within 1 s - maxFirstLag. Otherwise a sample by then excludes it.
func (c *Clock) awaitsNextSecond() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	origin := c.filter.accepted.origin
	return origin <= c.storeOrigin.highest && origin-c.storeOrigin.lowest > maxFirstLag
}

// sampleStoreClock narrows c.storeOrigin by one request. isFinished is false if another request can improve it.
func (c *Clock) sampleStoreClock(ctx context.Context) (isFinished bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	startUptime := c.config.Machine.ReadUptime()
	reported, err := c.config.ReadStoreTime(ctx)
	if err != nil {
		return false, err
	}
	unixTime := time.Duration(reported.UnixSeconds) * time.Second
	sample := originRange{unixTime - c.config.Machine.ReadUptime(), unixTime + time.Second - startUptime}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reported.IsLocal && c.followsReboot {
		c.storeOrigin = originRange{0, c.filter.accepted.origin} // It has the same clock, so it gives no lower bound.
		return true, nil
	}
	// A sample that contradicts the earlier ones follows a step of the store's clock, and replaces them.
	common := originRange{max(sample.lowest, c.storeOrigin.lowest), min(sample.highest, c.storeOrigin.highest)}
	if c.storeOrigin = sample; common.lowest < common.highest {
		c.storeOrigin = common
	}
	origin := c.filter.accepted.origin
	c.isConfirmed = max(origin-c.storeOrigin.lowest, c.storeOrigin.highest-origin) <= confirmationTolerance
	return c.isConfirmed || c.storeOrigin.highest-c.storeOrigin.lowest <= confirmationTolerance/2, nil
}
