package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/leadership"
	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// transport exchanges frames with the other nodes. The loopLock guards all but inbox.
type transport struct {
	session *session
	inbox   inbox
	peers   map[string]*peer
	// outputPeers get a frame at the end of the iteration.
	outputPeers []*peer
	// answeredPeers have answers to read rounds in their frames.
	answeredPeers []*peer
	// firstAnswerTime is when the first of them was added. answerDelay is the moving average of its wait.
	firstAnswerTime time.Time
	answerDelay     time.Duration
	headerBuffer    []byte
	// received is the message that is being routed.
	received receivedMessage
}

// peer is another node. It is guarded by the loopLock.
type peer struct {
	name string
	peerRecord
	// target caches the rpc target for targetAddress.
	target, targetAddress string
	bootID                uint64 // in its latest frame
	lastHeardTick         int64  // 0 if not in this session
	lastRefusalTick       int64  // when it last refused leadership, or returned from silence
	lastVoteRefusalTick   int64  // when it last sent flagCannotStoreVote, or 0
	latency               peerLatency
	silence               leadership.SilenceDetector
	diskUsage             float64
	catchUpWindow         catchUpWindow
	// largeFrame has its own connection, so that heartbeats and other groups do not wait behind megabytes of entries.
	frame, largeFrame frameBuilder
	flags             uint8
	isQueuedForOutput bool
	// isRecording is the absence of flagIsNotRecording in its latest frame.
	isRecording bool
	// queuedRounds holds the rounds for the next poll, or is nil.
	queuedRounds   map[statemachine.ShardID]*restart.Round
	isPollInFlight bool
}

func (p *peer) getNode() Node { return Node{Name: p.name, Address: p.Address} }

// getTarget returns the rpc target that reaches only this node, whichever has its address.
func (p *peer) getTarget() string {
	if p.targetAddress != p.Address {
		p.target, p.targetAddress = rpc.FormatTarget(p.name, p.Address), p.Address
	}
	return p.target
}

// updateSilentAddresses takes the addresses of the nodes that are silent, because they may have moved.
func (t *transport) updateSilentAddresses(nodes []Node) {
	for _, node := range nodes {
		if p := t.peers[node.Name]; p != nil && !t.session.isRecent(p.lastHeardTick) {
			p.Address = node.Address
		}
	}
}

// getPeer returns the peer named like node. The address of node is used only for a new peer, because a
// stored configuration can be older than the address that the peer has announced.
func (t *transport) getPeer(node Node) *peer {
	p := t.peers[node.Name]
	if p == nil {
		p = &peer{name: node.Name, peerRecord: peerRecord{Address: node.Address}}
		t.peers[node.Name] = p
	}
	return p
}

// listLiveTargets returns the recently heard nodes that share a group with replicas. It acquires the loopLock.
func (s *session) listLiveTargets(replicas ...*Replica) (targets []string) {
	s.runLocked(func() {
		for _, r := range replicas {
			for _, remote := range r.remotes {
				if s.isRecent(remote.peer.lastHeardTick) && !slices.Contains(targets, remote.peer.getTarget()) {
					targets = append(targets, remote.peer.getTarget())
				}
			}
		}
	})
	return targets
}

// isRecent reports whether tick is within the last election timeout.
func (s *session) isRecent(tick int64) bool { return tick != 0 && s.tickCount-tick < electionTicks }

func (t *transport) queuePeer(p *peer, flags uint8) {
	p.flags |= flags
	if !p.isQueuedForOutput {
		p.isQueuedForOutput = true
		t.outputPeers = append(t.outputPeers, p)
	}
}

func (t *transport) queueMessage(p *peer, group statemachine.ShardID, m *raftpb.Message, report replicaReport) {
	p.frame.appendMessage(group, m, report)
	t.queuePeer(p, 0)
}

// deferAnswer is queueMessage for a message that may wait for queueAnsweredPeers.
func (t *transport) deferAnswer(p *peer, group statemachine.ShardID, m *raftpb.Message, report replicaReport) {
	if p.frame.isEmpty() {
		if len(t.answeredPeers) == 0 {
			t.firstAnswerTime = time.Now()
		}
		t.answeredPeers = append(t.answeredPeers, p)
	}
	p.frame.appendMessage(group, m, report)
}

// queueAnsweredPeers ends the deferral. Without isSyncFinished a new epoch has ended it early, so it cannot lower answerDelay.
func (t *transport) queueAnsweredPeers(isSyncFinished bool) {
	if len(t.answeredPeers) > 0 {
		if delay := time.Since(t.firstAnswerTime); isSyncFinished || delay > t.answerDelay {
			t.answerDelay += (delay - t.answerDelay) / 8
		}
	}
	for _, p := range t.answeredPeers {
		if !p.frame.isEmpty() {
			t.queuePeer(p, 0)
		}
	}
	t.answeredPeers = t.answeredPeers[:0]
}

