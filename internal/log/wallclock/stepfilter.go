package wallclock

import "time"

const (
	// settlingDuration is how long a setting of the wall clock must last before it needs no other evidence.
	settlingDuration = 10 * time.Minute
	// sampleInterval is the longest time between two calls of stepFilter.addReading.
	sampleInterval = 10 * time.Second
	// stepTolerance exceeds the time between the readings of the two clocks. Slewing changes both alike.
	stepTolerance = 50 * time.Millisecond
)

// clockSetting is an origin that the readings from firstUptime to lastUptime had.
type clockSetting struct{ origin, firstUptime, lastUptime time.Duration }

func (s *clockSetting) isSettled() bool { return s.lastUptime-s.firstUptime >= settlingDuration }

// addReading returns false if the reading belongs to another setting.
func (s *clockSetting) addReading(origin, uptime time.Duration) bool {
	isEqual := (origin - s.origin).Abs() <= stepTolerance
	if isEqual {
		s.lastUptime = max(s.lastUptime, uptime) // A clone of the machine can have an earlier uptime.
	}
	return isEqual
}

// stepFilter ignores a step of the wall clock in either direction until it has lasted for settlingDuration.
type stepFilter struct {
	accepted, pending clockSetting
	// deviation spans the latest readings on one side of accepted, and has the nearest of their origins. That part of
	// the steps has lasted, also if further steps replace pending before it settles. It is zero if there are none.
	deviation clockSetting
}

// addReading reports whether the reading belongs to the accepted setting.
func (f *stepFilter) addReading(origin, uptime time.Duration) bool {
	if f.accepted.addReading(origin, uptime) {
		f.pending, f.deviation = clockSetting{}, clockSetting{}
		return true
	}
	if !f.pending.addReading(origin, uptime) {
		f.pending = clockSetting{origin, uptime, uptime}
	}
	offset, nearestOffset := origin-f.accepted.origin, f.deviation.origin-f.accepted.origin
	if f.deviation == (clockSetting{}) || (offset > 0) != (nearestOffset > 0) {
		f.deviation = clockSetting{origin, uptime, uptime}
	} else if f.deviation.lastUptime = uptime; offset.Abs() < nearestOffset.Abs() {
		f.deviation.origin = origin
	}
	switch {
	case f.pending.isSettled():
		f.accepted, f.deviation = f.pending, clockSetting{}
		return true
	case f.deviation.isSettled():
		f.accepted, f.deviation = f.deviation, clockSetting{}
	}
	return false
}
