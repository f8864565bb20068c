package shard

import (
	"cmp"
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// ForkCollections creates each fork that neither exists nor was deleted, and counts the deleted ones. The fork of a
// missing source is empty.
func (m *Machine) ForkCollections(specs []shardproto.ForkSpec, now statemachine.Time) (deletedCount int, _ error) {
	return m.forkCollections(specs, now, false)
}

// applyForks is ForkCollections for the catalog, which executes a source's creation before a fork, and the fork before
// the source's deletion. So only a rollback leaves a source missing, and the fork is then lost too.
func (m *Machine) applyForks(specs []shardproto.ForkSpec, command *statemachine.Command) (deletedCount int, _ error) {
	rules := getRules(command)
	rules.restrictForks(specs)
	return m.forkCollections(specs, command.Time, rules.losesForksWithoutSource(m.blobs.GetHistory()))
}

func (m *Machine) forkCollections(specs []shardproto.ForkSpec, now statemachine.Time, requiresSources bool) (deletedCount int, _ error) {
	for index := range specs {
		if err := m.slots.CheckWritable(specs[index].Reference.ID); err != nil {
			return 0, err
		}
	}
	for index := range specs {
		spec := &specs[index]
		if m.registry.IsCollectionDeleted(&spec.CollectionSpec) || m.registry.IsDatabaseDeleted(spec.DatabaseID) {
			deletedCount++
		} else if m.registry.FindCollection(spec.Reference.ID) == nil {
			m.forkCollection(spec, now, requiresSources)
		}
	}
	return deletedCount, nil
}

// forkCollection copies no record: the fork refers to the blobs and the log entries of its source. The entries and the
// batches keep their times, so rows that were deleted before the fork leave both collections on time.
func (m *Machine) forkCollection(spec *shardproto.ForkSpec, now statemachine.Time, requiresSource bool) {
	source := m.registry.FindCollection(spec.Source)
	if source == nil && spec.Source != (collection.ID{}) && requiresSource {
		m.registry.Locks.RemoveLock(deletelock.Target{ID: spec.Reference.ID})
		return
	}
	if source == nil {
		m.registry.InsertFork(spec, nil, now)
		return
	}
	entries := source.GetEntries()
	if !source.Stored.SharesRanges && len(entries) > 0 {
		source.Stored.SharesRanges = true
		m.registry.MarkCollection(source)
		m.blobs.ShareRanges(entries)
	}
	fork := m.registry.InsertFork(spec, source, now)
	fork.Stored.HasTTL = fork.Stored.HasTTL || spec.HasTTL // A rollback may have removed the source's flag.
	m.uploads.CopyFinishedUploads(source.ID, fork.ID)
	m.replaceEntries(fork, nil, entries, now)
	m.queues.UpdateQueues(fork, entries)
	m.expiries.AddCollection(fork)
}

// logBytesPerBatch converts MaxTenantLogBytes to the limit on the batches of a tenant's tails. A fork copies about 50 bytes of
// memory per batch, whatever its size, so the default allows 50 MiB.
const logBytesPerBatch, minBatchLimit = 2 << 10, 1024

// readForkAdmission is admitFork. If the source is locked, its reply also waits for the appends that passed their check of
// the locks earlier. They could otherwise enter the fork after the end of its request.
func (m *Machine) readForkAdmission(query *statemachine.Query) (statemachine.Reply, error) {
	var sourceID collection.ID
	err := shardproto.DecodeRequest(query.Body, &sourceID)
	if err == nil {
		err = m.admitFork(sourceID, query)
	}
	reply := statemachine.Reply{Body: wire.Marshal(shardproto.Empty{})}
	if err != nil || !m.registry.Locks.IsForkSource(sourceID) {
		return reply, err
	}
	if drained := m.admitter.WatchProposedAppends(sourceID); drained != nil {
		reply.Await = func(ctx context.Context) []byte {
			select {
			case <-drained:
			case <-ctx.Done():
			}
			return wire.Marshal(shardproto.Empty{})
		}
	}
	return reply, nil
}

// admitFork applies the limits of a tenant's tails, because each fork has and flushes its own copy. A fork that the catalog has
// accepted cannot be refused, so this read precedes it. It counts the tails of the forks that have locked their sources.
// The copies retain the WAL until the last one is flushed, so together they may not exceed its budget either.
func (m *Machine) admitFork(sourceID collection.ID, query *statemachine.Query) error {
	source := m.registry.FindVisible(sourceID)
	if source == nil || source.Stored.HeadOffset == source.Stored.CompactedOffset {
		return m.slots.CheckOwned(sourceID)
	}
	tenant := source.GetDatabase().Tenant
	logBytes, batchCount := tenant.LogBytes, tenant.LogBatchCount
	for id, lockCount := range m.registry.Locks.IterateForkSources {
		if locked := m.registry.FindCollection(id); locked != nil && locked.GetDatabase().Tenant == tenant {
			batchCount += lockCount * len(locked.GetTail())
			if id == sourceID {
				lockCount-- // Like a write, the fork itself may cross the limit.
			}
			logBytes += uint64(lockCount) * locked.GetTailSize(locked.Stored.CompactedOffset).Bytes
		}
	}
	maxLogBytes := min(m.config.MaxTenantLogBytes, cmp.Or(query.Log.BudgetBytes, m.config.MaxTenantLogBytes))
	if logBytes >= uint64(maxLogBytes) {
		return errcode.Errorf(errcode.Overloaded,
			"tenant [%s] has unflushed_bytes=%d in shard=%d, counting each fork's copy, and its limit is %d", tenant.Name, logBytes, m.shardID, maxLogBytes)
	}
	if maxBatchCount := max(minBatchLimit, int(m.config.MaxTenantLogBytes/logBytesPerBatch)); batchCount > maxBatchCount {
		return errcode.Errorf(errcode.Overloaded,
			"tenant [%s] has unflushed_writes=%d in shard=%d, counting each fork's copy, above the limit of %d", tenant.Name, batchCount, m.shardID, maxBatchCount)
	}
	return nil
}