// sendFrames sends one frame to each peer with queued output.
func (t *transport) sendFrames() {
	s := t.session
	var flags uint8
	faults := s.getFaults()
	if !faults.CanStoreVote() {
		flags = flagRefusesLeadership | flagCannotStoreVote
	} else if faults.RefusesLeadership() {
		flags = flagRefusesLeadership
	}
	if faults.IsSlow {
		flags |= flagIsSlow
	}
	if !faults.IsSeverelySlow {
		flags |= flagIsResponsive
	}
	if !s.guard.Load().recorder.IsRecording() {
		flags |= flagIsNotRecording
	}
	for _, p := range t.outputPeers {
		t.headerBuffer = appendFrameHeader(t.headerBuffer[:0], flags|p.flags,
			uint8(s.retention.diskUsage*diskUsageScale), s.config.Node, s.getIdentity())
		hasOnlyLargeFrame := p.frame.isEmpty() && !p.largeFrame.isEmpty()
		if !hasOnlyLargeFrame && s.host.client.Send(p.getTarget(), methodFrame, p.frame.finishFrame(t.headerBuffer)...) != nil {
			s.host.metrics.droppedFrames.Inc() // Raft repeats what matters
		}
		if !p.largeFrame.isEmpty() && t.sendLargeFrame(p) != nil {
			s.host.metrics.droppedFrames.Inc()
		}
		p.frame.reset()
		p.largeFrame.reset()
		p.flags, p.isQueuedForOutput = 0, false
	}
	s.host.metrics.sentFrames.Add(float64(len(t.outputPeers)))
	t.outputPeers = t.outputPeers[:0]
}

func (t *transport) sendLargeFrame(p *peer) error {
	s, parts := t.session, p.largeFrame.finishFrame(t.headerBuffer)
	if elided := s.config.Elider.ElideMessage(p.getTarget(), parts); elided != nil {
		return s.host.largeClient.Send(p.getTarget(), methodElidedFrame, elided...)
	}
	return s.host.largeClient.Send(p.getTarget(), methodFrame, parts...)
}

func (t *transport) receiveFrame(frame []byte) {
	s := t.session
	if !s.isRunning.Load() {
		return
	}
	if !t.inbox.addFrame(frame) {
		s.host.metrics.droppedFrames.Inc()
	}
	s.runIterationOrSignal()
}

func (t *transport) receiveElidedFrame(elided []byte) {
	s := t.session
	frame, err := s.config.StagedBodies.RestoreMessage(elided)
	if err != nil {
		s.logger.Debug("dropped an elided frame", "error", err)
		s.host.metrics.droppedFrames.Inc()
		return
	}
	s.host.metrics.elidedBytes.Add(float64(max(0, len(frame)-len(elided))))
	t.receiveFrame(frame)
}

func (t *transport) processFrame(frame []byte) {
	s := t.session
	reader := wire.NewReader(frame)
	header := readFrameHeader(&reader)
	if reader.Err() != nil {
		s.logger.Warn("dropped a frame with a malformed header", "length", len(frame))
		return
	}
	p := t.peers[string(header.name)]
	if p == nil {
		p = t.getPeer(Node{Name: string(header.name)})
	}
	if !p.acceptIdentity(header.nodeIdentity) {
		t.sendRejection(p.name, string(header.address), p.Incarnation, header.BootID)
		return
	}
	if p.Address != string(header.address) {
		p.Address = string(header.address)
	}
	if header.flags&flagRefusesLeadership != 0 || !s.isRecent(p.lastHeardTick) {
		p.lastRefusalTick = s.tickCount
	}
	if header.flags&flagCannotStoreVote != 0 {
		p.lastVoteRefusalTick = s.tickCount
	}
	p.silence.ObserveFrame(s.tickCount)
	p.latency.isSlow, p.isRecording = header.flags&flagIsSlow != 0, header.flags&flagIsNotRecording == 0
	p.latency.isResponsive = header.flags&flagIsResponsive != 0
	p.lastHeardTick, p.diskUsage = s.tickCount, float64(header.diskUsage)/diskUsageScale
	if header.flags&flagReplyRequested != 0 {
		t.queuePeer(p, 0)
	}
	for reader.Len() > 0 && s.ctx.Err() == nil {
		t.received.decodeMessage(&reader)
		if reader.Err() != nil {
			s.logger.Warn("dropped the rest of a malformed frame", "peer", p.name, "length", len(frame))
			return
		}
		t.routeMessage(p, &t.received)
	}
}

func (t *transport) routeMessage(p *peer, m *receivedMessage) {
	s := t.session
	r := s.replicas[m.group]
	switch {
	case m.messageType == messageProbe:
		s.latency.answerProbe(p, m)
	case m.messageType == messageProbeReply:
		s.latency.recordProbeReply(p, m)
	case m.messageType == messageEpoch:
		s.aligner.receiveEpoch(p, m.index, time.Duration(m.commitIndex))
	case r != nil && r.id == m.to && r.restart.hasFetchFailed:
		t.requestSnapshot(p, m)
	case r != nil && r.id == m.to:
		r.receiveMessage(p, m)
	case (r == nil || r.id < m.to) && m.to > s.destroyedReplicas[m.group]:
		if _, isReplaced := s.replacedReplicas[m.group]; !isReplaced {
			t.requestSnapshot(p, m)
		}
	}
}

// requestSnapshot answers for a replica that does not exist yet like one with an empty log, which makes
// the leader send a snapshot. If this session may not create the replica, the leader replaces it instead.
func (t *transport) requestSnapshot(p *peer, m *receivedMessage) {
	response := &raftpb.Message{From: &m.to, To: &m.from, Term: &m.term}
	switch m.messageType {
	case raftpb.MsgHeartbeat:
		response.Type = raftpb.MsgHeartbeatResp.Enum()
	case raftpb.MsgApp:
		response.Type, response.Index, response.Reject = raftpb.MsgAppResp.Enum(), &m.index, new(true)
	default:
		return
	}
	t.queueMessage(p, m.group, response, replicaReport{})
}
