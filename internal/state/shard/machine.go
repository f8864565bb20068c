// Package shard is the collections service of a data shard: per-collection logs, manifests, compaction jobs, the
// deletion queue and admission control. Its machine combines the packages below it:
//
//   - slots, registry, jobs, blobs, uploads, feed, idempotency, tracking and expiry own the replicated state. Each
//     registers its own commands, reads and checkpoint keys, and tracks its own changes.
//   - planner and admission decide on the leader. They only read the replicated state.
//   - shardproto, checkpoint, manifest and policy define the messages, the stored formats and the configuration.
//   - shardclient is the typed client, and shardimage edits a checkpoint for a restore.
//
// Invariants:
//
//  1. compactedOffset <= headOffset, both only grow, and the tail index covers the range between them.
//  2. Every manifest entry has the hash range of exactly one partition. The entries of a partition cover
//     [0, compactedOffset) without gap or overlap, indexed segments first.
//  3. A manifest starts empty or as a fork, and changes only when a running job commits.
//     The first commit or revocation ends a job.
//  4. A key enters the deletion queue only when no manifest or hold refers to it and its job has ended.
//  5. Config never decides replicated state. Planning and admission are reads on the leader; a command
//     carries the decision, and Apply validates it. The work queues are derived, so replicas may differ in them.
//  6. Only loading visits every collection.
package shard

import (
	"math/rand/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/blobs"
	"github.com/nerola/logvec/internal/state/shard/changefeed"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/expiry"
	"github.com/nerola/logvec/internal/state/shard/feed"
	"github.com/nerola/logvec/internal/state/shard/idempotency"
	"github.com/nerola/logvec/internal/state/shard/jobs"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/slots"
	"github.com/nerola/logvec/internal/state/shard/tracking"
	"github.com/nerola/logvec/internal/state/shard/uploads"
	"github.com/nerola/logvec/internal/statemachine"
)

// Config is a log node's compaction and admission policy.
type Config = policy.Config

// NoDelay as Config.DeletionDelay deletes objects at once.
const NoDelay = policy.NoDelay

// NewService returns the collections service of one log node.
func NewService(config Config) statemachine.Service {
	config.ApplyDefaults()
	metrics := newMetrics(config.Registerer)
	leaders := &maintainer{config: &config, metrics: metrics}
	return statemachine.Service{
		ID: statemachine.ServiceCollections,
		NewMachine: func(shardID statemachine.ShardID) statemachine.Machine {
			m := newMachine(shardID, &config, metrics)
			m.expiries.Requests = leaders.getExpiryRequests(shardID)
			return m
		},
		RepeatableKinds:   []statemachine.Kind{shardproto.CommandExpireRecords, shardproto.CommandSetWallClock},
		NeedsCommitRecord: shardproto.NeedsCommitRecord,
		RunLeader:         leaders.runLeader,
	}
}

// Machine is the collections service on one replica. Its parts own the state. Its own methods are the commands and
// reads that span several parts: appends, jobs, deletions, maintenance and checkpoints.
type Machine struct {
	// Registry is that of handlers, and provides Apply.
	*statemachine.Registry
	shardID  statemachine.ShardID
	config   *policy.Config
	handlers dispatch.Table

	// These parts are replicated and stored.
	slots     *slots.Table
	registry  *registry.Registry
	jobs      *jobs.Table
	blobs     *blobs.Table
	uploads   *uploads.Table
	feed      *feed.Feed
	writeKeys *idempotency.Table
	// trackedWrites validates conditional appends.
	trackedWrites *tracking.Table
	expiries      *expiry.Table
	changeFeeds   *changefeed.Table

	// These parts are local to the replica.
	queues       *planner.Queues
	planner      *planner.Planner
	admitter     *admission.Admitter
	splitBatches splitCache
	moveOrder    orderState
	// instanceID is Tail.InstanceID.
	instanceID uint32
	// commandVersion is the Version of the command that is being applied.
	commandVersion version.Version
	// appendResult is the array of the last append's result.
	appendResult [16]byte
}

var (
	_ statemachine.Admitter         = (*Machine)(nil)
	_ statemachine.Deferrer         = (*Machine)(nil)
	_ statemachine.LeaderTimeKeeper = (*Machine)(nil)
	_ statemachine.Retainer         = (*Machine)(nil)
)

