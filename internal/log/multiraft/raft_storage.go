package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal"
)

// raftStorage presents a Replica as raft.Storage.
type raftStorage struct{ *Replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commitIndex)}, s.config.GetConfState(), nil
}

// Entries withholds applied entries, which the library reads only for a lagging follower, unless the catchUpQueue requests them.
// The library then sends at most an empty append, as it does while the follower's window is full.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if firstIndex, _ := s.FirstIndex(); low < firstIndex {
		return nil, raft.ErrCompacted
	}
	if queue := &s.session.catchUp; low <= s.appliedIndex {
		if maxBytes = min(maxBytes, queue.readLimitBytes); maxBytes == 0 {
			queue.markLeaderChanged(s.Replica)
			return nil, nil
		}
	}
	entries := make([]*raftpb.Entry, s.countAppendEntries(low, high, maxBytes))
	for i := range entries {
		entries[i] = s.readEntry(low + uint64(i))
	}
	return entries, nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if index > s.log.GetLastIndex() {
		return 0, raft.ErrUnavailable
	}
	if term := s.log.GetTerm(index); term != 0 {
		return term, nil
	}
	return 0, raft.ErrCompacted
}

func (s raftStorage) LastIndex() (uint64, error) {
	if s.steady.isReplaying {
		return s.steady.libraryLastIndex, nil
	}
	return s.log.GetLastIndex(), nil
}

// FirstIndex returns the first entry whose predecessor has a known term.
func (s raftStorage) FirstIndex() (uint64, error) {
	if s.log.GetTerm(s.log.GetFirstIndex()-1) == 0 {
		return s.log.GetFirstIndex() + 1, nil
	}
	return s.log.GetFirstIndex(), nil
}

// Snapshot returns only metadata: the resulting MsgSnap starts a transfer of this or a later checkpoint.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: s.checkpoint.Config.GetConfState(), Index: new(s.checkpoint.AppliedIndex), Term: new(s.checkpoint.AppliedTerm),
	}}, nil
}

// readEntry ends the loop's iteration and the session if it fails.
func (r *Replica) readEntry(index uint64) *raftpb.Entry {
	entry, err := r.log.ReadEntry(r.session.wal, index)
	if err != nil {
		panic(storageFailure{err})
	}
	return entry
}

func (r *Replica) appendEntryPrefix(destination []byte, kind uint8, entry *raftpb.Entry) []byte {
	record := raftstore.Record{
		Kind: kind, Instance: r.instance, Term: entry.GetTerm(), Index: entry.GetIndex(),
		CommitIndex: min(r.commitIndex, entry.GetIndex()), EntryType: entry.GetType(),
	}
	return record.AppendPrefix(destination)
}

// writeEntry appends entry to the WAL, without waiting for it.
func (r *Replica) writeEntry(entry *raftpb.Entry) (location wal.Location) {
	var prefix [raftstore.EntryPrefixBytes]byte
	location, r.walSequence = r.session.wal.Append(r.appendEntryPrefix(prefix[:0], raftstore.RecordEntry, entry), entry.Data)
	r.session.disk.entryBytes.Add(-int64(location.Length))
	r.session.disk.appendedBytes.Add(int64(location.Length))
	return location
}

// writeVote sets the term and the vote, and appends them to the WAL without waiting for it.
func (r *Replica) writeVote(term, vote uint64) {
	if r.term != 0 && term >= r.term+rollback.MinRestartTermIncrease {
		r.hasJoinedRestart.Store(true)
	}
	r.term, r.vote = term, vote
	record := raftstore.Record{Kind: raftstore.RecordVote, Instance: r.instance, Term: term, Vote: vote}
	_, r.walSequence = r.session.wal.Append(record.AppendPrefix(nil), nil)
	r.voteSequence, r.voteTick = r.walSequence, r.session.tickCount
	r.session.hasAppendedRecords = true
}
