package multiraft

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// A rollback to some instant cannot be told from a crash at that instant. So a replica counts toward a quorum
// only while all but the last maxUnwitnessedAge of its acknowledgements are recorded outside its disk, where
// its next start must look. It records them as a witnessRecord in its marker and, while that is late, on the
// other replicas. A start reads the marker and getQuorumSizes' readCount voters, takes the record with the
// highest version, and waits for every witness that this names (verification.go).
//
// A record therefore counts in one of these cases (journal/rollback-witnesses.md):
//
//  1. It is in the marker, or on noticeCount voters. Every start reads it or a later one.
//  2. An earlier record, since which all have named witnesses, satisfies 1, and readCount voters have stored
//     this one who are named by every record since the last one that counted. Every start is led to them.
//
// While too few voters are live for 1, the marker names the live ones in advance, so that 2 survives an outage.
// During an outage the records name them too, so that 2 survives the loss of a voter. Otherwise they name nobody,
// because a start would wait for a named witness even if that has been destroyed.

const (
	// maxUnwitnessedAge bounds, with one tick, the rollback that can go undetected.
	maxUnwitnessedAge = 900 * time.Millisecond
	// witnessStallAge makes a leader hand over its leadership, instead of only postponing writes.
	witnessStallAge = 1500 * time.Millisecond
	// witnessRefusalAge makes it refuse writes. That leaves time for the handover, because clients do not retry a refusal.
	witnessRefusalAge = witnessStallAge + 900*time.Millisecond
	// witnessReleaseTimeout bounds a shutdown without the object store. Meanwhile the peers get the last records.
	witnessReleaseTimeout = time.Second
)

// logPosition is ordered by term, then by index.
type logPosition struct{ Term, Index uint64 }

func (p logPosition) compareTo(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func selectLaterPosition(left, right logPosition) logPosition {
	if left.compareTo(right) < 0 {
		return right
	}
	return left
}

// voteFloor stands in for acknowledgements and votes that a replica may have lost. It votes only for a log that
// reaches logPosition, and only in a term after UsedTerm.
type voteFloor struct {
	logPosition
	UsedTerm uint64
}

func (f voteFloor) raiseTo(other voteFloor) voteFloor {
	return voteFloor{selectLaterPosition(f.logPosition, other.logPosition), max(f.UsedTerm, other.UsedTerm)}
}

// witnessRecord is what a replica stores outside its own disk.
type witnessRecord struct {
	Group     statemachine.ShardID
	ReplicaID uint64
	// Version grows with each change of Witnesses and each start.
	Version uint64
	// Acknowledged is the latest term in which the replica has voted or acknowledged, and its highest index there.
	Acknowledged logPosition
	// Witnesses may hold later records. Without any, a later record counts only by case 1.
	Witnesses []Node
	// VoteFloor covers what the replica may have lost before a start that could not consult all its witnesses.
	// Every later record repeats it.
	VoteFloor voteFloor `cbor:",omitzero"`
}

func (r *witnessRecord) compareTo(other *witnessRecord) int {
	return cmp.Or(cmp.Compare(r.ReplicaID, other.ReplicaID), cmp.Compare(r.Version, other.Version), r.Acknowledged.compareTo(other.Acknowledged))
}

// witnessState belongs to a replica ID, so it outlasts a snapshot. It is guarded by the loopLock.
type witnessState struct {
	record witnessRecord
	// isUnconfirmed keeps a restarted replica out of Raft. Meanwhile record is that of the stored marker.
	isUnconfirmed bool
	// voteFloor is from the other replicas, if they confirmed a start without the marker.
	voteFloor voteFloor

	// unwitnessedTime is at or before the oldest acknowledgement that no record covers, or zero.
	unwitnessedTime      time.Time
	isOverdue, isStalled bool // as of the last tick

	// isNamingWitnesses is set from a record that names witnesses until the marker has a later one that names none.
	isNamingWitnesses bool

	// The fields below describe the records from delegationVersion on, all of which name witnesses. It is 0
	// while the current record names none.
	delegationVersion uint64
	isInMarker        bool
	holderIDs         map[uint64]bool
	// commonWitnesses are named by every record since the last one that counted.
	commonWitnesses []Node
}

func (w *witnessState) getVoteFloor() voteFloor { return w.voteFloor.raiseTo(w.record.VoteFloor) }

func (s *session) getWitnessState(r *Replica) *witnessState {
	w := s.witnessStates[r.group]
	if w == nil || w.record.ReplicaID != r.id {
		w = &witnessState{record: witnessRecord{Group: r.group, ReplicaID: r.id}}
		s.witnessStates[r.group] = w
	}
	return w
}

// getOtherVoters returns the voters except replica id. A learner is treated as a voter, because it may already be one.
func (c groupConfig) getOtherVoters(id uint64) []member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m member) bool { return m.IsLearner || m.ReplicaID == id })
}

