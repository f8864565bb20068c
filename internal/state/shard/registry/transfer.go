package registry

import (
	"bytes"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// CountRecentFlushedBatches returns how many of the last flushed batches are readable, are from minTime or later, and
// fit into maxBytes.
func (c *Collection) CountRecentFlushedBatches(log statemachine.LogStatus, minTime statemachine.Time, maxBytes int) (count int) {
	if c.Activity == nil {
		return 0
	}
	for _, batch := range slices.Backward(c.Activity.batches[:c.Activity.compactedCount]) {
		_, isReadable := c.FindReadableBatches(batch.StartOffset, log)
		if maxBytes -= int(batch.Location.Length); !isReadable || batch.Time < minTime || maxBytes < 0 {
			break
		}
		count++
	}
	return count
}

// ExportState returns the copy of c for a slot move, and its batches: the last flushedCount flushed ones, and the tail.
func (c *Collection) ExportState(flushedCount int) (shardproto.MovedCollection, []Batch) {
	database, stored := c.GetDatabase(), &c.Stored
	var tail []Batch
	if c.Activity != nil {
		tail = c.Activity.batches[c.Activity.compactedCount-flushedCount:]
	}
	moved := shardproto.MovedCollection{
		ID: c.ID, Database: database.getSpec(),
		Space: stored.Space, Dimension: stored.Dimension, PartitionBits: stored.PartitionBits,
		SharesRanges: stored.SharesRanges, Version: stored.Version, CompactedOffset: stored.CompactedOffset,
		LastFlushTime: stored.LastFlushTime, Fingerprint: c.GetFingerprint(len(tail)),
		NextExpiry: stored.NextExpiry, HasTTL: stored.HasTTL, IndexesText: stored.IndexesText, NeedsCaseFoldedText: stored.NeedsCaseFoldedText,
		Entries: bytes.Clone(c.GetEncodedEntries()), Tail: make([]shardproto.MovedBatch, len(tail)),
		FlushedBatchCount: uint32(flushedCount), ExpiryCount: stored.ExpiryCount,
	}
	if database.isHidden {
		moved.HideTime = new(database.hideTime)
	}
	endOffset := stored.HeadOffset
	for index, batch := range slices.Backward(tail) {
		moved.Tail[index] = shardproto.MovedBatch{
			Length: batch.Location.Length, OffsetCount: endOffset - batch.StartOffset,
			Time: batch.Time, Fingerprint: batch.computeFingerprint(),
		}
		endOffset = batch.StartOffset
	}
	return moved, tail
}

// ImportCollection adds moved without its manifest entries. Its batches start at tails, which it advances past them.
func (r *Registry) ImportCollection(
	moved *shardproto.MovedCollection, tails *statemachine.PayloadLocation, shift shardproto.TimeShift,
) *Collection {
	if moved.HideTime != nil {
		r.importHiddenDatabase(shardproto.HiddenDatabase{DatabaseSpec: moved.Database, HideTime: *moved.HideTime}, shift)
	}
	database := r.ensureDatabase(moved.Database)
	if r.IsDatabaseDeleted(database.ID) {
		database.isDeleted, r.collections.drainingDatabases[database.ID] = true, database
	}
	c := r.collections.insertCollection(moved.ID, database)
	stored := &c.Stored
	stored.Space, stored.Dimension, stored.PartitionBits = moved.Space, moved.Dimension, moved.PartitionBits
	stored.SharesRanges, stored.Version = moved.SharesRanges, moved.Version
	stored.NextExpiry, stored.HasTTL, stored.IndexesText = moved.NextExpiry, moved.HasTTL, moved.IndexesText
	stored.NeedsCaseFoldedText, stored.ExpiryCount = moved.NeedsCaseFoldedText, moved.ExpiryCount
	startOffset, _ := moved.FindStartOffset() // It was validated.
	stored.CompactedOffset, stored.HeadOffset = startOffset, startOffset
	stored.LastFlushTime, c.Derived.trimmedFingerprint = shift.ConvertTime(moved.LastFlushTime), moved.Fingerprint
	for index, batch := range moved.Tail {
		location := statemachine.PayloadLocation{Index: tails.Index, Position: tails.Position, Length: batch.Length}
		r.addBatch(c, location, batch.OffsetCount, shift.ConvertTime(batch.Time))
		c.Activity.batches[index].movedFingerprint = batch.Fingerprint
		tails.Position += batch.Length
	}
	if moved.FlushedBatchCount > 0 {
		r.AdvanceCompactedOffset(c, moved.CompactedOffset, stored.LastFlushTime)
	}
	r.MarkCollection(c)
	r.setOrigin(c.ID, moved.Origin)
	return c
}

// listTombstones returns the tombstones for which isMoved is true, in a replicated order.
func (r *Registry) listTombstones(isMoved func(collection.ID) bool) (listed []shardproto.MovedTombstone) {
	r.tombstones.ordered.Ascend(func(stored tombstone) bool {
		if isMoved(stored.id) {
			listed = append(listed, shardproto.MovedTombstone{ID: stored.id, Position: stored.IntentPosition})
		}
		return true
	})
	return listed
}

// isCollectionLock is false for a lock that may be that of a database or a tenant, and so of any slot.
func (r *Registry) isCollectionLock(lock deletelock.Lock) bool {
	return lock.ForkSource != [16]byte{} || r.FindCollection(lock.Target.ID) != nil
}

// ExportDeletions adds to transfer the tombstones and locks that the collections with isMoved may need.
func (r *Registry) ExportDeletions(transfer *shardproto.Transfer, isMoved func(collection.ID) bool) {
	transfer.Tombstones, transfer.FinishedBefore = r.listTombstones(isMoved), maps.Clone(r.tombstones.finishedBefore)
	transfer.Locks = slices.DeleteFunc(r.Locks.ListLocks(), func(lock deletelock.Lock) bool {
		return r.isCollectionLock(lock) && !isMoved(lock.Target.ID)
	})
}

// ImportDeletions is the counterpart of ExportDeletions.
func (r *Registry) ImportDeletions(transfer *shardproto.Transfer, shift shardproto.TimeShift) {
	for _, moved := range transfer.Tombstones {
		r.tombstones.addTombstone(moved.ID, moved.Position)
		r.changes.removedCollections = append(r.changes.removedCollections, moved.ID)
	}
	for catalog, sequence := range transfer.FinishedBefore {
		r.expireTombstones(catalog, sequence)
	}
	for _, lock := range transfer.Locks {
		if !r.IsDatabaseDeleted(lock.Target.ID) && !r.IsDatabaseHidden(lock.Target.ID) {
			lock.ExpiryTime = shift.ConvertTime(lock.ExpiryTime)
			r.Locks.MergeLock(lock)
		}
	}
}

// RemoveDeletions drops the tombstones and the locks of the collections with isMoved. It precedes their removal.
func (r *Registry) RemoveDeletions(isMoved func(collection.ID) bool) {
	for _, moved := range r.listTombstones(isMoved) {
		r.removeTombstone(tombstone{moved.Position, moved.ID})
	}
	for _, lock := range r.Locks.ListLocks() {
		if r.isCollectionLock(lock) && isMoved(lock.Target.ID) {
			r.Locks.RemoveLock(lock.Target)
		}
	}
}

// ExportRecordsWritten returns the counts of each tenant that has one.
func (r *Registry) ExportRecordsWritten() (map[string]uint64, map[string]shardproto.IncarnationCounts) {
	counts, incarnationCounts := map[string]uint64{}, map[string]shardproto.IncarnationCounts{}
	for tenant := range r.tenants.IterateValues() {
		if tenant.usage.RecordsWritten > 0 {
			counts[tenant.Name] = tenant.usage.RecordsWritten
		}
		if len(tenant.incarnationCounts) > 0 {
			incarnationCounts[tenant.Name] = slices.Clone(tenant.incarnationCounts)
		}
	}
	return counts, incarnationCounts
}

// ImportIncarnationCounts accompanies ImportRecordsWritten, from version.StateValidation.
func (r *Registry) ImportIncarnationCounts(countsByName map[string]shardproto.IncarnationCounts) {
	for name, counts := range countsByName {
		tenant := r.ensureTenant(name)
		for _, count := range counts {
			tenant.incarnationCounts = tenant.incarnationCounts.AddRecords(count.IncarnationBits, count.RecordsWritten)
		}
		r.markTenant(tenant)
	}
}

// ImportRecordsWritten adds counts to those of the tenants.
func (r *Registry) ImportRecordsWritten(counts map[string]uint64) {
	for name, count := range counts {
		tenant := r.ensureTenant(name)
		tenant.usage.RecordsWritten += count
		r.markTenant(tenant)
	}
}
