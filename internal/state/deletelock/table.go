// Package deletelock orders the deletion of a collection, database or tenant before every write that begins after
// the deletion's answer, also if that answer is an unknown outcome. It is a two-phase commit.
//
// The coordinator is the machine that holds the target's name: the catalog, or the system shard for a tenant. The
// participants are the machines that accept writes to the target.
//
//  1. The client reads the target and the coordinator's Epoch.
//  2. It locks the target on every participant with that epoch. A participant admits no write to a locked target.
//  3. It commits at the coordinator, which refuses any epoch but its current one. This command has the request's deadline.
//  4. The coordinator's intent deletes the data, and that removes the locks.
//
// A participant's leader resolves a lock that outlasts its timeout. It makes the coordinator leave the lock's
// epoch, which aborts the deletion unless that is committed, and unlocks once no committed deletion is unfinished.
//
// Invariant: from the commit of a deletion until its data is deleted, every participant holds a lock. So a write that
// is admitted after step 2 proves that the deletion was aborted. Timeouts decide only when an abort happens.
//
// A fork follows the same steps, so that it never copies a later write. It locks its own ID, with Lock.ForkSource.
package deletelock

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A participant passes these kinds to its Table. They are stored, and lie above the kinds of every service.
const (
	// CommandLock takes a Lock.
	CommandLock statemachine.Kind = 0xf0 + iota
	// CommandUnlock takes a Lock, and removes its target's lock unless that has a higher epoch.
	CommandUnlock
	// ReadExpired returns the locks that have outlasted their timeouts.
	ReadExpired
)

const (
	// maxLockCount is far above the deletions that the gateways have in flight.
	maxLockCount = 1 << 14
	// waitPollInterval is the interval at which a waiting write asks for admission again.
	waitPollInterval = 20 * time.Millisecond
	// maxResolutionTime covers resolveInterval and a failover of the coordinator. Writes to a lock that is
	// overdue by more are refused at once, so that they hold no memory during an outage.
	maxResolutionTime = 3 * time.Second
)

// Epoch identifies the deletion attempts that one abort invalidates. It only grows for a target.
type Epoch uint64

// Target is what a deletion removes. Exactly one field is set.
type Target struct {
	Tenant string `cbor:"1,keyasint,omitempty"`
	// ID is a collection ID or a database ID.
	ID [16]byte `cbor:"2,keyasint,omitzero"`
}

// Lock is a deletion whose outcome the participant does not know.
type Lock struct {
	Target  Target        `cbor:"1,keyasint"`
	Epoch   Epoch         `cbor:"2,keyasint,omitempty"`
	Timeout time.Duration `cbor:"3,keyasint,omitempty"`
	// Tenant, Incarnation and Database locate Target.ID in the catalog.
	Tenant      string `cbor:"4,keyasint,omitempty"`
	Incarnation uint64 `cbor:"5,keyasint,omitempty"`
	Database    string `cbor:"6,keyasint,omitempty"`
	// ExpiryTime is set by the participant.
	ExpiryTime statemachine.Time `cbor:"7,keyasint,omitempty"`
	// IsFinished is set in the CommandUnlock of a deletion that was executed, not aborted.
	IsFinished bool `cbor:"8,keyasint,omitempty"`
	// ForkSource is a collection that admits no write until the fork Target.ID exists.
	ForkSource [16]byte `cbor:"9,keyasint,omitzero"`
}

// Table holds the locks of one participant, as part of its replicated state. The zero value is empty.
type Table struct {
	locks map[Target]Lock
	// forksBySource has the targets of the locks with each ForkSource.
	forksBySource map[[16]byte][]Target
	isDirty       bool
}

// IsEmpty lets a participant skip the work of finding a write's targets.
func (t *Table) IsEmpty() bool { return len(t.locks) == 0 }

// ApplyCommand executes CommandLock or CommandUnlock.
func (t *Table) ApplyCommand(command *statemachine.Command) error {
	var lock Lock
	if err := wire.Unmarshal(command.Body, &lock); err != nil {
		return err
	}
	_, exists := t.locks[lock.Target]
	switch {
	case command.Kind == CommandUnlock:
		t.ReleaseLock(lock)
	case !exists && len(t.locks) >= maxLockCount:
		return errcode.Errorf(errcode.Overloaded, "shard has deletion_locks=%d, which is its limit", len(t.locks))
	default:
		lock.ExpiryTime = command.Time + statemachine.Time(lock.Timeout)
		t.MergeLock(lock)
	}
	return nil
}

