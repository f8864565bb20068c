package multiraft

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// initialIncarnation is fixed, so that the nodes of a new cluster compute equal configurations.
const initialIncarnation incarnation = 1 << 32

func generateSuccessor(i incarnation) incarnation {
	return incarnation(generateRandomID()).RaiseAbove(i)
}

// peerRecord is what this node stores about another node.
type peerRecord struct {
	Address string
	// ConfiguredAddress is the one in Config.InitialGroups at the last start. The node may have announced another since.
	ConfiguredAddress string `cbor:",omitempty"`
	// Incarnation is the highest that this node has seen since the last acceptReturnedDisk.
	Incarnation incarnation
}

// acceptIdentity records identity, or returns false if the peer has had a later disk.
func (p *peer) acceptIdentity(identity nodeIdentity) bool {
	if identity.Incarnation < p.Incarnation {
		return false
	}
	p.Incarnation, p.bootID = identity.Incarnation, identity.BootID
	return true
}

// acceptReturnedDisk lets a group without a leader hear a voter again whose node has run on a later disk meanwhile, as
// after a start without its volume. Only a poll can show that: a frame of the earlier disk may be a delayed one.
// A replica ID belongs to one disk, so the voter has merely restarted, and the restart rule covers it.
func (r *Replica) acceptReturnedDisk(name string, answer replicaSummary) {
	p, m := r.session.transport.peers[name], r.getNewestConfig().FindMember(answer.ReplicaID)
	if m == nil || m.Name != name || m.IsLearner || r.hasLiveLeader() {
		return
	}
	if isHeard := m.Incarnation.IsSameDisk(p.Incarnation) && r.session.isRecent(p.lastHeardTick); m.Incarnation < p.Incarnation && !isHeard {
		r.session.logger.Warn("a voter has returned on an earlier disk; accepting it", "group", r.group, "peer", name)
		p.Incarnation = m.Incarnation
	}
}

func (s *session) getIdentity() nodeIdentity {
	return nodeIdentity{Incarnation: s.getIncarnation(), BootID: s.bootID}
}

// MayHaveLostDisk is true until the replicas have started, and from the loss of a disk or a voter until FinishRejoin, also across restarts.
func (h *Host) MayHaveLostDisk() bool {
	return !h.session.Load().isRunning.Load() || h.isRejoining.Load()
}

// detectLostVoter treats the disk as lost if a committed configuration has a voter on this node that the disk lacks. A
// group without a leader reports its voters to nobody, but it polls them.
func (s *session) detectLostVoter(group statemachine.ShardID, config groupConfig) {
	highestID := s.destroyedReplicas[group]
	if r := cmp.Or(s.replicas[group], s.replacedReplicas[group]); r != nil {
		highestID = r.id
	}
	isLost := func(m member) bool { return m.Name == s.config.Node.Name && !m.IsLearner && m.ReplicaID > highestID }
	if slices.ContainsFunc(config.Members, isLost) && !s.host.isRejoining.Swap(true) {
		s.checkpointer.wakeSignal.send()
	}
}

// FinishRejoin records that the session with bootID has seen all replicas of its lost disk replaced.
func (h *Host) FinishRejoin(bootID uint64) {
	if s := h.session.Load(); s.bootID == bootID && s.isRunning.Load() && h.isRejoining.Swap(false) {
		s.checkpointer.wakeSignal.send()
	}
}

// GetBootID returns a number that changes when the host discards its state.
func (h *Host) GetBootID() uint64 { return h.session.Load().bootID }

// supersededDiskError reports that this node has had a later disk than its current one. It has errcode.Corruption.
type supersededDiskError struct {
	cause       error
	incarnation incarnation
}

func (e *supersededDiskError) Error() string { return e.cause.Error() }
func (e *supersededDiskError) Unwrap() error { return e.cause }

func newSupersededDiskError(source string, seen incarnation) error {
	return &supersededDiskError{incarnation: seen, cause: errcode.Errorf(errcode.Corruption,
		"disk is superseded: %s has seen the later incarnation=%#x of this node", source, uint64(seen))}
}

// rejection tells the process with BootID that Sender has seen a later disk of its node.
type rejection struct {
	Sender string `cbor:"Witness"`
	BootID uint64
	Seen   peerRecord
}

