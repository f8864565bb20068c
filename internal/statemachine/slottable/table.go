// Package slottable says which data shard owns each hash slot. Each shard is the authority for its own slots. Every
// other copy of the table is a hint, and two copies are merged by their epochs.
package slottable

import (
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// Epoch grows with every move of a slot. It is 0 for a slot that has never moved.
type Epoch uint64

// NumbersPerHistory exceeds the epochs, and the sequences of moves, that a rollback can discard.
const NumbersPerHistory = 1 << 32

// GetHistory returns the history in which the epoch was issued.
func (e Epoch) GetHistory() statemachine.HistoryNumber {
	return statemachine.HistoryNumber(e / NumbersPerHistory)
}

// Range is the slots from Start to End, excluding End.
type Range struct {
	Start collection.HashSlot `json:"start"`
	End   collection.HashSlot `json:"end"`
}

// GetLength returns the number of slots.
func (r Range) GetLength() int { return max(0, int(r.End)-int(r.Start)) }

// ContainsSlot reports whether slot is in the range.
func (r Range) ContainsSlot(slot collection.HashSlot) bool { return r.Start <= slot && slot < r.End }

// IntersectRange returns the slots of both ranges. Its length is 0 if they are disjoint.
func (r Range) IntersectRange(other Range) Range {
	return Range{Start: max(r.Start, other.Start), End: min(r.End, other.End)}
}

// Run is a range of slots with one owner and one epoch. Its fields are stored, in this order.
type Run struct {
	_          struct{} `cbor:",toarray"`
	Start, End collection.HashSlot
	Owner      statemachine.ShardID
	Epoch      Epoch
}

// NewRun returns the run of slots.
func NewRun(slots Range, owner statemachine.ShardID, epoch Epoch) Run {
	return Run{Start: slots.Start, End: slots.End, Owner: owner, Epoch: epoch}
}

// GetRange returns the slots of the run.
func (r Run) GetRange() Range { return Range{Start: r.Start, End: r.End} }

// Table has consecutive runs that cover all slots. It is immutable. Stored state has a nil Table until the first move.
type Table []Run

// NewFoundingTable returns the table of a cluster that was founded with shardCount data shards.
func NewFoundingTable(shardCount int) Table {
	table := make(Table, 0, shardCount)
	for index := range shardCount {
		table = append(table, ListFoundingRuns(shardCount, statemachine.ShardID(index+1))...)
	}
	return table
}

// ListFoundingRuns is ListOwnedRuns for the result of NewFoundingTable.
func ListFoundingRuns(shardCount int, owner statemachine.ShardID) []Run {
	if int(owner) > shardCount {
		return nil
	}
	width := collection.HashSlot(collection.CountHashSlots(shardCount) / shardCount)
	end := collection.HashSlot(owner) * width
	return []Run{{Start: end - width, End: end, Owner: owner}}
}

// ValidateRuns returns errcode.InvalidArgument unless t covers the slots from 0 without a gap.
func (t Table) ValidateRuns() error {
	var end collection.HashSlot
	for _, run := range t {
		if run.Start != end || run.End <= end || !IsDataShard(run.Owner) {
			return errcode.Errorf(errcode.InvalidArgument, "slot table: run=%+v cannot follow slot=%d", run, end)
		}
		end = run.End
	}
	return nil
}

// IsDataShard reports whether a cluster can have a data shard with that ID.
func IsDataShard(shardID statemachine.ShardID) bool {
	return shardID != statemachine.SystemShard && shardID <= statemachine.MaxShardID
}

// GetAllSlots returns the range that the table covers.
func (t Table) GetAllSlots() Range {
	if len(t) == 0 {
		return Range{}
	}
	return Range{End: t[len(t)-1].End}
}

// GetSlot returns the slot of a collection.
func (t Table) GetSlot(id collection.ID) collection.HashSlot {
	return id.GetHashSlot(t.GetAllSlots().GetLength())
}

func (t Table) findIndex(slot collection.HashSlot) int {
	return sort.Search(len(t), func(index int) bool { return t[index].End > slot })
}

// FindRun returns the run that contains slot.
func (t Table) FindRun(slot collection.HashSlot) Run { return t[t.findIndex(slot)] }

// FindOwner returns the shard of a collection.
func (t Table) FindOwner(id collection.ID) statemachine.ShardID {
	return t.FindRun(t.GetSlot(id)).Owner
}

// IterateRuns yields the parts of the runs that lie in slots.
func (t Table) IterateRuns(slots Range) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for _, run := range t[t.findIndex(slots.Start):] {
			part := run.GetRange().IntersectRange(slots)
			if part.GetLength() == 0 || !yield(NewRun(part, run.Owner, run.Epoch)) {
				return
			}
		}
	}
}

// ListNewerRuns returns the parts of runs whose epochs exceed those in t.
func (t Table) ListNewerRuns(runs []Run) (newer []Run) {
	for _, run := range runs {
		if run.Epoch == 0 {
			continue
		}
		for known := range t.IterateRuns(run.GetRange()) {
			if known.Epoch < run.Epoch {
				newer = append(newer, NewRun(known.GetRange(), run.Owner, run.Epoch))
			}
		}
	}
	return newer
}

// ListChangedRuns returns the argument of ReplaceRuns that turns t into next.
func (t Table) ListChangedRuns(next Table) (changed []Run) {
	for _, run := range next {
		if t == nil || t.FindRun(run.Start) != run {
			changed = append(changed, run)
		}
	}
	return changed
}

// MergeRuns returns the table with the higher epoch of each slot. runs is sorted.
func (t Table) MergeRuns(runs []Run) Table { return t.ReplaceRuns(t.ListNewerRuns(runs)) }

// ReplaceRuns returns t with runs, which are sorted and disjoint, in place of its own. Without runs it returns t.
func (t Table) ReplaceRuns(runs []Run) Table {
	if len(runs) == 0 {
		return t
	}
	replaced := make(Table, 0, len(t)+len(runs))
	keepRunsBefore := func(end collection.HashSlot) {
		for kept := range t.IterateRuns(Range{Start: replaced.GetAllSlots().End, End: end}) {
			replaced = replaced.appendRun(kept)
		}
	}
	for _, run := range runs {
		keepRunsBefore(run.Start)
		replaced = replaced.appendRun(run)
	}
	keepRunsBefore(t.GetAllSlots().End)
	return replaced
}

func (t Table) appendRun(run Run) Table {
	if last := len(t) - 1; last >= 0 && t[last].Owner == run.Owner && t[last].Epoch == run.Epoch {
		t[last].End = run.End
		return t
	}
	return append(t, run)
}

// ListOwnedRuns returns the runs of one shard.
func (t Table) ListOwnedRuns(owner statemachine.ShardID) (owned []Run) {
	for _, run := range t {
		if run.Owner == owner {
			owned = append(owned, run)
		}
	}
	return owned
}

// CountSlotsByOwner has no key for a shard without slots.
func (t Table) CountSlotsByOwner() map[statemachine.ShardID]int {
	counts := map[statemachine.ShardID]int{}
	for _, run := range t {
		counts[run.Owner] += run.GetRange().GetLength()
	}
	return counts
}

// ListOwners returns the shards that have slots, in ascending order.
func (t Table) ListOwners() []statemachine.ShardID {
	return slices.Sorted(maps.Keys(t.CountSlotsByOwner()))
}

// HasMoves reports whether any slot has moved since the founding.
func (t Table) HasMoves() bool {
	return slices.ContainsFunc(t, func(run Run) bool { return run.Epoch > 0 })
}
