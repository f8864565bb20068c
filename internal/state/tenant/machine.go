package tenant

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

// machine is the replicated state. A *Tenant is never modified once it is stored, so a Reply may
// encode it after the lock is released.
type machine struct {
	statemachine.Registry
	// updatingTenants has the names of the tenants with a commandSetResourceName in flight. It is not replicated.
	updatingTenants sync.Map

	// version counts changes.
	version uint64
	// A name is in at most one of live and deleting.
	live     btree.Map[string, *Tenant]
	deleting map[string]*Tenant
	// checksum is the sum of hashTenant over live. It distinguishes the equal versions before and after a rollback.
	checksum uint64
	// recentChanges has one element for each of the latest versions. Neither it nor checksum is stored.
	recentChanges []recentChange
	dirtyNames    map[string]struct{}
	ledger        debtLedger

	// bin and dirtyBinEntries are keyed by incarnation. reservedNames has the names of the entries' successors.
	bin             map[uint64]*BinEntry
	dirtyBinEntries map[uint64]struct{}
	reservedNames   map[string]struct{}
	// recycleAge and keyClock belong to this node, so only reads use them.
	recycleAge time.Duration
	keyClock   *keyClock

	revocations         revocationState
	areRevocationsDirty bool
	// publisher is nil without an object store. It does not affect the replicated state.
	publisher *revocationPublisher
}

func newMachine() *machine {
	m := &machine{
		deleting: map[string]*Tenant{}, dirtyNames: map[string]struct{}{},
		bin: map[uint64]*BinEntry{}, dirtyBinEntries: map[uint64]struct{}{}, reservedNames: map[string]struct{}{},
		keyClock: &keyClock{},
	}
	for kind := commandCreate; kind <= commandRevokeKey; kind++ {
		m.AddCommand(kind, version.Base, m.applyCommand)
	}
	m.AddCommand(commandSkipVersions, version.Histories, m.skipVersions)
	m.AddCommand(commandRecycleLostTenant, version.RecycleBin, m.recycleLostTenant)
	for kind := commandStartRestore; kind <= commandExpireBinEntries; kind++ {
		m.AddCommand(kind, version.RecycleBin, m.applyCommand)
	}
	m.AddCommand(commandAbortRestores, version.RecycleBin, m.applyCommand)
	m.AddCommand(commandUpdateQuota, version.QuotaUpdates, m.applyCommand)
	m.AddCommand(commandCreateRestrictedKey, version.KeyRestrictions, m.applyCommand)
	m.AddCommand(commandSetSuspended, version.KeyRestrictions, m.applyCommand)
	m.AddCommand(commandApplyRevocations, version.StateValidation, m.applyCommand)
	m.AddCommand(commandFinishRevocations, version.StateValidation, m.applyCommand)
	m.AddKeyType(revocationsKey[0], version.StateValidation, m.writeRevocations, m.loadRevocations)
	m.AddKeyType(headerKey[0], version.Base, nil, m.loadKey)
	m.AddKeyType(tenantKeyPrefix, version.Base, m.writeTenants, m.loadKey)
	m.AddKeyType(binKeyPrefix, version.RecycleBin, m.writeBinEntries, m.loadBinEntry)
	return m
}

func (m *machine) storeTenant(tenant *Tenant) {
	previous, _ := m.live.Set(tenant.Name, tenant)
	m.recordChange(tenant.Name, previous, tenant)
}

