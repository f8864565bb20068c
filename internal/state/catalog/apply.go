package catalog

import (
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxUnfinishedIntents rejects creations while a data shard is unavailable for long. It is ten
	// seconds of creations at the design rate of the whole cluster.
	maxUnfinishedIntents = 200_000
	// maxPurgedEntries and maxDeletedDatabases bound the work of one command, which delays the shard's appends.
	maxPurgedEntries    = 4096
	maxDeletedDatabases = 64
)

// Admit implements statemachine.Admitter. It stops the writes of a tenant whose deletion may be committed, and delays
// those beyond the tenant's share of the WAL or beyond maxDirtyAttributeBytes.
func (m *machine) Admit(command *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	maxDiskUsage := statemachine.MaxWriteDiskUsage
	switch command.Kind {
	case commandCreateDatabase, commandCreateCollection, commandUpdateCollection:
	case commandDeleteDatabase, commandDeleteCollection:
		maxDiskUsage = statemachine.MaxCatalogDeletionDiskUsage
	default:
		return statemachine.Admission{}, nil
	}
	var arguments request
	awaitsCheckpoint := m.dirtyAttributeBytes >= maxDirtyAttributeBytes
	if isUnrestricted := m.locks.IsEmpty() && !awaitsCheckpoint && log.DiskUsage < statemachine.SharedDiskUsage; !isUnrestricted {
		if err := wire.Unmarshal(command.Body, &arguments); err != nil {
			return statemachine.Admission{}, err
		}
	}
	if admission, err := m.locks.AdmitWrite(command.Time, deletelock.Target{Tenant: arguments.Tenant}); admission.Retry || err != nil {
		admission.Tenant = arguments.Tenant
		return admission, err
	}
	if awaitsCheckpoint && m.changesLargeAttribute(&arguments.Collection) {
		return statemachine.Admission{Retry: true, Delay: checkpointPollInterval, Tenant: arguments.Tenant}, nil
	}
	return log.AdmitTenantWrite(arguments.Tenant, len(command.Body), maxDiskUsage), nil
}

// Apply implements statemachine.Machine.
func (m *machine) Apply(command *statemachine.Command) ([]byte, error) {
	if command.Kind == deletelock.CommandLock || command.Kind == deletelock.CommandUnlock {
		return nil, m.locks.ApplyCommand(command)
	}
	var arguments request
	if err := wire.Unmarshal(command.Body, &arguments); err != nil {
		return nil, err
	}
	result := reply{Count: m.finishIntents(arguments.FinishedIntents)}
	switch command.Kind {
	case commandCreateDatabase:
		result.setError(m.createDatabase(&arguments))
	case commandDeleteDatabase:
		database, err := m.findDatabase(&arguments)
		if err == nil {
			err = m.checkLock(&arguments, database.ID)
		}
		if result.setError(err); err == nil {
			m.deleteDatabase(database)
		}
	case commandDeleteTenant:
		m.deleteTenant(arguments.Incarnation)
	case commandCreateCollection:
		result.setError(m.createCollection(&arguments, &result))
	case commandUpdateCollection:
		result.setError(m.updateCollection(&arguments))
	case commandDeleteCollection:
		result.setError(m.deleteCollection(&arguments))
	case commandAbortDeletions:
		m.abortDeletions(arguments.Incarnation, arguments.Epoch)
	case commandFinishIntents:
		m.hasResults = m.hasResults && !m.hasExpiredResults(command.Time)
	default:
		result.setError(errcode.Errorf(errcode.Internal, "unknown catalog command kind=%d", command.Kind))
	}
	result.Intents, result.NextIntent = m.selectDeletions(&arguments, command.Kind == commandDeleteTenant), m.nextIntent
	if len(result.Intents) > 0 || len(result.Collections) > 0 || result.ErrorCode != errcode.OK {
		m.hasResults, m.resultTime = true, command.Time
	}
	return wire.Marshal(&result), nil
}

