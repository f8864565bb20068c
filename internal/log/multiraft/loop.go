package multiraft

import (
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/leadership"
	"github.com/nerola/logvec/internal/log/wal"
)

const (
	// maxInboxBytes bounds the frames that wait for the loop. Later ones are dropped.
	maxInboxBytes = 256 << 20
	// maxPendingWALBytes bounds the records that wait for a sync. Above it, proposals are postponed and
	// appends are dropped.
	maxPendingWALBytes = 64 << 20
	// walStallTicks without a finished sync make the node transfer leadership.
	walStallTicks = 20
	// After loopStallTimeout without a tick, the followers have had the time to elect other leaders.
	loopStallTimeout = 2 * electionTicks * tickInterval
)

// inbox holds the received frames that wait for the loop.
type inbox struct {
	mutex      sync.Mutex
	frames     [][]byte
	frameBytes int
}

func (i *inbox) addFrame(frame []byte) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.frameBytes >= maxInboxBytes {
		return false
	}
	i.frames, i.frameBytes = append(i.frames, frame), i.frameBytes+len(frame)
	return true
}

// takeFrames returns the frames, and reuses buffer for the next ones.
func (i *inbox) takeFrames(buffer [][]byte) (frames [][]byte) {
	clear(buffer)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	frames, i.frames, i.frameBytes = i.frames, buffer[:0], 0
	return frames
}

// deferredMessage may be sent once the WAL has synced sequence.
type deferredMessage struct {
	sequence wal.Sequence
	replica  *Replica
	// message is nil for an acknowledgment.
	message        *raftpb.Message
	acknowledgment acknowledgment
}

func (d *deferredMessage) sendMessage() {
	if d.message != nil {
		d.replica.sendMessage(d.message)
	} else {
		d.replica.sendAcknowledgment(d.acknowledgment)
	}
}

// loopState is the part of a session that only the Raft loop uses.
type loopState struct {
	tickCount int64
	// dirtyReplicas may have work for the current iteration.
	dirtyReplicas, spareReplicas []*Replica
	deferredMessages             []deferredMessage
	// hasAppendedRecords asks for a sync.
	hasAppendedRecords bool
	batcher            batcher
	aligner            aligner
	catchUp            catchUpQueue
	// timer starts an iteration at timerDueTime, unless that is zero.
	timer        *time.Timer
	timerDueTime time.Time

	lastSyncedSequence wal.Sequence
	lastWALProgress    int64 // a tick
	// These are the last ticks without canStoreVote, and without isDiskFull.
	lastVoteRefusalTick, lastFreeSpaceTick int64

	inputFrames [][]byte
	observation leadership.Observation // the buffer of observeGroup
}

func (s *session) runLoop() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	iterate, tick := s.runIteration, s.runTick
	// A ticker drops the ticks of a stall, so a paused follower reads its leader's messages before it campaigns.
	for s.runLocked(tick); ; s.runLocked(iterate) {
		select {
		case <-s.loopSignal:
		case s.latency.tickDueTime = <-ticker.C:
			s.runLocked(tick)
		case <-s.timer.C:
		case <-s.ctx.Done():
			return
		}
	}
}

// runIterationOrSignal runs an iteration on the calling goroutine if the loop is idle, which saves the
// wakeup of another thread for each frame and each sync.
func (s *session) runIterationOrSignal() {
	if !s.loopLock.tryAcquire() {
		s.loopSignal.send()
		return
	}
	defer s.releaseLoopLock()
	s.runIteration()
}

func (s *session) runIteration() {
	if !s.isRunning.Load() || s.ctx.Err() != nil {
		return
	}
	epoch := s.aligner.epoch
	s.inputFrames = s.transport.inbox.takeFrames(s.inputFrames)
	for _, frame := range s.inputFrames {
		s.transport.processFrame(frame)
	}
	if s.ctx.Err() != nil {
		return
	}
	s.sendDeferredMessages()

	s.advanceReplicas()
	s.startRequests()
	s.catchUp.sendAppends()

	if s.aligner.isSyncDue() && s.hasAppendedRecords {
		s.hasAppendedRecords = false
		s.wal.Flush()
	}
	// Deferred answers to read rounds share the frame that follows the sync. A stalled disk delays them for one batch at most.
	if epoch != s.aligner.epoch || !s.batcher.isAligned() || len(s.deferredMessages) == 0 {
		s.transport.queueAnsweredPeers(epoch == s.aligner.epoch)
	}
	s.transport.sendFrames()
	s.scheduleIteration()
	if len(s.dirtyReplicas) > 0 {
		s.loopSignal.send()
	}
}