// getQuorumSizes returns how many other voters complete a quorum, and how many share an intact disk with every
// such set. A rolled-back replica leaves minorityCount-1 others that may have lost state too.
func getQuorumSizes(otherVoterCount int) (readCount, noticeCount int) {
	readCount = (otherVoterCount + 1) / 2
	minorityCount := max(1, otherVoterCount/2)
	return readCount, min(otherVoterCount, otherVoterCount-readCount+minorityCount)
}

func countMembers(members []member, isCounted func(member) bool) (count int) {
	for _, m := range members {
		if isCounted(m) {
			count++
		}
	}
	return count
}

func containsNode(nodes []Node, name string) bool {
	return slices.ContainsFunc(nodes, func(node Node) bool { return node.Name == name })
}

// recordAcknowledgement notes a message that counts toward a quorum. The WAL has synced what it describes.
func (w *witnessState) recordAcknowledgement(m *raftpb.Message) {
	if (m.GetType() != raftpb.MsgAppResp && m.GetType() != raftpb.MsgVoteResp) || m.GetReject() {
		return
	}
	if position := (logPosition{m.GetTerm(), m.GetIndex()}); position.compareTo(w.record.Acknowledged) > 0 {
		w.record.Acknowledged = position
		if w.unwitnessedTime.IsZero() {
			w.unwitnessedTime = time.Now()
		}
	}
}

// checkWitnessAge runs at each tick.
func (r *Replica) checkWitnessAge() {
	w := r.witness
	var age time.Duration
	if !w.unwitnessedTime.IsZero() && slices.ContainsFunc(r.config.Members, func(m member) bool { return !m.IsLearner && m.ReplicaID != r.id }) {
		age = time.Since(w.unwitnessedTime)
	}
	w.isOverdue = age > maxUnwitnessedAge
	r.lacksWitnesses.Store(age > witnessRefusalAge)
	if isStalled := age > witnessStallAge; isStalled != w.isStalled {
		w.isStalled = isStalled
		r.session.logger.Warn("writes depend on the object store or on more replicas", "group", r.group, "is_stalled", isStalled)
	}
}

// isAdmittedByWitnesses reports whether the replica may step m.
func (r *Replica) isAdmittedByWitnesses(m *receivedMessage) bool {
	w := r.witness
	switch {
	case w.isUnconfirmed:
		return false
	case m.messageType == raftpb.MsgApp:
		return !w.isOverdue && m.term >= w.getVoteFloor().Term
	case m.messageType == raftpb.MsgHeartbeat:
		return m.term >= w.getVoteFloor().Term
	case m.messageType == raftpb.MsgPreVote:
		return r.canVoteFor(logPosition{m.logTerm, m.index})
	case m.messageType == raftpb.MsgVote:
		return r.canVoteFor(logPosition{m.logTerm, m.index}) && m.term > w.getVoteFloor().UsedTerm
	// The next two make the replica vote for itself.
	case m.messageType == raftpb.MsgPreVoteResp:
		return m.isRejected || m.term > w.getVoteFloor().UsedTerm
	case m.messageType == raftpb.MsgTimeoutNow:
		return m.term >= w.getVoteFloor().UsedTerm
	}
	return true
}

// selectWitnesses returns the nodes that the replica's next record names.
func (r *Replica) selectWitnesses(current []Node) []Node {
	s := r.session
	voters := r.config.getOtherVoters(r.id)
	var liveNodes []Node
	for _, m := range voters {
		p := s.getPeer(m.Node)
		// A peer that answered at this node's start has an election timeout to send its first frame.
		isLive := s.isRecent(p.lastHeardTick) || (s.tickCount < electionTicks && !p.isSilentSinceStart)
		// On a full disk it stores no record.
		if isLive && p.Incarnation <= m.Incarnation && p.diskUsage < 1 {
			liveNodes = append(liveNodes, Node{Name: m.Name, Address: p.Address})
		}
	}
	readCount, noticeCount := getQuorumSizes(len(voters))
	switch {
	case s.isShuttingDown:
	case len(liveNodes) >= readCount && (s.isStoreOutage.Load() || len(liveNodes) < noticeCount):
		return liveNodes
	case len(liveNodes) < readCount && s.isMarkerLate.Load():
		return current
	}
	return nil
}

