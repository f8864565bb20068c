// Package multiraft runs many Raft groups over one WAL, one checkpoint store and one transport.
//
// One Raft loop drives all groups of a Host. Application methods and ReadIndex callbacks run in it, so
// they must not block or call Close or TransferLeaderships. All other Host and Replica methods may be
// called from anywhere.
//
// Invariants:
//
//   - A vote, a vote request or an append response leaves, and a leader counts its own copy of an entry,
//     only after the WAL has synced what it describes.
//   - A checkpoint is stored only after the WAL has synced every entry that it has applied.
//   - A WAL file is deleted only if the stored checkpoint needs none of its records.
//   - A replica ID belongs to one incarnation of a node's disk, and is created by one process. A node whose
//     disk is empty or corrupt takes a new incarnation, and rejoins under new IDs.
//   - A replica that is loaded from disk may have lost any suffix of its writes. It acts only after every
//     other member has told it what it may have acknowledged (package restart).
//   - A message is handled only by the node that it is meant for (rpc.FormatTarget).
//
// docs/internals/log.md describes the formats and the recovery procedure.
package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	methodFrame rpc.Method = 0x0100 + iota
	methodSnapshot
	methodPoll
	methodReject
	_ // unused
	methodWaiting
	// methodElidedFrame carries the output of staging.Elider.ElideMessage.
	methodElidedFrame
	methodRepairIntent
	methodCheckDisk
	methodAnnounce
	// methodRollbackNotice carries the name of a node that reports WaitForLostEntries, and its history unless that is 0.
	methodRollbackNotice
	methodProbeSync
	methodReadValue
	methodRequestSnapshot
	methodAnnounceHistory
	methodResumeWithoutRecords
	methodDiskContent
	methodRecordEntry
)

const (
	stateDirectoryName      = "state"
	checkpointDirectoryName = "checkpoint"
	// quarantineDirectoryName holds discarded state while it may be the last copy of a shard (quarantine.go).
	quarantineDirectoryName = "quarantine"

	// finalCheckpointTimeout bounds Close on a stalled or full disk. The checkpoint only shortens the next replay.
	finalCheckpointTimeout = 3 * time.Second
	// A disk is defective if it damages maxRepeatedDiscardCount new states in a row, each within minIntactDuration.
	maxRepeatedDiscardCount = 3
	minIntactDuration       = time.Minute
	// snapshotSilenceTimeout tolerates a connection that is saturated with chunks.
	snapshotSilenceTimeout = 5 * time.Second
)

var errHostClosed = errcode.Errorf(errcode.Unavailable, "Raft host is closed")

// Host runs the replicas of one node.
type Host struct {
	// repairEndTime is nil unless a scrub has decided to discard the state.
	repairEndTime atomic.Pointer[time.Time]

	walShares statemachine.WALShares

	health                              atomic.Pointer[Health]
	isRejoining                         atomic.Bool // from the loss of the disk until FinishRejoin
	config                              Config
	metrics                             *metrics
	directoryLock                       io.Closer
	client, largeClient, snapshotClient *rpc.Client
	session                             atomic.Pointer[session]
	replicas                            atomic.Pointer[[]*Replica] // the started ones, ordered by group
	waitingReplicas                     atomic.Pointer[[]WaitingReplica]
	isStopping, isDraining              atomic.Bool

	closeOnce       sync.Once
	closing, closed chan struct{}

	announced announcementTable

	desiredMutex sync.Mutex
	desiredNodes map[statemachine.ShardID][]Node
}

