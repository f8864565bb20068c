package index

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// One more worker runs for each workerLag by which the earliest unit is overdue. A worker stops only
	// lagHysteresis below the lag that started it, because waking a thread costs as much as a work unit.
	workerLag, lagHysteresis = 400 * time.Microsecond, time.Millisecond
	// yieldInterval bounds how long a worker keeps its core from other goroutines. Each yield wakes an idle thread.
	yieldInterval = time.Millisecond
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
// Only as many workers run as keep the units on schedule. More would finish sooner, but with fewer queries
// per pass, and so at a higher cost per query (journal/decisions/scan-scheduler.md).
type Searcher struct {
	workers   sync.WaitGroup
	startTime time.Time

	// mutex guards the fields below.
	mutex   sync.Mutex
	hasWork sync.Cond
	queue   passQueue
	// dueTimer wakes a worker for the earliest unit while none runs.
	dueTimer           *time.Timer
	runningWorkerCount int
	isClosed           bool
}

// NewSearcher starts the workers. Close stops them.
func NewSearcher(config SearcherConfig) *Searcher {
	if config.WorkerCount <= 0 {
		coreCount := runtime.GOMAXPROCS(0)
		config.WorkerCount = max(1, coreCount-max(1, coreCount/8))
	}
	s := newSearcherWithoutWorkers()
	for range config.WorkerCount {
		s.workers.Go(s.runWorker)
	}
	return s
}

func newSearcherWithoutWorkers() *Searcher {
	s := &Searcher{startTime: time.Now(), queue: passQueue{sharedPasses: make(map[*quantizer]*pass)}}
	s.hasWork.L = &s.mutex
	s.dueTimer = time.AfterFunc(0, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.wakeWorkerLocked()
	})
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
	s.dueTimer.Stop()
}

// submitScans hands scans of state to the workers. It returns false if the Searcher is nil or closed.
func (s *Searcher) submitScans(state *search, shared, unshared []*codeScan) bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.queue.addSearch(state, shared, unshared, time.Since(s.startTime))
		s.wakeWorkerLocked()
	}
	return !s.isClosed
}

// waitForScans returns when no worker references state. After an error it withdraws the units that have not started.
func (s *Searcher) waitForScans(ctx context.Context, state *search) error {
	err := state.meter.WaitForDelegatedWork(ctx, state.done)
	if err == nil {
		state.meter.AddDelegatedTime(state.workerTime)
		return state.scanErr
	}
	s.mutex.Lock()
	s.queue.withdrawSearch(state)
	s.mutex.Unlock()
	<-state.done
	return err
}

// needsWorkerLocked reports whether one more worker should run, if it may be ahead of the schedule by allowedLead.
func (s *Searcher) needsWorkerLocked(allowedLead time.Duration) bool {
	next := s.queue.getEarliestPass()
	if next == nil {
		return false
	}
	return s.isClosed || s.queue.unsharedPassCount > 0 || s.runningWorkerCount == 0 && s.queue.eagerSearchCount > 0 ||
		time.Since(s.startTime)-next.dueTime+allowedLead >= time.Duration(s.runningWorkerCount)*workerLag
}

func (s *Searcher) wakeWorkerLocked() {
	if s.needsWorkerLocked(0) {
		s.hasWork.Signal()
	} else {
		s.setTimerLocked()
	}
}

func (s *Searcher) setTimerLocked() {
	if next := s.queue.getEarliestPass(); next != nil && s.runningWorkerCount == 0 {
		s.dueTimer.Reset(next.dueTime - time.Since(s.startTime))
	}
}

func (s *Searcher) runWorker() {
	scratch := new(scanScratch)
	var unit workUnit
	var yieldTime time.Time
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.queue.getEarliestPass() != nil || !s.isClosed {
		if !s.needsWorkerLocked(lagHysteresis) {
			s.setTimerLocked()
			s.hasWork.Wait()
			yieldTime = time.Now()
			continue
		}
		s.queue.takeUnit(&unit, time.Since(s.startTime))
		s.runningWorkerCount++
		s.wakeWorkerLocked()
		s.mutex.Unlock()
		startTime := time.Now()
		err := unit.runScans(scratch)
		unit.duration = time.Since(startTime)
		s.mutex.Lock()
		if err != nil {
			scratch = new(scanScratch)
			for _, scan := range unit.scans {
				scan.search.scanErr = err
			}
		}
		// Let runnable goroutines, such as small queries and the callers just woken, use this core.
		if hasFinishedSearch := s.queue.finishUnit(&unit); hasFinishedSearch || time.Since(yieldTime) >= yieldInterval {
			s.mutex.Unlock()
			runtime.Gosched()
			yieldTime = time.Now()
			s.mutex.Lock()
		}
		s.runningWorkerCount--
	}
}
