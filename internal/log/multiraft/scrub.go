package multiraft

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A running node reads most of its disk only to send a snapshot, which is when another replica is already lost.
// Scrubbing finds damage while the other replicas can still repair it.

const (
	// scrubInterval separates two passes.
	scrubInterval = 10 * time.Second
	// A pass reads at most maxScrubRate bytes per second, and waits once per scrubStepBytes.
	maxScrubRate, scrubStepBytes = 4 << 20, 256 << 10
	maxRepairDelay               = time.Second
	// A peer does not count for a repair if its syncs take more than slowSyncDuration, and twice as long as this node's.
	slowSyncDuration = 200 * time.Millisecond
	// syncProbeTimeout is the sync duration from which a peer never counts.
	syncProbeTimeout = 2 * slowSyncDuration
	// maxElectionRoundTrip fits the two round trips of an election into its timeout.
	maxElectionRoundTrip = 300 * time.Millisecond
	// repairIntentDuration exceeds the time until the peers know that a node has lost its replicas.
	repairIntentDuration = 20 * time.Second
)

// runScrubs repeats verify. Corruption ends the session, and so makes the node rejoin, once no group needs it for a quorum.
func (s *session) runScrubs(verify func(pace func(sizeBytes int) bool) error) error {
	limit, flow := overload.RateLimit{BytesPerSecond: maxScrubRate}, s.config.Controller.GetFlow(overload.ClassMaintenance)
	unpacedBytes := 0
	pace := func(sizeBytes int) bool {
		if unpacedBytes += sizeBytes; unpacedBytes < scrubStepBytes {
			return true
		}
		sizeBytes, unpacedBytes = unpacedBytes, 0
		return limit.WaitForBytes(s.ctx, sizeBytes) == nil && flow.AcquireBytes(s.ctx, sizeBytes) == nil
	}
	for clock.SleepFor(s.ctx, scrubInterval) {
		err := verify(pace)
		if err == nil || s.ctx.Err() != nil {
			continue
		}
		if errcode.GetCode(err) == errcode.Corruption && s.claimRepair() {
			return err
		}
		s.logger.Error("verification of local state failed; a damaged node rejoins once its groups have a quorum without it", "error", err)
	}
	return nil
}

// claimRepair reports whether this node may discard its state. It announces that before it asks its peers, so of two
// damaged nodes at most one proceeds. The random delay keeps them from refusing each other in every pass.
func (s *session) claimRepair() (isClaimed bool) {
	if !s.checkMarkerIsWritable() {
		return false
	}
	commitIndexes := map[*Replica]uint64{}
	s.runLocked(func() {
		for _, r := range s.replicas {
			commitIndexes[r] = r.commitIndex
		}
	})
	clock.SleepFor(s.ctx, rand.N(maxRepairDelay))
	s.host.repairEndTime.Store(new(time.Now().Add(repairIntentDuration)))
	addresses := s.listLiveTargets(s.host.GetReplicas()...)
	ctx, cancel := context.WithTimeout(s.ctx, repairIntentDuration/4)
	defer cancel()
	isClaimed = true
	for _, target := range addresses {
		_, err := s.host.client.Call(ctx, target, methodRepairIntent)
		isClaimed = isClaimed && err == nil
	}
	ownSyncDuration, syncDurations := s.probeSync(), callAddresses[time.Duration](ctx, s.host.client, addresses, methodProbeSync, nil)
	replies := callAddresses[pollReply](ctx, s.host.client, addresses, methodPoll, wire.Marshal(pollRequest{}))
	for target, reply := range replies {
		syncDuration, hasAnswered := syncDurations[target]
		reply.SyncDuration = max(reply.SyncDuration, syncDuration)
		replies[target] = reply
		if !hasAnswered || syncDuration >= syncProbeTimeout {
			delete(replies, target) // Its syncs may take any time.
		}
	}
	if s.runLocked(func() { isClaimed = isClaimed && s.isRedundant(replies, commitIndexes, ownSyncDuration) }); !isClaimed {
		s.host.repairEndTime.Store(nil)
	}
	return isClaimed
}

func (s *session) checkMarkerIsWritable() bool {
	err := s.rewriteMarker()
	if err != nil {
		s.logger.Warn("keeping the damaged state, because a rejoin needs to write the node marker to the object store", "error", err)
	}
	return err == nil
}

