package shard

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/expiry"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// These bound the time for which one maintenance command holds the machine's lock.
const (
	maxMaintenanceRemovals = 1024
	maxMaintenanceTrims    = 8192
)

func (m *Machine) planMaintenance(_ shardproto.Empty, query *statemachine.Query) (shardproto.MaintenanceReply, error) {
	m.slots.ExpireSample(query.Time)
	work := shardproto.Maintenance{FirstIndex: query.Log.FirstIndex}
	for epoch, job := range m.jobs.IterateJobs() {
		if job.IsLeaseExpired(query.Time) || m.planner.IsFlushBlockingLog(job, query) {
			work.ExpiredJobs = append(work.ExpiredJobs, epoch)
		}
	}
	slices.Sort(work.ExpiredJobs)
	work.Removals = m.registry.ListDeletedCollections(maxMaintenanceRemovals)
	keyCutoffTime, isKeyExpiryDue := m.writeKeys.PlanExpiry(query)
	work.KeyCutoffTime = keyCutoffTime
	return shardproto.MaintenanceReply{
		Maintenance: work, NeedsClock: m.expiries.NeedsClock(),
		IsDue: len(work.ExpiredJobs) > 0 || len(work.Removals) > 0 || isKeyExpiryDue ||
			m.registry.HasExpiredHistory(work.FirstIndex, query.Time) ||
			m.uploads.HasExpiredUpload(query.Time) || m.trackedWrites.HasExpiredHistory(query.Time) ||
			m.planner.IsClockEntryDue(query),
		Gauges:          m.readGauges(query.Time),
		HasMoveWork:     m.slots.GetMovePlan().Move != nil || m.moveOrder.hasOrder(query.Time) || m.blobs.HasGrants() || m.hasUnusedDatabases(),
		PendingHistory:  m.getPendingHistory(query),
		UnsaltedHistory: m.getUnsaltedHistory(),
	}, nil
}

func (m *Machine) applyMaintenance(work shardproto.Maintenance, now statemachine.Time) (shardproto.Empty, error) {
	for _, epoch := range work.ExpiredJobs {
		_, _ = m.revokeJob(epoch, now) // It cannot fail.
	}
	for _, id := range work.Removals {
		if c := m.registry.FindCollection(id); c != nil && !c.IsVisible() && !m.slots.IsFrozen(id) {
			// The tombstone of the database refuses a delayed creation.
			m.removeCollection(c, now)
		}
	}
	m.slots.ExpireSample(now) // A former leader may have one.
	m.uploads.RemoveExpiredUploads(now)
	m.trackedWrites.RemoveExpiredHistories(now)
	m.writeKeys.ExpireKeys(work.KeyCutoffTime)
	m.registry.TrimHistory(work.FirstIndex, now, maxMaintenanceTrims)
	return shardproto.Empty{}, nil
}

type maintainer struct {
	config  *policy.Config
	metrics *metrics
	// expiryRequests maps a statemachine.ShardID to its expiry.RequestQueue, which outlives a replaced machine.
	expiryRequests sync.Map
}

func (r *maintainer) getExpiryRequests(shardID statemachine.ShardID) expiry.RequestQueue {
	queue, _ := r.expiryRequests.LoadOrStore(shardID, expiry.NewRequestQueue())
	return queue.(expiry.RequestQueue)
}

// runLeader polls the local machine, and proposes an entry only if there is work.
func (r *maintainer) runLeader(ctx context.Context, shardID statemachine.ShardID, client statemachine.Client) {
	label := strconv.Itoa(int(shardID))
	defer r.metrics.deleteGauges(label)
	// Moves have their own goroutine, so that an unavailable target delays no maintenance.
	mover := newMover(shardID, client, r.config, r.metrics)
	var moves errgroup.Group
	moves.SetLimit(1)
	defer func() { _ = moves.Wait() }()
	var expiries sync.WaitGroup
	defer expiries.Wait()
	startExpiry := sync.OnceFunc(func() { expiries.Go(func() { expiry.RunLeader(ctx, shardID, client) }) })
	expiries.Go(func() { r.getExpiryRequests(shardID).ServeRequests(ctx, shardID, client, startExpiry) })
	// addHistorySalt has its own goroutine, so that an unavailable object store delays no maintenance.
	var salts sync.WaitGroup
	defer salts.Wait()
	var saltedHistory statemachine.HistoryNumber
	for ctx.Err() == nil {
		// An error means that leadership is in doubt. The next poll, here or on the new leader, finds the same work.
		reply, err := shardproto.CallControl[shardproto.MaintenanceReply](
			ctx,
			client.ReadHint,
			shardID,
			shardproto.ReadMaintenance,
			shardproto.Empty{},
		)
		if err == nil {
			r.metrics.setGauges(label, reply.Gauges)
		}
		if err == nil && reply.HasMoveWork {
			moves.TryGo(func() error { mover.runMoves(ctx); return nil })
		}
		if err == nil && reply.PendingHistory != 0 && r.config.PrepareHistory != nil {
			err = r.config.PrepareHistory(ctx, client, shardID, reply.PendingHistory)
		}
		if reply.NeedsClock {
			startExpiry()
		}
		if err == nil && reply.PendingHistory != 0 {
			err = r.startHistory(ctx, client, shardID, reply.PendingHistory)
		}
		if history := reply.UnsaltedHistory; history > saltedHistory && r.config.ReadHistorySalt != nil {
			saltedHistory = history
			salts.Go(func() { r.addHistorySalt(ctx, client, shardID, history) })
		}
		if err == nil && reply.IsDue {
			if _, err = shardproto.CallControl[shardproto.Empty](
				ctx,
				client.Propose,
				shardID,
				shardproto.CommandMaintain,
				reply.Maintenance,
			); err == nil {
				continue
			}
		}
		clock.SleepUntilNextPoll(ctx, min(r.config.LeaseDuration/4, 500*time.Millisecond))
	}
}

func (r *maintainer) startHistory(ctx context.Context, client statemachine.Client, shardID statemachine.ShardID, history statemachine.HistoryNumber) error {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	if r.config.ReadHistorySalt == nil {
		return shardclient.NewClient(client).StartHistory(ctx, shardID, history)
	}
	salt, err := r.config.ReadHistorySalt(ctx, history)
	if err != nil {
		return err
	}
	return shardclient.NewClient(client).StartSaltedHistory(ctx, shardID, shardproto.SaltedHistory{Number: history, Salt: salt})
}

// addHistorySalt gives a history that started below version.StateValidation the salt that shards get at a later start.
// A slot move between the two would otherwise change the shardproto.HistoryKey of its collections.
func (r *maintainer) addHistorySalt(ctx context.Context, client statemachine.Client, shardID statemachine.ShardID, history statemachine.HistoryNumber) {
	for ctx.Err() == nil && r.startHistory(ctx, client, shardID, history) != nil {
		clock.SleepFor(ctx, time.Second)
	}
}
