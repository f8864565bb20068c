package tenant

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// BinEntry is a deleted tenant whose data is kept. It is stored, and replaced instead of modified. It leaves the
// machine after its purge, which also follows a restore. Only abortRestores cancels a job.
type BinEntry struct {
	// Tenant is the last version of the tenant, with its keys.
	Tenant *Tenant `cbor:"1,keyasint"`
	// Version is the machine's version at the deletion.
	Version uint64 `cbor:"2,keyasint"`
	// DeletedAt, in Unix seconds, is only reported. DeleteTime decides the expiry.
	DeletedAt  int64             `cbor:"3,keyasint"`
	DeleteTime statemachine.Time `cbor:"4,keyasint"`
	IsPurging  bool              `cbor:"5,keyasint,omitempty"`
	// Successor is the tenant that an unfinished restore creates. Its name is reserved, and its IDs derive from Seed.
	Successor *Tenant  `cbor:"6,keyasint,omitempty"`
	Seed      [16]byte `cbor:"7,keyasint,omitzero"`
	// IsSuccessorDeleted is set if a rollback has lost the end of the restore and a later deletion.
	IsSuccessorDeleted bool `cbor:"8,keyasint,omitempty"`
}

func (e *BinEntry) hasJob() bool { return e.IsPurging || e.Successor != nil }

// isFromTheFuture is true if the restore of an earlier release has kept the shard time of the source cluster.
func (e *BinEntry) isFromTheFuture(now statemachine.Time) bool { return e.DeleteTime > now }

func (e *BinEntry) isExpired(recycleAge time.Duration, now statemachine.Time) bool {
	return !e.hasJob() && now-e.DeleteTime >= statemachine.Time(recycleAge)
}

// BinItem describes a deleted tenant, database or collection to a user. Times are Unix seconds.
type BinItem struct {
	ID        string `json:"id"`
	Name      string `json:"name"`
	DeletedAt int64  `json:"deleted_at"`
	ExpiresAt int64  `json:"expires_at"`
}

// NewBinItem returns an item that stays for recycleAge.
func NewBinItem(id, name string, deletedAt int64, recycleAge time.Duration) BinItem {
	return BinItem{ID: id, Name: name, DeletedAt: deletedAt, ExpiresAt: deletedAt + int64(recycleAge/time.Second)}
}

// binWork is the reply to readBinWork.
type binWork struct {
	Jobs []*BinEntry `cbor:"1,keyasint,omitempty"`
	// IsCommandDue asks for commandExpireBinEntries, if only to log the leader's clock.
	IsCommandDue bool `cbor:"2,keyasint,omitempty"`
	// PendingVersion, if not 0, asks for commandSkipVersions.
	PendingVersion uint64 `cbor:"3,keyasint,omitempty"`
}

func (m *machine) insertBinEntry(inserted *BinEntry) {
	m.bin[inserted.Tenant.Incarnation] = inserted
	if inserted.Successor != nil {
		m.reservedNames[inserted.Successor.Name] = struct{}{}
	}
}

func (m *machine) storeBinEntry(stored BinEntry) {
	m.insertBinEntry(&stored)
	m.dirtyBinEntries[stored.Tenant.Incarnation] = struct{}{}
}

func (m *machine) findBinEntry(incarnation uint64) (*BinEntry, error) {
	if found := m.bin[incarnation]; found != nil && !found.IsPurging {
		return found, nil
	}
	return nil, NewNotInBinError(formatBinID(incarnation))
}

// NewNotInBinError returns the error for an ID that a recycle bin does not list.
func NewNotInBinError(id string) error {
	return errcode.Errorf(errcode.NotFound, "ID [%s] is not in this recycle bin", id)
}

func (m *machine) startPurge(incarnation uint64) error {
	found, err := m.findBinEntry(incarnation)
	if err != nil {
		return err
	}
	if found.Successor != nil {
		return errcode.Errorf(errcode.AlreadyExists, "Tenant [%s] is being restored", found.Tenant.Name)
	}
	purged := *found
	purged.IsPurging = true
	m.storeBinEntry(purged)
	return nil
}

// startRestore reserves the name and the incarnation of the successor. A repetition joins the unfinished restore.
func (m *machine) startRestore(arguments *request, rules applyRules) (*BinEntry, error) {
	found, err := m.findBinEntry(arguments.DeletedIncarnation)
	if err != nil {
		return nil, err
	}
	successor := *found.Tenant
	successor.Name, successor.AbortVersion = cmp.Or(arguments.Name, successor.Name), 0
	m.assignIncarnation(&successor, rules.restrictSeed(arguments.Seed))
	if rules.hasLineages() {
		successor.LineageID = found.Tenant.getLineageID()
	}
	if !arguments.RestoresKeys {
		successor.Keys = nil
	}
	if running := found.Successor; running != nil {
		if running.Name != successor.Name || len(running.Keys) != len(successor.Keys) {
			return nil, errcode.Errorf(errcode.AlreadyExists, "Tenant [%s] is being restored as tenant %q with key_count=%d",
				found.Tenant.Name, running.Name, len(running.Keys))
		}
		return found, nil
	}
	if deleted := m.deleting[found.Tenant.Name]; deleted != nil && deleted.Incarnation == found.Tenant.Incarnation {
		return nil, errcode.Errorf(errcode.Unavailable, "Tenant [%s] has an unfinished deletion", deleted.Name)
	}
	if err := m.checkName(successor.Name); err != nil {
		return nil, err
	}
	restored := *found
	restored.Successor, restored.Seed, restored.IsSuccessorDeleted = &successor, arguments.Seed, false
	m.storeBinEntry(restored)
	m.recordChange(successor.Name, nil, nil)
	return &restored, nil
}

