package multiraft

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/statemachine"
)

// semaphore is a lock that may be held across I/O.
type semaphore chan struct{}

func (s semaphore) acquire() { s <- struct{}{} }
func (s semaphore) release() { <-s }

func (s semaphore) tryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

// signal wakes one goroutine, and coalesces.
type signal chan struct{}

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// session is a Host's life with one state directory. It ends when ctx is canceled. A cause with
// errcode.Corruption makes the host discard the directory and open a new session; any other is fatal.
//
// Lock order: storageLock, loopLock, then any mutex.
type session struct {
	host   *Host
	config *Config
	logger *slog.Logger
	wal    *wal.Log
	store  *raftstore.CheckpointStore

	ctx       context.Context
	fail      context.CancelCauseFunc
	taskMutex sync.Mutex // orders addTask with the end of ctx
	tasks     sync.WaitGroup

	loopSignal, quarantineSignal, rejectionSignal signal
	snapshotSendSlots, keyScanSlot                semaphore
	// lostIncarnation is the highest incarnation of this node that a previous session found to be lost.
	lostIncarnation incarnation
	incarnation     atomic.Uint64
	// isSuperseded is set while resolveSupersededDisk runs.
	isSuperseded  atomic.Bool
	lastRejection atomic.Pointer[rejection]
	// bootID distinguishes this session from all others of the node.
	bootID       uint64
	isRunning    atomic.Bool // from establishIdentity until the shutdown
	lastTickTime atomic.Pointer[time.Time]

	transport transport
	latency   latencyMonitor
	// finalNoticesSent is set before a rollback ends the session.
	finalNoticesSent atomic.Pointer[chan struct{}]
	// guard is replaced under the loopLock.
	guard atomic.Pointer[rollbackGuard]
	// allowsDeletions is the negation of statemachine.LogStatus.HasRollback as of the last tick.
	allowsDeletions atomic.Bool
	poller          poller
	checkpointer    checkpointer
	snapshots       snapshotReceiver
	retention       walRetention
	disk            diskSpace

	loopLock semaphore // guards the fields below, and the Raft state of every Replica
	loopState

	replicas          map[statemachine.ShardID]*Replica
	destroyedReplicas map[statemachine.ShardID]uint64 // the highest replica ID that this node has destroyed
	// replacedReplicas has the group whose stored replica is being swapped or destroyed, with its stopped Replica or nil.
	replacedReplicas map[statemachine.ShardID]*Replica
}

func newSession(h *Host, lostIncarnation incarnation) *session {
	s := &session{
		host: h, config: &h.config, logger: h.config.Logger,
		loopSignal: make(signal, 1), quarantineSignal: make(signal, 1), rejectionSignal: make(signal, 1),
		loopLock: make(semaphore, 1), snapshotSendSlots: make(semaphore, maxSnapshotSendCount), keyScanSlot: make(semaphore, 1),
		lostIncarnation: lostIncarnation, bootID: generateRandomID(),
		replicas:          map[statemachine.ShardID]*Replica{},
		destroyedReplicas: map[statemachine.ShardID]uint64{},
		replacedReplicas:  map[statemachine.ShardID]*Replica{},
	}
	s.transport = transport{session: s, peers: map[string]*peer{}}
	s.latency = latencyMonitor{session: s, probeEpoch: time.Now()}
	s.poller = poller{
		session: s, learnedConfigs: map[statemachine.ShardID]groupConfig{}, skipRecords: map[statemachine.ShardID]rollback.SkipRecords{},
		uncheckedRestarts: uncheckedRestarts{},
	}
	s.checkpointer = checkpointer{session: s, wakeSignal: make(signal, 1), storageLock: make(semaphore, 1)}
	s.snapshots = snapshotReceiver{session: s, stagedSnapshots: map[raftstore.InstanceID]*stagedSnapshot{}}
	s.retention = walRetention{session: s, pins: map[*filePin]struct{}{}, releaseTimes: map[wal.FileNumber]time.Time{}}
	s.batcher.arrivals.polls = h.config.PollSchedule
	s.batcher.maxDuration, s.timer = h.config.BatchInterval, time.NewTimer(0)
	s.catchUp.session = s
	s.disk.budgetBytes.Store(h.config.WALBytes)
	s.disk.entryBytes.Store(unlimitedBytes)
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	return s
}

