package index

import (
	"context"
	"runtime"
	"slices"
	"sync"
)

// unitStepCount tiles form a work unit: about 70 us for one query, and 0.4 ms for 16 that share it.
const unitStepCount = 16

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
// no query waits for a pass to start. Workers take one unit from each pass in turn.
type Searcher struct {
	workers sync.WaitGroup

	// mutex guards the fields below. Their size is bounded by the number of concurrent Search calls.
	mutex        sync.Mutex
	hasWork      sync.Cond
	passes       []*pass
	nextPass     int
	sharedPasses map[*quantizer]*pass
	isClosed     bool
}

// pass is a cyclic scan of one part. Every member has units left to start.
type pass struct {
	// key identifies the part, or is nil if the pass is not shared.
	key      *quantizer
	members  []*codeScan
	nextUnit int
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

func (c *codeScan) getUnitCount() int { return (c.getStepCount() + unitStepCount - 1) / unitStepCount }

// submitScans hands the scans of state to the workers. It returns false if the Searcher is closed.
func (s *Searcher) submitScans(state *search) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return false
	}
	state.pendingUnitCount, state.done = 0, make(chan struct{})
	for _, scan := range state.scans {
		var key *quantizer
		if scan.method == scanAllTiles {
			key = scan.quantizer
		}
		current := s.sharedPasses[key]
		if current == nil {
			current = &pass{key: key}
			s.passes = append(s.passes, current)
			if key != nil {
				s.sharedPasses[key] = current
			}
		}
		current.members = append(current.members, scan)
		scan.remainingUnitCount = scan.getUnitCount()
		state.pendingUnitCount += scan.remainingUnitCount
	}
	s.hasWork.Signal()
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
		state.finishUnitsLocked(scan.remainingUnitCount)
		scan.remainingUnitCount = 0
	}
	for index := len(s.passes) - 1; index >= 0; index-- {
		s.removeFinishedMembersLocked(index)
	}
	s.mutex.Unlock()
	<-state.done
	return ctx.Err()
}

func (s *search) finishUnitsLocked(unitCount int) {
	s.pendingUnitCount -= unitCount
	if unitCount > 0 && s.pendingUnitCount == 0 {
		close(s.done)
	}
}

// removeFinishedMembersLocked reports whether the pass at passIndex became empty and was removed.
func (s *Searcher) removeFinishedMembersLocked(passIndex int) bool {
	current := s.passes[passIndex]
	current.members = slices.DeleteFunc(current.members, func(scan *codeScan) bool { return scan.remainingUnitCount == 0 })
	if len(current.members) > 0 {
		return false
	}
	delete(s.sharedPasses, current.key)
	s.passes = slices.Delete(s.passes, passIndex, passIndex+1)
	return true
}

// takeUnitLocked returns the next unit of the next pass, and appends the scans that need it to scans.
func (s *Searcher) takeUnitLocked(scans []*codeScan) (int, []*codeScan) {
	s.nextPass %= len(s.passes)
	current := s.passes[s.nextPass]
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
	if !s.removeFinishedMembersLocked(s.nextPass) {
		s.nextPass++
	}
	return unit, scans
}

func (s *Searcher) runWorker() {
	scratch := new(scanScratch)
	var scans []*codeScan
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.passes) > 0 || !s.isClosed {
		if len(s.passes) == 0 {
			s.hasWork.Wait()
			continue
		}
		var unit int
		unit, scans = s.takeUnitLocked(scans[:0])
		if len(s.passes) > 0 {
			s.hasWork.Signal()
		}
		s.mutex.Unlock()
		for step := unit * unitStepCount; step < (unit+1)*unitStepCount; step++ {
			for _, scan := range scans {
				if step < scan.getStepCount() {
					scan.runStep(step, scratch)
				}
			}
		}
		s.mutex.Lock()
		for _, scan := range scans {
			scan.search.finishUnitsLocked(1)
		}
		clear(scans)
		// Let runnable goroutines, such as small queries and the callers just woken, use this core.
		s.mutex.Unlock()
		runtime.Gosched()
		s.mutex.Lock()
	}
}
