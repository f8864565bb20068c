package rollback

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/statemachine"
)

// syncBatch holds the entries that wait for the same upload.
type syncBatch struct {
	points Points
	// stored is closed once the record in the object store covers points.
	stored chan struct{}
}

// syncQueue collects the callers of WaitUntilRecorded, so that one PUT at a time serves all shards of a node.
type syncQueue struct {
	// wakeSignal starts an upload before UploadInterval has passed.
	wakeSignal chan struct{}

	mutex   sync.Mutex // guards pending
	pending *syncBatch
}

func (q *syncQueue) requestUpload() {
	select {
	case q.wakeSignal <- struct{}{}:
	default:
	}
}

func (q *syncQueue) addEntry(shard statemachine.ShardID, entry raftgroup.Position) (stored <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pending == nil {
		q.pending = &syncBatch{points: Points{}, stored: make(chan struct{})}
		q.requestUpload()
	}
	q.pending.points[shard] = Point{Entry: raftgroup.SelectLaterPosition(q.pending.points[shard].Entry, entry)}
	return q.pending.stored
}

// takeBatch returns nil if no entry waits.
func (q *syncQueue) takeBatch() (batch *syncBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.pending = q.pending, nil
	return batch
}

// WaitUntilRecorded returns true once the node's record in the object store covers entry, which was committed in its
// own term. It returns false if ctx ends first.
func (r *Recorder) WaitUntilRecorded(ctx context.Context, shard statemachine.ShardID, entry raftgroup.Position) bool {
	select {
	case <-r.syncQueue.addEntry(shard, entry):
		return true
	case <-ctx.Done():
		return false
	}
}

// IsRecording reports whether this Recorder has uploaded a record.
func (r *Recorder) IsRecording() bool { return r.isRecording.Load() }

// GetFirstUploadDeadline returns isPending while the object store has answered, and the first upload is expected.
func (r *Recorder) GetFirstUploadDeadline() (_ time.Time, isPending bool) {
	if deadline := r.firstUploadDeadline.Load(); deadline != nil && time.Now().Before(*deadline) {
		return *deadline, true
	}
	return time.Time{}, false
}
