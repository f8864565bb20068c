package rollback

import (
	"slices"
	"sort"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

const (
	// MaxTermChangeCount bounds TermChanges, except for the restarts that AppendChange keeps.
	MaxTermChangeCount = 32
	// MinRestartTermIncrease distinguishes the restart of a majority from an election. Every loss of committed entries
	// includes such a restart.
	MinRestartTermIncrease = 100
)

// TermChange says that the committed entry after LastEntry has NextTerm. It outlasts the truncation of both entries.
type TermChange struct {
	LastEntry raftgroup.Position `cbor:"1,keyasint"`
	NextTerm  uint64             `cbor:"2,keyasint"`
}

func (c TermChange) skipsEntry(entry raftgroup.Position) bool {
	return c.LastEntry.CompareTo(entry) < 0 && entry.Term < c.NextTerm
}

func (c TermChange) isElection() bool { return c.NextTerm-c.LastEntry.Term < MinRestartTermIncrease }

// TermChanges is an immutable list of the latest changes in a replica's applied entries.
type TermChanges []TermChange

// AppendChange returns a new list. At MaxTermChangeCount it drops a change of the older half, if possible not
// the restart of a majority, because that is where a rollback skips entries. With keepsRestarts it drops no restart,
// for a node that has yet to compare an UncheckedRestart with the records.
func (c TermChanges) AppendChange(added TermChange, keepsRestarts bool) TermChanges {
	c = append(slices.Clip(c), added)
	if len(c) <= MaxTermChangeCount {
		return c
	}
	index := slices.IndexFunc(c[:len(c)-1-MaxTermChangeCount/2], TermChange.isElection)
	if index < 0 && keepsRestarts {
		return c
	}
	index = max(0, index)
	return slices.Delete(c, index, index+1)
}

// findExpiredGap returns one gap for all dropped changes, if those may include the restart of a majority that has
// skipped entry. The log may have entry instead, so the gap is not committed: it counts only against a majority of
// disks that have not reached its next term.
func (c TermChanges) findExpiredGap(entry raftgroup.Position) Gap {
	// AppendChange drops a restart only from an older half without elections.
	if len(c) < MaxTermChangeCount || slices.ContainsFunc(c[:MaxTermChangeCount/2-1], TermChange.isElection) {
		return Gap{}
	}
	if change := (TermChange{NextTerm: c[0].LastEntry.Term}); change.skipsEntry(entry) {
		return Gap{Change: change}
	}
	return Gap{}
}

// GetRestartTerm returns the term that followed the last restart of a majority, or 0.
func (c TermChanges) GetRestartTerm() uint64 {
	for _, change := range slices.Backward(c) {
		if !change.isElection() {
			return change.NextTerm
		}
	}
	return 0
}

// FindTerm returns the term of the entry at index, or 0 if the list does not determine it. The list ends at lastApplied.
func (c TermChanges) FindTerm(index uint64, lastApplied raftgroup.Position) uint64 {
	following := lastApplied
	for _, change := range slices.Backward(c) {
		if change.LastEntry.Index < index {
			if change.NextTerm == following.Term && index <= following.Index {
				return following.Term
			}
			break
		}
		following = change.LastEntry
	}
	if following.Index == index {
		return following.Term
	}
	return 0
}

// SkipsEntry reports whether the applied entries have reached a later term without entry.
func (c TermChanges) SkipsEntry(entry raftgroup.Position) bool {
	return slices.ContainsFunc(c, func(change TermChange) bool { return change.skipsEntry(entry) })
}

// Gap is the change of the term in which a log has skipped an entry. It is zero if there is none.
type Gap struct {
	Change TermChange
	// IsCommitted describes the first entry of Change.NextTerm.
	IsCommitted bool `cbor:",omitempty"`
}

// Log describes a replica's entries during one call.
type Log struct {
	FirstIndex, CommitIndex uint64
	LastEntry               raftgroup.Position
	TermChanges             TermChanges
	// GetTerm returns 0 for an index whose term the replica does not have.
	GetTerm func(index uint64) uint64
}

// FindGap returns where the log has skipped entry. It includes uncommitted entries, because a crash loses the
// commit index.
func (l Log) FindGap(entry raftgroup.Position) Gap {
	for _, change := range l.TermChanges {
		if change.skipsEntry(entry) {
			return Gap{change, true}
		}
	}
	hasLaterTerm := func(offset int) bool { return l.GetTerm(l.FirstIndex+uint64(offset)) > entry.Term }
	index := l.FirstIndex + uint64(sort.Search(int(l.LastEntry.Index+1-l.FirstIndex), hasLaterTerm))
	change := TermChange{l.getPosition(index - 1), l.GetTerm(index)}
	if change.LastEntry.Term == 0 || !change.skipsEntry(entry) {
		if l.GetTerm(entry.Index) == entry.Term {
			return Gap{}
		}
		return l.TermChanges.findExpiredGap(entry)
	}
	return Gap{change, index <= l.CommitIndex}
}

func (l Log) getPosition(index uint64) raftgroup.Position {
	return raftgroup.Position{Term: l.GetTerm(index), Index: index}
}

// FindLostEntry returns a recorded entry without which the log has continued.
func (l Log) FindLostEntry(entries RecordedEntries) (_ raftgroup.Position, isFound bool) {
	for _, entry := range entries {
		term := l.GetTerm(entry.Index)
		lacksEntry := l.LastEntry.Index < entry.Index || term != 0 && term != entry.Term
		hasContinued := l.LastEntry.Term > entry.Term || l.CommitIndex >= entry.Index
		if lacksEntry && hasContinued || l.TermChanges.SkipsEntry(entry) {
			return entry, true
		}
	}
	return raftgroup.Position{}, false
}
