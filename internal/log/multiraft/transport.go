package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
)

// peer is another node. It is guarded by the loopLock.
type peer struct {
	name string
	peerRecord
	// target caches the rpc target for targetAddress.
	target, targetAddress string
	bootID                uint64 // in its latest frame
	lastHeardTick         int64  // 0 if not in this session
	lastRefusalTick       int64  // when it last refused leadership, or returned from silence
	latency               peerLatency
	diskUsage             float64
	// largeFrame has its own connection, so that heartbeats and other groups do not wait behind megabytes of entries.
	frame, largeFrame frameBuilder
	flags             uint8
	isQueuedForOutput bool
	// queuedRounds holds the rounds for the next poll, or is nil.
	queuedRounds   map[statemachine.ShardID]*pollRound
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
func (s *session) updateSilentAddresses(nodes []Node) {
	for _, node := range nodes {
		if p := s.peers[node.Name]; p != nil && !s.isRecent(p.lastHeardTick) {
			p.Address = node.Address
		}
	}
}

// getPeer returns the peer named like node. The address of node is used only for a new peer, because a
// stored configuration can be older than the address that the peer has announced.
func (s *session) getPeer(node Node) *peer {
	p := s.peers[node.Name]
	if p == nil {
		p = &peer{name: node.Name, peerRecord: peerRecord{Address: node.Address}}
		s.peers[node.Name] = p
	}
	return p
}

// isRecent reports whether tick is within the last election timeout.
func (s *session) isRecent(tick int64) bool { return tick != 0 && s.tickCount-tick < electionTicks }

func (s *session) queuePeer(p *peer, flags uint8) {
	p.flags |= flags
	if !p.isQueuedForOutput {
		p.isQueuedForOutput = true
		s.outputPeers = append(s.outputPeers, p)
	}
}

func (s *session) queueMessage(p *peer, group statemachine.ShardID, m *raftpb.Message, report replicaReport) {
	p.frame.appendMessage(group, m, report)
	s.queuePeer(p, 0)
}

// sendFrames sends one frame to each peer with queued output.
func (s *session) sendFrames() {
	var flags uint8
	if s.host.isDraining.Load() || s.wal.IsFull() || s.isWALStalled() {
		flags = flagRefusesLeadership
	}
	for _, p := range s.outputPeers {
		s.headerBuffer = appendFrameHeader(s.headerBuffer[:0], flags|p.flags,
			uint8(s.retention.diskUsage*diskUsageScale), s.config.Node, s.getIdentity())
		hasOnlyLargeFrame := p.frame.isEmpty() && !p.largeFrame.isEmpty()
		if !hasOnlyLargeFrame && s.host.client.Send(p.getTarget(), methodFrame, p.frame.finishFrame(s.headerBuffer)...) != nil {
			s.host.metrics.droppedFrames.Inc() // Raft repeats what matters
		}
		if !p.largeFrame.isEmpty() && s.host.largeFrames.Send(p.getTarget(), p.largeFrame.finishFrame(s.headerBuffer)...) != nil {
			s.host.metrics.droppedFrames.Inc()
		}
		p.frame.reset()
		p.largeFrame.reset()
		p.flags, p.isQueuedForOutput = 0, false
	}
	s.host.metrics.sentFrames.Add(float64(len(s.outputPeers)))
	s.outputPeers = s.outputPeers[:0]
}

func (s *session) receiveFrame(frame []byte) {
	if !s.isRunning.Load() {
		return
	}
	if !s.inbox.addFrame(frame) {
		s.host.metrics.droppedFrames.Inc()
	}
	s.runIterationOrSignal()
}

// queueFrame is receiveFrame that leaves the iteration to the loop's goroutine.
func (s *session) queueFrame(frame []byte) {
	if !s.isRunning.Load() || !s.inbox.addFrame(frame) {
		s.host.metrics.droppedFrames.Inc()
	}
	s.loopSignal.send()
}

func (s *session) processFrame(frame []byte) {
	reader := wire.NewReader(frame)
	header := readFrameHeader(&reader)
	if reader.Err() != nil {
		s.logger.Warn("dropped a frame with a malformed header", "length", len(frame))
		return
	}
	p := s.peers[string(header.name)]
	if p == nil {
		p = s.getPeer(Node{Name: string(header.name)})
	}
	if !p.acceptIdentity(header.nodeIdentity) {
		s.sendRejection(string(header.address), p, header.BootID)
		return
	}
	if p.Address != string(header.address) {
		p.Address = string(header.address)
	}
	if header.flags&flagRefusesLeadership != 0 || !s.isRecent(p.lastHeardTick) {
		p.lastRefusalTick = s.tickCount
	}
	p.lastHeardTick, p.diskUsage = s.tickCount, float64(header.diskUsage)/diskUsageScale
	if header.flags&flagReplyRequested != 0 {
		s.queuePeer(p, 0)
	}
	for reader.Len() > 0 && s.ctx.Err() == nil {
		received := readMessage(&reader)
		if reader.Err() != nil {
			s.logger.Warn("dropped the rest of a malformed frame", "peer", p.name, "length", len(frame))
			return
		}
		s.routeMessage(p, received)
	}
}

func (s *session) routeMessage(p *peer, m *receivedMessage) {
	r := s.replicas[m.group]
	switch {
	case m.messageType == messageProbe:
		s.answerProbe(p, m)
	case m.messageType == messageProbeReply:
		s.recordProbeReply(p, m)
	case r != nil && r.id == m.to:
		r.receiveMessage(p, m)
	case (r == nil || r.id < m.to) && m.to > s.destroyedReplicas[m.group]:
		if _, isReplaced := s.replacedReplicas[m.group]; !isReplaced {
			s.requestSnapshot(p, m)
		}
	}
}

// requestSnapshot answers for a replica that does not exist yet like one with an empty log, which makes
// the leader send a snapshot. If this session may not create the replica, the leader replaces it instead.
func (s *session) requestSnapshot(p *peer, m *receivedMessage) {
	response := &raftpb.Message{From: &m.to, To: &m.from, Term: &m.term}
	switch m.messageType {
	case raftpb.MsgHeartbeat:
		response.Type = raftpb.MsgHeartbeatResp.Enum()
	case raftpb.MsgApp:
		response.Type, response.Index, response.Reject = raftpb.MsgAppResp.Enum(), &m.index, new(true)
	default:
		return
	}
	s.queueMessage(p, m.group, response, replicaReport{})
}

// repeatedAppendTicks is the least interval between two copies of an append in peer.largeFrame.
const repeatedAppendTicks = 3 * heartbeatTicks

// queuedAppend is the term of an append, the index that precedes its entries, and when it was queued.
type queuedAppend struct {
	term, index uint64
	tick        int64
}

// remoteReplica is another replica of a group. It is guarded by the loopLock.
type remoteReplica struct {
	peer                          *peer
	report                        replicaReport
	lastHeardTick, lastAppendTick int64
	isReceivingSnapshot           bool
	// isMissing is set if the node lacks the replica, and may not create it.
	isMissing bool
	// While lastLargeAppendTick is recent, all appends use peer.largeFrame, which keeps them in order.
	lastLargeAppendTick int64
	lastQueuedAppend    queuedAppend
	// pacedAppends wait for the catchUpPacer.
	pacedAppends []*raftpb.Message
	// answeredRound is the latest read round that it has answered.
	answeredRound uint64
}

// getRemote returns the route to a replica, which a lagging configuration may not have yet.
func (r *Replica) getRemote(id uint64, p *peer) *remoteReplica {
	remote := r.remotes[id]
	if remote == nil {
		remote = &remoteReplica{peer: p}
		r.remotes[id] = remote
	}
	return remote
}

func (r *Replica) receiveMessage(p *peer, m *receivedMessage) {
	s := r.session
	sender := r.config.findMember(m.from)
	if sender != nil && (sender.Name != p.name || sender.Incarnation != p.Incarnation) {
		return
	}
	remote := r.getRemote(m.from, p)
	if m.messageType == messageLatencyReport {
		// It answers nothing, so it does not show that the follower hears this leader.
		return
	}
	// Only requestSnapshot sends a report without an applied index.
	if remote.isMissing = m.report.appliedIndex == 0 && sender != nil && sender.BootID != p.bootID; remote.isMissing {
		return
	}
	remote.report, remote.lastHeardTick = m.report, s.tickCount
	if !r.admitMessage(m) || r.handleReadMessage(remote, m) {
		return
	}
	switch m.messageType {
	case raftpb.MsgHeartbeat:
		if m.term >= r.term && m.commitIndex > r.log.getLastIndex() {
			s.fail(errcode.Errorf(errcode.Corruption, "group=%d has last_index=%d, but has acknowledged index=%d to node=%s",
				r.group, r.log.getLastIndex(), m.commitIndex, p.name))
			return
		}
	case raftpb.MsgApp:
		if s.isWALBlocked() {
			return
		}
	case raftpb.MsgPreVote:
		if r.contestPreVote(m) {
			return
		}
	case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
	default:
		return
	}
	r.stepMessage(&m.message)
}

func (r *Replica) sendMessage(m *raftpb.Message) {
	s := r.session
	if m.GetTo() == r.id {
		r.stepMessage(m)
		return
	}
	remote := r.remotes[m.GetTo()]
	if remote == nil || r.isSilenced && isFromLeader(m.GetType()) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgPreVote:
		r.lastPreVoteTick = s.tickCount
	case raftpb.MsgSnap:
		r.startSnapshotSend(m.GetTo(), remote)
		return
	case raftpb.MsgApp:
		if !s.catchUp.holdAppend(r, remote, m) {
			r.sendAppend(remote, m)
		}
		return
	default:
	}
	r.queueToRemote(remote, m)
}

