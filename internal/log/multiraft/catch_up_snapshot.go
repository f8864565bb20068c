package multiraft

import (
	"errors"
	"math"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// A follower gets a snapshot if the log lacks its next entry, or if that costs less than the entries that it has missed. The
// snapshot omits the released entries, whose records are in the object store. It has every other entry up to its index, and the
// follower acknowledges nothing before it has installed it.

const (
	// A retained byte costs 1/flushDiscount of a sent one if it is flushed, because that replaces a later flush.
	flushDiscount = 2
	// keyCostFactor accounts for reading, loading and storing the keys.
	keyCostFactor = 2
	// snapshotCostFactor times getMinSnapshotFlushBytes accounts for the checkpoints of both nodes.
	snapshotCostFactor = 2
)

// snapshotStage is how far a laggingFollower is from getting a snapshot.
type snapshotStage uint8

const (
	// stageEntries lets the follower get entries.
	stageEntries snapshotStage = iota
	stageMeasuringKeys
	// stageQueued waits for snapshotFlushSchedule.nextRequestTime.
	stageQueued
	stageFlushing
)

// snapshotChoice is the state of that decision for one laggingFollower.
type snapshotChoice struct {
	stage snapshotStage
	// keyBytes is valid if hasKeyBytes is set.
	keyBytes    int64
	hasKeyBytes bool
	// hasFlushed is set from the end of stageFlushing until the snapshot starts.
	hasFlushed bool
	// wasSent prevents a second snapshot while the log has the follower's entries, because the receiver may refuse it again.
	wasSent bool
	// In stageFlushing, the Application is asked to release the entries below flushIndex. retainedIndex is its progress.
	flushIndex, retainedIndex uint64
	flushStartTime            time.Time
	// flushTimeout is Config.SnapshotFlushTimeout plus the time that pacing adds to the flush.
	flushTimeout time.Duration
}

func (f *laggingFollower) isAwaitingSnapshot() bool {
	return f.snapshot.stage != stageEntries || f.remote.isReceivingSnapshot
}

// advanceSnapshot selects the next stage of f, or starts its snapshot. It evaluates f at most once per tick and tracker.StateType.
func (q *catchUpQueue) advanceSnapshot(f *laggingFollower, progress tracker.Progress) {
	r, s, choice := f.leader, q.session, &f.snapshot
	if f.evaluatedTick == s.tickCount && f.evaluatedState == progress.State || f.remote.isReceivingSnapshot || choice.stage == stageMeasuringKeys {
		return
	}
	f.evaluatedTick, f.evaluatedState = s.tickCount, progress.State
	isRequired := progress.State == tracker.StateSnapshot
	// Only an accepted probe shows which entries the follower lacks, and that it has not diverged.
	if !s.isRecent(f.remote.lastHeardTick) || !isRequired && (progress.State == tracker.StateProbe || choice.wasSent) {
		choice.stage = stageEntries
		return
	}
	// The commit of a flush needs a quorum.
	mayFlush := s.config.SnapshotFlushTimeout > 0 && !r.areRequestsWaitingFor(f.remote)
	if choice.stage == stageFlushing {
		if mayFlush && q.isFlushInProgress(f) {
			return
		}
		choice.hasFlushed = true
	}
	f.updateMissedBytes(progress)
	retainedBytes := r.sumLogBytes(r.getRetainedIndex(), r.appliedIndex+1)
	mayFlush = mayFlush && !choice.hasFlushed && retainedBytes >= s.config.getMinSnapshotFlushBytes()
	costBytes := snapshotCostFactor*s.config.getMinSnapshotFlushBytes() + keyCostFactor*choice.keyBytes + retainedBytes
	if mayFlush {
		costBytes -= retainedBytes - retainedBytes/flushDiscount
	}
	// A connected follower also misses the latest entries after one lost append, until the next heartbeat. They are no backlog.
	backlogBytes := f.missedBytes - int64(r.sumRecentCommittedBytes())
	switch {
	case !isRequired && backlogBytes <= costBytes:
		choice.stage = stageEntries
	case !isRequired && !choice.hasKeyBytes:
		q.startKeyMeasurement(f)
	case mayFlush:
		q.requestFlush(f, retainedBytes)
	default:
		choice.stage, choice.hasFlushed, choice.wasSent = stageEntries, false, true
		if f.missedBytes != math.MaxInt64 {
			s.host.metrics.skippedEntryBytes.Add(float64(f.missedBytes - retainedBytes))
		}
		r.startSnapshotSend(f.id, f.remote)
	}
}

var errKeyLimitReached = errors.New("the keys cost more than the missed entries")

// startKeyMeasurement sets keyBytes from the stored checkpoint.
func (q *catchUpQueue) startKeyMeasurement(f *laggingFollower) {
	s, limitBytes := q.session, f.missedBytes/keyCostFactor
	f.snapshot.stage = stageMeasuringKeys
	s.startTask(func() error {
		keyBytes, err := f.leader.measureKeyBytes(limitBytes)
		if err != nil {
			keyBytes = math.MaxInt64 / (2 * keyCostFactor) // The follower gets entries, as long as the log has them.
		}
		s.runLocked(func() {
			f.snapshot.stage, f.snapshot.keyBytes, f.snapshot.hasKeyBytes, f.evaluatedTick = stageEntries, keyBytes, true, 0
			s.loopSignal.send()
		})
		return nil
	})
}

func (r *Replica) measureKeyBytes(limitBytes int64) (keyBytes int64, _ error) {
	s := r.session
	s.keyScanSlot.acquire()
	defer s.keyScanSlot.release()
	keys, err := s.store.NewKeyIterator(r.instance)
	if err != nil {
		return 0, err
	}
	slice := s.catchUp.getFlow().NewTimeSlice()
	err = keys.VisitAndClose(func(key, value []byte) error {
		slice.YieldIfDue()
		if keyBytes += int64(len(key) + len(value)); keyBytes > limitBytes {
			return errKeyLimitReached
		}
		return s.ctx.Err()
	})
	return keyBytes, err
}
