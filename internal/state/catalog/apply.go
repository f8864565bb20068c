package catalog

import (
	"cmp"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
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
	if m.mayReissueSequence(command, log) {
		return statemachine.Admission{Retry: true, Delay: skipPollInterval}, nil
	}
	if admission := m.delayNameChange(command); admission.Retry {
		return admission, nil
	}
	maxDiskUsage := statemachine.MaxWriteDiskUsage
	switch command.Kind {
	case commandCreateDatabase, commandCreateCollection, commandUpdateCollection, commandForkCollection,
		commandRestoreCollection, commandRestoreDatabase, commandImportBinEntry, commandRestorePage, commandSwapCollections:
	case commandDeleteDatabase, commandDeleteCollection, commandPurgeBinEntry:
		maxDiskUsage = statemachine.MaxCatalogDeletionDiskUsage
	default:
		return statemachine.Admission{}, nil
	}
	if err := m.forkPauses.checkCommand(command); err != nil {
		return statemachine.Admission{}, err
	}
	var arguments request
	awaitsCheckpoint := m.dirtyAttributeBytes >= maxDirtyAttributeBytes
	isUnrestricted := m.locks.IsEmpty() && !awaitsCheckpoint && log.DiskUsage < statemachine.SharedDiskUsage
	if !isUnrestricted || isUndeleteCommand(command.Kind) {
		if err := wire.Unmarshal(command.Body, &arguments); err != nil {
			return statemachine.Admission{}, err
		}
	}
	if err := arguments.checkHistory(command.Kind, log.History); err != nil {
		return statemachine.Admission{}, err
	}
	if admission, err := m.locks.AdmitWrite(command.Time, deletelock.Target{Tenant: arguments.Tenant}); admission.Retry || err != nil {
		admission.Tenant = arguments.Tenant
		return admission, err
	}
	if awaitsCheckpoint && (m.changesLargeAttribute(&arguments.Collection) || m.movesLargeAttributes(&arguments)) {
		return statemachine.Admission{Retry: true, Delay: checkpointPollInterval, Tenant: arguments.Tenant}, nil
	}
	return log.AdmitTenantWrite(arguments.Tenant, len(command.Body), maxDiskUsage), nil
}

// commandFunc executes a command. Its error becomes part of the reply.
type commandFunc func(arguments *request, result *reply, command *statemachine.Command) error

func (m *machine) registerCommands() {
	for _, kind := range []statemachine.Kind{deletelock.CommandLock, deletelock.CommandUnlock} {
		m.AddCommand(kind, version.Base, func(command *statemachine.Command) ([]byte, error) {
			m.countNameChange(kind, &request{})
			return nil, m.locks.ApplyCommand(command)
		})
	}
	for kind, execute := range map[statemachine.Kind]commandFunc{
		commandCopyQuota:         m.copyQuota,
		commandCreateDatabase:    m.createDatabase,
		commandDeleteDatabase:    m.deleteDatabase,
		commandDeleteTenant:      m.deleteTenant,
		commandCreateCollection:  m.createCollection,
		commandUpdateCollection:  m.updateCollection,
		commandDeleteCollection:  m.deleteCollection,
		commandFinishIntents:     m.forgetExpiredResults,
		commandAbortDeletions:    m.abortDeletions,
		commandRecycleTenant:     m.deleteTenant,
		commandRestoreCollection: m.restoreCollection,
		commandRestoreDatabase:   m.restoreDatabase,
		commandImportBinEntry:    m.importBinEntry,
		commandRestorePage:       m.restorePage,
		commandPurgeBinEntry:     m.purgeRequestedEntry,
		commandExpireBinEntries:  m.expireBinEntries,
		commandForkCollection:    m.forkCollection,
		commandSwapCollections:   m.swapCollections,
		commandSkipIntents:       m.skipIntents,

		commandRecycleMarkedDatabase: m.recycleMarkedDatabase,
		commandSalvageCollection:     m.salvageCollection,
		commandRetireDatabase:        m.retireDatabase,
		commandAddMissingParents:     m.addMissingParents,
	} {
		m.AddCommand(kind, getCommandVersion(kind), func(command *statemachine.Command) ([]byte, error) {
			return m.applyCommand(command, execute)
		})
	}
}

