package index

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// A search that shares its passes should take cycleDuration. Running it faster would occupy more cores with
	// fewer queries per pass, and so cost more per query (journal/search-cascade.md).
	cycleDuration = 24 * time.Millisecond
	// A search of less than fullCycleCost rows gets a proportionally shorter cycle, down to minCycleShare.
	fullCycleCost = 2 << 20
	minCycleShare = 1.0 / 8
	// sharingDuration is how long passes count as shared after a scan has joined another.
	sharingDuration = 100 * time.Millisecond
	// maxLag is how far the oldest search may fall behind its schedule before another worker starts.
	maxLag = time.Millisecond
	// yieldInterval bounds how long a worker keeps its core from other goroutines. Each yield wakes an idle thread.
	yieldInterval = 500 * time.Microsecond
)

// SearcherConfig configures a Searcher.
type SearcherConfig struct {
	// WorkerCount bounds the cores that large scans use. The default is GOMAXPROCS less one eighth (at
	// least one): the Go scheduler polls the network promptly only while a core is idle, so small queries
	// would otherwise wait for up to 10 ms.
	WorkerCount int
}

// Searcher runs searches. Small ones run on the calling goroutine; large ones are split into work units
// for a fixed pool of workers. A nil or closed Searcher runs everything on the calling goroutine.
//
// All scans of one part form a pass, which visits the part's units cyclically. A scan joins at the
// current unit and leaves after one cycle, so concurrent queries read the codes from memory once and
// no query waits for a pass to start.
//
// Passes advance on one virtual clock, each at the rate that completes its cycle in the same virtual time,
// so that a short part is shared as much as a long one. While passes are shared, only as many workers run
// as keep that clock up with real time, and at least one. Otherwise all of them run.
type Searcher struct {
	workers sync.WaitGroup

	// mutex guards the fields below. Their size is bounded by the number of concurrent Search calls.
	mutex        sync.Mutex
	hasWork      sync.Cond
	passes       []*pass
	sharedPasses map[*quantizer]*pass
	// searches have units that have not finished, oldest first.
	searches           []*search
	virtualTime        time.Duration
	sharingDeadline    time.Time
	runningWorkerCount int
	isClosed           bool
}

// schedule is the part of a search that the mutex of the Searcher guards.
type schedule struct {
	pendingUnitCount int
	done             chan struct{}
	startTime        time.Time
	startVirtualTime time.Duration
}

// pass is a cyclic scan of one part. Every member has units left to start.
type pass struct {
	// key identifies the part, or is nil if the pass is not shared.
	key      *quantizer
	members  []*codeScan
	nextUnit int
	// The next unit is due at the virtual time dueTime, and each further one unitInterval later.
	dueTime, unitInterval time.Duration
}

// NewSearcher starts the workers. Close stops them.
func NewSearcher(config SearcherConfig) *Searcher {
	if config.WorkerCount <= 0 {
		coreCount := runtime.GOMAXPROCS(0)
		config.WorkerCount = max(1, coreCount-max(1, coreCount/8))
	}
	s := &Searcher{sharedPasses: make(map[*quantizer]*pass)}
	s.hasWork.L = &s.mutex
	for range config.WorkerCount {
		s.workers.Go(s.runWorker)
	}
	return s
}

// Close waits for the submitted scans, and stops the workers.
func (s *Searcher) Close() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.hasWork.Broadcast()
	s.workers.Wait()
}

// submitScans hands the scans of state, of cost rows in all, to the workers. It returns false if the Searcher is closed.
func (s *Searcher) submitScans(state *search, cost int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return false
	}
	state.schedule = schedule{done: make(chan struct{}), startTime: time.Now(), startVirtualTime: s.virtualTime}
	s.searches = append(s.searches, state)
	cycle := time.Duration(float64(cycleDuration) * min(max(float64(cost)/fullCycleCost, minCycleShare), 1))
	for _, scan := range state.scans {
		current := s.sharedPasses[scan.quantizer]
		switch {
		case scan.method != scanAllTiles:
			current = &pass{dueTime: s.virtualTime}
			s.passes = append(s.passes, current)
		case current == nil:
			interval := cycle / time.Duration(scan.getUnitCount())
			current = &pass{key: scan.quantizer, dueTime: s.virtualTime + interval, unitInterval: interval}
			s.passes, s.sharedPasses[current.key] = append(s.passes, current), current
		default:
			s.sharingDeadline = state.startTime.Add(sharingDuration)
		}
		current.members = append(current.members, scan)
		scan.remainingUnitCount = scan.getUnitCount()
		state.pendingUnitCount += scan.remainingUnitCount
	}
	s.wakeWorkerLocked()
	return true
}