// MergeLock stores lock with its ExpiryTime, unless its target has a lock of that epoch or a later one.
func (t *Table) MergeLock(lock Lock) {
	if current, exists := t.locks[lock.Target]; !exists || current.Epoch < lock.Epoch {
		t.insertLock(lock)
		t.isDirty = true
	}
}

func (t *Table) insertLock(lock Lock) {
	if t.locks == nil {
		t.locks, t.forksBySource = map[Target]Lock{}, map[[16]byte][]Target{}
	}
	t.removeForkSource(lock.Target)
	t.locks[lock.Target] = lock
	if lock.ForkSource != ([16]byte{}) {
		t.forksBySource[lock.ForkSource] = append(t.forksBySource[lock.ForkSource], lock.Target)
	}
}

func (t *Table) removeForkSource(target Target) {
	source := t.locks[target].ForkSource
	t.forksBySource[source] = slices.DeleteFunc(t.forksBySource[source], func(fork Target) bool { return fork == target })
	if len(t.forksBySource[source]) == 0 {
		delete(t.forksBySource, source)
	}
}

// ReleaseLock executes CommandUnlock, and reports whether it removed a lock.
func (t *Table) ReleaseLock(lock Lock) bool {
	current, exists := t.locks[lock.Target]
	if !exists || current.Epoch > lock.Epoch {
		return false
	}
	t.RemoveLock(lock.Target)
	return true
}

// RemoveLock is for a target that the participant has deleted.
func (t *Table) RemoveLock(target Target) {
	if _, exists := t.locks[target]; exists {
		t.removeForkSource(target)
		delete(t.locks, target)
		t.isDirty = true
	}
}

// RemoveAllLocks is for a restore, which makes the participants agree with the coordinators by itself.
func (t *Table) RemoveAllLocks() { *t = Table{isDirty: true} }

// AdmitWrite delays or refuses a write if one of targets is locked. Apply needs no such check: a write that was
// admitted before the lock began before the commit, and finds its target either present or deleted.
func (t *Table) AdmitWrite(now statemachine.Time, targets ...Target) (statemachine.Admission, error) {
	for _, target := range targets {
		lock, exists := t.locks[target]
		if forks := t.forksBySource[target.ID]; !exists && len(forks) > 0 {
			lock, exists = t.locks[forks[0]]
		}
		if !exists {
			continue
		}
		if now-lock.ExpiryTime > statemachine.Time(maxResolutionTime) {
			return statemachine.Admission{}, errcode.Errorf(errcode.Unavailable,
				"the collection, its database or its tenant has a deletion or a fork whose outcome is not known yet")
		}
		return statemachine.Admission{Delay: waitPollInterval, Retry: true}, nil
	}
	return statemachine.Admission{}, nil
}

// IsForkSource reports whether a lock has source as its ForkSource.
func (t *Table) IsForkSource(source [16]byte) bool { return len(t.forksBySource[source]) > 0 }

// IterateForkSources yields each ForkSource with the number of its locks, in no particular order.
func (t *Table) IterateForkSources(yield func(source [16]byte, lockCount int) bool) {
	for source, targets := range t.forksBySource {
		if !yield(source, len(targets)) {
			return
		}
	}
}

// ReadExpiredLocks answers ReadExpired.
func (t *Table) ReadExpiredLocks(now statemachine.Time) statemachine.Reply {
	expired := slices.DeleteFunc(t.ListLocks(), func(lock Lock) bool { return lock.ExpiryTime > now })
	return statemachine.Reply{Body: wire.Marshal(expired)}
}

// ListLocks returns all locks, sorted by target.
func (t *Table) ListLocks() []Lock {
	return slices.SortedFunc(maps.Values(t.locks), func(left, right Lock) int {
		return cmp.Or(cmp.Compare(left.Target.Tenant, right.Target.Tenant), bytes.Compare(left.Target.ID[:], right.Target.ID[:]))
	})
}

// MarkChanged makes the next WriteChanges store the table.
func (t *Table) MarkChanged() { t.isDirty = true }

// WriteChanges stores all locks under key, as valuePrefix and a CBOR array. An empty table has no key.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter, key []byte, valuePrefix ...byte) {
	switch {
	case !t.isDirty:
	case t.IsEmpty():
		writer.DeleteKey(key)
	default:
		writer.SetKey(key, append(valuePrefix, wire.Marshal(t.ListLocks())...))
	}
	t.isDirty = false
}

// LoadLocks restores the value of WriteChanges, without its prefix.
func (t *Table) LoadLocks(value []byte) error {
	var locks []Lock
	err := wire.Unmarshal(value, &locks)
	for _, lock := range locks {
		t.insertLock(lock)
	}
	return err
}