func (r *Replica) sendAppend(remote *remoteReplica, m *raftpb.Message) {
	s := r.session
	if !r.selectConnection(remote, m) {
		return
	}
	if s.isRecent(remote.lastLargeAppendTick) {
		r.queueToLargeFrame(remote, m)
		return
	}
	// The library follows each commit with an empty append, which would double the frames per entry.
	// The next append or heartbeat carries the commit index instead. An empty append still passes once
	// per heartbeat interval, because it detects that the last append was lost.
	if len(m.Entries) == 0 && remote.lastAppendTick != 0 && s.tickCount-remote.lastAppendTick < heartbeatTicks {
		return
	}
	remote.lastAppendTick = s.tickCount
	r.queueToRemote(remote, m)
}

// selectConnection updates remote.lastLargeAppendTick, and reports whether to send the append m. An append must not
// overtake those that are queued on the other connection: it would be rejected, and each rejection resends all of them.
func (r *Replica) selectConnection(remote *remoteReplica, m *raftpb.Message) bool {
	wasLarge, isLarge := r.session.isRecent(remote.lastLargeAppendTick), sumEntryBytes(m) >= rpc.MinLargeMessageBytes
	hasQueue := wasLarge != isLarge && !r.hasRecentEntries(m.GetTo())
	if isLarge || hasQueue {
		remote.lastLargeAppendTick = r.session.tickCount
	}
	if isLarge && hasQueue && r.getProgress(m.GetTo()).Match < m.GetIndex() {
		r.node.ReportUnreachable(m.GetTo()) // The next append starts at the follower's last answer.
		return false
	}
	return true
}

