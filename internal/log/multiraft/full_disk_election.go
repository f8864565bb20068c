package multiraft

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"
)

// A new leader serves reads only after it has committed the empty entry of its term. If that needs a follower whose disk
// is full, the leader marks its appends, and the follower stores them in its reserve. These rules only select the appends
// that a follower drops: it acknowledges each one after its sync, as always.

// electionAppendContext is the Context of a marked append.
var electionAppendContext = []byte{1}

func (r *Replica) markElectionAppend(m *raftpb.Message) {
	if !r.leadership.IsLeader && !r.observeGroup(nil).CanElectSuccessor() {
		m.Context = electionAppendContext
	}
}

// admitAppend reports whether the WAL can take the entries of m. On a full disk, the entries that precede a leader's empty
// one get at most half of the WAL's reserve, so that a lagging group leaves space for the elections of the others.
func (s *session) admitAppend(m *raftpb.Message) bool {
	if !s.isWALBlocked() {
		return true
	}
	if !bytes.Equal(m.Context, electionAppendContext) || s.wal.IsFull() || s.wal.GetPendingBytes() > maxPendingWALBytes {
		return false
	}
	entryBytes := int64(sumEntryBytes(m))
	if entryBytes > 0 && s.disk.electionBytes.Load()+entryBytes > s.wal.GetReserveBytes()/2 {
		return false
	}
	s.disk.electionBytes.Add(entryBytes)
	return true
}
