// Package collection defines the identifiers of a collection and its manifest, which every role shares.
package collection

import (
	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
)

// ID identifies a collection. It is never reused, also when its name is.
type ID uuid.UUID

func (id ID) String() string { return uuid.UUID(id).String() }

// DatabaseID identifies one incarnation of a database name.
type DatabaseID uuid.UUID

func (id DatabaseID) String() string { return uuid.UUID(id).String() }

// Reference is a collection as a request names it. A collection of another tenant or database is
// reported as not found.
type Reference struct {
	Tenant, Database string
	ID               ID
}

// Offset is a position in a collection's log. Offsets are dense and start at zero: each record of a
// write takes one, and a delete by filter takes one.
type Offset uint64

// OffsetRange is the half-open range [Start, End). Both ends lie on batch boundaries.
type OffsetRange struct{ Start, End Offset }

// Space is a distance function. The values are stored.
type Space uint8

const (
	// SpaceL2 is the squared Euclidean distance.
	SpaceL2 Space = iota
	// SpaceCosine is 1 - cos, clamped to [0, 2], and 1 if either vector is zero.
	SpaceCosine
	// SpaceInnerProduct is 1 - dot product.
	SpaceInnerProduct
)

// HashRecordID returns the stored hash that assigns a record ID to a partition.
func HashRecordID(recordID []byte) uint64 { return xxhash.Sum64(recordID) }

// HashRange is the set of record ID hashes whose top Bits bits equal Prefix. The zero value holds
// every hash. Two ranges are either disjoint or nested.
type HashRange struct {
	Prefix uint32
	Bits   uint8
}

// ContainsHash reports whether hash is in the range.
func (r HashRange) ContainsHash(hash uint64) bool { return hash>>(64-r.Bits) == uint64(r.Prefix) }

// ContainsRange reports whether every hash of other is in the range.
func (r HashRange) ContainsRange(other HashRange) bool {
	return r.Bits <= other.Bits && other.Prefix>>(other.Bits-r.Bits) == r.Prefix
}

// OverlapsRange reports whether the two ranges share a hash.
func (r HashRange) OverlapsRange(other HashRange) bool {
	return r.ContainsRange(other) || other.ContainsRange(r)
}
