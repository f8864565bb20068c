// Package pool assigns large collections to query nodes. It holds their part of the placement map, and its planner.
//
// A collection is divided into 2^k slices of its hash space, each of one or more partitions. The owner of a slice
// answers for it, and its standby keeps a second copy on disk. The owner of the first slice coordinates the
// collection's queries. An assignment only decides where data is cached, and never changes an answer.
package pool

import (
	"math"
	"math/bits"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
)

// MinRowCount is the size from which an unpartitioned collection moves to the pool nodes. It returns below half of that.
const MinRowCount = 100_000

// Table holds the assignments. It and they are immutable, and the field names of their types are stored.
type Table map[collection.ID]*Assignment

// Assignment is the placement of one collection.
type Assignment struct {
	Collection collection.Reference
	Demand     Demand
	// Slices is indexed by hash prefix. Its length is a power of two, and at most the number of partitions.
	Slices []Slice
}

// Slice names the nodes of one hash range.
type Slice struct {
	Owner string
	// Standby is empty if no other node has room.
	Standby string `cbor:",omitempty"`
	// IsMoving asks Standby to load the slice and follow its log. Once it reports that, the two nodes change roles.
	IsMoving bool `cbor:",omitempty"`
	// IsPartial is set if Standby lacks the disk space for the vectors and documents, and keeps only the indexes of a queried
	// collection. It excludes IsMoving.
	IsPartial bool `cbor:",omitempty"`
}

// Demand is what a whole collection needs, as its coordinator has measured it.
type Demand struct {
	RowCount, MemoryBytes, DiskBytes int64
	// CoreCount is the estimated CPU use of its queries, and WriteRate the bytes per second of its log.
	CoreCount, WriteRate float64
	PartitionBits        uint8
	// IsSplitting is set while partitions share segments, all of which a new node would have to download, or
	// while the coordinator replaces its unpartitioned view.
	IsSplitting bool
	// IsQueried is false for a collection that should leave memory.
	IsQueried bool
}

// IsLoading reports whether the collection gets a bulk load, or has just had one.
func (d Demand) IsLoading() bool { return d.WriteRate > 16<<20 }

// DiffersFrom reports whether the difference to other justifies a new version of the placement map.
func (d Demand) DiffersFrom(other Demand) bool {
	exceedsTolerance := func(left, right, share, floor float64) bool {
		return math.Abs(left-right) > max(share*max(left, right), floor)
	}
	return d.PartitionBits != other.PartitionBits || d.IsSplitting != other.IsSplitting || d.IsQueried != other.IsQueried ||
		exceedsTolerance(float64(d.RowCount), float64(other.RowCount), 0.1, 0) ||
		exceedsTolerance(float64(d.DiskBytes), float64(other.DiskBytes), 0.03, 64<<20) ||
		exceedsTolerance(d.CoreCount, other.CoreCount, 0.2, 0.1) || exceedsTolerance(d.WriteRate, other.WriteRate, 0.2, 2<<20)
}

// SliceKey identifies a slice.
type SliceKey struct {
	ID     collection.ID
	Hashes collection.HashRange
}

// Capacity is what a query node offers. DiskBytes is zero without a disk cache.
type Capacity struct {
	MemoryBytes, DiskBytes int64
	CoreCount              int
}

// Report is a query node's part of a heartbeat.
type Report struct {
	Capacity Capacity
	// Changes holds the collections that the node coordinates and that the Table lacks or misstates.
	Changes []Change `cbor:",omitempty"`
	// WarmSlices are in the node's memory, and close to the head of their log.
	WarmSlices []SliceKey `cbor:",omitempty"`
	// IsSlow is set if the node's scans have recently taken several times as long as they should.
	IsSlow bool `cbor:",omitempty"`
}

// Change is the present state of a collection.
type Change struct {
	Collection collection.Reference
	Demand     Demand
	IsDeleted  bool
}

// IsEqual returns false if other is nil.
func (a *Assignment) IsEqual(other *Assignment) bool {
	return other != nil && a.Collection == other.Collection && a.Demand == other.Demand && slices.Equal(a.Slices, other.Slices)
}

func (a *Assignment) getSliceBits() uint8 { return uint8(bits.Len(uint(len(a.Slices))) - 1) }

// GetHashes returns the hash range of Slices[index].
func (a *Assignment) GetHashes(index int) collection.HashRange {
	return collection.HashRange{Prefix: uint32(index), Bits: a.getSliceBits()}
}

// GetSliceKey returns the key of Slices[index].
func (a *Assignment) GetSliceKey(index int) SliceKey {
	return SliceKey{a.Collection.ID, a.GetHashes(index)}
}

// FindSlice returns the slice that contains the start of hashes.
func (a *Assignment) FindSlice(hashes collection.HashRange) Slice {
	return a.Slices[uint64(hashes.Prefix)<<a.getSliceBits()>>hashes.Bits]
}

// HasCopyOn reports whether node is the owner or the standby.
func (s Slice) HasCopyOn(node string) bool { return s.Owner == node || s.Standby == node }

// HasPartialCopyOn reports whether node is the standby, and keeps only the indexes.
func (s Slice) HasPartialCopyOn(node string) bool { return s.IsPartial && s.Standby == node }

// HasWholeStandby reports whether a second node can answer from its disk.
func (s Slice) HasWholeStandby() bool { return s.Standby != "" && !s.IsPartial }
