package raftstore

import (
	"maps"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// RecoverRecord replays a record of the log's instance, in the order of the WAL.
func (l *EntryLog) RecoverRecord(record *Record, location wal.Location) error {
	switch recovered := (Slot{record.Term, location, record.EntryType}); record.Kind {
	case RecordEntry:
		l.recoveredMoves.deleteSlotsFrom(record.Index)
		return l.RecoverSlot(record.Index, recovered)
	case RecordMove:
		l.recoveredMoves.addSlot(record.Index, recovered)
	case RecordCopy:
		l.recoveredCopies.appendSlot(record.Index, recovered)
	case RecordRelocation:
		return l.recoverRelocation(record.Index)
	}
	return nil
}

// RecoverSlot replays an entry record.
func (l *EntryLog) RecoverSlot(index uint64, recovered Slot) error {
	if len(l.slots) == 0 || index < l.firstIndex {
		l.firstIndex = index
	}
	if index > l.firstIndex+uint64(len(l.slots)) {
		return errcode.Errorf(errcode.Corruption, "entry index=%d does not follow last_index=%d", index, l.GetLastIndex())
	}
	l.slots = append(l.slots[:index-l.firstIndex], recovered)
	return nil
}

// FinishRecovery checks that the log has every entry from retainedIndex to applied.
func (l *EntryLog) FinishRecovery(retainedIndex uint64, applied raftgroup.Position) error {
	l.recoveredMoves.applyToLog(l, retainedIndex)
	if len(l.slots) == 0 {
		l.firstIndex = applied.Index + 1
	}
	if l.firstIndex == applied.Index+1 {
		l.previousTerm = applied.Term
	}
	if l.firstIndex > retainedIndex || l.GetTerm(applied.Index) != applied.Term {
		return errcode.Errorf(errcode.Corruption, "log has entries %d to %d, but the checkpoint needs %d to %d with last term=%d",
			l.firstIndex, l.GetLastIndex(), retainedIndex, applied.Index, applied.Term)
	}
	return nil
}

// recoveredMoves holds the last RecordMove of each index that no later entry has replaced.
type recoveredMoves struct {
	slots map[uint64]Slot
	// maxIndex is at least the highest key of slots.
	maxIndex uint64
}

func (m *recoveredMoves) addSlot(index uint64, moved Slot) {
	if m.slots == nil {
		m.slots = map[uint64]Slot{}
	}
	m.slots[index], m.maxIndex = moved, max(m.maxIndex, index)
}

func (m *recoveredMoves) deleteSlotsFrom(firstIndex uint64) {
	if firstIndex <= m.maxIndex {
		maps.DeleteFunc(m.slots, func(index uint64, _ Slot) bool { return index >= firstIndex })
		m.maxIndex = firstIndex - 1
	}
}

// applyToLog follows the replay. Files are deleted oldest first, so the remaining originals in l are the end of the log, and the
// copies supply what precedes them. Copies below retainedIndex are not used for that, because they may have gaps.
func (m *recoveredMoves) applyToLog(l *EntryLog, retainedIndex uint64) {
	var preceding []Slot
	for index := retainedIndex; len(l.slots) == 0 || index < l.firstIndex; index++ {
		moved, ok := m.slots[index]
		if !ok {
			break
		}
		preceding = append(preceding, moved)
	}
	// FinishRecovery reports a gap.
	if len(preceding) > 0 && (len(l.slots) == 0 || retainedIndex+uint64(len(preceding)) == l.firstIndex) {
		l.firstIndex, l.slots = retainedIndex, append(preceding, l.slots...)
	}
	for i := range l.slots {
		if moved, ok := m.slots[l.firstIndex+uint64(i)]; ok {
			l.RelocateEntry(l.firstIndex+uint64(i), moved.Location)
		}
	}
	*m = recoveredMoves{}
}

// copyRun holds the consecutive records of kind RecordCopy.
type copyRun struct {
	firstIndex uint64
	slots      []Slot
}

func (c *copyRun) appendSlot(index uint64, copied Slot) {
	if index != c.firstIndex+uint64(len(c.slots)) {
		*c = copyRun{firstIndex: index}
	}
	c.slots = append(c.slots, copied)
}

// recoverRelocation replays the copies from firstIndex on. Earlier ones belong to a canceled relocation.
func (l *EntryLog) recoverRelocation(firstIndex uint64) error {
	copies := l.recoveredCopies
	l.recoveredCopies = copyRun{}
	for i, copied := range copies.slots {
		if index := copies.firstIndex + uint64(i); index >= firstIndex {
			if err := l.RecoverSlot(index, copied); err != nil {
				return err
			}
		}
	}
	return nil
}
