package tenant

// A revocation must outlast the log, which a rollback or a restore returns to an earlier state. So
// the object store has a RevocationList:
//
//  1. A command that disables or enables a key or a tenant adds it to revocationState.Pending.
//  2. The leader merges those into the list, and commandFinishRevocations removes them. A revocation, a rotation, a
//     suspension, a resumption and a deletion take effect at step 1, and are acknowledged after this one.
//  3. After each restart of a majority, commandApplyRevocations applies the list. Until then the machine serves no key,
//     and step 2 waits, so a rolled-back state never overwrites the list.
//
// A key that the list lacks is valid, so the list never removes one whose creation a rollback has lost.

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// subjectID is a tenant's incarnation, the first eight bytes of a KeyHash, or derives from those and a lineage ID.
type subjectID uint64

func (k *Key) getSubjectID() subjectID { return subjectID(binary.BigEndian.Uint64(k.Hash[:])) }

// getAccessID has the last suspension or resumption of any incarnation of the lineage. No incarnation has the highest bit.
func (t *Tenant) getAccessID() subjectID { return subjectID(t.getLineageID() | 1<<63) }

// listSubjectIDs returns tenantID and the keys, which link the incarnations of an undelete below version.StateValidation.
func (t *Tenant) listSubjectIDs(tenantID subjectID) []subjectID {
	ids := []subjectID{tenantID}
	for index := range t.Keys {
		ids = append(ids, t.Keys[index].getSubjectID())
	}
	return ids
}

// getSuspensionID has statusSuspended from a suspension of this lineage with key until a resumption with key.
func (t *Tenant) getSuspensionID(key Key) subjectID {
	return key.getSubjectID() ^ t.getAccessID()
}

func (t *Tenant) listSuspensionIDs() (ids []subjectID) {
	for _, key := range t.Keys {
		ids = append(ids, t.getSuspensionID(key))
	}
	return ids
}

// accessStatus is the state of a subjectID. The values are stored.
type accessStatus uint8

const (
	statusEnabled accessStatus = iota
	statusSuspended
	// statusDeleted lasts while the tenant is deleted, so it does not remove the keys of a BinEntry.
	statusDeleted
	// statusRevoked is final.
	statusRevoked
	// statusResumed ends the suspension of a state that precedes the list.
	statusResumed
	// statusNotDeleted lists an incarnation for hasDeletion.
	statusNotDeleted
)

type accessStatuses map[subjectID]accessStatus

// resumeTenant returns current itself if statuses end no suspension of it.
func (statuses accessStatuses) resumeTenant(current *Tenant) *Tenant {
	isResumed := func(id subjectID) bool { return statuses[id] == statusResumed }
	if !current.IsSuspended || !slices.ContainsFunc(current.listSubjectIDs(current.getAccessID()), isResumed) {
		return current
	}
	resumed := *current
	resumed.IsSuspended = false
	return &resumed
}

// restrictTenant returns current itself if statuses disable nothing of it.
func (statuses accessStatuses) restrictTenant(current *Tenant, isInBin bool) *Tenant {
	tenantStatus, isDeleted := statuses[current.getAccessID()], statuses[subjectID(current.Incarnation)] == statusDeleted
	isSuspended := tenantStatus == statusSuspended || slices.ContainsFunc(current.Keys, func(key Key) bool {
		// A key keeps statusSuspended if a rollback had removed it before the resumption. That resumption does not end
		// a suspension under another lineage, which may be the later change.
		isResumed := tenantStatus == statusResumed && statuses[current.getSuspensionID(key)] == statusSuspended
		return statuses[key.getSubjectID()] == statusSuspended && !isResumed
	})
	isRemoved := func(key Key) bool {
		status := statuses[key.getSubjectID()]
		return status == statusRevoked || !isInBin && (status == statusDeleted || isDeleted)
	}
	if (!isSuspended || current.IsSuspended) && !slices.ContainsFunc(current.Keys, isRemoved) {
		return current
	}
	restricted := *current
	restricted.Keys, restricted.IsSuspended = slices.DeleteFunc(slices.Clone(current.Keys), isRemoved), current.IsSuspended || isSuspended
	return &restricted
}

