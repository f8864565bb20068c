package tenant

import (
	"time"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

// Commands. The values are stored in the Raft log; each body is a CBOR request.
const (
	commandCreate statemachine.Kind = iota + 1
	commandStartDeletion
	commandAbortDeletion
	commandFinishDeletion
	commandSetResourceName
	commandSetQuota
	commandCreateKey
	commandRotateKey
	commandRevokeKey
	commandStartRestore
	commandStartPurge
	commandFinishRestore
	commandFinishPurge
	commandExpireBinEntries
	// commandUpdateQuota returns the new Quota.
	commandUpdateQuota
	// commandSkipVersions raises the machine's version above request.Version.
	commandSkipVersions
	// commandRecycleLostTenant adds a BinEntry for request.DeletedIncarnation.
	commandRecycleLostTenant
	commandCreateRestrictedKey
	commandSetSuspended
	commandAbortRestores
	commandApplyRevocations
	commandFinishRevocations
)

// Reads. Each body is a CBOR request.
const (
	// readChanges returns a changeSet.
	readChanges statemachine.Kind = iota + 1
	// readPage returns live tenants in name order.
	readPage
	// readDeletions returns tenants that are being deleted: the one named, or any if the name is empty.
	readDeletions
	// readDebts adds Charges to the leader's ledger, and returns the debt of each of their tenants.
	readDebts
	// readBinPage returns BinItems, and readBinWork a binWork.
	readBinPage
	readBinWork
	// readIncarnations returns an IncarnationSet.
	readIncarnations
	// readBinEntry returns the BinEntry of request.DeletedIncarnation, or nil.
	readBinEntry
	// readRevocationWork returns a revocationWork.
	readRevocationWork
	// readSubjectIDs returns those of all live and recycled tenants.
	readSubjectIDs
	// readPendingVersion returns machine.findPendingVersion of request.Version.
	readPendingVersion
)

// request holds the arguments of every command and read. Each kind uses a subset.
type request struct {
	Name         string   `cbor:"1,keyasint,omitempty"`
	Incarnation  uint64   `cbor:"2,keyasint,omitempty"`
	ResourceName string   `cbor:"3,keyasint,omitempty"`
	Quota        Quota    `cbor:"4,keyasint,omitzero"`
	Key          Key      `cbor:"5,keyasint,omitzero"`
	Version      uint64   `cbor:"6,keyasint,omitempty"`
	Offset       int      `cbor:"7,keyasint,omitempty"`
	Limit        int      `cbor:"8,keyasint,omitempty"`
	Charges      []charge `cbor:"9,keyasint,omitempty"`
	// Epoch is that of a deletion's locks, or zero if it found no tenant to lock.
	Epoch deletelock.Epoch `cbor:"10,keyasint,omitempty"`
	// IsVersionOnly omits the tenants from the reply to readChanges. Earlier releases ignore it.
	IsVersionOnly bool `cbor:"11,keyasint,omitempty"`
	// DeletedAt, in Unix seconds, moves a deleted tenant to the recycle bin.
	DeletedAt int64 `cbor:"12,keyasint,omitempty"`
	// DeletedIncarnation selects a BinEntry.
	DeletedIncarnation uint64        `cbor:"13,keyasint,omitempty"`
	RestoresKeys       bool          `cbor:"14,keyasint,omitempty"`
	Seed               [16]byte      `cbor:"15,keyasint,omitzero"`
	RecycleAge         time.Duration `cbor:"16,keyasint,omitempty"`
	// Checksum is that of the changeSet with Version.
	Checksum *uint64 `cbor:"17,keyasint,omitempty"`
	// EarlierDebts has, for each of Charges, the debt that the node knows without that charge.
	EarlierDebts []time.Duration `cbor:"18,keyasint,omitempty"`
	IsSuspended  bool            `cbor:"19,keyasint,omitempty"`
	// KeepsQuota makes commandSetQuota skip a tenant that has a limit.
	KeepsQuota bool `cbor:"20,keyasint,omitempty"`
	// RestartTerm and ListID belong to commandApplyRevocations and commandFinishRevocations, and the next two to the former.
	RestartTerm uint64         `cbor:"21,keyasint,omitempty"`
	ListID      [16]byte       `cbor:"22,keyasint,omitzero"`
	Statuses    accessStatuses `cbor:"23,keyasint,omitempty"`
	ListOrigin  *listOrigin    `cbor:"24,keyasint,omitempty"`
	// IsStoreUnreachable makes commandApplyRevocations only record that the list could not be read.
	IsStoreUnreachable bool `cbor:"25,keyasint,omitempty"`
	// FollowsCatalog keeps commandStartDeletion from listing the lineage. The catalog also deletes the source of an undelete.
	FollowsCatalog bool `cbor:"26,keyasint,omitempty"`
	// RepeatsRefusedRead is always set in readChanges. Only a leader of release 8c53c575 reads it.
	RepeatsRefusedRead bool `cbor:"27,keyasint,omitempty"`
	// The key 28 is retired.
}

// changeSet brings a cache from the requested version to Version.
type changeSet struct {
	Version uint64 `cbor:"1,keyasint"`
	// IsComplete means that Tenants lists every live tenant.
	IsComplete   bool      `cbor:"2,keyasint,omitempty"`
	Tenants      []*Tenant `cbor:"3,keyasint,omitempty"`
	DeletedNames []string  `cbor:"4,keyasint,omitempty"`
	// Checksum is machine.checksum. A cache only returns it, so releases need not compute it alike.
	Checksum       uint64          `cbor:"5,keyasint,omitempty"`
	ClusterVersion version.Version `cbor:"6,keyasint,omitempty"`
	// UnixTime is that of the leader's keyClock, or 0.
	UnixTime time.Duration `cbor:"7,keyasint,omitempty"`
}

func getAddress(kind statemachine.Kind) statemachine.Address {
	return statemachine.Address{Shard: statemachine.SystemShard, Service: statemachine.ServiceTenants, Kind: kind}
}
