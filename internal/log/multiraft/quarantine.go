package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// State leaves the state directory only by a rename into the quarantine, which only runQuarantineDeletion deletes.
//
// A node that may be able to use its state, after a read error or with a superseded disk, first passes checkRedundancy.
// State with a wrong checksum moves at once, because its node must answer the polls of restarted members: after a power
// loss of all nodes they elect no leader without that answer.

const (
	// The first discarded state is the quarantine directory itself. Each further one is a numbered directory in it.
	laterStateName = "later"
	// damagedStoreName is numbered in the same way.
	damagedStoreName = "damaged-checkpoint"

	quarantineCheckInterval = 5 * time.Second
	// stepDownDelay exceeds the time after which a leader without a quorum steps down, and its successor is elected.
	stepDownDelay = 3 * time.Second
	// replacementCheckTimeout bounds the wait for the other nodes after a read error.
	replacementCheckTimeout = 10 * time.Second
)

// listQuarantinePaths returns the existing paths of the series name, name-2, name-3, and the next one.
func (h *Host) listQuarantinePaths(name string) (existingPaths []string, nextPath string) {
	for nextPath = h.getPath(quarantineDirectoryName, name); ; {
		if _, err := h.config.FS.Stat(nextPath); err != nil {
			return existingPaths, nextPath
		}
		existingPaths = append(existingPaths, nextPath)
		nextPath = h.getPath(quarantineDirectoryName, fmt.Sprintf("%s-%d", name, len(existingPaths)+1))
	}
}

// discardState moves the state directory away in one atomic step, and opens an empty one.
func (h *Host) discardState(reason error) (*session, error) {
	if err := h.checkStateIsReplaceable(reason); err != nil {
		return nil, err
	}
	quarantinePath := h.getPath(quarantineDirectoryName)
	if _, err := h.config.FS.Stat(quarantinePath); err == nil {
		_, quarantinePath = h.listQuarantinePaths(laterStateName)
	}
	h.config.Logger.Error("discarding local state; replicas rejoin as learners", "reason", reason, "quarantine", quarantinePath)
	h.metrics.stateDiscards.Inc()
	var lostIncarnation incarnation
	if superseded, ok := errors.AsType[*supersededDiskError](reason); ok {
		lostIncarnation = superseded.incarnation
	}
	if err := h.config.FS.Rename(h.getPath(stateDirectoryName), quarantinePath); err != nil {
		return nil, fmt.Errorf("discard state in directory=%q: %w", h.config.Directory, err)
	}
	return openSession(h, lostIncarnation)
}

// checkStateIsReplaceable keeps state whose read error may be transient, unless the other nodes can replace it. A
// follower with a full disk answers heartbeats, but cannot commit the replacement of a replica.
func (h *Host) checkStateIsReplaceable(reason error) (err error) {
	if !errors.Is(reason, wal.ErrUnreadable) {
		return nil
	}
	deadline := time.Now().Add(stepDownDelay + replacementCheckTimeout)
	for delay := stepDownDelay; ; delay = discoveryInterval {
		select {
		case <-h.closing:
			return fmt.Errorf("%w: %w", reason, errHostClosed)
		case <-time.After(delay):
		}
		result := h.checkRedundancy(context.Background(), []string{h.getPath(stateDirectoryName)}, false)
		if err = result.getError(); err == nil {
			err = h.checkPeerDisks(result.addresses)
			break
		}
		if time.Now().After(deadline) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("%w; the state is kept, because the other nodes may be unable to replace it: %w", reason, err)
	}
	return nil
}

// resolveSupersededDisk ends the session once a superseded disk may be discarded. Its replicas run meanwhile
// (acceptReturnedDisk). A disk that no peer rejects any more stays, and one that still has a voter raises its incarnation.
// As in claimRepair, the intent precedes the deciding check.
func (s *session) resolveSupersededDisk() error {
	h := s.host
	var result redundancy
	isRedundant := func() bool {
		result = h.checkRedundancy(s.ctx, []string{h.getPath(stateDirectoryName)}, false)
		s.runLocked(func() { s.poller.supersededGroups = result.missingVoters })
		return result.getError() == nil
	}
	for ; s.ctx.Err() == nil; clock.SleepFor(s.ctx, discoveryInterval+rand.N(maxRepairDelay)) {
		if s.lastRejection.Load().Seen.Incarnation <= s.getIncarnation() { // A frame from before raiseIncarnation was rejected.
			s.isSuperseded.Store(false)
			return nil
		}
		s.waitUntilDiscardIsSafe()
		if !isRedundant() || !s.waitForNextRejection() || !s.checkMarkerIsWritable() {
			continue
		}
		last := s.lastRejection.Load()
		if last.Seen.Incarnation <= s.getIncarnation() {
			continue
		}
		if s.hasVoter(result.servingConfigs) {
			if err := s.raiseIncarnation(last.Seen.Incarnation); err != nil {
				s.logger.Warn("raising the incarnation in the node marker failed; retrying", "error", err)
			}
			continue
		}
		h.repairEndTime.Store(new(time.Now().Add(repairIntentDuration)))
		if isRedundant() && s.isDiscardSafe(time.Time{}) {
			return newSupersededDiskError("node "+last.Sender, last.Seen.Incarnation)
		}
		h.repairEndTime.Store(nil)
	}
	return nil
}

// hasVoter reports whether a replica of this disk is a voter in configs, and its group has not begun to replace it.
func (s *session) hasVoter(configs map[statemachine.ShardID]groupConfig) (hasVoter bool) {
	s.runLocked(func() {
		for group, r := range s.replicas {
			hasVoter = hasVoter || configs[group].IsVoter(r.id) && !configs[group].HasSuccessor(s.config.Node.Name, r.id)
		}
	})
	return hasVoter
}

// runQuarantineDeletion ends once there is no quarantine, because only the start of a session adds to it.
func (s *session) runQuarantineDeletion() error {
	h, quarantinePath := s.host, s.host.getPath(quarantineDirectoryName)
	for {
		names, err := s.config.FS.List(quarantinePath)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		select {
		case <-time.After(quarantineCheckInterval):
		case <-s.quarantineSignal:
		case <-s.ctx.Done():
			return nil
		}
		if err == nil {
			result := h.checkRedundancy(s.ctx, h.listQuarantinedStates(names), true)
			s.runLocked(func() { s.poller.quarantinedGroups = result.missingVoters })
			if result.getError() != nil || s.ctx.Err() != nil {
				continue
			}
			s.logger.Info("deleting the quarantine, because each of its shards has a leader and a majority")
			err = s.config.FS.RemoveAll(quarantinePath)
		}
		if err != nil {
			s.logger.Warn("deleting the quarantine failed; retrying", "error", err)
		}
	}
}

// listQuarantinedStates returns the state directories that the entries of the quarantine belong to.
func (h *Host) listQuarantinedStates(names []string) (directories []string) {
	for _, name := range names {
		switch {
		case strings.HasPrefix(name, laterStateName):
			directories = append(directories, h.getPath(quarantineDirectoryName, name))
		case strings.HasPrefix(name, damagedStoreName):
			directories = append(directories, h.getPath(stateDirectoryName))
		default:
			directories = append(directories, h.getPath(quarantineDirectoryName))
		}
	}
	return directories
}
