package deletelock

import (
	"math/rand/v2"
	"sync/atomic"
)

// Reads ignore locks, so a coordinator reveals a deletion only after its participant has executed it. A participant whose
// disks are full cannot. Its leader can still fence the reads of the locked collection, in memory.
//
// Invariant: once a leader has fenced a lock, no leader serves a read of its target. A leader cannot know the fences of
// its predecessors, or of a slot's former owner. So it serves the target of an inherited lock only after the coordinator
// has confirmed that the target exists, which proves that no earlier fence does.

// ReadState is the effect of a lock on reads. It is not replicated, and Apply never reads it. Any value but these
// two is the random token of an inherited lock that is not confirmed yet.
type ReadState uint64

const (
	// Readable is also the state of a target without a lock.
	Readable ReadState = iota
	// Deleted means that the coordinator has committed the deletion.
	Deleted
)

// ReadStateChange is the request of ReadChangeState.
type ReadStateChange struct {
	ID [16]byte `cbor:"1,keyasint"`
	// IsDeleted fences the lock. Otherwise the coordinator has had the target since the participant issued Token.
	IsDeleted bool      `cbor:"2,keyasint,omitempty"`
	Token     ReadState `cbor:"3,keyasint,omitempty"`
}

// GetReadState takes the ID of a collection.
func (t *Table) GetReadState(id [16]byte) ReadState {
	if state := t.readStates[Target{ID: id}]; state != nil {
		return ReadState(state.Load())
	}
	return Readable
}

// ChangeReadState reports whether change.ID has the lock of a deletion. It may run concurrently with other reads.
func (t *Table) ChangeReadState(change ReadStateChange) bool {
	state := t.readStates[Target{ID: change.ID}]
	switch {
	case state == nil:
	case change.IsDeleted:
		state.Store(uint64(Deleted))
	case change.Token != Deleted:
		state.CompareAndSwap(uint64(change.Token), uint64(Readable))
	}
	return state != nil
}

// InheritLocks precedes a leadership.
func (t *Table) InheritLocks() {
	for _, state := range t.readStates {
		state.Store(createToken())
	}
}

// inheritLock keeps the state of a target that is already locked.
func (t *Table) inheritLock(lock Lock) {
	if lock.Target.Tenant == "" && lock.ForkSource == ([16]byte{}) && t.readStates[lock.Target] == nil {
		t.readStates[lock.Target] = &atomic.Uint64{}
		t.readStates[lock.Target].Store(createToken())
	}
}

func createToken() uint64 { return rand.Uint64() | 1<<63 }
