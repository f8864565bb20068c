package multiraft

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// catchUpTimeout bounds the wait of ReadCheckpoint for a replica that is behind.
const catchUpTimeout = 2 * time.Second

// CheckpointReader reads one stored checkpoint of a replica, without any lock.
type CheckpointReader struct {
	replica *Replica
	state   replicaState
	keys    raftstore.KeyIterator
	pin     *filePin
	// entryLock guards the fields below. The spool has the unread entries below pinnedIndex, and the WAL has the others.
	entryLock   semaphore
	spool       entrySpool
	pinnedIndex uint64
}

// ReadCheckpoint stores a checkpoint that has applied minIndex, and keeps it readable until read returns.
// The context of read also ends when the host stops.
func (r *Replica) ReadCheckpoint(ctx context.Context, minIndex statemachine.RaftIndex, read func(context.Context, *CheckpointReader) error) error {
	s := r.session
	if !s.addTask() {
		return errHostClosed
	}
	defer s.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	for deadline := time.Now().Add(catchUpTimeout); r.GetStatus().AppliedIndex < minIndex; {
		if time.Now().After(deadline) || !clock.SleepFor(ctx, tickInterval) {
			return errcode.Errorf(errcode.Unavailable, "replica of group=%d has applied_index=%d, expected at least %d", r.group, r.GetStatus().AppliedIndex, minIndex)
		}
	}
	reader := &CheckpointReader{replica: r, entryLock: make(semaphore, 1)}
	defer reader.ReleaseEntries()
	s.checkpointer.storageLock.acquire()
	var err error
	reader.state, reader.keys, reader.pin, err = r.openCheckpoint(make(signal, 1))
	s.checkpointer.storageLock.release()
	if err != nil {
		return err
	}
	defer reader.keys.Close()
	reader.pinnedIndex = reader.state.RetainedIndex
	var spooling sync.WaitGroup
	spooling.Go(func() { reader.runSpooling(ctx) })
	defer spooling.Wait()
	defer cancel()
	return read(ctx, reader)
}

// openCheckpoint stores a checkpoint and keeps it readable. The caller holds the storageLock, and removes
// the pin, also after an error. spoolDemand may be nil.
func (r *Replica) openCheckpoint(spoolDemand signal) (state replicaState, keys raftstore.KeyIterator, pin *filePin, err error) {
	s := r.session
	if err := s.checkpointer.writeCheckpoint(); err != nil {
		return state, keys, nil, err
	}
	s.runLocked(func() {
		if state = r.checkpoint; r.isActive && state.AppliedIndex >= state.CompleteIndex {
			pin = s.retention.pinFiles(r.log.GetOldestFile(state.RetainedIndex, s.wal.GetSyncedFile()))
			pin.spoolDemand = spoolDemand
		}
	})
	if pin == nil {
		return state, keys, nil, errcode.Errorf(errcode.Unavailable, "replica of group=%d was stopped, or has applied_index=%d below complete_index=%d",
			r.group, state.AppliedIndex, state.CompleteIndex)
	}
	keys, err = s.store.NewKeyIterator(r.instance)
	return state, keys, pin, err
}

// readPinnedEntry reads an entry of an open checkpoint, and advances pin to it.
func (r *Replica) readPinnedEntry(pin *filePin, index uint64) (*raftpb.Entry, error) {
	s := r.session
	if location, _, err := r.log.FindEntry(index); err == nil && location.File > pin.file {
		s.runLocked(func() { pin.file = r.log.GetOldestFile(index, location.File) })
	}
	entry, err := r.log.ReadEntry(s.wal, index)
	switch errcode.GetCode(err) {
	case errcode.Corruption:
		s.fail(err)
	case errcode.Truncated:
		err = errcode.Errorf(errcode.Unavailable, "transfer of group=%d was canceled, because the WAL needed its space: %v", r.group, err)
	default:
	}
	return entry, err
}

// VisitKeys passes the keys in ascending order. It may be called again.
func (c *CheckpointReader) VisitKeys(visit func(key, value []byte) error) error {
	return c.keys.VisitKeys(visit)
}

// VisitEntries passes the retained entries in ascending order. It may be called once, before ReleaseEntries.
// It returns errcode.Unavailable if it is so slow that the WAL needs the space, and the disk has none for a spool.
func (c *CheckpointReader) VisitEntries(visit func(index statemachine.RaftIndex, data []byte) error) error {
	for index := c.state.RetainedIndex; index <= c.state.AppliedIndex; index++ {
		data, err := c.readNextEntry()
		if err == nil {
			err = visit(statemachine.RaftIndex(index), data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *CheckpointReader) readNextEntry() ([]byte, error) {
	c.entryLock.acquire()
	defer c.entryLock.release()
	if len(c.spool.entries) > 0 {
		return c.spool.popEntry()
	}
	entry, err := c.replica.readPinnedEntry(c.pin, c.pinnedIndex)
	if err != nil {
		return nil, err
	}
	c.pinnedIndex++
	return entry.Data, nil
}

// ReleaseEntries lets the WAL delete the retained entries.
func (c *CheckpointReader) ReleaseEntries() {
	c.entryLock.acquire()
	defer c.entryLock.release()
	c.pinnedIndex = c.state.AppliedIndex + 1
	c.spool.closeFile()
	s := c.replica.session
	s.runLocked(func() { delete(s.retention.pins, c.pin) })
}

// storeInitialKeys stages the keys that a replica of a new cluster starts with.
func (s *session) storeInitialKeys(group statemachine.ShardID, instance raftstore.InstanceID) error {
	if s.config.LoadInitialKeys == nil {
		return nil
	}
	batch := s.store.NewBatch()
	batch.SelectInstance(instance)
	if err := s.config.LoadInitialKeys(s.ctx, group, batch); err != nil {
		return err
	}
	return s.store.StageBatch(batch)
}