func (m *machine) applyCommand(command *statemachine.Command, execute commandFunc) ([]byte, error) {
	var arguments request
	if err := wire.Unmarshal(command.Body, &arguments); err != nil {
		return nil, err
	}
	rules := getRules(command)
	rules.restrictRequest(&arguments)
	m.countNameChange(command.Kind, &arguments)
	result := reply{Count: m.finishIntents(arguments.FinishedIntents)}
	result.Intents = m.selectPrerequisites(&arguments, command.Kind, rules)
	if result.IsDeferred = len(result.Intents) > 0; result.IsDeferred {
		result.setError(errcode.Errorf(errcode.Fenced, "the command depends on an unfinished deletion or fork"))
	} else if err := arguments.checkHistory(command.Kind, m.history); err != nil {
		result.setError(err)
	} else {
		result.setError(execute(&arguments, &result, command))
	}
	for _, blocking := range m.selectRevealedIntents(&arguments, false) {
		isIncluded := func(listed *intent) bool { return listed == blocking || slices.Contains(listed.Forks, blocking) }
		if !slices.ContainsFunc(result.Intents, isIncluded) {
			result.Intents = append(result.Intents, blocking)
		}
	}
	result.NextIntent = m.nextIntent
	if len(result.Intents) > 0 || len(result.Collections) > 0 || result.Restore != nil || result.ErrorCode != errcode.OK {
		m.hasResults, m.resultTime = true, command.Time
	}
	return wire.Marshal(&result), nil
}

func (m *machine) forgetExpiredResults(_ *request, _ *reply, command *statemachine.Command) error {
	m.hasResults = m.hasResults && !m.hasExpiredResults(command.Time)
	return nil
}

// hasExpiredResults reports that the leader should log an empty command. The log stores results for retries, and drops
// the expired ones only when it applies an entry, so an idle shard would keep the name of a deleted collection.
func (m *machine) hasExpiredResults(now statemachine.Time) bool {
	return m.hasResults && now-m.resultTime > statemachine.Time(2*statemachine.RequestTimeout)
}