// hasExpiredResults reports that the leader should log an empty command. The log stores results for retries, and drops
// the expired ones only when it applies an entry, so an idle shard would keep the name of a deleted collection.
func (m *machine) hasExpiredResults(now statemachine.Time) bool {
	return m.hasResults && now-m.resultTime > statemachine.Time(2*statemachine.RequestTimeout)
}

func (m *machine) createDatabase(arguments *request) error {
	state, err := m.findTenant(arguments)
	if err != nil {
		return err
	}
	if _, exists := state.databases.Get(arguments.Database); exists || m.databases[arguments.DatabaseID] != nil {
		return errcode.Errorf(errcode.AlreadyExists, "Database [%s] already exists", arguments.Database)
	}
	m.insertDatabase(&databaseState{
		Database:   Database{ID: arguments.DatabaseID, Name: arguments.Database},
		tenantName: arguments.Tenant, incarnation: arguments.Incarnation,
	})
	m.markDirty(keyDatabase, arguments.DatabaseID)
	return nil
}

// checkLock returns errcode.Fenced unless the deletion has locked id, and its locks cannot have been released.
func (m *machine) checkLock(arguments *request, id [16]byte) error {
	if epoch := m.deletionEpochs[arguments.Incarnation]; arguments.LockedID != id || arguments.Epoch != epoch {
		return errcode.Errorf(errcode.Fenced, "deletion has locked id=%x with epoch=%d, expected id=%x and epoch=%d",
			arguments.LockedID, arguments.Epoch, id, epoch)
	}
	return nil
}

// abortDeletions refuses the commits of a tenant's deletions up to epoch.
func (m *machine) abortDeletions(incarnation uint64, epoch deletelock.Epoch) {
	if _, isDeleted := m.deletedTenants[incarnation]; !isDeleted && m.deletionEpochs[incarnation] <= epoch {
		m.deletionEpochs[incarnation] = epoch + 1
		m.markDirty(keyDeletionEpoch, encodeKeyNumber(incarnation))
	}
}

// deleteDatabase frees the name. The entries stay, unreachable, until the intent finishes.
func (m *machine) deleteDatabase(database *databaseState) {
	state := m.tenants[database.incarnation]
	state.databases.Delete(database.Name)
	state.changeVersion++
	state.collectionCount -= int64(database.entries.Len())
	state.attributeBytes -= database.attributeBytes
	database.isDeleted = true
	m.markDirty(keyDatabase, database.ID)
	m.recordIntent(intentDeleteDatabase, database, nil)
}

// deleteTenant refuses the incarnation from now on, and deletes some of its databases. The caller
// repeats it until the tenant has no deletion intent.
func (m *machine) deleteTenant(incarnation uint64) {
	m.deletedTenants[incarnation] = struct{}{}
	m.markDirty(keyDeletedTenant, encodeKeyNumber(incarnation))
	delete(m.deletionEpochs, incarnation)
	m.markDirty(keyDeletionEpoch, encodeKeyNumber(incarnation))
	state := m.getOrCreateTenant(incarnation)
	for state.databases.Len() > 0 && state.deletions.Len() < maxDeletedDatabases {
		_, database, _ := state.databases.Min()
		m.deleteDatabase(database)
	}
	if state.deletions.Len() == 0 {
		delete(m.tenants, incarnation)
	}
}