func (m *machine) applyCommand(command *statemachine.Command) ([]byte, error) {
	var arguments request
	if err := wire.Unmarshal(command.Body, &arguments); err != nil {
		return nil, err
	}
	rules := getRules(command)
	rules.restrictRequest(&arguments)
	switch command.Kind {
	case commandCreate:
		return nil, m.createTenant(&arguments, rules)
	case commandStartDeletion:
		return nil, m.startDeletion(&arguments, command)
	case commandAbortDeletion:
		return nil, m.abortDeletion(arguments.Name, arguments.Epoch)
	case commandFinishDeletion:
		if tenant := m.deleting[arguments.Name]; tenant != nil && tenant.Incarnation == arguments.Incarnation {
			delete(m.deleting, tenant.Name)
			m.recordChange(tenant.Name, nil, nil)
		}
		return nil, nil
	case commandStartRestore:
		restored, err := m.startRestore(&arguments, rules)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(restored), nil
	case commandStartPurge:
		return nil, m.startPurge(arguments.DeletedIncarnation)
	case commandFinishRestore:
		return nil, m.finishRestore(&arguments, command)
	case commandAbortRestores:
		m.abortRestores(rules)
		return nil, nil
	case commandFinishPurge:
		m.finishPurge(arguments.DeletedIncarnation)
		return nil, nil
	case commandExpireBinEntries:
		m.expireBinEntries(arguments.RecycleAge, command.Time, rules)
		return nil, nil
	case commandApplyRevocations:
		m.applyRevocations(&arguments, command)
		return nil, nil
	case commandFinishRevocations:
		m.finishRevocations(&arguments)
		return nil, nil
	default:
		return m.updateTenant(command.Kind, &arguments, rules)
	}
}

func (m *machine) createTenant(arguments *request, rules applyRules) error {
	err := m.checkName(arguments.Name)
	if err == nil {
		created := &Tenant{Name: arguments.Name}
		m.assignIncarnation(created, rules.restrictSeed(arguments.Seed))
		m.storeTenant(created)
	}
	return err
}

// checkName returns nil if a new tenant may have name.
func (m *machine) checkName(name string) error {
	if name == "" {
		return errcode.Errorf(errcode.InvalidArgument, "tenant name is empty")
	}
	if _, exists := m.live.Get(name); exists {
		return errcode.Errorf(errcode.AlreadyExists, "Tenant [%s] already exists", name)
	}
	if m.deleting[name] != nil {
		return errcode.Errorf(errcode.AlreadyExists, "Tenant [%s] already exists and is being deleted", name)
	}
	if _, isReserved := m.reservedNames[name]; isReserved {
		return errcode.Errorf(errcode.AlreadyExists, "Tenant [%s] already exists and is being restored", name)
	}
	return nil
}

func (m *machine) startDeletion(arguments *request, command *statemachine.Command) error {
	name, epoch := arguments.Name, arguments.Epoch
	tenant, exists := m.live.Get(name)
	switch {
	case m.deleting[name] != nil && (arguments.DeletedAt != 0 || !m.deleting[name].IsRecycled):
		return nil
	case !exists: // A permanent deletion must not report the success of a concurrent move to the bin.
		return NewNotFoundError(name)
	case tenant.getDeletionEpoch() != epoch:
		return errcode.Errorf(errcode.Fenced, "deletion of tenant [%s] has epoch=%d, expected %d", name, epoch, tenant.getDeletionEpoch())
	}
	m.commitDeletion(tenant, arguments, command)
	return nil
}

func (m *machine) commitDeletion(tenant *Tenant, arguments *request, command *statemachine.Command) {
	name, isRecycled := tenant.Name, arguments.DeletedAt != 0
	m.live.Delete(name)
	m.deleting[name] = &Tenant{
		Name: name, Incarnation: tenant.Incarnation, CreationVersion: tenant.CreationVersion, AbortVersion: tenant.AbortVersion, IsRecycled: isRecycled,
	}
	m.recordChange(name, tenant, nil)
	m.recordAccessChange(tenant, nil, getRules(command))
	if getRules(command).tracksRevocations() && !arguments.FollowsCatalog {
		m.setPendingStatus(statusDeleted, getDeletionID(tenant.getLineageID()))
	}
	if isRecycled {
		m.storeBinEntry(BinEntry{
			Tenant: tenant, Version: m.version, DeletedAt: arguments.DeletedAt, DeleteTime: command.Time,
		})
	}
}

// abortDeletion refuses commandStartDeletion up to epoch. It fails while a committed deletion is unfinished.
func (m *machine) abortDeletion(name string, epoch deletelock.Epoch) error {
	if m.deleting[name] != nil {
		return errcode.Errorf(errcode.Fenced, "deletion of tenant [%s] is committed", name)
	}
	if current, exists := m.live.Get(name); exists && current.getDeletionEpoch() <= epoch {
		updated := *current
		updated.AbortVersion = m.version + 1
		m.storeTenant(&updated)
	}
	return nil
}