// revocationState is stored. It is the zero value below version.StateValidation.
type revocationState struct {
	// CheckedTerm is the LogStatus.RestartTerm of the last commandApplyRevocations, or nil before the first.
	CheckedTerm *uint64 `cbor:"1,keyasint,omitempty"`
	// ListID is that of the latest RevocationList that the tenants are known to include.
	ListID  [16]byte                    `cbor:"2,keyasint,omitzero"`
	Pending map[subjectID]pendingStatus `cbor:"3,keyasint,omitempty"`
	// UnreachableTerm is the last restart term in which a leader failed to reach the list, or nil.
	UnreachableTerm *uint64 `cbor:"4,keyasint,omitempty"`
	// LatestVersion is that of the last change that entered Pending.
	LatestVersion uint64 `cbor:"5,keyasint,omitempty"`
	// FinalizationID is random, and set with the first CheckedTerm. States that share it have the same tenant for each
	// incarnation below MinRandomIncarnation.
	FinalizationID uint64 `cbor:"6,keyasint,omitempty"`
}

type pendingStatus struct {
	Status accessStatus `cbor:"1,keyasint,omitempty"`
	// Version is the machine's version after the change.
	Version uint64 `cbor:"2,keyasint"`
	// UnreachableTerm is that of the revocationState at the change, or 0. The change follows every list of an earlier term.
	UnreachableTerm uint64 `cbor:"3,keyasint,omitempty"`
}

func (s *revocationState) isChecked(restartTerm uint64) bool {
	return s.CheckedTerm != nil && *s.CheckedTerm == restartTerm
}

func (s *revocationState) isListUnreachable(restartTerm uint64) bool {
	return s.UnreachableTerm != nil && *s.UnreachableTerm == restartTerm
}

// precedesList reports whether the list was stored after every suspension of this state, unlike one of a rolled-back
// bucket. Suspensions from before the first commandApplyRevocations have no version, so the machine's bounds them. It
// exceeds the list's if they may follow the rollback, because commandSkipVersions precedes those.
func (m *machine) precedesList(origin *listOrigin) bool {
	switch state := &m.revocations; {
	case origin == nil:
		return false
	case state.CheckedTerm == nil:
		return origin.Version > m.version
	default:
		return cmp.Or(cmp.Compare(origin.RestartTerm, *state.CheckedTerm), cmp.Compare(origin.Version, state.LatestVersion)) > 0
	}
}

// omitSupersededStatuses returns a list's statuses without those that a pending change follows, such as an undelete.
// Versions order the two only within one restart term, in which the list comes from this machine's own history.
func (m *machine) omitSupersededStatuses(statuses accessStatuses, origin *listOrigin) accessStatuses {
	if origin == nil {
		return statuses
	}
	remaining := maps.Clone(statuses)
	maps.DeleteFunc(remaining, func(id subjectID, status accessStatus) bool {
		pending, isPending := m.revocations.Pending[id]
		if (status == statusSuspended || status == statusResumed) && pending.UnreachableTerm > origin.RestartTerm {
			return true
		}
		// The machine has applied a list since that restart term, so this one is a late upload, or from a rolled-back bucket.
		if checkedTerm := m.revocations.CheckedTerm; status == statusDeleted && isPending && checkedTerm != nil && *checkedTerm > origin.RestartTerm {
			return true
		}
		return status != statusRevoked && m.revocations.isChecked(origin.RestartTerm) && pending.Version > origin.Version
	})
	// An undelete changes the incarnation, so no pending change ends the deletion of a live one.
	for _, live := range m.live.Values() {
		if id := subjectID(live.Incarnation); statuses[id] == statusDeleted {
			remaining[id] = statusDeleted
		}
	}
	return remaining
}

// revocationWork is the reply to readRevocationWork. The key 6 is retired.
type revocationWork struct {
	RestartTerm uint64   `cbor:"1,keyasint,omitempty"`
	NeedsCheck  bool     `cbor:"2,keyasint,omitempty"`
	ListID      [16]byte `cbor:"3,keyasint,omitzero"`
	// Statuses has the changes up to Version that the list may lack.
	Statuses accessStatuses `cbor:"4,keyasint,omitempty"`
	Version  uint64         `cbor:"5,keyasint,omitempty"`
	// IsListUnreachable is revocationState.isListUnreachable.
	IsListUnreachable bool `cbor:"7,keyasint,omitempty"`
}

// errUncheckedKeys is not errcode.Unavailable, so that a client can tell it from a shard without a leader, and repeats the read.
var errUncheckedKeys = errcode.Errorf(errcode.Fenced,
	"the system shard has restarted, and has not read the object %s yet", RevocationListKey)

// mayHaveRevokedKeys reports whether step 3 is due. It is false if the operator has resumed the shard without the object store.
func (m *machine) mayHaveRevokedKeys(log statemachine.LogStatus) bool {
	return m.publisher != nil && !m.revocations.isChecked(log.RestartTerm) && (!log.HasRollback || !m.revocations.isListUnreachable(log.RestartTerm))
}

