package shard

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// These bound the time for which one maintenance command holds the machine's lock.
const (
	maxMaintenanceRemovals = 1024
	maxMaintenanceTrims    = 8192
)

// maintenance is the work that the leader does without a compactor.
type maintenance struct {
	// ExpiredJobs are revoked.
	ExpiredJobs []collection.FencingEpoch
	// Removals are collections of deleted databases.
	Removals []collection.ID
	// FirstIndex is the oldest entry in the leader's log. Compacted history before it is freed.
	FirstIndex statemachine.RaftIndex
}

type maintenanceReply struct {
	Maintenance maintenance
	IsDue       bool
	Gauges      [gaugeCount]float64
}

func (m *machine) planMaintenance(_ empty, query *statemachine.Query) (maintenanceReply, error) {
	work := maintenance{FirstIndex: query.Log.FirstIndex}
	for epoch, job := range m.jobs {
		if query.Time-job.RenewTime > statemachine.Time(job.Plan.LeaseDuration) || m.isFlushBlockingLog(job, query) {
			work.ExpiredJobs = append(work.ExpiredJobs, epoch)
		}
	}
	slices.Sort(work.ExpiredJobs)
	for _, database := range m.collections.drainingDatabases {
		for index := database.firstSlot; index != 0 && len(work.Removals) < maxMaintenanceRemovals; {
			c := m.collections.getSlot(index)
			work.Removals, index = append(work.Removals, c.id), c.nextSlot
		}
		if len(work.Removals) == maxMaintenanceRemovals {
			break
		}
	}
	return maintenanceReply{
		Maintenance: work,
		IsDue: len(work.ExpiredJobs) > 0 || len(work.Removals) > 0 || m.history.isOldestExpired(work.FirstIndex, query.Time) ||
			slices.ContainsFunc(m.uploads, func(u upload) bool { return u.isExpired(query.Time) }) || m.isClockEntryDue(query),
		Gauges: m.readGauges(query.Time),
	}, nil
}

// isFlushBlockingLog reports whether job is a slow indexed flush that retains a nearly full WAL. Once it is revoked,
// its collection is flushed as deltas.
func (m *machine) isFlushBlockingLog(job *jobState, query *statemachine.Query) bool {
	if job.Plan.Class != ClassDrain || job.Plan.Tasks[0].Kind != TaskFlushIndexed || query.Time-job.startTime < maxIndexingDelay {
		return false
	}
	c := m.findVisible(job.Plan.Tasks[0].ID)
	if c == nil {
		return false
	}
	tail, _ := c.findBatches(c.compactedOffset)
	return len(tail) > 0 && retainsFullLog(&tail[0], query.Log)
}

func (m *machine) applyMaintenance(work maintenance, now statemachine.Time) (empty, error) {
	for _, epoch := range work.ExpiredJobs {
		_, _ = m.revokeJob(epoch, now) // It cannot fail.
	}
	for _, id := range work.Removals {
		if c := m.collections.findCollection(id); c != nil && !c.isVisible() {
			// The tombstone of the database refuses a delayed creation.
			m.removeCollection(c, now)
			m.changes.removedCollections = append(m.changes.removedCollections, id)
		}
	}
	m.removeUploads(func(u upload) bool { return u.isExpired(now) })
	m.trimHistory(work.FirstIndex, now, maxMaintenanceTrims)
	return empty{}, nil
}

type maintainer struct {
	config  *Config
	metrics *metrics
}

// runLeader polls the local machine, and proposes an entry only if there is work.
func (r *maintainer) runLeader(ctx context.Context, shardID statemachine.ShardID, client statemachine.Client) {
	label := strconv.Itoa(int(shardID))
	defer r.metrics.deleteGauges(label)
	for ctx.Err() == nil {
		// An error means that leadership is in doubt. The next poll, here or on the new leader, finds the same work.
		reply, err := callControl[maintenanceReply](ctx, client.ReadHint, shardID, readMaintenance, empty{})
		if err == nil {
			r.metrics.setGauges(label, reply.Gauges)
		}
		if err == nil && reply.IsDue {
			if _, err = callControl[empty](ctx, client.Propose, shardID, commandMaintain, reply.Maintenance); err == nil {
				continue
			}
		}
		clock.SleepUntilNextPoll(ctx, min(r.config.LeaseDuration/4, 500*time.Millisecond))
	}
}
