package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage presents a Replica as raft.Storage.
type raftStorage struct{ *Replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commitIndex)}, s.config.GetConfState(), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if firstIndex, _ := s.FirstIndex(); low < firstIndex {
		return nil, raft.ErrCompacted
	}
	entries := make([]*raftpb.Entry, 0, min(high-low, 64))
	for index, size := low, uint64(0); index < high; index++ {
		// The record prefix is longer than the fields that the library counts.
		if size += uint64(s.log.slots[index-s.log.firstIndex].location.Length); size > maxBytes && index > low {
			break
		}
		entry, err := s.log.readEntry(s.session.wal, index)
		if err != nil {
			panic(storageFailure{err})
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if index > s.log.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	if term := s.log.getTerm(index); term != 0 {
		return term, nil
	}
	return 0, raft.ErrCompacted
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLastIndex(), nil }

// FirstIndex returns the first entry whose predecessor has a known term.
func (s raftStorage) FirstIndex() (uint64, error) {
	if s.log.previousTerm == 0 {
		return s.log.firstIndex + 1, nil
	}
	return s.log.firstIndex, nil
}

// Snapshot returns only metadata: the resulting MsgSnap starts a transfer of this or a later checkpoint.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: s.checkpoint.Config.GetConfState(), Index: new(s.checkpoint.AppliedIndex), Term: new(s.checkpoint.AppliedTerm),
	}}, nil
}