// delaysVersionSkip reports whether commandSkipVersions waits for the first commandApplyRevocations, so that precedesList sees
// the version of a state that was rolled back to an earlier release.
func (m *machine) delaysVersionSkip(log statemachine.LogStatus) bool {
	return m.revocations.CheckedTerm == nil && m.mayHaveRevokedKeys(log)
}

func (m *machine) setPendingStatus(status accessStatus, ids ...subjectID) {
	if m.revocations.Pending == nil {
		m.revocations.Pending = map[subjectID]pendingStatus{}
	}
	pending := pendingStatus{Status: status, Version: m.version}
	if m.revocations.UnreachableTerm != nil {
		pending.UnreachableTerm = *m.revocations.UnreachableTerm
	}
	for _, id := range ids {
		m.revocations.Pending[id] = pending
	}
	m.revocations.LatestVersion = m.version
	if m.areRevocationsDirty = true; m.publisher != nil {
		m.publisher.requestPublication()
	}
}

// recordSuspension lists a live tenant.
func (m *machine) recordSuspension(current *Tenant) {
	status, suspensionStatus := statusResumed, statusEnabled
	if current.IsSuspended {
		status, suspensionStatus = statusSuspended, statusSuspended
	}
	m.setPendingStatus(suspensionStatus, current.listSuspensionIDs()...)
	m.setPendingStatus(status, current.listSubjectIDs(current.getAccessID())...)
	m.recordIncarnation(current)
}

// recordIncarnation ends the listed deletions of current and of its lineage.
func (m *machine) recordIncarnation(current *Tenant) {
	m.setPendingStatus(statusNotDeleted, subjectID(current.Incarnation))
	m.setPendingStatus(statusEnabled, append(current.listDeletionIDs(), m.listProofIDs(current)...)...)
}

func listRemovedKeys(previous, current *Tenant) (ids []subjectID) {
	for _, key := range previous.Keys {
		if !slices.ContainsFunc(current.Keys, func(kept Key) bool { return kept.Hash == key.Hash }) {
			ids = append(ids, key.getSubjectID())
		}
	}
	return ids
}

func (m *machine) recordRemovedKeys(previous, current *Tenant) {
	if ids := listRemovedKeys(previous, current); len(ids) > 0 {
		m.setPendingStatus(statusRevoked, ids...)
	}
}

// recordAccessChange is step 1, as is recordSuspension. It follows the recordChange in which current replaced previous.
// current is nil after a deletion, and has another incarnation after an undelete.
func (m *machine) recordAccessChange(previous, current *Tenant, rules applyRules) {
	switch {
	case !rules.tracksRevocations():
	case current == nil:
		m.setPendingStatus(statusDeleted, append(previous.listSubjectIDs(subjectID(previous.Incarnation)), m.listProofIDs(previous)...)...)
	case current.Incarnation != previous.Incarnation:
		m.recordIncarnation(previous)
		m.recordSuspension(current)
	default:
		m.recordRemovedKeys(previous, current)
	}
}

// finishRevocations ends step 2. It ignores the command of a leader from before a restart, whose versions may be lost.
func (m *machine) finishRevocations(arguments *request) {
	if m.revocations.isChecked(arguments.RestartTerm) {
		maps.DeleteFunc(m.revocations.Pending, func(_ subjectID, pending pendingStatus) bool { return pending.Version <= arguments.Version })
		m.revocations.ListID, m.areRevocationsDirty = arguments.ListID, true
	}
}

// applyRevocations is step 3. A repetition does nothing, because a tenant may have been resumed since.
func (m *machine) applyRevocations(arguments *request, command *statemachine.Command) {
	if m.revocations.isChecked(arguments.RestartTerm) {
		return
	}
	if arguments.IsStoreUnreachable {
		m.revocations.UnreachableTerm, m.areRevocationsDirty = &arguments.RestartTerm, true
		return
	}
	if m.revocations.CheckedTerm == nil || arguments.ListID != m.revocations.ListID {
		arguments.Statuses = m.omitUnprovenDeletions(arguments.Statuses)
		if getRules(command).keepsUndeletedKeys() {
			arguments.Statuses = m.omitUndoneKeyDeletions(arguments.Statuses, arguments.ListOrigin)
		}
		m.applyStatuses(arguments, command)
	}
	m.revocations.FinalizationID = cmp.Or(m.revocations.FinalizationID, DeriveIncarnation(arguments.Seed))
	if arguments.ListID == [16]byte{} {
		// This creates the object, so that a restore can tell a lost list from an empty one.
		defaultTenant, _ := m.live.Get(DefaultName)
		m.recordSuspension(defaultTenant)
	}
	m.revocations.CheckedTerm, m.revocations.ListID, m.areRevocationsDirty = &arguments.RestartTerm, arguments.ListID, true
}