func (r *Replica) queueToRemote(remote *remoteReplica, m *raftpb.Message) {
	r.session.queueMessage(remote.peer, r.group, m, r.getReport())
}

// queueToLargeFrame passes every empty append: during a bulk load, readers need the follower's commit index to be current.
func (r *Replica) queueToLargeFrame(remote *remoteReplica, m *raftpb.Message) {
	s := r.session
	if len(m.Entries) > 0 {
		// The library repeats a probe after each heartbeat response, and heartbeats overtake it. With frequent
		// barriers, the copies would fill the connection faster than it drains.
		last := &remote.lastQueuedAppend
		if last.term == m.GetTerm() && last.index == m.GetIndex() && s.tickCount-last.tick < repeatedAppendTicks {
			return
		}
		*last = queuedAppend{m.GetTerm(), m.GetIndex(), s.tickCount}
	}
	remote.lastAppendTick, r.lastLargeAppendTick = s.tickCount, s.tickCount
	remote.peer.largeFrame.appendMessage(r.group, m, r.getReport())
	s.queuePeer(remote.peer, 0)
}

func (r *Replica) getReport() replicaReport {
	return replicaReport{reclaimIndex: r.reclaimIndex, appliedIndex: r.appliedIndex}
}

func sumEntryBytes(m *raftpb.Message) int {
	byteCount := 0
	for _, entry := range m.Entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}
