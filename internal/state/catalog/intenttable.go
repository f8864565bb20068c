package catalog

import (
	"github.com/nerola/logvec/internal/statemachine"
)

// recordIntent adds an intent for a database, or for one of its entries if target is not nil. The caller may set
// further fields of the result within the same command.
func (m *machine) recordIntent(kind intentKind, database *databaseState, target *entry) *intent {
	recorded := &intent{
		Sequence: m.nextIntent, Kind: kind,
		Tenant: database.tenantName, Incarnation: database.incarnation, Database: database.Database,
	}
	if target != nil {
		recorded.CollectionID, recorded.CollectionName, recorded.Space = target.id, target.name, target.space
	}
	m.nextIntent++
	m.insertIntent(recorded)
	if kind == intentDeleteCollection || kind == intentHideCollection {
		recorded.FinishedBefore, _, _ = m.intents.Min()
		recorded.Forks = m.selectBlockingIntents(database.incarnation, func(unfinished *intent) bool {
			return unfinished.Kind == intentForkCollection && unfinished.Source == recorded.CollectionID
		})
	}
	m.markDirty(keyIntent, encodeKeyNumber(recorded.Sequence))
	return recorded
}

func (m *machine) insertIntent(inserted *intent) {
	m.intents.Set(inserted.Sequence, inserted)
	if inserted.Kind == intentRestoreDatabase {
		m.getOrCreateTenant(inserted.Incarnation).restores.Set(inserted.Sequence, inserted)
	} else if inserted.Kind != intentCreateCollection {
		m.getOrCreateTenant(inserted.Incarnation).blockingIntents.Set(inserted.Sequence, inserted)
	}
}

func (m *machine) removeIntent(removed *intent) {
	m.intents.Delete(removed.Sequence)
	m.markDirty(keyIntent, encodeKeyNumber(removed.Sequence))
	if removed.Kind != intentCreateCollection {
		m.tenants[removed.Incarnation].blockingIntents.Delete(removed.Sequence)
		m.tenants[removed.Incarnation].restores.Delete(removed.Sequence)
	}
}

// finishIntents removes intents that the data shards have applied. The intent of a deleted database
// stays until repeated calls have purged all its entries; the result counts such intents.
func (m *machine) finishIntents(sequences []intentSequence) (remainingCount int) {
	purgeBudget := maxPurgedEntries
	for _, sequence := range sequences {
		finished, exists := m.intents.Get(sequence)
		if !exists {
			continue
		}
		if database := m.databases[finished.Database.ID]; finished.Kind == intentDeleteDatabase && database != nil {
			if !m.purgeDatabase(database, finished.AssumesCopy, &purgeBudget) {
				remainingCount++
				continue
			}
		}
		m.removeIntent(finished)
	}
	return remainingCount
}

// purgeDatabase spends budget on the entries and the bin of a deleted database, and reports whether it is removed.
func (m *machine) purgeDatabase(database *databaseState, assumesCopy bool, budget *int) bool {
	for ; ; *budget-- {
		handle, hasEntry := database.entries.Max()
		recycled := m.bin.findNewestEntry(database.incarnation, database.binID)
		switch {
		case !hasEntry && recycled == nil:
			m.removeDatabase(database)
			return true
		case *budget == 0:
			return false
		case hasEntry:
			m.removeEntry(m.getEntry(handle))
		default:
			m.purgeBinEntry(recycled).AssumesCopy = assumesCopy
		}
	}
}

// selectRevealedIntents returns the unfinished deletions and forks that the answer to a request can reveal: those of
// its database (any database if it names none), and those of its collection (any collection of that
// database if includesAllCollections).
func (m *machine) selectRevealedIntents(arguments *request, includesAllCollections bool) []*intent {
	return m.selectBlockingIntents(arguments.Incarnation, func(unfinished *intent) bool {
		matchesDatabase := arguments.Database == "" || unfinished.Database.Name == arguments.Database
		matchesCollection := unfinished.Kind == intentDeleteDatabase || unfinished.Kind == intentHideDatabase ||
			unfinished.CollectionName == arguments.Collection.Name || unfinished.CollectionID == arguments.Collection.ID ||
			unfinished.CollectionName == arguments.OtherName
		return matchesDatabase && (matchesCollection || includesAllCollections) && !unfinished.IsPurge
	})
}

// selectPrerequisites returns the intents after which a command must be repeated. Its effect would imply them to a
// request that does not execute them.
//
//   - Some commands also change something that is found without the name that they take: another name, a bin entry or a
//     fork count. That implies the deletion that freed the name.
//   - A new collection of a tenant at max_collections implies a deletion under any name.
func (m *machine) selectPrerequisites(arguments *request, kind statemachine.Kind, rules applyRules) []*intent {
	switch kind {
	case commandUpdateCollection, commandSwapCollections, commandForkCollection, commandRestoreCollection, commandRestoreDatabase:
		if revealed := m.selectRevealedIntents(arguments, false); len(revealed) > 0 && rules.defersForFreedNames() {
			return revealed
		}
	}
	if !rules.defersForFreedQuota() {
		return nil
	}
	return m.selectDeletionsAboveQuota(arguments, kind)
}

func (m *machine) selectBlockingIntents(incarnation uint64, isSelected func(*intent) bool) (selected []*intent) {
	if state := m.tenants[incarnation]; state != nil {
		state.blockingIntents.Scan(func(_ intentSequence, unfinished *intent) bool {
			if isSelected(unfinished) {
				selected = append(selected, unfinished)
			}
			return true
		})
	}
	return selected
}