// updateTenant replaces a live tenant with a modified copy. It returns a rotated key or an updated quota.
func (m *machine) updateTenant(kind statemachine.Kind, arguments *request, rules applyRules) (result []byte, err error) {
	current, exists := m.live.Get(arguments.Name)
	if !exists {
		return nil, NewNotFoundError(arguments.Name)
	}
	updated := *current
	updated.Keys = slices.Clone(current.Keys)
	keyIndex, err := current.findKeyIndex(arguments.Key.ID)
	if err != nil && (kind == commandRotateKey || kind == commandRevokeKey) {
		return nil, err
	}
	switch kind {
	case commandSetResourceName:
		updated.ResourceName = arguments.ResourceName
	case commandSetQuota:
		if !arguments.KeepsQuota || current.Quota == (Quota{}) {
			updated.Quota = arguments.Quota
		}
	case commandUpdateQuota:
		updated.Quota = current.Quota.applyChanges(arguments.Quota)
		result = wire.Marshal(updated.Quota)
	case commandSetSuspended:
		updated.IsSuspended = arguments.IsSuspended
	case commandCreateKey, commandCreateRestrictedKey:
		if len(updated.Keys) >= MaxKeyCount {
			return nil, errcode.Errorf(errcode.InvalidArgument,
				"Tenant [%s] already has the maximum of %d keys; revoke one first", arguments.Name, MaxKeyCount)
		}
		updated.Keys = append(updated.Keys, arguments.Key)
	case commandRotateKey:
		key := &updated.Keys[keyIndex]
		if key.Restrictions != nil && arguments.Key.Restrictions == nil {
			// The secret lacks restrictedSecretPrefix, so the proposing node would accept it without the restrictions.
			return nil, errcode.Errorf(errcode.InvalidArgument, "Key [%s] has a scope or an expiry; rotate it on an upgraded node", key.ID)
		}
		key.Hash, key.CreatedAt = arguments.Key.Hash, arguments.Key.CreatedAt
		result = wire.Marshal(key)
	case commandRevokeKey:
		updated.Keys = slices.Delete(updated.Keys, keyIndex, keyIndex+1)
	default:
		return nil, errcode.Errorf(errcode.Internal, "unknown tenant command kind=%d", kind)
	}
	m.storeTenant(&updated)
	if kind == commandSetSuspended && rules.tracksRevocations() {
		m.recordSuspension(&updated) // Also if IsSuspended is unchanged, because the list may differ from a rolled-back state.
	} else {
		m.recordAccessChange(current, &updated, rules)
	}
	return result, nil
}

// Admit implements statemachine.Admitter. It refuses the change of an earlier incarnation. The creation of the next one
// cannot pass an admitted change, because both have one OrderKey.
//
// A tenant itself can send only commandSetResourceName. Every node copies each change, so it has one in flight at a time.
func (m *machine) Admit(command *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	const pollInterval = 100 * time.Millisecond
	var arguments request
	if err := wire.Unmarshal(command.Body, &arguments); err != nil {
		return statemachine.Admission{}, err
	}
	if m.mayReissueIncarnation(command, arguments.Name, log) {
		return statemachine.Admission{Retry: true, Delay: pollInterval}, nil
	}
	// commandApplyRevocations would disable again what these enable.
	if (command.Kind == commandSetSuspended || command.Kind == commandFinishRestore) && m.mayHaveRevokedKeys(log) {
		return statemachine.Admission{Retry: true, Delay: pollInterval}, nil
	}
	// See precedesList.
	if command.Kind == commandSetSuspended && m.publisher != nil && m.revocations.CheckedTerm == nil && m.getPendingVersion(log) != 0 {
		return statemachine.Admission{Retry: true, Delay: pollInterval}, nil
	}
	if command.Kind == commandApplyRevocations && arguments.RestartTerm != log.RestartTerm {
		return statemachine.Admission{}, errcode.Errorf(errcode.Fenced, "the list has restart_term=%d, expected %d", arguments.RestartTerm, log.RestartTerm)
	}
	if current, _ := m.live.Get(arguments.Name); current.isSuccessorOf(arguments.Incarnation) {
		return statemachine.Admission{}, NewNotFoundError(arguments.Name)
	}
	if command.Kind != commandSetResourceName {
		return statemachine.Admission{}, nil
	}
	if _, isUpdating := m.updatingTenants.LoadOrStore(arguments.Name, true); isUpdating {
		return statemachine.Admission{Retry: true, Delay: pollInterval, Tenant: arguments.Name}, nil
	}
	admission := log.AdmitTenantWrite(arguments.Name, len(command.Body), statemachine.MaxWriteDiskUsage)
	admission.Release = func() { m.updatingTenants.Delete(arguments.Name) }
	return admission, nil
}