func (m *machine) createCollection(arguments *request, result *reply) error {
	database, err := m.findDatabase(arguments)
	if err != nil {
		return err
	}
	result.DatabaseID = database.ID
	created := &arguments.Collection
	existing := m.findEntryByName(database, created.Name)
	switch {
	case existing != nil && arguments.GetOrCreate &&
		(!arguments.RereadsLargeAttributes || max(existing.getMetadataBytes(), existing.configuration.length) <= maxSmallAttributeBytes):
		described, err := existing.readCollection(m.store)
		result.Collections = []Collection{described}
		return err
	case existing != nil || m.findEntryByID(created.ID) != nil:
		return newCollectionExistsError(created.Name)
	case arguments.MaxCollections > 0 && m.tenants[database.incarnation].collectionCount >= arguments.MaxCollections:
		return errcode.Errorf(errcode.QuotaExceeded,
			"Quota exceeded: tenant [%s] has reached max_collections=%d", arguments.Tenant, arguments.MaxCollections)
	case m.intents.Len() >= maxUnfinishedIntents:
		return errcode.Errorf(errcode.Overloaded, "catalog has unfinished_intents=%d, which is its limit", m.intents.Len())
	}
	inserted := &entry{
		id: created.ID, name: created.Name, space: created.Space,
		database: database, configuration: m.internConfiguration(created.Configuration),
	}
	m.setMetadata(inserted, created.Metadata)
	m.insertEntry(inserted)
	m.countDirtyAttribute(inserted.largeMetadata)
	m.markDirty(keyEntry, inserted.id)
	result.Sequence = m.recordIntent(intentCreateCollection, database, inserted)
	return nil
}

func (m *machine) updateCollection(arguments *request) error {
	current, err := m.findEntry(arguments)
	if err != nil {
		return err
	}
	updated, changes := *current.detachEntry(), &arguments.Collection
	if changes.Name != "" && changes.Name != current.name {
		if m.findEntryByName(current.database, changes.Name) != nil {
			return newCollectionExistsError(changes.Name)
		}
		updated.name = changes.Name
	}
	if len(changes.Metadata) > 0 {
		m.setMetadata(&updated, changes.Metadata)
	}
	if expected := arguments.ExpectedConfiguration; expected != nil {
		if *expected != current.configuration.hash {
			return errcode.Errorf(errcode.Fenced, "configuration of collection [%s] changed concurrently", current.id)
		}
		updated.configuration = m.internConfiguration(changes.Configuration)
	}
	if updated.name != current.name {
		current.database.orderVersion++
	}
	m.unlinkEntry(current)
	m.insertEntry(&updated)
	m.countDirtyAttribute(updated.largeMetadata)
	m.releaseConfiguration(current.configuration)
	return nil
}

func (m *machine) deleteCollection(arguments *request) error {
	deleted, err := m.findEntry(arguments)
	if err == nil {
		err = m.checkLock(arguments, deleted.id)
	}
	if err != nil {
		return err
	}
	m.removeEntry(deleted)
	m.recordIntent(intentDeleteCollection, deleted.database, deleted)
	return nil
}

// recordIntent adds an intent for a database, or for one of its entries if target is not nil.
func (m *machine) recordIntent(kind intentKind, database *databaseState, target *entry) intentSequence {
	recorded := &intent{
		Sequence: m.nextIntent, Kind: kind,
		Tenant: database.tenantName, Incarnation: database.incarnation, Database: database.Database,
	}
	if target != nil {
		recorded.CollectionID, recorded.CollectionName, recorded.Space = target.id, target.name, target.space
	}
	m.nextIntent++
	m.insertIntent(recorded)
	if kind == intentDeleteCollection {
		recorded.FinishedBefore, _, _ = m.intents.Min()
	}
	m.markDirty(keyIntent, encodeKeyNumber(recorded.Sequence))
	return recorded.Sequence
}

func (m *machine) insertIntent(inserted *intent) {
	m.intents.Set(inserted.Sequence, inserted)
	if inserted.Kind != intentCreateCollection {
		m.getOrCreateTenant(inserted.Incarnation).deletions.Set(inserted.Sequence, inserted)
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
			for ; purgeBudget > 0 && database.entries.Len() > 0; purgeBudget-- {
				purged, _ := database.entries.Max()
				m.removeEntry(m.getEntry(purged))
			}
			if database.entries.Len() > 0 {
				remainingCount++
				continue
			}
			delete(m.databases, database.ID)
			m.markDirty(keyDatabase, database.ID)
		}
		m.intents.Delete(sequence)
		m.markDirty(keyIntent, encodeKeyNumber(sequence))
		if finished.Kind != intentCreateCollection {
			m.tenants[finished.Incarnation].deletions.Delete(sequence)
		}
	}
	return remainingCount
}
