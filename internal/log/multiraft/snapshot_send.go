package multiraft

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A snapshot is a sequence of calls with one chunk each: first all keys of a checkpoint, in ascending
// order, then its retained entries. The next chunk follows the reply, so the receiver's disk sets the pace.
//
//	chunk = header:bytes item*    (header is a snapshotHeader, as CBOR)
//	item  = 1:u8 key:bytes value:bytes | 2:u8 entry    (entry as in a frame)
const (
	itemKey = iota + 1
	itemEntry

	// snapshotChunkBytes take 5 ms at 50 MB/s.
	snapshotChunkBytes = 256 << 10
	// maxSnapshotSendCount bounds the snapshots that a node sends at once.
	maxSnapshotSendCount = 4
	snapshotChunkTimeout = 30 * time.Second
	// snapshotRetryDelay follows a failure, because each attempt costs a checkpoint.
	snapshotRetryDelay = 500 * time.Millisecond
)

type snapshotHeader struct {
	Sender   Node
	Identity nodeIdentity
	Group    statemachine.ShardID
	LeaderID uint64
	// State is what the receiver stores: its ReplicaID, a new Instance and the leader's Term.
	State       replicaState
	ChunkNumber int
	IsLast      bool
	// IsRequested marks the answer to a snapshotRequest. LeaderID is then any replica, and Term that of its checkpoint.
	IsRequested bool `cbor:",omitempty"`
	// SkipRecords lets the records outlast the members that have received them in a poll.
	SkipRecords rollback.SkipRecords `cbor:",omitempty"`
	// UncheckedRestarts does the same for those of the sender.
	UncheckedRestarts []rollback.UncheckedRestart `cbor:",omitempty"`
}

// snapshotSender streams one snapshot.
type snapshotSender struct {
	replica *Replica
	remote  *remoteReplica
	target  string
	header  snapshotHeader
	items   []byte
}

func (r *Replica) newSnapshotSender(remote *remoteReplica) *snapshotSender {
	return &snapshotSender{replica: r, remote: remote, target: remote.peer.getTarget(), header: snapshotHeader{
		Sender: r.session.config.Node, Identity: r.session.getIdentity(), Group: r.group, LeaderID: r.id,
		SkipRecords: r.session.poller.skipRecords[r.group].SelectRestarts(), UncheckedRestarts: r.session.poller.uncheckedRestarts[r.group],
	}}
}

func (r *Replica) startSnapshotSend(id uint64, remote *remoteReplica) {
	remote.isReceivingSnapshot = true
	s := r.session
	sender, term := r.newSnapshotSender(remote), r.term
	s.startTask(func() error {
		result := raft.SnapshotFinish
		if err := sender.sendSnapshot(id, term); err == nil {
			s.host.metrics.snapshotsSent.Inc()
		} else if clock.SleepFor(s.ctx, snapshotRetryDelay) {
			result = raft.SnapshotFailure
			s.logger.Warn("sending a snapshot failed", "group", r.group, "target", sender.target, "error", err)
		}
		s.runLocked(func() {
			remote.isReceivingSnapshot = false
			r.getRawNode().ReportSnapshot(id, result)
		})
		return nil
	})
}

// isSendingSnapshot reports whether a replica is accepting a snapshot from this one.
func (r *Replica) isSendingSnapshot() bool {
	for _, remote := range r.remotes {
		if remote.isReceivingSnapshot && !remote.hasChunkFailed.Load() {
			return true
		}
	}
	return false
}

func (w *snapshotSender) sendSnapshot(id, term uint64) error {
	r, s := w.replica, w.replica.session
	s.snapshotSendSlots.acquire()
	defer s.snapshotSendSlots.release()
	keys, pin, err := w.openCheckpoint(term)
	defer s.runLocked(func() { delete(s.retention.pins, pin) })
	if err != nil {
		return err
	}
	state := &w.header.State
	state.Instance, state.ReplicaID, state.Term, state.Vote = raftstore.InstanceID(generateRandomID()), id, cmp.Or(term, state.Term), 0
	if err := keys.VisitAndClose(func(key, value []byte) error {
		w.items = wire.AppendBytes(wire.AppendBytes(append(w.items, itemKey), key), value)
		return w.sendFullChunk()
	}); err != nil {
		return err
	}
	for index := state.RetainedIndex; index <= state.AppliedIndex; index++ {
		entry, err := r.readPinnedEntry(pin, index)
		if err != nil {
			return err
		}
		w.items = append(appendEntryHeader(append(w.items, itemEntry), entry), entry.Data...)
		if err := w.sendFullChunk(); err != nil {
			return err
		}
	}
	w.header.IsLast = true
	return w.sendChunk()
}

func (w *snapshotSender) checkLeadership(term uint64) error {
	if w.header.IsRequested {
		return nil
	}
	if status := w.replica.GetStatus(); status.Term != term || status.Leader.Name != w.header.Sender.Name {
		return ErrNotLeader
	}
	return nil
}

// openCheckpoint stores a checkpoint, so that its configuration has the receiver, and keeps it readable.
func (w *snapshotSender) openCheckpoint(term uint64) (keys raftstore.KeyIterator, pin *filePin, err error) {
	r, s := w.replica, w.replica.session
	s.checkpointer.storageLock.acquire()
	defer s.checkpointer.storageLock.release()
	if err := w.checkLeadership(term); err != nil {
		return keys, nil, err
	}
	w.header.State, keys, pin, err = r.openCheckpoint(nil)
	return keys, pin, err
}

func (w *snapshotSender) sendFullChunk() error {
	if len(w.items) < snapshotChunkBytes {
		return nil
	}
	return w.sendChunk()
}

func (w *snapshotSender) sendChunk() error {
	if err := w.checkLeadership(w.header.State.Term); err != nil {
		return err
	}
	s := w.replica.session
	err := s.catchUp.sendChunk(w.replica, w.remote, len(w.items), func() error {
		ctx, cancel := context.WithTimeout(s.ctx, snapshotChunkTimeout)
		defer cancel()
		_, err := s.host.snapshotClient.Call(ctx, w.target, methodSnapshot, wire.AppendBytes(nil, wire.Marshal(&w.header)), w.items)
		return err
	})
	w.remote.hasChunkFailed.Store(err != nil)
	w.header.ChunkNumber++
	w.items = w.items[:0]
	return err
}
