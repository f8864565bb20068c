package shard

import (
	"maps"
	"slices"
)

// MarkAllKeysChanged implements statemachine.Machine.
func (m *machine) MarkAllKeysChanged() {
	changes := m.changes
	changes.markFixedKeys()
	m.locks.MarkChanged()
	for _, tenant := range m.tenants {
		m.markTenant(tenant)
	}
	for _, index := range m.collections.byID {
		m.markCollection(m.collections.getSlot(index))
	}
	changes.databases = slices.AppendSeq(changes.databases, maps.Keys(m.databases))
	changes.databases = slices.AppendSeq(changes.databases, maps.Keys(m.deletedDatabases))
	changes.removedCollections = slices.AppendSeq(changes.removedCollections, maps.Keys(m.tombstones.positions))
	changes.catalogs = slices.AppendSeq(changes.catalogs, maps.Keys(m.tombstones.finishedBefore))
	changes.objects = slices.AppendSeq(changes.objects, maps.Keys(m.objects))
	changes.jobs = slices.AppendSeq(changes.jobs, maps.Keys(m.jobs))
	for sequence := m.deletions.firstSequence; sequence < m.deletions.getEndSequence(); sequence++ {
		changes.deletions = append(changes.deletions, sequence)
	}
}

// markFixedKeys marks the keys that every checkpoint has, so that a rebuilt one equals those of the other replicas.
func (c *changeSet) markFixedKeys() {
	c.isHeaderDirty, c.areHoldsDirty, c.areUploadsDirty = true, true, true
}
