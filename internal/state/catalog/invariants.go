package catalog

import (
	"cmp"
	"fmt"
)

// CheckLastChange implements statemachine.ChangeChecker. A reissued sequence would replace an unfinished intent, whose
// deletion a data shard would then miss. No request names a sequence: recordIntent takes nextIntent, which only grows.
func (m *machine) CheckLastChange() error {
	if last, _, exists := m.intents.Max(); exists && last >= m.nextIntent {
		return fmt.Errorf("intent_sequence=%d is not below next_intent=%d", last, m.nextIntent)
	}
	return nil
}

// CheckInvariants implements statemachine.InvariantChecker.
func (m *machine) CheckInvariants() error {
	if err := cmp.Or(m.CheckLastChange(), m.checkEntries(), m.checkBin(), m.checkIntents()); err != nil {
		return err
	}
	return m.checkTenants()
}

// checkEntries compares the databases and the shared configurations with their entries.
func (m *machine) checkEntries() error {
	entryCount, referenceCounts := 0, map[*configuration]int{}
	for id, database := range m.databases {
		var attributeBytes int64
		for _, handle := range database.entries.Items() {
			found := m.getEntry(handle)
			if indexed, _ := m.entries.FindValue(found.id); found.database != database || found.configuration == nil || indexed != handle {
				return fmt.Errorf("collection_id=%s of database_id=%x lacks its database, its configuration or its index entry", found.id, id)
			}
			entryCount, attributeBytes = entryCount+1, attributeBytes+found.getAttributeBytes()
			referenceCounts[found.configuration]++
		}
		if database.attributeBytes != attributeBytes {
			return fmt.Errorf("database_id=%x has attribute_bytes=%d, expected %d", id, database.attributeBytes, attributeBytes)
		}
	}
	if entryCount != m.entries.GetLength() {
		return fmt.Errorf("the databases have entry_count=%d, but the index has %d", entryCount, m.entries.GetLength())
	}
	for hash, shared := range m.configurations {
		if shared.referenceCount != referenceCounts[shared] || shared.referenceCount == 0 {
			return fmt.Errorf("configuration=%x has reference_count=%d, and %d entries", hash, shared.referenceCount, referenceCounts[shared])
		}
	}
	for id := range m.lineages {
		if _, exists := m.entries.FindValue(id); !exists {
			return fmt.Errorf("collection_id=%s has a lineage, but no entry", id)
		}
	}
	return nil
}

// checkBin requires that each entry can be found and restored.
func (m *machine) checkBin() error {
	if entryCount := len(m.bin.byDatabaseID); m.bin.listing.Len() != entryCount || m.bin.expiryQueue.Len() > entryCount {
		return fmt.Errorf("the recycle bin has entry_count=%d, but listed_count=%d and expiring_count=%d",
			entryCount, m.bin.listing.Len(), m.bin.expiryQueue.Len())
	}
	for id, recycled := range m.bin.byDatabaseID {
		database := m.databases[id]
		switch _, isQueued := m.bin.expiryQueue.Get(recycled); {
		case database == nil || !database.isDeleted || database.incarnation != recycled.Incarnation:
			return fmt.Errorf("the bin entry of database_id=%x has no deleted database of incarnation=%d", id, recycled.Incarnation)
		case recycled.isCollection() && database.entries.Len() != 1:
			return fmt.Errorf("the bin entry of collection_id=%x has entry_count=%d", id, database.entries.Len())
		case m.bin.byListedID[listedKey{recycled.Incarnation, recycled.ListedID}] != recycled || isQueued == recycled.BelongsToTenant:
			return fmt.Errorf("the bin entry of database_id=%x is indexed wrongly: listed_id=%x is_queued=%t", id, recycled.ListedID, isQueued)
		}
	}
	return nil
}

// checkIntents requires that requests find each unfinished intent that they must wait for.
func (m *machine) checkIntents() error {
	indexedCount := 0
	for _, state := range m.tenants {
		indexedCount += state.blockingIntents.Len() + state.restores.Len()
	}
	for _, unfinished := range m.intents.Values() {
		if unfinished.Kind == intentCreateCollection {
			continue
		}
		indexedCount--
		state := cmp.Or(m.tenants[unfinished.Incarnation], &tenantState{})
		blocking, _ := state.blockingIntents.Get(unfinished.Sequence)
		restore, _ := state.restores.Get(unfinished.Sequence)
		if cmp.Or(blocking, restore) != unfinished {
			return fmt.Errorf("incarnation=%d lacks intent_sequence=%d of kind=%d", unfinished.Incarnation, unfinished.Sequence, unfinished.Kind)
		}
	}
	if indexedCount != 0 {
		return fmt.Errorf("the tenants have %d intents that are finished", indexedCount)
	}
	return nil
}

// checkTenants compares the names and the totals for quotas with the databases. It needs a valid bin.
func (m *machine) checkTenants() error {
	type totals struct{ databaseCount, collectionCount, attributeBytes int64 }
	expected := map[uint64]totals{}
	for id, database := range m.databases {
		sum := expected[database.incarnation]
		if !database.isDeleted {
			if named, _ := cmp.Or(m.tenants[database.incarnation], &tenantState{}).databases.Get(database.Name); named != database {
				return fmt.Errorf("the name of the live database_id=%x refers to no database or another one", id)
			}
			sum.databaseCount, sum.collectionCount = sum.databaseCount+1, sum.collectionCount+int64(database.entries.Len())
		}
		if !database.isDeleted || m.bin.byDatabaseID[id] != nil {
			sum.attributeBytes += database.attributeBytes
		}
		expected[database.incarnation] = sum
	}
	for incarnation, state := range m.tenants {
		actual, sum := totals{int64(state.databases.Len()), state.collectionCount, state.attributeBytes}, expected[incarnation]
		if _, isDeleted := m.deletedTenants[incarnation]; isDeleted {
			sum.attributeBytes = actual.attributeBytes // Its bin is no longer counted.
		}
		if actual != sum {
			return fmt.Errorf("incarnation=%d has totals=%+v, expected %+v", incarnation, actual, sum)
		}
	}
	return nil
}