// applyStatuses records the state of each tenant that differs from the list, which may describe a lost history.
func (m *machine) applyStatuses(arguments *request, command *statemachine.Command) {
	statuses := m.omitSupersededStatuses(arguments.Statuses, arguments.ListOrigin)
	precedesList := m.precedesList(arguments.ListOrigin)
	if precedesList {
		m.discardEarlierDeletions(arguments.ListOrigin)
	}
	updateTenant := func(previous *Tenant, isInBin bool) *Tenant {
		if precedesList {
			previous = statuses.resumeTenant(previous)
		}
		return statuses.restrictTenant(previous, isInBin)
	}
	m.updateBinEntries(func(recycled *BinEntry) {
		previous := recycled.Tenant
		if recycled.Tenant = updateTenant(previous, true); recycled.Successor != nil {
			recycled.Successor = updateTenant(recycled.Successor, true)
			recycled.IsSuccessorDeleted = arguments.Statuses.hasDeletion(recycled.Successor)
		}
		if id := previous.getAccessID(); recycled.Tenant.IsSuspended != previous.IsSuspended && !recycled.IsPurging {
			delete(m.revocations.Pending, id) // The list has the later change.
		}
	})
	for _, previous := range m.live.Values() {
		// No pending change supersedes a deletion, because an undelete changes the incarnation.
		isDeleted := arguments.Statuses.hasDeletion(previous)
		current := updateTenant(previous, isDeleted)
		if current != previous {
			m.storeTenant(current)
			m.recordRemovedKeys(previous, current)
		}
		isListedAsDeleted := statuses[subjectID(current.Incarnation)] == statusDeleted || statuses[getDeletionID(current.getLineageID())] == statusDeleted
		if previous.IsSuspended || current.IsSuspended || isListedAsDeleted {
			m.recordSuspension(current)
		}
		if isDeleted {
			m.repeatDeletion(current, arguments.DeletedAt, command)
		}
	}
}

// updateBinEntries passes a copy of each entry to update.
func (m *machine) updateBinEntries(update func(*BinEntry)) {
	for _, recycled := range m.bin {
		updated := *recycled
		if update(&updated); updated != *recycled {
			m.storeBinEntry(updated)
		}
	}
}

func (m *machine) collectRevocationWork(query *statemachine.Query) (work revocationWork) {
	work = revocationWork{RestartTerm: query.Log.RestartTerm, ListID: m.revocations.ListID, Version: m.version, Statuses: accessStatuses{}}
	work.IsListUnreachable = m.revocations.isListUnreachable(work.RestartTerm)
	if work.NeedsCheck = !m.revocations.isChecked(work.RestartTerm); !work.NeedsCheck {
		for id, pending := range m.revocations.Pending {
			work.Statuses[id] = pending.Status
		}
	}
	return work
}

// findPendingVersion returns the latest version up to maxVersion with a change that the list may lack, or 0.
func (m *machine) findPendingVersion(maxVersion uint64) (latest uint64) {
	if m.publisher == nil {
		return 0
	}
	for _, pending := range m.revocations.Pending {
		if pending.Version <= maxVersion {
			latest = max(latest, pending.Version)
		}
	}
	return latest
}

// listAllTenants includes those of the bin entries.
func (m *machine) listAllTenants() []*Tenant {
	owners := m.live.Values()
	for _, recycled := range m.bin {
		if owners = append(owners, recycled.Tenant); recycled.Successor != nil {
			owners = append(owners, recycled.Successor)
		}
	}
	return owners
}

func (m *machine) listSubjectIDs() (ids []subjectID) {
	for _, owner := range m.listAllTenants() {
		ids = append(append(ids, subjectID(owner.Incarnation)), owner.listSubjectIDs(owner.getAccessID())...)
		ids = append(ids, slices.Concat(owner.listSuspensionIDs(), owner.listDeletionIDs(), m.listProofIDs(owner))...)
	}
	return ids
}

func (m *machine) writeRevocations(writer statemachine.ChangeWriter) {
	if m.areRevocationsDirty {
		writer.SetKey([]byte(revocationsKey), wire.Marshal(&m.revocations))
		m.areRevocationsDirty = false
	}
}

func (m *machine) loadRevocations(key, value []byte) error {
	if string(key) != revocationsKey || wire.Unmarshal(value, &m.revocations) != nil {
		return errcode.Errorf(errcode.Corruption, "tenant checkpoint entry is malformed: %s", statemachine.DescribeKey(key))
	}
	return nil
}
