package catalog

// MarkAllKeysChanged implements statemachine.Machine.
func (m *machine) MarkAllKeysChanged() {
	m.locks.MarkChanged()
	m.dirtyKeys[checkpointKey{keyHeader}] = struct{}{}
	if m.history > 0 {
		m.dirtyKeys[checkpointKey{keyHistory}] = struct{}{}
	}
	for hash := range m.configurations {
		m.markDirty(keyConfiguration, hash)
	}
	for id := range m.databases {
		m.markDirty(keyDatabase, id)
	}
	for handle := range m.entries.IterateValues() {
		m.markDirty(keyEntry, m.getID(handle))
	}
	for _, sequence := range m.intents.Keys() {
		m.markDirty(keyIntent, encodeKeyNumber(sequence))
	}
	for id := range m.bin.byDatabaseID {
		m.markDirty(keyBinEntry, id)
	}
	for root := range m.forkTrees {
		m.markDirty(keyForkTree, root)
	}
	for id := range m.lineages {
		m.markDirty(keyLineage, id)
	}
	for incarnation := range m.deletedTenants {
		m.markDirty(keyDeletedTenant, encodeKeyNumber(incarnation))
	}
	for incarnation := range m.quotaCopies {
		m.markDirty(keyQuotaCopy, encodeKeyNumber(incarnation))
	}
	for incarnation := range m.deletionEpochs {
		m.markDirty(keyDeletionEpoch, encodeKeyNumber(incarnation))
	}
}