// Open recovers local state, and waits for neither peers nor the object store. Replicas join their groups in
// the background, once the other members have answered them. After disk loss or a damaged WAL the host discards
// its state, and its replicas return as learners.
func Open(config Config) (*Host, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	if err := atomicfile.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	directoryLock, err := config.FS.Lock(config.FS.PathJoin(config.Directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock directory=%q: %w", config.Directory, err)
	}
	var h *Host
	client := rpc.NewClient(config.Network, rpc.ClientOptions{OnPeerLoss: func(target string) { h.handlePeerLoss(target) }})
	h = &Host{
		config: config, metrics: newMetrics(config.Registerer), directoryLock: directoryLock,
		client:         client,
		largeClient:    rpc.NewClient(config.Network, rpc.ClientOptions{Fallback: client}),
		snapshotClient: rpc.NewClient(config.Network, rpc.ClientOptions{SilenceTimeout: snapshotSilenceTimeout, Fallback: client}),
		closing:        make(chan struct{}), closed: make(chan struct{}),
		desiredNodes: map[statemachine.ShardID][]Node{},
	}
	h.replicas.Store(new([]*Replica))
	h.waitingReplicas.Store(new([]WaitingReplica))
	s, err := openSession(h, 0)
	if errcode.GetCode(err) == errcode.Corruption {
		s, err = h.openAfterDamage(err)
	}
	if err != nil {
		return nil, errors.Join(err, h.releaseResources())
	}
	h.session.Store(s)
	config.Server.SetIdentity(config.Node.Name, config.Node.Address)
	config.Server.Handle(methodFrame, func(call *rpc.ServerCall) { h.session.Load().transport.receiveFrame(call.Body) })
	config.Server.Handle(methodElidedFrame, func(call *rpc.ServerCall) { h.session.Load().transport.receiveElidedFrame(call.Body) })
	config.Server.Handle(methodReject, func(call *rpc.ServerCall) { h.session.Load().handleRejection(call.Body) })
	h.handleInSession(methodPoll, func(s *session, body []byte) ([]byte, error) { return s.poller.handlePoll(body) })
	config.Server.Handle(methodRepairIntent, func(call *rpc.ServerCall) { call.Reply(h.checkRepairIntent()) })
	h.handleInSession(methodCheckDisk, func(s *session, _ []byte) ([]byte, error) { return nil, s.checkDisk() })
	h.handleInSession(methodProbeSync, func(s *session, _ []byte) ([]byte, error) { return wire.Marshal(s.probeSync()), nil })
	config.Server.Handle(methodAnnounce, h.announced.handleAnnouncement)
	h.registerRollbackHandlers()
	h.handleInSession(methodRecordEntry, (*session).handleRecordRequest)
	h.handleInSession(methodWaiting, (*session).handleWaitingRequest)
	h.handleInSession(methodSnapshot, func(s *session, body []byte) ([]byte, error) { return s.snapshots.handleSnapshotChunk(body) })
	h.handleInSession(methodReadValue, (*session).handleValueRequest)
	h.handleInSession(methodRequestSnapshot, (*session).handleSnapshotRequest)
	go h.superviseSessions(s)
	return h, nil
}

func (h *Host) handleInSession(method rpc.Method, handler func(*session, []byte) ([]byte, error)) {
	h.config.Server.HandleBlocking(method, func(_ context.Context, body []byte) ([]byte, error) {
		s := h.session.Load()
		if !s.addTask() {
			return nil, errHostClosed
		}
		defer s.tasks.Done()
		return handler(s, body)
	})
}

// superviseSessions replaces a session that finds its state damaged, and ends on Close or a fatal error.
func (h *Host) superviseSessions(s *session) {
	defer close(h.closed)
	for discardCount := 0; ; discardCount++ {
		startTime := time.Now()
		s.startTask(s.run)
		select {
		case <-h.closing:
			s.shutDown()
			return
		case <-s.ctx.Done():
		}
		err := context.Cause(s.ctx)
		if time.Since(startTime) >= minIntactDuration {
			discardCount = 0
		}
		if errcode.GetCode(err) != errcode.Corruption || discardCount >= maxRepeatedDiscardCount {
			if sent := s.finalNoticesSent.Load(); sent != nil {
				s.storeFinalNotice()
				<-*sent // The process may exit as soon as the error is reported.
			}
			h.reportFatal(err)
			s.close()
			return
		}
		s.close()
		if s, err = h.openAfterDamage(err); err != nil {
			h.reportFatal(err)
			return
		}
		h.session.Store(s)
	}
}

func (h *Host) reportFatal(err error) {
	h.config.Logger.Error("Raft host stopped", "error", err)
	go h.config.OnFatal(err) // it may call Close, which waits for this goroutine
}

func (h *Host) getPath(names ...string) string {
	return h.config.FS.PathJoin(append([]string{h.config.Directory}, names...)...)
}

// Close checkpoints, stops all Applications and waits for every goroutine.
func (h *Host) Close() error {
	var err error
	h.closeOnce.Do(func() {
		close(h.closing)
		<-h.closed
		err = h.releaseResources()
	})
	return err
}

func (h *Host) releaseResources() error {
	h.client.Close()
	h.largeClient.Close()
	h.snapshotClient.Close()
	return h.directoryLock.Close()
}

// SetDesiredReplicas sets the placement that this node reconciles whenever it leads group: it adds
// learners, promotes them, transfers leadership and removes replicas. nodes[0] is the preferred leader.
// The placement is not stored, so call it on every node. Without it the group keeps its nodes, and still
// replaces replicas that lost their disk.
func (h *Host) SetDesiredReplicas(group statemachine.ShardID, nodes []Node) {
	h.desiredMutex.Lock()
	defer h.desiredMutex.Unlock()
	h.desiredNodes[group] = slices.Clone(nodes)
}

func (h *Host) getDesiredNodes(group statemachine.ShardID) []Node {
	h.desiredMutex.Lock()
	defer h.desiredMutex.Unlock()
	return h.desiredNodes[group]
}

// GetReplicas returns the started replicas, ordered by group.
func (h *Host) GetReplicas() []*Replica { return slices.Clone(*h.replicas.Load()) }

func (h *Host) publishReplicas(replicas []*Replica) {
	slices.SortFunc(replicas, func(a, b *Replica) int { return cmp.Compare(a.group, b.group) })
	h.replicas.Store(&replicas)
}

// MarkStopping announces a shutdown. From now on this node also hands a group to a preferred leader that is slow, if the
// remaining quorum needs that one.
func (h *Host) MarkStopping() { h.isStopping.Store(true) }

// TransferLeaderships prepares a shutdown: from now on this node hands every group that it leads to
// another voter. It returns when no such group has a live voter that accepts leadership, or when ctx ends.
func (h *Host) TransferLeaderships(ctx context.Context) {
	h.isDraining.Store(true)
	isTransferable := func(r *Replica) bool {
		return r.GetStatus().IsLeader && r.hasSuccessor.Load()
	}
	for slices.ContainsFunc(*h.replicas.Load(), isTransferable) {
		if !clock.SleepFor(ctx, tickInterval) {
			return
		}
	}
}

// NewPeerClient returns a client, which the caller closes, whose fallback is the connections for Raft messages.
// Those are keyed by rpc.FormatTarget.
func (h *Host) NewPeerClient() *rpc.Client {
	return rpc.NewClient(h.config.Network, rpc.ClientOptions{Fallback: h.client})
}