func (s *session) advanceReplicas() {
	replicas := s.dirtyReplicas
	s.dirtyReplicas = s.spareReplicas
	for _, r := range replicas {
		r.advanceRaft()
	}
	// The callers of all writes wake first. They need little CPU time, and so share one write of their receipts.
	for _, r := range replicas {
		r.completeReads()
	}
	clear(replicas)
	s.spareReplicas = replicas[:0]
}

func (s *session) runTick() {
	if !s.isRunning.Load() {
		return
	}
	s.tickCount++
	s.lastTickTime.Store(new(time.Now()))
	if sequence := s.wal.GetSyncedSequence(); sequence != s.lastSyncedSequence || s.wal.GetPendingBytes() == 0 {
		s.lastSyncedSequence, s.lastWALProgress = sequence, s.tickCount
	}
	if !s.canStoreVote() {
		s.lastVoteRefusalTick = s.tickCount
	}
	if !s.isDiskFull() {
		s.lastFreeSpaceTick = s.tickCount
	}
	s.latency.measureLatencies()
	var cacheBytes int64
	leaderCount := 0
	for _, r := range s.replicas {
		r.tickRaft()
		cacheBytes += r.log.GetCacheBytes()
		if r.leadership.IsLeader {
			leaderCount++
		}
	}
	s.catchUp.updateFollowers()
	s.poller.sendPolls()
	s.poller.reportWaitingReplicas()
	if cacheBytes > s.config.CacheBytes {
		keptShare := float64(s.config.CacheBytes) / float64(cacheBytes)
		for _, r := range s.replicas {
			r.log.ShrinkCache(s.wal, int64(float64(r.log.GetCacheBytes())*keptShare))
		}
	}
	s.host.metrics.replicas.Set(float64(len(s.replicas)))
	s.host.metrics.leaders.Set(float64(leaderCount))
}

// IsLoopStalled reports whether the Raft loop is blocked, as by a read of a stalled disk. It then cannot end a leadership.
func (r *Replica) IsLoopStalled() bool {
	tickTime := r.session.lastTickTime.Load()
	return tickTime != nil && time.Since(*tickTime) > loopStallTimeout
}

func (s *session) isWALStalled() bool { return s.tickCount-s.lastWALProgress > walStallTicks }

func (s *session) canStoreVote() bool { return s.getFaults().CanStoreVote() }

func (s *session) isWALBlocked() bool {
	return s.isDiskFull() || s.wal.GetPendingBytes() > maxPendingWALBytes
}

// sendAfterSync sends m once everything that r has appended to the WAL is durable.
func (r *Replica) sendAfterSync(m *raftpb.Message) { r.deferUntilSync(deferredMessage{message: m}) }

func (r *Replica) deferUntilSync(deferred deferredMessage) {
	s := r.session
	deferred.sequence, deferred.replica = r.walSequence, r
	if r.walSequence <= s.wal.GetSyncedSequence() && r.deferredCount == 0 {
		deferred.sendMessage()
		return
	}
	r.deferredCount++
	s.deferredMessages = append(s.deferredMessages, deferred)
}

func (s *session) sendDeferredMessages() {
	syncedSequence := s.wal.GetSyncedSequence()
	s.deferredMessages = slices.DeleteFunc(s.deferredMessages, func(deferred deferredMessage) bool {
		if deferred.sequence > syncedSequence {
			return false
		}
		if deferred.replica.deferredCount--; deferred.replica.isActive {
			deferred.sendMessage()
		}
		return true
	})
}
