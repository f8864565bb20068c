package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// WAL records. Integers are little-endian, and a changed layout takes a new kind.
//
//	entry      = 1:u8 instance:u64 term:u64 index:u64 commitIndex:u64 type:u8 data
//	vote       = 2:u8 instance:u64 term:u64 vote:u64
//	generation = 3:u8 generation:u64
//	copy       = 4:u8, and the fields of an entry
//	relocation = 5:u8, and the fields of the first copy without its data
//	move       = 6:u8, and the fields of an entry
//
// An entry replaces the instance's entries from its index on. The commit index has no record of its own:
// the copy in each entry ensures that a replica with a configuration change has committed the previous one.
// Copies have no effect until a relocation, which turns the last run of them, from its index on, into entries. Only
// commit 4c73e20 writes those two kinds. A move is the new location of one entry, and does not affect the others.
const (
	recordEntry = iota + 1
	recordVote
	recordGeneration
	recordCopy
	recordRelocation
	recordMove

	entryPrefixBytes = 34
)

type walRecord struct {
	kind                                       uint8
	instance                                   instanceID
	term, index, commitIndex, vote, generation uint64
	entryType                                  raftpb.EntryType
}

func (r *walRecord) appendPrefix(destination []byte) []byte {
	destination = append(destination, r.kind)
	if r.kind == recordGeneration {
		return wire.AppendUint64(destination, r.generation)
	}
	destination = wire.AppendUint64(wire.AppendUint64(destination, uint64(r.instance)), r.term)
	if r.kind == recordVote {
		return wire.AppendUint64(destination, r.vote)
	}
	return append(wire.AppendUint64(wire.AppendUint64(destination, r.index), r.commitIndex), byte(r.entryType))
}

func decodeWALRecord(prefix []byte) (walRecord, error) {
	reader := wire.NewReader(prefix)
	record := walRecord{kind: reader.ReadUint8()}
	switch record.kind {
	case recordEntry, recordCopy, recordRelocation, recordMove:
		record.instance, record.term = instanceID(reader.ReadUint64()), reader.ReadUint64()
		record.index, record.commitIndex = reader.ReadUint64(), reader.ReadUint64()
		record.entryType = raftpb.EntryType(reader.ReadUint8())
	case recordVote:
		record.instance, record.term, record.vote = instanceID(reader.ReadUint64()), reader.ReadUint64(), reader.ReadUint64()
	case recordGeneration:
		record.generation = reader.ReadUint64()
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		// The checksum was valid, so a newer version wrote it: this must not discard the state as corrupt.
		return record, errcode.Errorf(errcode.Internal, "decode WAL record: unsupported kind=%d length=%d", record.kind, len(prefix))
	}
	return record, nil
}

func (r *Replica) appendEntryPrefix(destination []byte, kind uint8, entry *raftpb.Entry) []byte {
	record := walRecord{
		kind: kind, instance: r.instance, term: entry.GetTerm(), index: entry.GetIndex(),
		commitIndex: min(r.commitIndex, entry.GetIndex()), entryType: entry.GetType(),
	}
	return record.appendPrefix(destination)
}

// writeEntry appends entry to the WAL, without waiting for it.
func (r *Replica) writeEntry(entry *raftpb.Entry) (location wal.Location) {
	var prefix [entryPrefixBytes]byte
	location, r.walSequence = r.session.wal.Append(r.appendEntryPrefix(prefix[:0], recordEntry, entry), entry.Data)
	r.session.disk.entryBytes.Add(-int64(location.Length))
	r.session.disk.appendedBytes.Add(int64(location.Length))
	return location
}

// writeVote sets the term and the vote, and appends them to the WAL without waiting for it.
func (r *Replica) writeVote(term, vote uint64) {
	r.term, r.vote = term, vote
	record := walRecord{kind: recordVote, instance: r.instance, term: term, vote: vote}
	_, r.walSequence = r.session.wal.Append(record.appendPrefix(nil), nil)
	r.voteSequence, r.voteTick = r.walSequence, r.session.tickCount
	r.session.hasAppendedRecords = true
}
