package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

// Read implements statemachine.Machine.
func (m *machine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	if query.Kind == deletelock.ReadExpired {
		return m.locks.ReadExpiredLocks(query.Time), nil
	}
	var arguments request
	if err := wire.Unmarshal(query.Body, &arguments); err != nil {
		return statemachine.Reply{}, err
	}
	result := reply{NextIntent: m.nextIntent, Epoch: m.deletionEpochs[arguments.Incarnation], History: new(max(query.Log.History, m.history))}
	listsCollections := query.Kind == readCollectionPage || query.Kind == readCollectionCount || arguments.IsCollectionBin
	result.Intents = m.selectRevealedIntents(&arguments, listsCollections)
	switch query.Kind {
	case readCollection, readRecycledCollection:
		found, err := m.findEntry(&arguments)
		if query.Kind == readRecycledCollection {
			found, err = m.findRecycledCollection(&arguments, &result)
		}
		result.IsIncomplete = err == nil && arguments.exceedsReplyLimit(estimateReadBytes(found))
		if result.setError(err); err == nil && !result.IsIncomplete {
			result.DatabaseID = found.database.ID
			return m.createEntryReply(result, found.detachEntry()), nil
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
		result.Count, result.AttributeBytes = int(state.collectionCount), state.attributeBytes
		result.Databases, result.IsIncomplete = state.listDatabases(&arguments)
		result.ChangeVersion, result.QuotaCopy = state.changeVersion, m.quotaCopies[arguments.Incarnation]
	case readForkCount:
		_, err := m.findEntry(&arguments)
		result.setError(err)
		result.Count = m.getForkTree(arguments.Collection.ID).ForkCount
	case readReplacementMark:
		m.forkPauses.setPause(arguments.Pause, query.Time)
		result.ReplacementMark = m.getReplacementMark()
	case readBinPage:
		result.RecycleAge = m.recycleAge
		result.setError(m.listBinEntries(&arguments, &result))
	case readTenantBinPage:
		result.Time = query.Time
		first := cmp.Or(arguments.BinEntry, &binEntry{Incarnation: arguments.Incarnation, Order: math.MaxUint64})
		m.fillBinPage(first, &arguments, &result, func(*binEntry) bool { return true })
	case readRecycledPage:
		return m.readSourcePage(&arguments, result)
	case readLostDeletions:
		result.Listed = m.listLostDeletions(arguments.SelectedIDs)
	case readListedEntries:
		result.Listed, result.PendingIDs = m.listSelectedEntries(arguments.SelectedIDs), m.listPendingIDs(arguments.SelectedIDs)
	case readUndeletedEntries:
		result.Listed, result.SkipTarget = m.listUndeletedEntries(), m.getSkipTarget(query.Log)
	case readTTLCandidates:
		result.Listed = m.listTTLCandidates()
	case readEntryAttributes:
		if found := m.findEntryByID(arguments.Collection.ID); found != nil {
			return m.createEntryReply(result, found.detachEntry()), nil
		}
	case readDeletedTenants:
		result.IsRecycledByIncarnation = m.selectDeletedTenants(arguments.Incarnations)
	case readDatabaseOwners:
		result.NamesByIncarnation = m.listDatabaseOwners()
	case readIntents:
		result.SkipTarget = m.getSkipTarget(query.Log)
		if arguments.NeedsLastIncarnation {
			result.LastIncarnation = m.findLastIncarnation()
		}
		result.IsBinCommandDue = m.isBinCommandDue(query)
		result.HasExpiredResults = m.hasExpiredResults(query.Time)
		m.intents.Ascend(arguments.StartIntent, func(sequence intentSequence, unfinished *intent) bool {
			if sequence >= arguments.EndIntent || len(result.Intents) >= arguments.Limit {
				return false
			}
			if len(arguments.SelectedIDs) == 0 || arguments.selectsIntent(unfinished) {
				result.Intents = append(result.Intents, unfinished)
			}
			return true
		})
	default:
		return statemachine.Reply{}, errcode.Errorf(errcode.Internal, "unknown catalog read kind=%d", query.Kind)
	}
	return statemachine.Reply{Body: wire.Marshal(&result)}, nil
}

func (r *request) selectsIntent(candidate *intent) bool {
	return r.SelectedIDs[candidate.CollectionID] || r.SelectedIDs[candidate.Database.ID]
}

func (r *request) exceedsReplyLimit(sizeBytes int) bool {
	return r.MaxReplyBytes > 0 && sizeBytes > r.MaxReplyBytes
}

func (m *machine) readEntryPage(database *databaseState, arguments *request, result reply) (statemachine.Reply, error) {
	var page []*entry
	offset, pageBytes := arguments.Offset, 0
	if result.OrderVersion, result.ChangeVersion = database.orderVersion, database.changeVersion; arguments.AfterName != "" {
		offset = m.findNameOffset(database, arguments.AfterName+"\x00")
	}
	if first, exists := database.entries.GetAt(offset); exists && arguments.Limit != 0 {
		database.entries.Ascend(first, func(handle slab.Handle) bool {
			if result.IsIncomplete = arguments.exceedsReplyLimit(pageBytes); result.IsIncomplete {
				return false
			}
			listed := m.getEntry(handle)
			page, pageBytes = append(page, listed.detachEntry()), pageBytes+listed.getReplyBytes()
			if database.isDeleted {
				result.ForkTrees = append(result.ForkTrees, m.getForkTree(listed.id))
			}
			return pageBytes <= maxListingBytes && len(page) != arguments.Limit
		})
	}
	if pageBytes > maxListingBytes {
		return statemachine.Reply{}, newListingTooLargeError(len(page))
	}
	return m.createEntryReply(result, page...), nil
}

// estimateReadBytes counts a read from the disk as a whole page, so that it is scheduled as a large read.
func estimateReadBytes(entries ...*entry) (sizeBytes int) {
	for _, listed := range entries {
		sizeBytes += listed.getReplyBytes()
	}
	if slices.ContainsFunc(entries, (*entry).needsStore) {
		return max(sizeBytes, listingPageBytes)
	}
	return sizeBytes
}

// createEntryReply adds detached entries to result after the machine's lock is released.
func (m *machine) createEntryReply(result reply, entries ...*entry) statemachine.Reply {
	for _, listed := range entries {
		listed.origin = m.lineages[listed.id].Origin
	}
	return statemachine.Reply{PayloadBytes: estimateReadBytes(entries...), Complete: func([]byte, statemachine.PayloadReader) (_ []byte, err error) {
		result.Collections = make([]Collection, len(entries))
		for index, listed := range entries {
			if result.Collections[index], err = listed.readCollection(m.store); err != nil {
				return nil, err
			}
		}
		return wire.Marshal(&result), nil
	}}
}

// listDatabases returns a page in name order. A negative limit means all.
func (t *tenantState) listDatabases(arguments *request) (page []Database, isIncomplete bool) {
	firstName, _, exists := t.databases.GetAt(arguments.Offset)
	if arguments.AfterName != "" {
		firstName, exists = arguments.AfterName+"\x00", true
	}
	if pageBytes := 0; exists && arguments.Limit != 0 {
		t.databases.Ascend(firstName, func(name string, database *databaseState) bool {
			if isIncomplete = arguments.exceedsReplyLimit(pageBytes); !isIncomplete {
				page, pageBytes = append(page, database.Database), pageBytes+elementOverheadBytes+len(name)
			}
			return !isIncomplete && len(page) != arguments.Limit
		})
	}
	return page, isIncomplete
}