// waitForScans returns when no worker references state. On cancellation it withdraws the units that have not started.
func (s *Searcher) waitForScans(ctx context.Context, state *search) error {
	select {
	case <-state.done:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	for _, scan := range state.scans {
		s.finishUnitsLocked(state, scan.remainingUnitCount)
		scan.remainingUnitCount = 0
	}
	for index := len(s.passes) - 1; index >= 0; index-- {
		s.removeFinishedMembersLocked(index)
	}
	s.mutex.Unlock()
	<-state.done
	return ctx.Err()
}

func (s *Searcher) finishUnitsLocked(state *search, unitCount int) {
	state.pendingUnitCount -= unitCount
	if unitCount > 0 && state.pendingUnitCount == 0 {
		index := slices.Index(s.searches, state)
		s.searches = slices.Delete(s.searches, index, index+1)
		close(state.done)
	}
}

// removeFinishedMembersLocked also removes the pass at passIndex if it becomes empty.
func (s *Searcher) removeFinishedMembersLocked(passIndex int) {
	current := s.passes[passIndex]
	current.members = slices.DeleteFunc(current.members, func(scan *codeScan) bool { return scan.remainingUnitCount == 0 })
	if len(current.members) == 0 {
		delete(s.sharedPasses, current.key)
		s.passes = slices.Delete(s.passes, passIndex, passIndex+1)
	}
}

func (s *Searcher) findEarliestPassLocked() (earliestIndex int) {
	for index, current := range s.passes {
		if current.dueTime < s.passes[earliestIndex].dueTime {
			earliestIndex = index
		}
	}
	return earliestIndex
}

// needsWorkerLocked reports whether one more worker should run, if the oldest search may lag by allowedLag.
func (s *Searcher) needsWorkerLocked(allowedLag time.Duration) bool {
	if len(s.passes) == 0 || s.runningWorkerCount == 0 {
		return len(s.passes) > 0
	}
	now, oldest, next := time.Now(), s.searches[0], s.passes[s.findEarliestPassLocked()]
	return next.key == nil || now.After(s.sharingDeadline) || now.Sub(oldest.startTime)-(next.dueTime-oldest.startVirtualTime) > allowedLag
}

func (s *Searcher) wakeWorkerLocked() {
	if s.needsWorkerLocked(maxLag) {
		s.hasWork.Signal()
	}
}

// takeUnitLocked returns the unit that is due first, and appends the scans that need it to scans.
func (s *Searcher) takeUnitLocked(scans []*codeScan) (int, []*codeScan) {
	passIndex := s.findEarliestPassLocked()
	current := s.passes[passIndex]
	s.virtualTime = current.dueTime
	current.dueTime += current.unitInterval
	// Snapshots of a growing Set differ in length. The cycle is as long as the longest member, so each
	// member sees each of its units once before any repeats.
	if !slices.ContainsFunc(current.members, func(scan *codeScan) bool { return current.nextUnit < scan.getUnitCount() }) {
		current.nextUnit = 0
	}
	unit := current.nextUnit
	current.nextUnit++
	for _, scan := range current.members {
		if unit < scan.getUnitCount() {
			scan.remainingUnitCount--
			scans = append(scans, scan)
		}
	}
	s.removeFinishedMembersLocked(passIndex)
	return unit, scans
}

func (s *Searcher) runWorker() {
	scratch := new(scanScratch)
	var scans []*codeScan
	var yieldTime time.Time
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.passes) > 0 || !s.isClosed {
		if !s.needsWorkerLocked(0) && !s.isClosed {
			s.hasWork.Wait()
			continue
		}
		var unit int
		unit, scans = s.takeUnitLocked(scans[:0])
		s.runningWorkerCount++
		s.wakeWorkerLocked()
		s.mutex.Unlock()
		runUnit(scans, unit, scratch)
		s.mutex.Lock()
		searchCount := len(s.searches)
		for _, scan := range scans {
			s.finishUnitsLocked(scan.search, 1)
		}
		clear(scans)
		// Let runnable goroutines, such as small queries and the callers just woken, use this core.
		if now := time.Now(); len(s.searches) < searchCount || now.Sub(yieldTime) >= yieldInterval {
			yieldTime = now
			s.mutex.Unlock()
			runtime.Gosched()
			s.mutex.Lock()
		}
		s.runningWorkerCount--
	}
}