func newMachine(shardID statemachine.ShardID, config *policy.Config, metrics *metrics) *Machine {
	m := &Machine{
		shardID: shardID, config: config, instanceID: rand.Uint32() | 1,
		slots: slots.NewTable(shardID), jobs: jobs.NewTable(shardID), uploads: &uploads.Table{}, feed: feed.New(config),
	}
	m.registry = registry.New(m.slots)
	m.registry.GetHistoryKey, m.registry.GetHistoryID = m.computeHistoryKey, m.computeHistoryID
	m.blobs = blobs.NewTable(shardID, config, m.jobs, m.feed)
	m.queues = planner.NewQueues(config, m.registry)
	m.writeKeys = idempotency.NewTable(config, m.registry)
	m.trackedWrites = tracking.NewTable()
	m.expiries = expiry.NewTable(config, m.registry)
	m.changeFeeds = changefeed.NewTable(config, m.registry)
	m.admitter = admission.New(m.registry, m.writeKeys, m.trackedWrites, m.expiries, config, metrics.admission)
	m.planner = planner.New(shardID, m.queues, m.jobs, m.blobs, m.admitter.ListBacklogBlocked)
	m.Registry = &m.handlers.Registry
	m.registerHandlers(&m.handlers)
	m.registerMoveHandlers(&m.handlers)
	m.slots.Register(&m.handlers)
	m.registry.Register(&m.handlers)
	m.jobs.Register(&m.handlers)
	m.blobs.Register(&m.handlers)
	m.uploads.Register(&m.handlers)
	m.feed.Register(&m.handlers)
	m.writeKeys.Register(&m.handlers)
	m.trackedWrites.Register(&m.handlers)
	m.expiries.Register(&m.handlers)
	m.changeFeeds.Register(&m.handlers)
	m.planner.Register(&m.handlers)
	return m
}

// Admit implements statemachine.Admitter.
func (m *Machine) Admit(command *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	if m.isHistoryPending(log) && !mayPrecedeHistory(command.Kind) {
		return statemachine.Admission{Retry: true, Delay: historyPollInterval}, nil
	}
	switch command.Kind {
	case shardproto.CommandWithSlots:
		inner, err := unwrapCommand(command)
		if err != nil {
			return statemachine.Admission{}, err
		}
		return m.admitCommand(inner, log)
	case shardproto.CommandInstallSlots, shardproto.CommandDecideMove, shardproto.CommandAssignSlots:
		return statemachine.Admission{IsUrgent: true}, nil // The writes of the frozen slots wait for these.
	case shardproto.CommandExpireRecords:
		return m.admitExpiry(command)
	case shardproto.CommandSetWallClock:
		return statemachine.Admission{}, m.expiries.AdmitClockUpdate(command.Body)
	case shardproto.CommandRetainGrants:
		return statemachine.Admission{}, m.admitGrantUpdate(command)
	}
	return m.admitCommand(command, log)
}

// SetFoundingShardCount implements statemachine.ShardCountUser.
func (m *Machine) SetFoundingShardCount(shardCount int) { m.slots.SetFoundingShardCount(shardCount) }

// ResetLeaderTimes implements statemachine.LeaderTimeKeeper.
func (m *Machine) ResetLeaderTimes() {
	m.admitter.ResetLeaderTimes()
	m.expiries.ResetLeaderTimes()
	m.moveOrder.cancelOrder()
}

// Read implements statemachine.Machine.
func (m *Machine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	switch kind := query.Kind; {
	case m.isHistoryPending(query.Log) && requiresHistory(kind):
		return statemachine.Reply{}, errcode.Errorf(errcode.Moved, "shard=%d has not checked its slots since a loss", m.shardID)
	case isShardWideRead(kind) && m.slots.HasTable():
		return statemachine.Reply{}, m.newUnwrappedError(kind)
	case kind == shardproto.ReadPlan || kind == shardproto.ReadDueClassesInScope:
		query.Log.ReclaimIndex = max(query.Log.ReclaimIndex, m.moveOrder.getFlushIndex())
	}
	return m.handlers.AnswerQuery(query)
}