// releaseWitnesses lets the next start proceed with any quorum. The Raft loop has stopped, so no record needs a successor.
func (s *session) releaseWitnesses() {
	for endTime := time.Now().Add(witnessReleaseTimeout); time.Now().Before(endTime); {
		isReleased := true
		s.runLocked(func() {
			s.isShuttingDown = true
			for _, w := range s.witnessStates {
				isReleased = isReleased && (w.isUnconfirmed || !w.isNamingWitnesses)
			}
		})
		if isReleased || !clock.SleepFor(s.ctx, tickInterval) {
			return
		}
	}
}

func (s *session) updateWitnesses(w *witnessState, witnesses []Node) {
	if w.record.Version != 0 && slices.Equal(witnesses, w.record.Witnesses) {
		return
	}
	s.lastRecordVersion++
	w.record.Version, w.record.Witnesses = s.lastRecordVersion, witnesses
	w.isNamingWitnesses = w.isNamingWitnesses || len(witnesses) > 0
	switch {
	case len(witnesses) == 0:
		// Even a failed upload of this record may supersede the earlier ones.
		w.delegationVersion = 0
	case w.delegationVersion == 0:
		w.delegationVersion, w.isInMarker, w.holderIDs, w.commonWitnesses = w.record.Version, false, map[uint64]bool{}, witnesses
	default:
		w.commonWitnesses = slices.DeleteFunc(slices.Clone(w.commonWitnesses), func(node Node) bool { return !containsNode(witnesses, node.Name) })
	}
}

// publication is one record on its way to the marker or the peers. It is guarded by the loopLock.
type publication struct {
	state           *witnessState
	record          witnessRecord
	captureTime     time.Time
	commonWitnesses []Node
	// config is empty for a replica that is unconfirmed, or is being replaced by a snapshot.
	config    groupConfig
	holderIDs map[uint64]bool
}

// capturePublications returns the current record of each replica, ordered by group.
func (s *session) capturePublications() (publications []*publication) {
	now := time.Now()
	for _, group := range slices.Sorted(maps.Keys(s.witnessStates)) {
		w, r := s.witnessStates[group], s.replicas[group]
		p := &publication{state: w, captureTime: now}
		if r == nil && !s.replacedGroups[group] {
			delete(s.witnessStates, group)
			continue
		}
		if r != nil && !w.isUnconfirmed {
			s.updateWitnesses(w, r.selectWitnesses(w.record.Witnesses))
			p.config = r.config
		}
		if p.record, p.commonWitnesses = w.record, w.commonWitnesses; p.record.Version != 0 {
			publications = append(publications, p)
		}
	}
	return publications
}

func (p *publication) isOfCurrentDelegation() bool {
	return p.state.delegationVersion != 0 && p.record.Version >= p.state.delegationVersion
}

// recordMarkerCopy notes that the object store has the record.
func (p *publication) recordMarkerCopy() {
	p.state.isInMarker = p.state.isInMarker || p.isOfCurrentDelegation()
	if p.record.Version == p.state.record.Version && len(p.record.Witnesses) == 0 {
		p.state.isNamingWitnesses = false
	}
	p.markWitnessed()
}

// recordPeerCopy notes that the named node has synced the record to the disk with the given incarnation.
func (p *publication) recordPeerCopy(name string, disk incarnation) {
	index := slices.IndexFunc(p.config.Members, func(m member) bool { return m.Name == name && m.Incarnation == disk })
	if index < 0 {
		return
	}
	if p.holderIDs == nil {
		p.holderIDs = map[uint64]bool{}
	}
	w, id := p.state, p.config.Members[index].ReplicaID
	p.holderIDs[id] = true

	voters := p.config.getOtherVoters(p.record.ReplicaID)
	readCount, noticeCount := getQuorumSizes(len(voters))
	isWitnessed := countMembers(voters, func(m member) bool { return p.holderIDs[m.ReplicaID] }) >= noticeCount
	if p.isOfCurrentDelegation() {
		w.holderIDs[id] = true
		commonCount := countMembers(voters, func(m member) bool { return p.holderIDs[m.ReplicaID] && containsNode(p.commonWitnesses, m.Name) })
		isAnnounced := w.isInMarker || countMembers(voters, func(m member) bool { return w.holderIDs[m.ReplicaID] }) >= noticeCount
		isWitnessed = isWitnessed || (isAnnounced && commonCount >= readCount)
	}
	if isWitnessed {
		p.markWitnessed()
	}
}

func (p *publication) markWitnessed() {
	w := p.state
	if p.record.Version == w.record.Version {
		w.commonWitnesses = w.record.Witnesses
	}
	if p.record.Acknowledged == w.record.Acknowledged {
		w.unwitnessedTime = time.Time{}
	} else if !w.unwitnessedTime.IsZero() && w.unwitnessedTime.Before(p.captureTime) {
		w.unwitnessedTime = p.captureTime
	}
}