func (t *transport) sendRejection(name, address string, seen incarnation, bootID uint64) {
	body := wire.Marshal(rejection{Sender: t.session.config.Node.Name, BootID: bootID, Seen: peerRecord{Incarnation: seen}})
	_ = t.session.host.client.Send(rpc.FormatTarget(name, address), methodReject, body) // repeated for each frame
}

func (s *session) handleRejection(body []byte) {
	var message rejection
	// A delayed frame of an earlier process is rejected too, which says nothing about this one.
	if wire.Unmarshal(body, &message) != nil || message.BootID != s.bootID {
		return
	}
	s.lastRejection.Store(&message)
	s.rejectionSignal.send()
	if !s.isSuperseded.Swap(true) {
		s.startTask(s.resolveSupersededDisk)
	}
}

// waitForNextRejection ignores earlier rejections, whose senders may have accepted the disk since (acceptReturnedDisk).
// It returns false if the session has ended.
func (s *session) waitForNextRejection() bool {
	select {
	case <-s.rejectionSignal:
	default:
	}
	select {
	case <-s.rejectionSignal:
		return true
	case <-s.ctx.Done():
		return false
	}
}

// raiseIncarnation makes this disk the node's latest one, later than seen and the marker. It makes one attempt. Groups
// keep their members on this disk, and replace those on any other. A crash before the next checkpoint only repeats it.
func (s *session) raiseIncarnation(seen incarnation) error {
	raised, err := s.updateMarker(func(stored incarnation) incarnation { return s.getIncarnation().RaiseAbove(max(stored, seen)) })
	if err != nil {
		return err
	}
	s.logger.Warn("this disk was superseded, but is still a voter; it supersedes the later disk", "incarnation", raised>>32)
	s.host.isRejoining.Store(true)
	s.incarnation.Store(uint64(raised))
	s.checkpointer.wakeSignal.send()
	return nil
}

// getIncarnation returns 0 until the node has one.
func (s *session) getIncarnation() incarnation { return incarnation(s.incarnation.Load()) }

// establishIdentity returns once this disk has an incarnation with a marker. Only the first start of a disk needs
// the object store. It runs before any other user of s.checkpointer.state.
func (s *session) establishIdentity() error {
	if s.checkpointer.state.IsPublished {
		return nil
	}
	if s.checkpointer.state.Incarnation == 0 {
		if err := s.createIncarnation(); err != nil {
			return err
		}
	}
	if err := s.publishMarker(s.checkpointer.state.Incarnation); err != nil {
		return err
	}
	s.checkpointer.state.IsPublished = true
	return s.checkpointer.commitBatch(s.store.NewBatch())
}

// createIncarnation decides whether an empty disk belongs to a new node or replaces a lost one.
func (s *session) createIncarnation() error {
	stored, err := s.fetchMarker()
	if err != nil {
		return err
	}
	if previous := max(stored.Incarnation, s.lostIncarnation); previous != 0 {
		s.checkpointer.state.Incarnation = generateSuccessor(previous)
		s.logger.Warn("the disk of this node was lost; replicas rejoin as learners", "incarnation", s.checkpointer.state.Incarnation>>32)
	} else if err := s.createFirstIncarnation(); err != nil {
		return err
	}
	s.checkpointer.state.IsRejoining = s.checkpointer.state.Incarnation != initialIncarnation
	s.host.isRejoining.Store(s.checkpointer.state.IsRejoining)
	s.incarnation.Store(uint64(s.checkpointer.state.Incarnation))
	return s.checkpointer.commitBatch(s.store.NewBatch())
}

// createFirstIncarnation gives a founder its replicas.
func (s *session) createFirstIncarnation() error {
	if len(s.config.InitialGroups) > 0 && s.config.ClaimFounding != nil {
		isFounder, err := s.config.ClaimFounding(s.ctx)
		if err != nil {
			return err
		}
		if !isFounder {
			s.logger.Warn("the log exists already; this node joins it without initial replicas")
			// A group that has this node as an initial member replaces that member as lost.
			s.checkpointer.state.Incarnation = generateSuccessor(initialIncarnation)
			return nil
		}
	}
	s.checkpointer.state.Incarnation = initialIncarnation
	replicas, err := s.createInitialReplicas()
	s.runLocked(func() { maps.Copy(s.replicas, replicas) })
	return err
}
