package catalog

import (
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// machine is the catalog of one shard.
type machine struct {
	statemachine.Registry
	// tenants is keyed by incarnation. An entry is created by its first database.
	tenants map[uint64]*tenantState
	// deletedTenants is true for a permanent deletion or a purge, and false for a tenant in the recycle bin.
	deletedTenants map[uint64]bool
	// deletionEpochs is keyed by incarnation. An entry is created by the tenant's first aborted or fencing deletion.
	deletionEpochs map[uint64]deletelock.Epoch
	// quotaCopies is keyed by incarnation.
	quotaCopies map[uint64]quotaCopy
	// locks holds the tenants whose deletion may be committed.
	locks deletelock.Table
	// databases and entries include those of deleted databases, until finishIntents purges them.
	databases      map[collection.DatabaseID]*databaseState
	entries        slab.Index[collection.ID, slab.Handle]
	records        slab.Store
	configurations map[configurationHash]*configuration
	intents        btree.Map[intentSequence, *intent]
	bin            binIndex
	lineages       map[collection.ID]lineage
	forkTrees      map[collection.ID]forkTree
	// latestReplacement is the highest sequence of a restore, or of a fork whose source has been removed.
	latestReplacement intentSequence
	forkPauses        forkPauses
	// nameVersion counts the name changes. It starts at a random value on each replica, and only reads see it.
	nameVersion uint64
	// recycleAge is this node's policy, so only reads use it.
	recycleAge time.Duration
	// history is the latest one whose reconciliation has begun. It is 0 below version.StateValidation.
	history statemachine.HistoryNumber
	// nextIntent is zero only before the load.
	nextIntent intentSequence
	dirtyKeys  map[checkpointKey]struct{}
	// store may be nil, which keeps every attribute in memory.
	store         statemachine.KeyStore
	largeMetadata map[collection.ID]*attribute
	// maxResidentBytes is the constant of that name, except in tests.
	maxResidentBytes int64
	// configurationBytes is the size of all configurations, and dirtyAttributeBytes at least that of the attributes of dirtyKeys.
	configurationBytes, dirtyAttributeBytes int
	isLoaded                                bool
	// resultTime is the time of the last command whose result may hold a name or metadata. It is not stored.
	resultTime statemachine.Time
	hasResults bool
}

type tenantState struct {
	// databases holds the live databases by name.
	databases       btree.Map[string, *databaseState]
	collectionCount int64
	// changeVersion changes with databases. It differs between replicas, and only reads see it.
	changeVersion uint64
	// binChangeVersion is changeVersion for the tenant's recycle bins.
	binChangeVersion uint64
	// attributeBytes is the sum over the live databases and the recycle bin.
	attributeBytes int64
	// blockingIntents holds the tenant's unfinished deletions and forks.
	blockingIntents btree.Map[intentSequence, *intent]
	restores        btree.Map[intentSequence, *intent]
}

type databaseState struct {
	Database
	tenantName  string
	incarnation uint64
	// isDeleted says that no name refers to the database: it is in the bin, or is being restored or purged.
	isDeleted bool
	// binID is the Parent of the database's deleted collections. It is the first ID that the database had.
	binID collection.DatabaseID
	// attributeBytes is the sum of getAttributeBytes over entries.
	attributeBytes int64
	// orderVersion changes with each rename. It starts at a random value on each replica, and only reads see it.
	orderVersion uint64
	// changeVersion counts the changes of entries on this replica.
	changeVersion uint64
	// entries is ordered by name, and finds an offset in logarithmic time.
	entries *btree.BTreeG[slab.Handle]
}

// configurationHash is the first half of the SHA-256 hash of a configuration.
type configurationHash [16]byte

// configuration is shared by all entries with equal configuration bytes.
type configuration struct {
	hash configurationHash
	*attribute
	referenceCount int
}

func newMachine() *machine {
	m := &machine{
		tenants:          map[uint64]*tenantState{},
		deletedTenants:   map[uint64]bool{},
		deletionEpochs:   map[uint64]deletelock.Epoch{},
		quotaCopies:      map[uint64]quotaCopy{},
		databases:        map[collection.DatabaseID]*databaseState{},
		configurations:   map[configurationHash]*configuration{},
		maxResidentBytes: maxResidentBytes,
		largeMetadata:    map[collection.ID]*attribute{},
		dirtyKeys:        map[checkpointKey]struct{}{},
		bin:              newBinIndex(),
		nameVersion:      rand.Uint64(),
		lineages:         map[collection.ID]lineage{},
		forkTrees:        map[collection.ID]forkTree{},
	}
	m.entries = slab.NewIndex(m.getID)
	m.registerCommands()
	m.registerKeyTypes()
	return m
}

func hashConfiguration(data []byte) configurationHash {
	sum := sha256.Sum256(data)
	return configurationHash(sum[:len(configurationHash{})])
}

// internConfiguration returns the shared copy of data, with one more reference.
func (m *machine) internConfiguration(data []byte) *configuration {
	hash := hashConfiguration(data)
	shared := m.configurations[hash]
	if shared == nil {
		shared = m.insertConfiguration(hash, data)
		m.countDirtyAttribute(shared.attribute)
		m.markDirty(keyConfiguration, hash)
	}
	shared.referenceCount++
	return shared
}

func (m *machine) insertConfiguration(hash configurationHash, data []byte) *configuration {
	inserted := &configuration{hash: hash, attribute: m.createAttribute(makeKey(keyConfiguration, hash), data, int64(m.configurationBytes))}
	m.configurations[hash] = inserted
	m.configurationBytes += len(data)
	return inserted
}

func (m *machine) releaseConfiguration(shared *configuration) {
	if shared.referenceCount--; shared.referenceCount == 0 {
		delete(m.configurations, shared.hash)
		m.configurationBytes -= shared.length
		m.markDirty(keyConfiguration, shared.hash)
	}
}

func (m *machine) getOrCreateTenant(incarnation uint64) *tenantState {
	state := m.tenants[incarnation]
	if state == nil {
		state = &tenantState{}
		m.tenants[incarnation] = state
	}
	return state
}

func (m *machine) insertDatabase(database *databaseState) {
	database.entries = btree.NewBTreeGOptions(m.isNameBefore, btree.Options{NoLocks: true})
	m.databases[database.ID], database.orderVersion = database, rand.Uint64()
	database.binID = cmp.Or(database.binID, database.ID)
	if !database.isDeleted {
		m.linkDatabase(database)
	}
}

// linkDatabase gives a database its name, and counts its entries for its tenant.
func (m *machine) linkDatabase(database *databaseState) {
	state := m.getOrCreateTenant(database.incarnation)
	state.databases.Set(database.Name, database)
	state.changeVersion = rand.Uint64()
	state.collectionCount += int64(database.entries.Len())
	state.attributeBytes += database.attributeBytes
	database.isDeleted = false
}

// unlinkDatabase reverses linkDatabase. The entries stay, unreachable.
func (m *machine) unlinkDatabase(database *databaseState) {
	state := m.tenants[database.incarnation]
	state.databases.Delete(database.Name)
	state.changeVersion++
	state.collectionCount -= int64(database.entries.Len())
	state.attributeBytes -= database.attributeBytes
	database.isDeleted = true
	m.markDirty(keyDatabase, database.ID)
}

// removeDatabase is for a deleted database without entries.
func (m *machine) removeDatabase(database *databaseState) {
	delete(m.databases, database.ID)
	m.markDirty(keyDatabase, database.ID)
}

func (m *machine) insertEntry(inserted *entry) {
	var buffer [256]byte
	handle := m.records.AddBytes(appendRecord(buffer[:0], inserted))
	if m.entries.StoreValue(handle); inserted.largeMetadata != nil {
		m.largeMetadata[inserted.id] = inserted.largeMetadata
	}
	inserted.database.entries.Set(handle)
	m.countEntry(inserted, 1)
}

// countEntry adds counted to the totals if sign is 1, and subtracts it if sign is -1.
func (m *machine) countEntry(counted *entry, sign int64) {
	database := counted.database
	database.changeVersion++
	if database.attributeBytes += sign * counted.getAttributeBytes(); !database.isDeleted {
		state := m.tenants[database.incarnation]
		state.collectionCount += sign
		state.attributeBytes += sign * counted.getAttributeBytes()
	}
}

// unlinkEntry reverses insertEntry. Neither changes the configuration's reference count.
func (m *machine) unlinkEntry(unlinked *entry) {
	handle, _ := m.entries.FindValue(unlinked.id)
	m.entries.DeleteKey(unlinked.id)
	delete(m.largeMetadata, unlinked.id)
	unlinked.database.entries.Delete(handle)
	m.records.RemoveBytes(handle)
	m.countEntry(unlinked, -1)
	m.markDirty(keyEntry, unlinked.id)
}

func (m *machine) removeEntry(removed *entry) {
	m.unlinkEntry(removed)
	m.releaseConfiguration(removed.configuration)
	m.removeLineage(removed.id)
}

// findTenant returns an empty state for a tenant that has no database yet.
func (m *machine) findTenant(arguments *request) (*tenantState, error) {
	if _, isDeleted := m.deletedTenants[arguments.Incarnation]; isDeleted {
		return nil, tenant.NewNotFoundError(arguments.Tenant)
	}
	if state := m.tenants[arguments.Incarnation]; state != nil {
		return state, nil
	}
	return &tenantState{}, nil
}

func (m *machine) findDatabase(arguments *request) (*databaseState, error) {
	state, err := m.findTenant(arguments)
	if err != nil {
		return nil, err
	}
	database, exists := state.databases.Get(arguments.Database)
	if !exists {
		return nil, errcode.Errorf(errcode.NotFound, "Database [%s] not found. Are you sure it exists?", arguments.Database)
	}
	return database, nil
}

// findEntry looks up the request's collection by its ID if it has one, and otherwise by its name.
func (m *machine) findEntry(arguments *request) (*entry, error) {
	database, err := m.findDatabase(arguments)
	if err != nil {
		return nil, err
	}
	if id := arguments.Collection.ID; id != (collection.ID{}) || arguments.Collection.Name == "" {
		if found := m.findEntryByID(id); found != nil && found.database == database {
			return found, nil
		}
		return nil, newCollectionNotFoundError(id.String())
	}
	if found := m.findEntryByName(database, arguments.Collection.Name); found != nil {
		return found, nil
	}
	return nil, newCollectionNotFoundError(arguments.Collection.Name)
}