// IsDeferrable implements statemachine.Deferrer.
func (*Machine) IsDeferrable(kind statemachine.Kind) bool { return shardproto.IsAppend(kind) }

// GetRetainedIndex implements statemachine.Retainer.
func (m *Machine) GetRetainedIndex() (statemachine.RaftIndex, bool) {
	index, exists := m.uploads.FindOldestIndex()
	if copyIndex, hasCopy := m.slots.FindOldestIndex(); hasCopy && (!exists || copyIndex < index) {
		index, exists = copyIndex, true
	}
	if tailIndex, hasTail := m.queues.FindOldestIndex(); hasTail && (!exists || tailIndex < index) {
		return tailIndex, true
	}
	return index, exists
}

// registerHandlers adds the handlers of m to table.
func (m *Machine) registerHandlers(table *dispatch.Table) {
	table.AddCommand(shardproto.CommandAppend, version.Base, m.applyAppend)
	table.AddCommand(shardproto.CommandAppendChecked, version.Base, m.applyAppend)
	table.AddCommand(shardproto.CommandAppendChunk, version.Base, m.applyAppend)
	table.AddCommand(shardproto.CommandAppendKeyed, version.IdempotencyKeys, m.applyAppend)
	table.AddCommand(shardproto.CommandExpireRecords, version.Expiry, m.applyExpiry)
	dispatch.AddCommand(table, shardproto.CommandCreateCollection, version.Base, m.createCollection)
	dispatch.AddRead(table, shardproto.ReadWriteChecks, m.admitter.ReadWriteChecks)
	table.AddCommand(shardproto.CommandAppendIf, version.ConditionalWrites, m.applyConditionalAppend)
	table.AddCommand(shardproto.CommandPrepareAppend, version.Base, statemachine.HandleControl(m.prepareAppend))
	table.AddCommand(shardproto.CommandNoOperation, version.Base, func(*statemachine.Command) ([]byte, error) {
		return nil, nil
	})
	dispatch.AddCommand(table, shardproto.CommandDeleteCollection, version.Base, m.DeleteCollection)
	dispatch.AddCommand(table, shardproto.CommandExecuteDeleteIntent, version.Base, m.executeDeleteIntent)
	table.AddCommand(shardproto.CommandAcquireJob, version.Base, statemachine.HandleControl(m.applyAcquisition))
	table.AddCommand(shardproto.CommandCommitJob, version.Base, statemachine.HandleControl(m.applyCommit))
	dispatch.AddCommand(table, shardproto.CommandRevokeJob, version.Base, m.revokeJob)
	table.AddCommand(shardproto.CommandStartHistory, version.Histories, statemachine.HandleControl(m.startUnsaltedHistory))
	table.AddCommand(shardproto.CommandStartSaltedHistory, version.StateValidation, statemachine.HandleControl(m.startHistory))
	dispatch.AddCommand(table, shardproto.CommandFinishReconciliation, version.RecycleBin, m.finishReconciliation)
	dispatch.AddCommand(table, shardproto.CommandMaintain, version.Base, m.applyMaintenance)
	table.AddCommand(shardproto.CommandForkCollections, version.RecycleBin, statemachine.HandleControl(m.applyForks))
	dispatch.AddCommand(table, shardproto.CommandHideCollection, version.RecycleBin, m.hideCollection)
	table.AddRawRead(shardproto.ReadForkAdmission, m.readForkAdmission)
	table.AddCommand(shardproto.CommandWithSlots, version.SlotMoves, m.applyWrappedCommand)
	table.AddRawRead(shardproto.ReadWithSlots, m.readWrapped)
	table.AddRawRead(shardproto.ReadTail, m.readTail)
	table.AddRawRead(shardproto.ReadLogRanges, m.readLogRanges)
	dispatch.AddRead(table, shardproto.ReadJob, m.getJob)
	dispatch.AddRead(table, shardproto.ReadSegmentPage, m.readSegmentPage)
	dispatch.AddRead(table, shardproto.ReadMaintenance, m.planMaintenance)
	table.AddLoader(checkpoint.KeyHeader, version.Base, 0, m.loadHeader)
	table.AddLoader(checkpoint.KeyCollection, version.Base, 16, m.loadCollection)
	table.AddLoader(checkpoint.KeyJob, version.Base, 8, m.loadJob)
}