func (m *machine) createDatabase(arguments *request, _ *reply, _ *statemachine.Command) error {
	state, err := m.findTenant(arguments)
	if err != nil {
		return err
	}
	if err := cmp.Or(m.checkFence(arguments), m.checkDatabaseName(state, arguments)); err != nil {
		return err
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

// abortDeletions refuses the commits of a tenant's deletions up to arguments.Epoch.
func (m *machine) abortDeletions(arguments *request, _ *reply, _ *statemachine.Command) error {
	incarnation, epoch := arguments.Incarnation, arguments.Epoch
	if _, isDeleted := m.deletedTenants[incarnation]; !isDeleted && m.deletionEpochs[incarnation] <= epoch {
		m.deletionEpochs[incarnation] = epoch + 1
		m.markDirty(keyDeletionEpoch, encodeKeyNumber(incarnation))
	}
	return nil
}

func (m *machine) deleteDatabase(arguments *request, _ *reply, command *statemachine.Command) error {
	database, err := m.findDatabase(arguments)
	if err == nil {
		err = m.checkLock(arguments, database.ID)
	}
	if err == nil && arguments.RaisesEpoch {
		err = m.abortDeletions(arguments, nil, command)
	}
	switch {
	case err != nil:
	case arguments.DeletedAt != 0:
		m.recycleDatabase(database, arguments.DeletedAt, command.Time)
	default:
		m.deleteDatabasePermanently(database)
	}
	return err
}

// deleteDatabasePermanently frees the name. The entries stay, unreachable, until the intent finishes.
func (m *machine) deleteDatabasePermanently(database *databaseState) {
	m.unlinkDatabase(database)
	m.recordIntent(intentDeleteDatabase, database, nil)
}

// deleteTenant refuses the incarnation from now on, and deletes some of its databases. commandRecycleTenant moves
// them to the bin, and commandDeleteTenant also purges the bin. The caller repeats it until it returns no intent.
func (m *machine) deleteTenant(arguments *request, result *reply, command *statemachine.Command) error {
	incarnation, isPermanent := arguments.Incarnation, command.Kind == commandDeleteTenant
	m.refuseTenant(incarnation, isPermanent)
	state := m.getOrCreateTenant(incarnation)
	for _, running := range m.listRestores(incarnation) {
		m.abortRestore(running)
	}
	for state.databases.Len() > 0 && state.blockingIntents.Len() < maxDeletedDatabases {
		if _, database, _ := state.databases.Min(); isPermanent {
			m.deleteDatabasePermanently(database)
		} else {
			m.recycleDatabase(database, 0, command.Time)
		}
	}
	for isPermanent && state.blockingIntents.Len() < maxDeletedDatabases {
		purged := m.bin.findFirstEntry(incarnation, collection.DatabaseID{})
		if purged == nil {
			break
		}
		m.purgeBinEntry(purged).AssumesCopy = arguments.AssumesCopy
	}
	if state.blockingIntents.Len() == 0 {
		delete(m.tenants, incarnation)
	}
	result.Intents = state.blockingIntents.Values()
	return nil
}

func (m *machine) refuseTenant(incarnation uint64, isPermanent bool) {
	m.deletedTenants[incarnation] = m.deletedTenants[incarnation] || isPermanent
	m.markDirty(keyDeletedTenant, encodeKeyNumber(incarnation))
	if _, exists := m.quotaCopies[incarnation]; exists {
		delete(m.quotaCopies, incarnation)
		m.markDirty(keyQuotaCopy, encodeKeyNumber(incarnation))
	}
	delete(m.deletionEpochs, incarnation)
	m.markDirty(keyDeletionEpoch, encodeKeyNumber(incarnation))
}

func (m *machine) createCollection(arguments *request, result *reply, _ *statemachine.Command) error {
	database, err := m.findDatabase(arguments)
	if err := cmp.Or(err, m.checkFence(arguments)); err != nil {
		return err
	}
	result.DatabaseID = database.ID
	existing := m.findEntryByName(database, arguments.Collection.Name)
	if existing != nil && arguments.GetOrCreate &&
		(!arguments.RereadsLargeAttributes ||
			max(existing.getMetadataBytes(), existing.configuration.length) <= maxSmallAttributeBytes) {
		described, err := existing.readCollection(m.store)
		result.Collections = []Collection{described}
		return err
	}
	if err := cmp.Or(m.checkCachedQuota(arguments), m.checkBinAllowance(arguments)); err != nil && existing == nil {
		return err
	}
	added, err := m.addCollection(database, arguments)
	if err == nil {
		recorded := m.recordIntent(intentCreateCollection, database, added)
		result.Sequence, recorded.HasTTL = recorded.Sequence, HasTTL(arguments.Collection.Metadata)
	}
	return err
}

// addCollection is addEntry after the checks of a creation. The caller records the intent.
func (m *machine) addCollection(database *databaseState, arguments *request) (*entry, error) {
	added := &arguments.Collection
	if m.findEntryByName(database, added.Name) != nil || m.findEntryByID(added.ID) != nil {
		return nil, newCollectionExistsError(added.Name)
	}
	if err := m.checkCollectionQuota(arguments, 1); err != nil {
		return nil, err
	}
	if m.intents.Len() >= maxUnfinishedIntents {
		return nil, errcode.Errorf(errcode.Overloaded,
			"catalog has unfinished_intents=%d, which is its limit", m.intents.Len())
	}
	return m.addEntry(database, added), nil
}

func (m *machine) addEntry(database *databaseState, described *Collection) *entry {
	added := &entry{
		id: described.ID, name: described.Name, space: described.Space,
		database: database, configuration: m.internConfiguration(described.Configuration),
	}
	m.setMetadata(added, described.Metadata)
	m.insertEntry(added)
	m.countDirtyAttribute(added.largeMetadata)
	m.markDirty(keyEntry, added.id)
	return added
}

func (m *machine) updateCollection(arguments *request, _ *reply, command *statemachine.Command) error {
	current, err := m.findEntry(arguments)
	if err != nil {
		return err
	}
	if expected := arguments.ExpectedMetadataChecksum; expected != nil && command.Version >= version.ScaleOut &&
		*expected != current.getMetadataChecksum() {
		return errcode.Errorf(errcode.Fenced, "metadata of collection [%s] changed concurrently", current.id)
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
		m.releaseConfiguration(current.configuration)
	}
	if updated.name != current.name {
		current.database.orderVersion++
	}
	m.unlinkEntry(current)
	m.insertEntry(&updated)
	m.countDirtyAttribute(updated.largeMetadata)
	return nil
}

func (m *machine) deleteCollection(arguments *request, _ *reply, command *statemachine.Command) error {
	deleted, err := m.findEntry(arguments)
	if err == nil {
		err = m.checkLock(arguments, deleted.id)
	}
	switch {
	case err != nil:
	case arguments.DeletedAt != 0:
		m.recycleCollection(deleted, arguments.DeletedAt, command.Time)
	default:
		m.removeEntry(deleted)
		m.recordIntent(intentDeleteCollection, deleted.database, deleted)
	}
	return err
}
