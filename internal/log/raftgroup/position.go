package raftgroup

import "cmp"

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// CompareTo orders by term, then by index.
func (p Position) CompareTo(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// SelectLaterPosition returns the maximum by CompareTo.
func SelectLaterPosition(left, right Position) Position {
	if left.CompareTo(right) < 0 {
		return right
	}
	return left
}

// ReleasePoint says that the state of a group needs no entry below RetainedIndex from AppliedIndex on.
type ReleasePoint struct{ RetainedIndex, AppliedIndex uint64 }
