package catalog

// The recycle bin. A deletion that is not permanent takes the same locks and frees the name as any other, but keeps
// the entries, and its intent only hides the collections in the data shards. A restore forks them to new IDs (see
// fork.go and restore.go), so an ID that was reported as deleted never returns.
//
// Only the catalog decides when a hidden collection is removed, so an expiry cannot overtake a restore.

import (
	"encoding/binary"
	"github.com/google/uuid"
	"math/rand/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxExpiredEntries bounds the work of one commandExpireBinEntries.
	maxExpiredEntries = 256
	// binEntryAllowance is the number of bin entries beyond max_collections at which a tenant can create no collection.
	// Without it, repeated creation and deletion would evade that quota.
	binEntryAllowance = 100_000
)

// insertBinEntry follows the insertion of the entry's database and its collections.
func (m *machine) insertBinEntry(inserted *binEntry) {
	m.bin.insertEntry(inserted)
	m.countBinEntry(inserted, 1)
}

// addBinEntry inserts added as the newest entry of its parent.
func (m *machine) addBinEntry(added *binEntry) {
	added.Order = 1
	if newest := m.bin.findNewestEntry(added.Incarnation, added.Parent); newest != nil {
		added.Order = newest.Order + 1
	}
	m.insertBinEntry(added)
	m.markDirty(keyBinEntry, added.DatabaseID)
}

func (m *machine) removeBinEntry(removed *binEntry) {
	m.bin.removeEntry(removed)
	m.countBinEntry(removed, -1)
	m.markDirty(keyBinEntry, removed.DatabaseID)
}

// countBinEntry adds the attributes of counted to its tenant's usage if sign is 1, and subtracts them if it is -1.
func (m *machine) countBinEntry(counted *binEntry, sign int64) {
	if _, isDeleted := m.deletedTenants[counted.Incarnation]; !isDeleted {
		state := m.getOrCreateTenant(counted.Incarnation)
		state.attributeBytes += sign * m.databases[counted.DatabaseID].attributeBytes
		state.binChangeVersion = rand.Uint64()
	}
}

// addDeletedDatabase creates an empty database that no name refers to.
func (m *machine) addDeletedDatabase(described Database, tenantName string, incarnation uint64) *databaseState {
	added := &databaseState{Database: described, tenantName: tenantName, incarnation: incarnation, isDeleted: true}
	m.insertDatabase(added)
	m.markDirty(keyDatabase, added.ID)
	return added
}

func (m *machine) recycleCollection(deleted *entry, deletedAt int64, now statemachine.Time) {
	parent, moved := deleted.database, *deleted.detachEntry()
	own := Database{ID: collection.DatabaseID(deleted.id), Name: parent.Name}
	moved.database = m.addDeletedDatabase(own, parent.tenantName, parent.incarnation)
	m.unlinkEntry(deleted)
	m.insertEntry(&moved)
	m.countDirtyAttribute(moved.largeMetadata)
	m.addBinEntry(&binEntry{
		DatabaseID: own.ID, Incarnation: parent.incarnation, Parent: parent.binID,
		ListedID: deleted.id, Name: deleted.name, DeletedAt: deletedAt, DeleteTime: now,
	})
	m.recordIntent(intentHideCollection, parent, deleted)
}

// recycleDatabase takes deletedAt=0 for a database that is deleted with its tenant.
func (m *machine) recycleDatabase(database *databaseState, deletedAt int64, now statemachine.Time) {
	m.unlinkDatabase(database)
	m.addBinEntry(&binEntry{
		DatabaseID: database.ID, Incarnation: database.incarnation, BinID: database.binID, ListedID: database.ID,
		Name: database.Name, DeletedAt: deletedAt, DeleteTime: now, BelongsToTenant: deletedAt == 0,
	})
	m.recordIntent(intentHideDatabase, database, nil)
}

// getRecycledCollection returns the collection of an entry for which isCollection is true.
func (m *machine) getRecycledCollection(recycled *binEntry) *entry {
	handle, _ := m.databases[recycled.DatabaseID].entries.Min()
	return m.getEntry(handle)
}

// purgeBinEntry deletes an entry permanently, and returns the intent that removes its data.
func (m *machine) purgeBinEntry(purged *binEntry) (deletion *intent) {
	m.removeBinEntry(purged)
	database := m.databases[purged.DatabaseID]
	if purged.isCollection() {
		removed := m.getRecycledCollection(purged)
		m.removeEntry(removed)
		m.removeDatabase(database)
		deletion = m.recordIntent(intentDeleteCollection, database, removed)
	} else {
		deletion = m.recordIntent(intentDeleteDatabase, database, nil)
	}
	deletion.IsPurge = true
	return deletion
}

// findBinParent returns the Parent of the entries that a request addresses.
func (m *machine) findBinParent(arguments *request) (parent collection.DatabaseID, err error) {
	if !arguments.IsCollectionBin {
		_, err = m.findTenant(arguments)
		return parent, err
	}
	database, err := m.findDatabase(arguments)
	if err != nil {
		return parent, err
	}
	return database.binID, nil
}

