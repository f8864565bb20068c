package catalog

// A database is restored by an intent that any client or leader may continue (see restorejob.go):
//
//  1. commandRestoreDatabase creates the target as a deleted database, and reserves its name and its share of
//     max_collections. The source stays in the bin, but can neither expire nor be purged.
//  2. For each page of the source, the job forks the collections in the data shards, and commandRestorePage adds them
//     to the target and advances the cursor. IDs derive from a stored seed, so repeated forks change nothing.
//  3. The last page gives the target its name, purges the source and removes the intent, all in one command.
//
// A tenant's new name may belong to another catalog. commandImportBinEntry starts the same steps there, for each bin
// entry of the deleted tenant. An entry that was deleted before the tenant returns to the bin.

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxTenantRestores bounds a tenant's unfinished restores, which some of its commands scan.
const maxTenantRestores = 256

// restoreJob is the part of an intent that only intentRestoreDatabase has.
type restoreJob struct {
	// Source has its DeleteTime on the clock of the catalog that holds the intent.
	Source          binEntry `cbor:"1,keyasint"`
	SourceTenant    string   `cbor:"2,keyasint"`
	Seed            [16]byte `cbor:"3,keyasint"`
	CollectionCount int64    `cbor:"4,keyasint,omitempty"`
	// AfterName is the last collection that the target has.
	AfterName  string `cbor:"5,keyasint,omitempty"`
	StaysInBin bool   `cbor:"6,keyasint,omitempty"`
}

// restoredCollection is an element of commandRestorePage.
type restoredCollection struct {
	Collection Collection    `cbor:"1,keyasint"`
	Source     collection.ID `cbor:"2,keyasint"`
	Tree       forkTreeState `cbor:"3,keyasint,omitzero"`
}

// listRestores returns the tenant's unfinished restores.
func (m *machine) listRestores(incarnation uint64) []*intent {
	if state := m.tenants[incarnation]; state != nil {
		return state.restores.Values()
	}
	return nil
}

// findRestoreOf returns nil unless source is being restored within its tenant.
func (m *machine) findRestoreOf(source *binEntry) *intent {
	for _, running := range m.listRestores(source.Incarnation) {
		if running.Restore.Source.DatabaseID == source.DatabaseID {
			return running
		}
	}
	return nil
}

// checkDatabaseName returns errcode.AlreadyExists if the request's database name or ID is in use or reserved.
func (m *machine) checkDatabaseName(state *tenantState, arguments *request) error {
	if _, exists := state.databases.Get(arguments.Database); exists || m.databases[arguments.DatabaseID] != nil {
		return errcode.Errorf(errcode.AlreadyExists, "Database [%s] already exists", arguments.Database)
	}
	for _, running := range m.listRestores(arguments.Incarnation) {
		if running.Database.Name == arguments.Database && !running.Restore.StaysInBin {
			return errcode.Errorf(errcode.AlreadyExists,
				"Database [%s] already exists and is being restored", arguments.Database)
		}
	}
	return nil
}

// restoreDatabase is step 1. A repetition joins the unfinished restore.
func (m *machine) restoreDatabase(arguments *request, result *reply, _ *statemachine.Command) error {
	source, err := m.findBinEntry(arguments)
	if err != nil {
		return err
	}
	if arguments.Database == "" {
		arguments.Database = source.Name
	}
	if running := m.findRestoreOf(source); running != nil {
		if running.Database.Name != arguments.Database {
			return errcode.Errorf(errcode.AlreadyExists,
				"Database [%s] is being restored as database %q", source.Name, running.Database.Name)
		}
		result.Intents = []*intent{running}
		return nil
	}
	job := &restoreJob{
		Source: *source, SourceTenant: arguments.Tenant, Seed: arguments.DatabaseID,
		CollectionCount: int64(m.databases[source.DatabaseID].entries.Len()),
	}
	if err := m.checkDatabaseName(m.tenants[source.Incarnation], arguments); err != nil {
		return err
	}
	if err := m.checkCollectionQuota(arguments, job.CollectionCount); err != nil {
		return err
	}
	return m.startRestore(arguments, job, result)
}

// importBinEntry is step 1 for a tenant that is being restored. Its deletion epoch leaves 0 before the tenant becomes
// visible, so a delayed command cannot import a database again that the tenant has deleted since.
func (m *machine) importBinEntry(arguments *request, result *reply, command *statemachine.Command) error {
	if arguments.Restore == nil {
		return errcode.Errorf(errcode.Internal, "the import of database_id=%s has no source", arguments.DatabaseID)
	}
	if _, isDeleted := m.deletedTenants[arguments.Incarnation]; isDeleted || m.deletionEpochs[arguments.Incarnation] > 0 {
		return nil
	}
	if m.databases[arguments.DatabaseID] == nil {
		arguments.Restore.Source.DeleteTime += command.Time
		return m.startRestore(arguments, arguments.Restore, result)
	}
	for _, running := range m.listRestores(arguments.Incarnation) {
		if running.Database.ID == arguments.DatabaseID {
			result.Intents = []*intent{running}
		}
	}
	return nil
}