// finishRestore makes the successor visible, and starts the purge of the sources of its forks.
func (m *machine) finishRestore(arguments *request, command *statemachine.Command) error {
	running := m.bin[arguments.DeletedIncarnation]
	if err := running.checkSeed(arguments.Seed); err != nil || running == nil || running.Successor == nil {
		return err
	}
	finished := *running
	delete(m.reservedNames, finished.Successor.Name)
	m.storeTenant(finished.Successor)
	m.recordAccessChange(finished.Tenant, finished.Successor, getRules(command))
	if finished.IsSuccessorDeleted {
		m.repeatDeletion(finished.Successor, finished.DeletedAt, command)
	}
	finished.Successor, finished.IsPurging = nil, true
	m.storeBinEntry(finished)
	return nil
}

// checkSeed returns errcode.Fenced if the job with seed was aborted. e is nil after its purge.
func (e *BinEntry) checkSeed(seed [16]byte) error {
	if e != nil && e.Seed != seed {
		return errcode.Errorf(errcode.Fenced, "the restore of tenant [%s] was aborted after an accepted loss", e.Tenant.Name)
	}
	return nil
}

// abortRestores lists each tenant in the bin again whose restore, or the purge that follows it, is unfinished. Its
// successor may be live and have its keys, or becomes unowned.
func (m *machine) abortRestores(rules applyRules) {
	for _, running := range m.bin {
		if running.Seed != [16]byte{} {
			aborted, keyless := *running, *running.Tenant
			// Without the end of the restore, the entry equals that of a copy from before its start. The RevocationList has
			// every later change of the keys if the restore has a LineageID, which one of an earlier release lacks.
			if running.Successor == nil || running.Successor.LineageID == 0 || !rules.keepsUndeletedKeys() {
				aborted.Tenant, keyless.Keys = &keyless, nil
			}
			if running.Successor == nil && rules.hasLineages() {
				keyless.LineageID = DeriveIncarnation(uuid.NewSHA1(running.Seed, nil)) // The successor has the earlier one.
			}
			aborted.Successor, aborted.Seed, aborted.IsPurging = nil, [16]byte{}, false
			m.storeBinEntry(aborted)
		}
	}
	clear(m.reservedNames)
}

func (m *machine) finishPurge(incarnation uint64) {
	if purged := m.bin[incarnation]; purged != nil && purged.IsPurging {
		delete(m.bin, incarnation)
		m.dirtyBinEntries[incarnation] = struct{}{}
	}
}

func (m *machine) expireBinEntries(recycleAge time.Duration, now statemachine.Time, rules applyRules) {
	for incarnation, candidate := range m.bin {
		if candidate.isFromTheFuture(now) && rules.resetsFutureDeleteTimes() {
			corrected := *candidate
			corrected.DeleteTime = now
			m.storeBinEntry(corrected)
		} else if candidate.isExpired(recycleAge, now) {
			_ = m.startPurge(incarnation) // It cannot fail for an entry without a job.
		}
	}
}

func (m *machine) collectBinWork(query *statemachine.Query) (work binWork) {
	if !m.delaysVersionSkip(query.Log) {
		work.PendingVersion = m.getPendingVersion(query.Log)
	}
	work.IsCommandDue = len(m.bin) > 0 && query.IsClockEntryDue(m.recycleAge)
	for _, candidate := range m.bin {
		work.IsCommandDue = work.IsCommandDue || candidate.isExpired(m.recycleAge, query.Time) ||
			candidate.isFromTheFuture(query.Time)
		if candidate.hasJob() && len(work.Jobs) < deletionBatchSize {
			work.Jobs = append(work.Jobs, candidate)
		}
	}
	return work
}

// collectBinPage lists the newest entry first. A negative limit means all.
func (m *machine) collectBinPage(offset, limit int) (page []BinItem) {
	entries := slices.DeleteFunc(slices.Collect(maps.Values(m.bin)), func(e *BinEntry) bool { return e.IsPurging })
	slices.SortFunc(entries, func(left, right *BinEntry) int { return cmp.Compare(right.Version, left.Version) })
	for _, listed := range entries[min(offset, len(entries)):] {
		if len(page) == limit {
			break
		}
		id := formatBinID(listed.Tenant.Incarnation)
		page = append(page, NewBinItem(id, listed.Tenant.Name, listed.DeletedAt, m.recycleAge))
	}
	return page
}