// Read implements statemachine.Machine.
func (m *machine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	var arguments request
	if err := wire.Unmarshal(query.Body, &arguments); err != nil {
		return statemachine.Reply{}, err
	}
	switch query.Kind {
	case readChanges:
		if arguments.IsVersionOnly {
			return createReply(&changeSet{Version: m.version}, 0), nil
		}
		if m.mayHaveRevokedKeys(query.Log) {
			return statemachine.Reply{}, errUncheckedKeys
		}
		changes := m.collectChanges(&arguments)
		changes.ClusterVersion, changes.UnixTime = query.Version, m.keyClock.getUnixTime()
		return createReply(changes, len(changes.Tenants)), nil
	case readPage:
		page := m.collectPage(arguments.Offset, arguments.Limit)
		return createReply(page, len(page)), nil
	case readDebts:
		return statemachine.Reply{Body: wire.Marshal(m.ledger.addCharges(arguments.Charges, arguments.EarlierDebts, query.Time))}, nil
	case readBinPage:
		page := m.collectBinPage(arguments.Offset, arguments.Limit)
		return createReply(page, len(page)), nil
	case readBinWork:
		work := m.collectBinWork(query)
		return createReply(work, len(work.Jobs)), nil
	case readBinEntry:
		return createReply(m.bin[arguments.DeletedIncarnation], 1), nil
	case readRevocationWork:
		work := m.collectRevocationWork(query)
		return createReply(work, len(work.Statuses)), nil
	case readSubjectIDs:
		return createReply(m.listSubjectIDs(), m.live.Len()+len(m.bin)), nil
	case readPendingVersion:
		return createReply(m.findPendingVersion(arguments.Version), 0), nil
	case readIncarnations:
		return m.readIncarnations(query)
	case readDeletions:
		tenants := m.collectDeletions(arguments.Name, arguments.Limit)
		return createReply(tenants, len(tenants)), nil
	default:
		return statemachine.Reply{}, errcode.Errorf(errcode.Internal, "unknown tenant read kind=%d", query.Kind)
	}
}

// createReply encodes message after the machine's lock is released.
func createReply(message any, tenantCount int) statemachine.Reply {
	const estimatedTenantBytes = 256
	return statemachine.Reply{
		Complete:     func([]byte, statemachine.PayloadReader) ([]byte, error) { return wire.Marshal(message), nil },
		PayloadBytes: tenantCount * estimatedTenantBytes,
	}
}

func (m *machine) collectPage(offset, limit int) (page []*Tenant) {
	firstName, _, exists := m.live.GetAt(offset)
	if !exists || limit == 0 {
		return nil
	}
	m.live.Ascend(firstName, func(_ string, tenant *Tenant) bool {
		page = append(page, tenant)
		return len(page) != limit
	})
	return page
}

func (m *machine) collectDeletions(name string, limit int) (tenants []*Tenant) {
	if name != "" {
		if tenant := m.deleting[name]; tenant != nil {
			return []*Tenant{tenant}
		}
		return nil
	}
	// Map order is random, so a deletion that keeps failing does not starve the others.
	for tenant := range maps.Values(m.deleting) {
		if len(tenants) >= limit {
			break
		}
		tenants = append(tenants, tenant)
	}
	return tenants
}