func (m *machine) startRestore(arguments *request, job *restoreJob, result *reply) error {
	if restoreCount := len(m.listRestores(arguments.Incarnation)); restoreCount >= maxTenantRestores {
		return errcode.Errorf(errcode.Overloaded, "tenant has unfinished_restores=%d, which is its limit", restoreCount)
	}
	described := Database{ID: arguments.DatabaseID, Name: arguments.Database}
	target := m.addDeletedDatabase(described, arguments.Tenant, arguments.Incarnation)
	started := m.recordIntent(intentRestoreDatabase, target, nil)
	started.Restore = job
	result.Intents = []*intent{started}
	return nil
}

// restorePage is steps 2 and 3. It ignores a page that does not start at the cursor. result.Restore is nil once the
// restore has ended.
func (m *machine) restorePage(arguments *request, result *reply, _ *statemachine.Command) error {
	if _, err := m.findTenant(arguments); err != nil {
		return err
	}
	running, exists := m.intents.Get(arguments.StartIntent)
	if !exists || running.Restore == nil {
		return nil
	}
	job := running.Restore
	if arguments.IsSourceMissing && job.StaysInBin {
		result.Intents = []*intent{m.abortRestore(running)}
		return nil
	}
	if result.Restore = job; arguments.IsSourceMissing || arguments.AfterName != job.AfterName {
		return nil
	}
	target := m.databases[running.Database.ID]
	for index := range arguments.Page {
		restored := &arguments.Page[index]
		m.addEntry(target, &restored.Collection)
		m.setLineage(restored.Collection.ID, lineage{Source: restored.Source, IsRestored: true, Origin: restored.Collection.Origin}, restored.Tree)
		job.AfterName = restored.Collection.Name
	}
	m.markDirty(keyIntent, encodeKeyNumber(running.Sequence))
	if arguments.IsLastPage {
		result.Restore, result.Intents = nil, m.finishRestore(running)
	}
	return nil
}

func (m *machine) finishRestore(finished *intent) (deletions []*intent) {
	m.recordRestore()
	m.removeIntent(finished)
	source, target := finished.Restore.Source, m.databases[finished.Database.ID]
	if source.Incarnation == target.incarnation {
		// The deleted collections of the source pass to the target, and must not be purged with the source.
		m.databases[source.DatabaseID].binID = target.ID
		m.markDirty(keyDatabase, source.DatabaseID)
		deletions = append(deletions, m.purgeBinEntry(m.bin.byDatabaseID[source.DatabaseID]))
	}
	if !source.isCollection() {
		target.binID = source.BinID
	}
	m.markDirty(keyDatabase, target.ID)
	if finished.Restore.StaysInBin {
		source.DatabaseID, source.Incarnation = target.ID, target.incarnation
		m.insertBinEntry(&source)
		m.markDirty(keyBinEntry, target.ID)
	} else {
		m.linkDatabase(target)
	}
	return deletions
}

// abortRestore leaves the source in the bin, and returns the intent that removes the forks.
func (m *machine) abortRestore(aborted *intent) *intent {
	m.removeIntent(aborted)
	deletion := m.recordIntent(intentDeleteDatabase, m.databases[aborted.Database.ID], nil)
	deletion.IsPurge, deletion.AssumesCopy = true, true
	return deletion
}

// readSourcePage answers readRecycledPage. Its intents make sure that the data shards accept no more writes.
func (m *machine) readSourcePage(arguments *request, result reply) (statemachine.Reply, error) {
	source := m.bin.byDatabaseID[arguments.DatabaseID]
	if source == nil {
		return statemachine.Reply{}, errcode.Errorf(errcode.NotFound,
			"database_id=%s is not in the recycle bin", arguments.DatabaseID)
	}
	result.Intents, result.Databases = m.selectIntentsOf(source), []Database{m.databases[source.DatabaseID].Database}
	return m.readEntryPage(m.databases[source.DatabaseID], arguments, result)
}

// selectIntentsOf returns the unfinished intents that hide the collections of source, or fork into it.
func (m *machine) selectIntentsOf(source *binEntry) []*intent {
	return m.selectBlockingIntents(source.Incarnation, func(unfinished *intent) bool {
		return unfinished.Database.ID == source.DatabaseID || unfinished.CollectionID == collection.ID(source.DatabaseID)
	})
}
