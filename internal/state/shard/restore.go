package shard

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/slots"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// A restore returns every collection to its founding shard, so that the new cluster starts without moves and grants.

// DiscardSlotState aborts the moves of an offline machine, which then accepts the commands of every slot. The manifest
// of the backup names the owner of each slot.
func (m *Machine) DiscardSlotState() { m.slots.ResetState() }

// PassSlots moves the slots of run from m to target, which must be offline machines. The slots must have no tail.
func (m *Machine) PassSlots(target *Machine, run slottable.Run, foundingShardCount int, now, targetTime statemachine.Time) {
	transfer, _ := m.exportSlots(run, foundingShardCount, now, nil)
	transfer.Databases = m.registry.ExportDatabaseMarks(new(target.registry.ComputeDatabaseDigest()), now)
	transfer.RecordsWritten, transfer.IncarnationCounts = m.registry.ExportRecordsWritten()
	m.registry.RetainUsage(nil)
	m.releaseSlots(run, foundingShardCount, now)
	target.importSlots(&slots.Copy{Transfer: transfer, TimeShift: shardproto.TimeShift(targetTime - now)}, targetTime, currentRules)
}

// AdoptBlobs gives each borrowed blob a key of this shard, and ends all grants. It returns the former ID of each new blob.
func (m *Machine) AdoptBlobs(now statemachine.Time) (originalIDs map[collection.ObjectID]collection.ObjectID) {
	originalIDs, adoptedIDs := map[collection.ObjectID]collection.ObjectID{}, map[collection.ObjectID]collection.ObjectID{}
	epoch := m.jobs.GetNextEpoch()
	m.jobs.SkipToEpoch(epoch + 1)
	for _, c := range m.registry.ListCollections() {
		oldEntries, entries := c.GetEntries(), c.GetEntries()
		for index, entry := range entries {
			if entry.Object.Shard == uint32(m.shardID) {
				continue
			}
			if _, isAdopted := adoptedIDs[entry.Object]; !isAdopted {
				id := collection.ObjectID{Shard: uint32(m.shardID), Epoch: epoch, Sequence: uint32(len(adoptedIDs))}
				adoptedIDs[entry.Object], originalIDs[id] = id, entry.Object
				m.blobs.AdoptBlob(entry.Object, id)
			}
			entries[index].Object = adoptedIDs[entry.Object]
		}
		if !slices.Equal(oldEntries, entries) {
			m.replaceEntries(c, oldEntries, entries, now)
			m.registry.MarkCollection(c)
		}
	}
	for _, borrower := range m.blobs.ListBorrowers() {
		m.blobs.EndGrants(&shardproto.GrantUpdate{BorrowedBlobs: shardproto.BorrowedBlobs{Borrower: borrower}}, now)
	}
	m.blobs.RemoveBorrowedBlobs()
	return originalIDs
}
