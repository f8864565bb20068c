package clock

import (
	"sync"
	"time"
)

const (
	// SettlingDuration is how long a setting of the wall clock must last before it is trusted.
	SettlingDuration = 10 * time.Minute
	// StepSampleInterval is the longest time between two calls of StepFilter.ReadTime that lets it see every step.
	StepSampleInterval = 10 * time.Second
	// stepTolerance exceeds the time between the readings of the two clocks. Slewing changes both alike.
	stepTolerance = 50 * time.Millisecond
)

// clockSetting is the wall time at which a StepFilter started, according to the readings from firstAge to lastAge.
type clockSetting struct {
	origin            time.Time
	firstAge, lastAge time.Duration
}

func (s *clockSetting) isSettled() bool { return s.lastAge-s.firstAge >= SettlingDuration }

// addReading returns false if the reading belongs to another setting.
func (s *clockSetting) addReading(origin time.Time, age time.Duration) bool {
	isEqual := origin.Sub(s.origin).Abs() <= stepTolerance
	if isEqual {
		s.lastAge = age
	}
	return isEqual
}

// StepFilter is a wall clock that ignores a step in either direction until it has lasted for SettlingDuration.
// It is safe for concurrent use.
type StepFilter struct {
	readWallClock func() time.Time
	startTime     time.Time

	mutex             sync.Mutex // guards the settings
	accepted, pending clockSetting
}

// NewStepFilter returns a filter that accepts the current result of readWallClock.
func NewStepFilter(readWallClock func() time.Time) *StepFilter {
	// Round removes the monotonic reading.
	accepted := clockSetting{origin: readWallClock().Round(0)}
	return &StepFilter{readWallClock: readWallClock, accepted: accepted, startTime: time.Now()}
}

// ReadTime returns the filtered time. isSettled is false while that may come from a brief step at the filter's start.
func (f *StepFilter) ReadTime() (_ time.Time, isSettled bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	wallTime, age := f.readWallClock().Round(0), time.Since(f.startTime)
	switch origin := wallTime.Add(-age); {
	case f.accepted.addReading(origin, age):
		f.pending = clockSetting{}
	case !f.pending.addReading(origin, age):
		f.pending = clockSetting{origin, age, age}
	case f.pending.isSettled():
		f.accepted = f.pending
	}
	return f.accepted.origin.Add(age), f.accepted.isSettled()
}
