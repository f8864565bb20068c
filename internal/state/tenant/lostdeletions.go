package tenant

// A rollback can return a tenant whose deletion the RevocationList has. commandApplyRevocations then moves it to the
// recycle bin, also after a permanent deletion, so that the operator can undo it.
//
// A deletion lists the tenant's lineage, and an undelete removes that entry. The upload of an undelete also lists the new
// incarnation. So a list with both entries has a deletion that follows the undelete, whatever the versions and clocks say.
//
// A lineage below MinRandomIncarnation is a version, which a rollback can issue again, also for the same name. So its
// deletion applies only with a listed proof, which combines the lineage with a random value that identifies the tenant.

import (
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/statemachine"
)

// getDeletionID has statusDeleted from a deletion of any incarnation of the lineage until an undelete.
func getDeletionID(lineageID uint64) subjectID { return subjectID(^lineageID) }

// listDeletionIDs includes the incarnation, which commandRecycleLostTenant makes the start of a lineage.
func (t *Tenant) listDeletionIDs() []subjectID {
	return []subjectID{getDeletionID(t.getLineageID()), getDeletionID(t.Incarnation)}
}

// listProofIDs has one ID for each key of owner, and one for all states that follow the same finalization.
func (m *machine) listProofIDs(owner *Tenant) (ids []subjectID) {
	if owner.getLineageID() >= MinRandomIncarnation {
		return nil
	}
	deletionID := getDeletionID(owner.getLineageID())
	if m.revocations.FinalizationID != 0 {
		ids = append(ids, deletionID^subjectID(m.revocations.FinalizationID))
	}
	for index := range owner.Keys {
		ids = append(ids, deletionID^owner.Keys[index].getSubjectID())
	}
	return ids
}

// omitUnprovenDeletions returns a list's statuses without the deletions that may be those of another history's tenants.
func (m *machine) omitUnprovenDeletions(statuses accessStatuses) accessStatuses {
	owners, remaining := m.live.Values(), maps.Clone(statuses)
	for _, recycled := range m.bin {
		if recycled.Successor != nil {
			owners = append(owners, recycled.Successor)
		}
	}
	isDeleted := func(id subjectID) bool { return statuses[id] == statusDeleted }
	for _, owner := range owners {
		if lineageID := owner.getLineageID(); lineageID < MinRandomIncarnation && !slices.ContainsFunc(m.listProofIDs(owner), isDeleted) {
			for _, id := range []subjectID{subjectID(lineageID), getDeletionID(lineageID)} {
				if isDeleted(id) {
					delete(remaining, id)
				}
			}
		}
	}
	return remaining
}

// hasDeletion is false for a list that lacks the undelete of current, such as that of a rolled-back bucket.
func (statuses accessStatuses) hasDeletion(current *Tenant) bool {
	_, isListed := statuses[subjectID(current.Incarnation)]
	return statuses[getDeletionID(current.Incarnation)] == statusDeleted ||
		isListed && statuses[getDeletionID(current.getLineageID())] == statusDeleted
}

// omitUndoneKeyDeletions returns statuses without the deletions of the keys that a later undelete has restored. A deletion
// that follows the undelete lists its incarnation. Only another history can delete the keys otherwise, while the list lacks the undelete.
func (m *machine) omitUndoneKeyDeletions(statuses accessStatuses, origin *listOrigin) accessStatuses {
	remaining := maps.Clone(statuses)
	for _, live := range m.live.Values() {
		_, isListed := statuses[subjectID(live.Incarnation)]
		pending, isPending := m.revocations.Pending[subjectID(live.Incarnation)]
		// A list has had an undelete that is not pending, so one without it is from a rolled-back bucket.
		if live.LineageID == 0 || isListed || origin == nil || isPending && pending.UnreachableTerm <= origin.RestartTerm {
			continue
		}
		for index := range live.Keys {
			if id := live.Keys[index].getSubjectID(); statuses[id] == statusDeleted {
				delete(remaining, id)
			}
		}
	}
	return remaining
}

// repeatDeletion is commandStartDeletion without locks. A write that precedes step 2 reaches the recycle bin.
func (m *machine) repeatDeletion(deleted *Tenant, deletedAt int64, command *statemachine.Command) {
	m.commitDeletion(deleted, &request{DeletedAt: deletedAt}, command)
	m.deleting[deleted.Name].LacksLocks = true
}

// discardEarlierDeletions keeps a rolled-back state from listing a deletion again that an undelete has followed.
// The list has each acknowledged one.
func (m *machine) discardEarlierDeletions(origin *listOrigin) {
	maps.DeleteFunc(m.revocations.Pending, func(_ subjectID, pending pendingStatus) bool {
		return pending.Status == statusDeleted && pending.UnreachableTerm <= origin.RestartTerm
	})
}
