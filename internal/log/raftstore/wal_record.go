package raftstore

import (
	"go.etcd.io/raft/v3/raftpb"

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
	RecordEntry = iota + 1
	RecordVote
	RecordGeneration
	RecordCopy
	RecordRelocation
	RecordMove

	EntryPrefixBytes = 34
)

// Record is the prefix of a WAL record. Its Kind selects the other fields.
type Record struct {
	Kind                                       uint8
	Instance                                   InstanceID
	Term, Index, CommitIndex, Vote, Generation uint64
	EntryType                                  raftpb.EntryType
}

// AppendPrefix appends the record without the data of an entry.
func (r *Record) AppendPrefix(destination []byte) []byte {
	destination = append(destination, r.Kind)
	if r.Kind == RecordGeneration {
		return wire.AppendUint64(destination, r.Generation)
	}
	destination = wire.AppendUint64(wire.AppendUint64(destination, uint64(r.Instance)), r.Term)
	if r.Kind == RecordVote {
		return wire.AppendUint64(destination, r.Vote)
	}
	return append(wire.AppendUint64(wire.AppendUint64(destination, r.Index), r.CommitIndex), byte(r.EntryType))
}

// DecodeRecord reverses AppendPrefix.
func DecodeRecord(prefix []byte) (Record, error) {
	reader := wire.NewReader(prefix)
	record := Record{Kind: reader.ReadUint8()}
	switch record.Kind {
	case RecordEntry, RecordCopy, RecordRelocation, RecordMove:
		record.Instance, record.Term = InstanceID(reader.ReadUint64()), reader.ReadUint64()
		record.Index, record.CommitIndex = reader.ReadUint64(), reader.ReadUint64()
		record.EntryType = raftpb.EntryType(reader.ReadUint8())
	case RecordVote:
		record.Instance, record.Term, record.Vote = InstanceID(reader.ReadUint64()), reader.ReadUint64(), reader.ReadUint64()
	case RecordGeneration:
		record.Generation = reader.ReadUint64()
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		// The checksum was valid, so a newer version wrote it: this must not discard the state as corrupt.
		return record, errcode.Errorf(errcode.Internal, "decode WAL record: unsupported kind=%d length=%d", record.Kind, len(prefix))
	}
	return record, nil
}