// probeSync times the sync of a record without effect, up to syncProbeTimeout. An idle node has no other sample.
func (s *session) probeSync() time.Duration {
	if !s.isRunning.Load() {
		return 0
	}
	ctx, cancel := context.WithTimeout(s.ctx, syncProbeTimeout)
	defer cancel()
	startTime, record := time.Now(), raftstore.Record{Kind: raftstore.RecordGeneration}
	s.wal.Append(record.AppendPrefix(nil), nil)
	_, _ = s.wal.Sync(ctx) // A failed sync ends the session.
	return time.Since(startTime)
}

func (h *Host) checkRepairIntent() error {
	if endTime := h.repairEndTime.Load(); endTime != nil && time.Now().Before(*endTime) {
		return errcode.Errorf(errcode.Fenced, "node=%s is discarding its state", h.config.Node.Name)
	}
	return nil
}

// checkDisk returns errcode.Overloaded if this node's disk is full or stalled.
func (s *session) checkDisk() (err error) {
	s.runLocked(func() {
		if !s.canStoreVote() {
			err = errcode.Errorf(errcode.Overloaded, "the disk of node=%s is full or stalled", s.config.Node.Name)
		}
	})
	return err
}

// checkPeerDisks returns an error of checkDisk at addresses. An unreachable node passes.
func (h *Host) checkPeerDisks(addresses []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), discoveryInterval)
	defer cancel()
	var checks errgroup.Group
	for _, address := range addresses {
		checks.Go(func() error {
			if _, err := h.client.Call(ctx, address, methodCheckDisk); errcode.GetCode(err) == errcode.Overloaded {
				return err
			}
			return nil
		})
	}
	return checks.Wait()
}

// verifyCheckpointStore returns damage to the manifest, because a rebuild from memory only appends to that.
func (s *session) verifyCheckpointStore(pace func(sizeBytes int) bool) error {
	return cmp.Or(s.store.ScrubTables(pace), markCheckpointDamage(s.store.VerifyManifest(pace)))
}

func (s *session) verifyWAL(pace func(sizeBytes int) bool) error {
	for _, file := range s.wal.GetFiles() {
		if err := s.wal.VerifyFile(file.Number, pace); err != nil || s.ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (s *session) getSyncDuration() time.Duration {
	return getKnownLatency(s.latency.syncDurations.getMedian(time.Now()))
}

// isRedundant reports whether every group has a leader, and a majority of voters on other nodes that hear a leader and whose disks
// accept writes. replies is keyed by target. Frames do not suffice, because a node also sends them for replicas that take no part in Raft.
// A voter also needs the entries up to commitIndexes, because writes would otherwise wait for its backlog.
// One of those voters must be connected to the rest of that majority, because the leader that they hear may be this node.
func (s *session) isRedundant(replies map[string]pollReply, commitIndexes map[*Replica]uint64, ownSyncDuration time.Duration) bool {
	maxSyncDuration := max(slowSyncDuration, 2*max(ownSyncDuration, s.getSyncDuration()))
	for _, r := range s.replicas {
		isHealthy := func(m member) bool {
			if m.ReplicaID == r.id || m.IsLearner || r.isLost(m) {
				return false
			}
			p := r.remotes[m.ReplicaID].peer
			answer := replies[p.getTarget()].Replicas[r.group]
			hasLeader := answer.ReplicaID == m.ReplicaID && !answer.IsUnconfirmed && !answer.LacksLeader
			return hasLeader && replies[p.getTarget()].SyncDuration <= maxSyncDuration &&
				answer.LastEntry.Index >= commitIndexes[r] && s.isRecent(p.lastHeardTick) && !s.isRecent(p.lastVoteRefusalTick)
		}
		hasHeard := func(receiver, sender member) bool {
			return !slices.Contains(replies[r.remotes[receiver.ReplicaID].peer.getTarget()].SilentNodes, sender.Name)
		}
		hasQuorum := slices.ContainsFunc(r.config.Members, func(candidate member) bool {
			return isHealthy(candidate) && r.config.HasMajority(func(m member) bool { return isHealthy(m) && hasHeard(m, candidate) && hasHeard(candidate, m) })
		})
		if (!hasQuorum || !r.hasLiveLeader()) && !r.getNewestConfig().IsRemoved(r.id) {
			return false
		}
	}
	return true
}
