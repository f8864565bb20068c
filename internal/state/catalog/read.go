package catalog

import (
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
)

// maxPageBytes bounds a listing, which is one reply. A larger one is refused, never truncated.
const maxPageBytes = 48 << 20

// Read implements statemachine.Machine.
func (m *machine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	if query.Kind == deletelock.ReadExpired {
		return m.locks.ReadExpiredLocks(query.Time), nil
	}
	var arguments request
	if err := wire.Unmarshal(query.Body, &arguments); err != nil {
		return statemachine.Reply{}, err
	}
	result := reply{NextIntent: m.nextIntent, Epoch: m.deletionEpochs[arguments.Incarnation]}
	result.Intents = m.selectDeletions(&arguments, query.Kind == readCollectionPage || query.Kind == readCollectionCount)
	switch query.Kind {
	case readCollection:
		found, err := m.findEntry(&arguments)
		if result.setError(err); err == nil {
			result.DatabaseID, result.Collections = found.database.ID, []Collection{found.toCollection()}
		}
	case readDatabase, readCollectionCount, readCollectionPage:
		database, err := m.findDatabase(&arguments)
		if result.setError(err); err != nil {
			break
		}
		result.DatabaseID, result.Count = database.ID, database.entries.Len()
		if query.Kind == readCollectionPage {
			return m.readEntryPage(database, &arguments, result)
		}
	case readDatabasePage, readTenantCollectionCount:
		state, err := m.findTenant(&arguments)
		if result.setError(err); err != nil {
			break
		}
		result.Count = int(state.collectionCount)
		result.Databases = state.listDatabases(arguments.Offset, arguments.Limit)
	case readIntents:
		result.HasExpiredResults = m.hasExpiredResults(query.Time)
		m.intents.Ascend(arguments.StartIntent, func(sequence intentSequence, unfinished *intent) bool {
			if sequence >= arguments.EndIntent || len(result.Intents) >= arguments.Limit {
				return false
			}
			result.Intents = append(result.Intents, unfinished)
			return true
		})
	default:
		return statemachine.Reply{}, errcode.Errorf(errcode.Internal, "unknown catalog read kind=%d", query.Kind)
	}
	return statemachine.Reply{Body: wire.Marshal(&result)}, nil
}

// readEntryPage only copies the entries under the machine's lock, and encodes the page afterwards.
func (m *machine) readEntryPage(database *databaseState, arguments *request, result reply) (statemachine.Reply, error) {
	const entryOverheadBytes = 40
	var page []*entry
	pageBytes := 0
	if first, exists := database.entries.GetAt(arguments.Offset); exists && arguments.Limit != 0 {
		database.entries.Ascend(first, func(handle slab.Handle) bool {
			listed := m.getEntry(handle)
			page = append(page, listed)
			pageBytes += entryOverheadBytes + len(listed.name) + len(listed.metadata) + len(listed.configuration.data)
			return pageBytes <= maxPageBytes && len(page) != arguments.Limit
		})
	}
	if pageBytes > maxPageBytes {
		return statemachine.Reply{}, errcode.Errorf(errcode.TooLarge,
			"listing of database [%s] exceeds %d bytes; use offset and a limit below %d", database.Name, maxPageBytes, len(page))
	}
	return statemachine.Reply{
		PayloadBytes: pageBytes,
		Complete: func([]byte, statemachine.PayloadReader) ([]byte, error) {
			result.Collections = make([]Collection, len(page))
			for index, listed := range page {
				result.Collections[index] = listed.toCollection()
			}
			return wire.Marshal(&result), nil
		},
	}, nil
}

// listDatabases returns a page in name order. A negative limit means all.
func (t *tenantState) listDatabases(offset, limit int) (page []Database) {
	if firstName, _, exists := t.databases.GetAt(offset); exists && limit != 0 {
		t.databases.Ascend(firstName, func(_ string, database *databaseState) bool {
			page = append(page, database.Database)
			return len(page) != limit
		})
	}
	return page
}

// selectDeletions returns the unfinished deletions that the answer to a request can reveal: those of
// its database (any database if it names none), and those of its collection (any collection of that
// database if includesAllCollections).
func (m *machine) selectDeletions(arguments *request, includesAllCollections bool) (selected []*intent) {
	state := m.tenants[arguments.Incarnation]
	if state == nil {
		return nil
	}
	state.deletions.Scan(func(_ intentSequence, deletion *intent) bool {
		matchesDatabase := arguments.Database == "" || deletion.Database.Name == arguments.Database
		matchesCollection := deletion.Kind == intentDeleteDatabase || includesAllCollections ||
			deletion.CollectionName == arguments.Collection.Name || deletion.CollectionID == arguments.Collection.ID
		if matchesDatabase && matchesCollection {
			selected = append(selected, deletion)
		}
		return true
	})
	return selected
}
