// Package version numbers the changes to replicated commands and stored formats. A binary uses a change only after
// the cluster has activated its Version (I14). docs/internals/extending.md says how to add one.
package version

import "github.com/nerola/logvec/internal/platform/errcode"

// Version is a set of commands, key types and formats. It includes those of every lower Version. The values are stored.
type Version uint16

// Add one constant above endOfList for each release. Never reorder them, and never extend one that has been released.
const (
	// Base is everything up to release 52382ff, which stores and reports no version.
	Base Version = iota
	// JoinCheck makes the cluster refuse a node whose binary is below the cluster's version.
	JoinCheck
	// Histories adds the commands that follow an accepted loss, in the collections and in the backup registry.
	Histories
	// IdempotencyKeys adds keyed appends, and the table of idempotency keys in each data shard.
	IdempotencyKeys
	// RecycleBin adds forks, and keeps deleted collections, databases and tenants for a restore.
	RecycleBin
	// SegmentSections makes compactors write indexed segments in format 2, which has typed sections.
	SegmentSections
	// QuotaUpdates changes single limits of a tenant's quota atomically.
	QuotaUpdates
	// GroupedCounts added a read between query nodes that QueryPlans has replaced.
	GroupedCounts
	// QueryPlans adds ranges on strings, also in logged filters, and reads between query nodes with an order or a group key.
	QueryPlans
	// Search adds sparse vectors in metadata, schemas in the configurations of the catalog, and searches between query nodes.
	Search
	// ConditionalWrites adds appends that Apply validates, the table of tracked writes, record batches of format 2, and
	// write offsets in segments and in results.
	ConditionalWrites

	// SlotMoves adds shards to a running cluster, and moves hash slots between shards.
	SlotMoves
	// PagedIndexes makes compactors write vector indexes in format 3, whose 4-bit records have their own checksums.
	PagedIndexes
	// WriteOrder adds the order by last write between query nodes.
	WriteOrder
	// Expiry adds a wall clock to each data shard, record batches of format 3, and the expiry times of collections and
	// of manifest entries.
	Expiry
	// TextSections makes compactors store inverted indexes of sparse vectors and overflow postings. It adds the request after
	// which they also store a collection's text index.
	TextSections
	// QuotaCopies stores each tenant's max_collections in its catalog too.
	QuotaCopies
	// ChangeFeed adds the holds of feed cursors, tombstones in segments that start at offset 0, and reads of changes between query nodes.
	ChangeFeed
	// CoveringIndexes makes compactors store a copy of the 4-bit codes in the order of one metadata key.
	CoveringIndexes
	// KeyRestrictions adds the names, expiry times and scopes of API keys, and the suspension of tenants.
	KeyRestrictions
	// Usage adds the ledger of usage, and the number of held rows in the answers between query nodes.
	Usage
	// PartialStandbys adds standbys of large collections that keep only the indexes of their slices.
	PartialStandbys
	// CreationFences makes creations in the catalog conditional on the tenant's deletion epoch, and a quota on the absence of one.
	CreationFences

	// StateValidation makes Apply validate the conditions that its commands depend on, and adds the fields that state them.
	// docs/internals/formats.md lists them.
	StateValidation
	// RecoveryEvidence adds the fields and rules that docs/internals/formats.md lists for it.
	RecoveryEvidence
	// ScaleOut is the only version after release 8c53c575. docs/internals/formats.md lists its changes.
	ScaleOut

	endOfList
)

// Floor is the lowest Version at which a shard serves, and that of release 8c53c575. A shard below it applies its existing
// log, and is raised before it answers a request. So only Apply may compare a version with one up to Floor.
const Floor = RecoveryEvidence

// ErrBelowFloor is the result of meeting a cluster that an earlier release runs below Floor.
var ErrBelowFloor = errcode.Errorf(errcode.Unavailable,
	"a log node of an earlier release runs the cluster below cluster_version=%d; either upgrade every node to release 8c53c575 and "+
		"run its 'logvec cluster finalize' first, or stop all nodes and then start them with this release", Floor)

// Binary is the highest Version that this binary supports.
const Binary = endOfList - 1

// CheckActive returns errcode.VersionNotActive if active is below required. feature is the subject of the message,
// which HTTP clients receive, such as "the Idempotency-Key header".
func CheckActive(active, required Version, feature string) error {
	if active >= required {
		return nil
	}
	return errcode.Errorf(errcode.VersionNotActive,
		"%s needs cluster_version=%d, but version %d is active; upgrade every node and run 'logvec cluster finalize'",
		feature, required, active)
}

// CheckFormat checks the format number of stored data whose checksum is valid. It accepts 1 to newest, and returns
// errcode.NewerFormat above that and errcode.Corruption below.
func CheckFormat[Number ~uint8 | ~uint16 | ~uint32 | ~int](subject string, found, newest Number) error {
	switch {
	case found > newest:
		return errcode.Errorf(errcode.NewerFormat,
			"%s has format version=%d, but this binary reads only up to version %d; use a newer release", subject, found, newest)
	case found < 1:
		return errcode.Errorf(errcode.Corruption, "%s has the invalid format version=%d", subject, found)
	}
	return nil
}
