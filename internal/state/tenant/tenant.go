// Package tenant holds tenants, their API keys and their quotas in the system shard, and a copy of
// them on every query node.
//
// Invariants:
//   - A secret is never stored or logged: only its SHA-256 hash leaves the node that generated it.
//   - An incarnation number is never reused, so the keys and data of a deleted tenant never belong to a
//     later tenant of the same name.
//   - A tenant's name becomes free, and a lookup reports it as absent, only after all its data is deleted or hidden.
//   - A cache miss is answered from a linearizable read that started after the miss. A cache hit is at
//     most refreshInterval stale while the system shard has a leader, and a key at most Config.KeyCacheTimeout
//     stale without one.
package tenant

import (
	"cmp"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
)

const (
	// DefaultName is the tenant that exists from the first start. It cannot be deleted.
	DefaultName = "default_tenant"
	// DefaultIncarnation is the incarnation of the default tenant.
	DefaultIncarnation = 1
)

// Tenant is one immutable version of a tenant's record.
type Tenant struct {
	Name string `cbor:"1,keyasint"`
	// Incarnation differs between any two tenants. It is random, or below version.StateValidation the version that created it.
	Incarnation  uint64 `cbor:"2,keyasint"`
	ResourceName string `cbor:"3,keyasint,omitempty"`
	Quota        Quota  `cbor:"4,keyasint"`
	Keys         []Key  `cbor:"5,keyasint,omitempty"`
	// AbortVersion is the machine's version at the latest aborted deletion of this incarnation, or zero.
	AbortVersion uint64 `cbor:"6,keyasint,omitempty"`
	// IsRecycled is set in the record of an unfinished deletion that moves the data to the recycle bin.
	IsRecycled bool `cbor:"7,keyasint,omitempty"`
	// IsSuspended disables all Keys.
	IsSuspended bool `cbor:"8,keyasint,omitempty"`
	// CreationVersion is set for a random Incarnation.
	CreationVersion uint64 `cbor:"9,keyasint,omitempty"`
	// LineageID outlasts an undelete. It is 0 until one from version.StateValidation on. No two live tenants share it.
	LineageID uint64 `cbor:"10,keyasint,omitempty"`
	// LacksLocks is set in the record of an unfinished deletion that repeatDeletion has committed.
	LacksLocks bool `cbor:"11,keyasint,omitempty"`

	// usage is set only in a Client's cache, and is shared by all versions of one incarnation.
	usage *usage
}

// GetCreationVersion returns the version of the machine that issued Incarnation.
func (t *Tenant) GetCreationVersion() uint64 { return cmp.Or(t.CreationVersion, t.Incarnation) }

func (t *Tenant) getLineageID() uint64 { return cmp.Or(t.LineageID, t.Incarnation) }

// getDeletionEpoch is a version of the machine, so it also grows from one incarnation of a name to the next.
func (t *Tenant) getDeletionEpoch() deletelock.Epoch {
	return deletelock.Epoch(max(t.GetCreationVersion(), t.AbortVersion))
}

// isSuccessorOf reports whether t, which may be nil, has replaced that incarnation of its name. Zero matches any incarnation.
func (t *Tenant) isSuccessorOf(incarnation uint64) bool {
	return t != nil && incarnation != 0 && t.Incarnation != incarnation
}

// CreateLock returns the lock for a deletion of this version of the tenant.
func (t *Tenant) CreateLock(timeout time.Duration) deletelock.Lock {
	return deletelock.Lock{Target: deletelock.Target{Tenant: t.Name}, Epoch: t.getDeletionEpoch(), Timeout: timeout}
}

// Quota limits a tenant. A zero field means no limit.
type Quota struct {
	// RequestsPerSecond is shared by all query nodes, with a burst of one second.
	RequestsPerSecond int64 `cbor:"1,keyasint,omitempty" json:"requests_per_second"`
	// MaxCollections is enforced exactly by the catalog.
	MaxCollections int64 `cbor:"2,keyasint,omitempty" json:"max_collections"`
	// MaxStoredBytes rejects writes once a periodic measurement reaches it.
	MaxStoredBytes int64 `cbor:"3,keyasint,omitempty" json:"max_stored_bytes"`
}

// NewNotFoundError returns the error for a missing or deleted tenant.
func NewNotFoundError(name string) error {
	return errcode.Errorf(errcode.NotFound, "Tenant [%s] not found", name)
}

// IsNotFoundError reports whether err is NewNotFoundError(name), also after an RPC.
func IsNotFoundError(err error, name string) bool {
	return errcode.GetCode(err) == errcode.NotFound && err.Error() == NewNotFoundError(name).Error()
}