func (m *machine) findBinEntry(arguments *request) (*binEntry, error) {
	parent, err := m.findBinParent(arguments)
	if err != nil {
		return nil, err
	}
	found := m.bin.byListedID[listedKey{arguments.Incarnation, arguments.ListedID}]
	if found == nil || found.Parent != parent {
		return nil, tenant.NewNotInBinError(uuid.UUID(arguments.ListedID).String())
	}
	return found, nil
}

// findRecycledCollection limits result.Intents to those after which the data shard accepts no write to the collection.
func (m *machine) findRecycledCollection(arguments *request, result *reply) (*entry, error) {
	recycled, err := m.findBinEntry(arguments)
	if err != nil {
		return nil, err
	}
	result.Intents = m.selectIntentsOf(recycled)
	return m.getRecycledCollection(recycled), nil
}

func (m *machine) purgeRequestedEntry(arguments *request, result *reply, _ *statemachine.Command) error {
	purged, err := m.findBinEntry(arguments)
	if err != nil {
		return err
	}
	if m.findRestoreOf(purged) != nil {
		return errcode.Errorf(errcode.AlreadyExists, "Database [%s] is being restored", purged.Name)
	}
	result.Intents = []*intent{m.purgeBinEntry(purged)}
	return nil
}

// listExpiredEntries returns at most limit entries that were deleted up to cutoffTime, and are not being restored.
func (m *machine) listExpiredEntries(cutoffTime statemachine.Time, limit int) (expired []*binEntry) {
	m.bin.expiryQueue.Scan(func(oldest *binEntry) bool {
		if oldest.DeleteTime > cutoffTime {
			return false
		}
		if m.findRestoreOf(oldest) == nil {
			expired = append(expired, oldest)
		}
		return len(expired) < limit
	})
	return expired
}

// isBinCommandDue reports whether the leader must propose commandExpireBinEntries, if only to log its clock.
func (m *machine) isBinCommandDue(query *statemachine.Query) bool {
	// Purges that an unavailable data shard delays must leave room for creations.
	if m.intents.Len() >= maxUnfinishedIntents/2 || m.bin.expiryQueue.Len() == 0 {
		return false
	}
	cutoffTime := query.Time - statemachine.Time(m.recycleAge)
	return len(m.listExpiredEntries(cutoffTime, 1)) > 0 || query.IsClockEntryDue(m.recycleAge)
}

func (m *machine) expireBinEntries(arguments *request, result *reply, command *statemachine.Command) error {
	for _, expired := range m.listExpiredEntries(command.Time-statemachine.Time(arguments.RecycleAge), maxExpiredEntries) {
		result.Intents = append(result.Intents, m.purgeBinEntry(expired))
	}
	return nil
}

func (m *machine) checkBinAllowance(arguments *request) error {
	if arguments.MaxCollections <= 0 || m.bin.listing.Len() < binEntryAllowance {
		return nil
	}
	entryCount := m.bin.countTenantEntries(arguments.Incarnation)
	if int64(entryCount-binEntryAllowance) < arguments.MaxCollections {
		return nil
	}
	return errcode.Errorf(errcode.QuotaExceeded,
		"Quota exceeded: tenant [%s] has recycle_bin_entries=%d and max_collections=%d; purge some entries",
		arguments.Tenant, entryCount, arguments.MaxCollections)
}

// listBinEntries answers readBinPage.
func (m *machine) listBinEntries(arguments *request, result *reply) error {
	parent, err := m.findBinParent(arguments)
	if err != nil {
		return err
	}
	if state := m.tenants[arguments.Incarnation]; state != nil {
		result.ChangeVersion = state.binChangeVersion
	}
	result.OrderVersion = binary.BigEndian.Uint64(parent[:]) // The name may belong to another database than for the last page.
	first := arguments.BinEntry
	if first == nil {
		first, _ = m.bin.listing.GetAt(m.bin.findOffset(arguments.Incarnation, parent) + arguments.Offset)
	}
	if first != nil && first.Incarnation == arguments.Incarnation {
		m.fillBinPage(first, arguments, result, func(listed *binEntry) bool { return listed.Parent == parent })
	}
	return nil
}

// fillBinPage adds the tenant's entries from first on, while isInRange is true.
func (m *machine) fillBinPage(first *binEntry, arguments *request, result *reply, isInRange func(*binEntry) bool) {
	pageBytes := 0
	for listed := range m.bin.iterateTenantEntries(first) {
		if !isInRange(listed) || len(result.BinEntries) == arguments.Limit {
			return
		}
		if arguments.exceedsReplyLimit(pageBytes) {
			result.NextBinEntry = listed
			return
		}
		result.BinEntries = append(result.BinEntries, listed)
		pageBytes += binEntryOverheadBytes + len(listed.Name)
	}
}
