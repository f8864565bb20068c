package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/policy"
)

// recoveryPoint bounds the state to which a cluster returns. That has every write that was acknowledged before
// startTime, and none that began after endTime.
type recoveryPoint struct {
	startTime, endTime time.Time
	// isAcceptedLoss is false for a restore, which keeps no idempotency keys.
	isAcceptedLoss bool
}

// recovery returns the cluster to an instant of the preceding period.
type recovery struct {
	name string
	// keepsDisks excludes the faults that change disks from that period.
	keepsDisks bool
	// prepare precedes the period.
	prepare func(*cluster) preparedRecovery
}

type preparedRecovery struct {
	// savePoint runs during the faults, and recoverCluster after them.
	savePoint      func()
	recoverCluster func() recoveryPoint
}

func (r *recovery) String() string { return r.name }

// addToScenario adds r once or twice, at random positions. A seed has at most two recoveries.
func (r *recovery) addToScenario(s *scenario, random *rand.Rand) {
	const maxRecoveryCount = 2
	for range pickValue(random, 1, 1, 2) {
		s.Recoveries = slices.Insert(s.Recoveries, random.IntN(len(s.Recoveries)+1), r)
	}
	s.Recoveries, s.DocumentBytes = s.Recoveries[:min(len(s.Recoveries), maxRecoveryCount)], 20
}

func (r *recovery) listFaultKinds() []faultKind {
	return slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return kind.changesDisks && r.keepsDisks })
}

func (c *cluster) mayChangeDisks() bool {
	return c.isLastPeriod() || !c.Recoveries[c.periodIndex].keepsDisks
}

// verifyFinalBackups also starts a sweep of the holds, by their deletion. A shard that is added after an accepted loss opens a hold
// for that history, which would otherwise keep its borrowed blobs until the periodic sweep, 10 minutes later.
func (c *cluster) verifyFinalBackups(random *rand.Rand) {
	c.waitUntil(c.announceMoves)
	c.waitUntil(c.checkSlots)
	c.waitUntil(c.checkReplication)
	c.verifyBackupDuringMove(c.models[0], random)
	c.waitUntil(c.verifyNewBackup)
}

// verifyBackupDuringMove pauses a move of the model's collection, which has a log tail, before the move's decision.
func (c *cluster) verifyBackupDuringMove(model *modelClient, random *rand.Rand) {
	const attemptCount, pauseTimeout = 20, 10 * time.Second
	id := collection.ID(uuid.MustParse(model.getCollectionID()))
	pause, resumeMove := context.WithTimeout(c.t.Context(), pauseTimeout)
	defer c.waitUntil(c.checkSlots)
	defer resumeMove()
	step := pickValue(random, policy.MoveStepFrozen, policy.MoveStepInstalled)
	for range attemptCount {
		if model.writeRandomBatch() != nil {
			return
		}
		c.orderMove(pause, random, id)
		select {
		case c.movePauses[step] <- pause:
			c.recordEvent("backup during a move")
			c.waitUntil(c.verifyNewBackup)
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}