func generateRandomID() uint64 {
	var id [8]byte
	_, _ = rand.Read(id[:]) // never fails
	return binary.LittleEndian.Uint64(id[:])
}

// addTask registers work that close waits for, unless the session has ended.
func (s *session) addTask() bool {
	s.taskMutex.Lock()
	defer s.taskMutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.tasks.Add(1)
	return true
}

// startTask runs task on a new goroutine, and ends the session if it returns an error.
func (s *session) startTask(task func() error) {
	if s.addTask() {
		go func() {
			defer s.tasks.Done()
			if err := task(); err != nil {
				s.fail(err)
			}
		}()
	}
}

// storageFailure unwinds the Raft library, which cannot return an error from a read of the log.
type storageFailure struct{ err error }

// releaseLoopLock must be deferred directly, so that it recovers a storageFailure.
func (s *session) releaseLoopLock() {
	if recovered := recover(); recovered != nil {
		failure, ok := recovered.(storageFailure)
		if !ok {
			panic(recovered)
		}
		s.fail(failure.err)
	}
	s.loopLock.release()
}

// runLocked runs function between two iterations of the Raft loop, unless the session has ended.
func (s *session) runLocked(function func()) {
	s.loopLock.acquire()
	defer s.releaseLoopLock()
	if s.ctx.Err() == nil {
		function()
	}
}

// run starts the replicas and drives the Raft loop.
func (s *session) run() error {
	if err := s.establishIdentity(); err != nil {
		return err
	}
	s.measureSpace(s.wal.GetFiles()) // A snapshot that a full disk has accepted could not be installed.
	s.runLocked(func() {
		for _, r := range s.replicas {
			r.start()
			if r.restart.lacksKeys {
				s.startTask(func() error { s.fetchMissingKeys(r); return nil })
			}
		}
		s.publishReplicas()
		s.isRunning.Store(true)
		s.startTask(s.guard.Load().runRecorder)
	})
	s.startTask(s.checkpointer.runCheckpoints)
	s.startTask(s.retention.runRetention)
	s.startTask(s.checkpointer.runPurges)
	s.startTask(func() error { return s.runScrubs(s.verifyWAL) })
	s.startTask(func() error { return s.runScrubs(s.verifyCheckpointStore) })
	s.startTask(s.runQuarantineDeletion)
	s.runLoop()
	return nil
}

func (s *session) publishReplicas() {
	var started []*Replica
	for _, r := range s.replicas {
		started = append(started, r)
	}
	s.host.publishReplicas(started)
}

// shutDown stops the Raft loop, stores a last commit record and checkpoint, and closes the session.
func (s *session) shutDown() {
	if s.isRunning.Swap(false) {
		syncContext, cancelSync := context.WithTimeout(s.ctx, finalUploadTimeout)
		defer cancelSync()
		_, _ = s.wal.Sync(syncContext) // The record omits unsynced entries.
		ctx, cancel := context.WithTimeout(s.ctx, finalUploadTimeout)
		defer cancel()
		if err := s.guard.Load().recorder.UpdateRecord(ctx); err != nil {
			s.logger.Warn("final upload of the commit record failed", "error", err)
		}
		timer := time.AfterFunc(finalCheckpointTimeout, func() { s.fail(errHostClosed) })
		s.checkpointer.storageLock.acquire()
		if err := s.checkpointer.writeCheckpoint(); err != nil {
			s.logger.Warn("final checkpoint failed", "error", err)
		}
		s.checkpointer.storageLock.release()
		timer.Stop()
	}
	s.close()
}

func (s *session) close() {
	s.taskMutex.Lock()
	s.fail(errHostClosed)
	s.taskMutex.Unlock()
	s.loopLock.acquire()
	s.isRunning.Store(false)
	s.host.publishReplicas(nil)
	for _, r := range s.replicas {
		r.stop()
	}
	s.loopLock.release()
	s.tasks.Wait()
	// The store goes first, because Pebble repeats a failed compaction without delay until it is closed.
	if s.store != nil {
		s.store.Close()
	}
	if s.wal != nil {
		s.wal.Close()
	}
}
