// Package wallclock bounds the true time on one log node. It trusts a setting of the wall clock once that has lasted
// for settlingDuration, and until then only as far as the object store's clock confirms it, or without that an NTP server.
// The boot clock carries a setting over a restart of the process. See journal/decisions/expiry.md.
//
// An origin is the Unix time at which the machine's uptime was 0, according to some clock.
package wallclock

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// Machine has the clocks of a machine. The zero value has those of the process.
type Machine struct {
	// BootID identifies the zero of ReadUptime. It is empty if that differs between processes.
	BootID        string
	ReadUptime    func() time.Duration
	ReadWallClock func() time.Time
	// ReadMaxError may be nil. It returns false unless NTP has synchronized the wall clock since its last step.
	ReadMaxError func() (_ time.Duration, isSynchronized bool)
}

// Config configures a Clock. All fields but Machine are required.
type Config struct {
	Machine       Machine
	FS            vfs.FS
	Directory     string
	ReadStoreTime func(context.Context) (objectstore.ServerTime, error)
	Logger        *slog.Logger
}

// Clock is safe for concurrent use.
type Clock struct {
	config              Config
	measurementRequests chan struct{}
	// storeSampled is closed after the first request for the store's time that fails, or that awaitsNextSecond does not follow.
	storeSampled     chan struct{}
	markStoreSampled func()
	// saved is the content of the state file. It belongs to RunSampler.
	saved storedState

	mutex  sync.Mutex // guards the fields below
	filter stepFilter
	// isObserved is set once this process has read the accepted setting. The state file alone could come from a clone
	// of the machine, which has the same boot ID and another uptime.
	isObserved bool
	// isConfirmed and followsReboot are those of storedState.
	isConfirmed, followsReboot bool
	// storeOrigin is zero without a usable reading of the store's clock.
	storeOrigin originRange
}

// NewClock returns a Clock that continues the state file of the same boot. The caller must call RunSampler.
func NewClock(config Config) *Clock {
	if config.Machine.ReadUptime == nil {
		startTime := time.Now()
		config.Machine = Machine{ReadUptime: func() time.Duration { return time.Since(startTime) }, ReadWallClock: time.Now}
	}
	c := &Clock{config: config, measurementRequests: make(chan struct{}, 1), storeSampled: make(chan struct{})}
	c.markStoreSampled = sync.OnceFunc(func() { close(c.storeSampled) })
	origin, uptime := c.readOrigin()
	c.filter.accepted = clockSetting{origin, uptime, uptime}
	c.loadState()
	return c
}

// readOrigin returns the origin of the wall clock. It repeats readings between which the process was paused.
func (c *Clock) readOrigin() (origin, uptime time.Duration) {
	for machine := &c.config.Machine; ; {
		startUptime, wallTime := machine.ReadUptime(), machine.ReadWallClock()
		if uptime = machine.ReadUptime(); uptime-startUptime <= stepTolerance/4 {
			return time.Duration(wallTime.UnixNano()) - uptime, uptime
		}
	}
}

// RunSampler samples the clocks and maintains the state file until ctx ends.
func (c *Clock) RunSampler(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for nextMeasurementTime := time.Now(); ctx.Err() == nil; {
		c.sampleWallClock()
		c.saveState()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-c.measurementRequests:
			if !time.Now().Before(nextMeasurementTime) {
				delay := c.measureStoreClock(ctx)
				nextMeasurementTime = time.Now().Add(delay)
			}
		}
	}
}

// ReadTime returns bounds of the true time. Only this method causes requests to the store, and it waits for the first one.
func (c *Clock) ReadTime(ctx context.Context) statemachine.ClockReading {
	reading, needsStore := c.sampleWallClock()
	if !needsStore {
		return reading
	}
	select {
	case c.measurementRequests <- struct{}{}:
	default:
	}
	select {
	case <-c.storeSampled:
	case <-ctx.Done():
	}
	reading, _ = c.sampleWallClock()
	return reading
}

// readMaxError returns false unless the setting with origin is the synchronized one.
func (c *Clock) readMaxError(origin time.Duration) (maxError time.Duration, isSynchronized bool) {
	if c.config.Machine.ReadMaxError == nil || c.isConfirmed || c.filter.accepted.isSettled() {
		return 0, false
	}
	maxError, isSynchronized = c.config.Machine.ReadMaxError()
	laterOrigin, _ := c.readOrigin() // The synchronization itself may have stepped the clock.
	return maxError, isSynchronized && (laterOrigin-origin).Abs() <= stepTolerance
}

func (c *Clock) sampleWallClock() (_ statemachine.ClockReading, needsStore bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	origin, uptime := c.readOrigin()
	maxError, isSynchronized := c.readMaxError(origin)
	c.isObserved = c.filter.addReading(origin, uptime) || c.isObserved
	bounds, trust := originRange{c.filter.accepted.origin, c.filter.accepted.origin}, statemachine.ClockConfirmed
	if !c.isObserved {
		bounds = bounds.includeRange(originRange{origin, origin})
	}
	switch {
	case c.filter.accepted.isSettled():
		trust = statemachine.ClockSettled
	case c.isConfirmed:
	case c.storeOrigin.lowest == 0 && isSynchronized:
		bounds, needsStore = bounds.includeRange(originRange{origin - maxError, origin + maxError}), true
	case c.storeOrigin == originRange{}:
		trust, needsStore = statemachine.ClockUnconfirmed, true
	default:
		bounds, needsStore = bounds.includeRange(c.storeOrigin), true
	}
	return statemachine.ClockReading{Earliest: bounds.lowest + uptime, Latest: bounds.highest + uptime, Trust: trust}, needsStore
}
