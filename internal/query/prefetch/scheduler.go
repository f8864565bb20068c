package prefetch

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	// refreshDelay is how long a resident view waits for a query's barrier to fetch a small write, before it
	// sends its own. The log keeps compacted records for much longer.
	refreshDelay    = 5 * time.Second
	pollInterval    = 50 * time.Millisecond
	maxEntryCount   = 1 << 16
	maxRunningCount = 256
	// A write counts as one load per loadUnitBytes, so that a backfill of many collections, which no query
	// follows, is not read back from the log.
	loadUnitBytes = 8 << 10
)

// SchedulerConfig holds the dependencies of a Scheduler.
type SchedulerConfig struct {
	// RefreshView brings the view of hint up to date, and loads it if it is absent.
	RefreshView func(ctx context.Context, hint Hint)
	// GetBarrierTime is view.Cache.GetBarrierTime.
	GetBarrierTime func(key view.Key) (barrierTime time.Time, isResident bool)
	// StartTask is view.Cache.StartTask.
	StartTask func(task func(ctx context.Context)) bool
	// LoadRate is the limit of absent views loaded per second.
	LoadRate int
	// MaxLoadCount is the number of running refreshes from which absent views are ignored, so that a slow object
	// store stops neither the loads of queries nor resident views from following the log.
	MaxLoadCount int
}

// Scheduler decides when a hinted view is refreshed: at once if it is absent, a standby, or behind by
// urgentByteCount; otherwise after refreshDelay, and only if no query has read the log meanwhile.
type Scheduler struct {
	config     SchedulerConfig
	loadRate   *rate.Limiter
	hasEntries chan struct{}

	mutex        sync.Mutex // guards the fields below and every entry
	entries      map[view.Key]*entry
	queue        []*entry // every entry once, by ascending dueTime
	runningCount int
}

type entry struct {
	// hint accumulates the bytes written since the last refresh began.
	hint              Hint
	hintTime, dueTime time.Time
	isRunning         bool
}

// NewScheduler returns a Scheduler. Delayed refreshes need RunScheduler.
func NewScheduler(config SchedulerConfig) *Scheduler {
	return &Scheduler{
		config: config, loadRate: rate.NewLimiter(rate.Limit(config.LoadRate), config.LoadRate),
		hasEntries: make(chan struct{}, 1), entries: map[view.Key]*entry{},
	}
}

// AddHint schedules the refresh of a view that this node owns. It never blocks.
func (s *Scheduler) AddHint(hint Hint) {
	_, isResident := s.config.GetBarrierTime(hint.Key)
	if isResident && hint.Kind == HintLookup {
		return
	}
	now, loadCost := time.Now(), max(1, min(hint.ByteCount/loadUnitBytes, s.config.LoadRate/4))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isResident && (s.runningCount >= min(s.config.MaxLoadCount, maxRunningCount/2) || !s.loadRate.AllowN(now, loadCost)) {
		return
	}
	hinted := s.entries[hint.Key]
	if hinted == nil {
		if len(s.entries) >= maxEntryCount {
			return
		}
		hinted = &entry{hint: Hint{Key: hint.Key.Clone()}}
		s.entries[hinted.hint.Key] = hinted
		s.enqueueLocked(hinted, now)
	}
	if hinted.hint.Kind != HintWrite {
		hinted.hint.Kind = hint.Kind
	}
	if hint.Kind == HintWrite {
		hinted.hintTime = now
		hinted.hint.ByteCount += hint.ByteCount
	}
	if !isResident || hint.Kind == HintStandby || hinted.hint.ByteCount >= urgentByteCount {
		s.startRefreshLocked(hinted)
	}
}

func (s *Scheduler) enqueueLocked(hinted *entry, now time.Time) {
	hinted.dueTime = now.Add(refreshDelay)
	if s.queue = append(s.queue, hinted); len(s.queue) == 1 {
		select {
		case s.hasEntries <- struct{}{}:
		default:
		}
	}
}

// startRefreshLocked refreshes the view, repeatedly while a bulk load keeps it behind.
func (s *Scheduler) startRefreshLocked(hinted *entry) {
	if hinted.isRunning || s.runningCount >= maxRunningCount {
		return
	}
	hinted.isRunning = s.config.StartTask(func(ctx context.Context) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for isBehind := true; isBehind && ctx.Err() == nil; isBehind = hinted.hint.ByteCount >= urgentByteCount {
			hint := hinted.hint
			hinted.hint.ByteCount = 0
			s.mutex.Unlock()
			s.config.RefreshView(ctx, hint)
			s.mutex.Lock()
		}
		hinted.isRunning = false
		s.runningCount--
	})
	if hinted.isRunning {
		s.runningCount++
	}
}

// RunScheduler starts delayed refreshes until ctx is canceled. Without entries it has no timer.
func (s *Scheduler) RunScheduler(ctx context.Context) {
	for {
		delay, hasEntries := s.processDueEntries()
		if hasEntries && !clock.SleepFor(ctx, max(delay, pollInterval)) {
			return
		}
		if !hasEntries {
			select {
			case <-ctx.Done():
				return
			case <-s.hasEntries:
			}
		}
	}
}

// processDueEntries returns the time until the next entry is due.
func (s *Scheduler) processDueEntries() (delay time.Duration, hasEntries bool) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) > 0 {
		hinted := s.queue[0]
		if now.Before(hinted.dueTime) || s.runningCount >= maxRunningCount {
			return hinted.dueTime.Sub(now), true
		}
		s.queue[0], s.queue = nil, s.queue[1:]
		barrierTime, isResident := s.config.GetBarrierTime(hinted.hint.Key)
		// An entry also expires, so that a view whose refreshes fail is not retried for ever.
		isCurrent := barrierTime.After(hinted.hintTime.Add(hintInterval)) || now.Sub(hinted.hintTime) > 3*refreshDelay
		if !hinted.isRunning && (!isResident || isCurrent) {
			delete(s.entries, hinted.hint.Key)
			continue
		}
		if now.Sub(barrierTime) >= refreshDelay {
			s.startRefreshLocked(hinted)
		} else {
			hinted.hint.ByteCount = 0
		}
		s.enqueueLocked(hinted, now)
	}
	return 0, false
}
