package raftstore

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// cacheOverheadBytes is charged per cached entry, which also bounds the pointers that the collector scans.
const cacheOverheadBytes = 1024

// Slot locates an entry in the WAL.
type Slot struct {
	Term      uint64
	Location  wal.Location
	EntryType raftpb.EntryType
}

// NewSlot returns the Slot of entry at location.
func NewSlot(entry *raftpb.Entry, location wal.Location) Slot {
	return Slot{entry.GetTerm(), location, entry.GetType()}
}

// EntryLog indexes one replica's entries. An entry that the WAL has not synced is always cached.
//
// FindEntry, ReadEntry and AppendPayload may run at any time. The caller serializes all other methods.
type EntryLog struct {
	mutex      sync.RWMutex
	firstIndex uint64
	// previousTerm is the term of entry firstIndex-1, or 0 if unknown. slots is not empty in that case.
	previousTerm uint64
	slots        []Slot
	// runStarts holds, ascending, each index whose file precedes that of the previous entry. Only RelocateEntry adds one.
	runStarts  []uint64
	cache      []*raftpb.Entry // the entries of the last len(cache) slots
	cacheBytes int64
	// recoveredCopies is the last run of RecordCopy that the recovery has read.
	recoveredCopies copyRun
	recoveredMoves  recoveredMoves
}

// GetFirstIndex returns GetLastIndex() + 1 for an empty log.
func (l *EntryLog) GetFirstIndex() uint64 { return l.firstIndex }

// GetSlots returns the slots from index on, which must be at least GetFirstIndex. The result is read-only.
func (l *EntryLog) GetSlots(index uint64) []Slot { return l.slots[index-l.firstIndex:] }

// GetCacheBytes returns the size of the cached entries.
func (l *EntryLog) GetCacheBytes() int64 { return l.cacheBytes }

// GetLastIndex returns the index of the last entry, which may have been dropped.
func (l *EntryLog) GetLastIndex() uint64 { return l.firstIndex + uint64(len(l.slots)) - 1 }

// GetTerm returns 0 if the term of index is unknown.
func (l *EntryLog) GetTerm(index uint64) uint64 {
	switch {
	case index+1 == l.firstIndex:
		return l.previousTerm
	case index < l.firstIndex || index > l.GetLastIndex():
		return 0
	}
	return l.slots[index-l.firstIndex].Term
}

// AppendEntry replaces the entries from the index of entry on.
func (l *EntryLog) AppendEntry(entry *raftpb.Entry, location wal.Location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keptCount := int(entry.GetIndex() - l.firstIndex)
	keptCacheCount := max(0, len(l.cache)-(len(l.slots)-keptCount))
	l.releaseCached(l.cache[keptCacheCount:])
	l.slots = append(l.slots[:keptCount], NewSlot(entry, location))
	l.runStarts = slices.DeleteFunc(l.runStarts, func(index uint64) bool { return index >= entry.GetIndex() })
	l.cache = append(l.cache[:keptCacheCount], entry)
	l.cacheBytes += getCachedSize(entry)
}

// RelocateEntry gives an entry the location of a synced copy.
func (l *EntryLog) RelocateEntry(index uint64, location wal.Location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.slots[index-l.firstIndex].Location = location
	l.runStarts = slices.DeleteFunc(l.runStarts, func(start uint64) bool { return start == index || start == index+1 })
	for start := max(index, l.firstIndex+1); start <= min(index+1, l.GetLastIndex()); start++ {
		if l.slots[start-l.firstIndex].Location.File < l.slots[start-l.firstIndex-1].Location.File {
			l.runStarts = append(l.runStarts, start)
		}
	}
	slices.Sort(l.runStarts)
}

// IterateRuns divides the slots from index on into runs that are sorted by file, and yields each with its first index.
func (l *EntryLog) IterateRuns(index uint64) iter.Seq2[uint64, []Slot] {
	return func(yield func(uint64, []Slot) bool) {
		start := max(index, l.firstIndex)
		for _, end := range l.runStarts {
			if end > start && !yield(start, l.slots[start-l.firstIndex:end-l.firstIndex]) {
				return
			}
			start = max(start, end)
		}
		if start <= l.GetLastIndex() {
			yield(start, l.slots[start-l.firstIndex:])
		}
	}
}

// CountSlotsBefore returns how many slots of a run are in files below limit.
func CountSlotsBefore(run []Slot, limit wal.FileNumber) int {
	return sort.Search(len(run), func(i int) bool { return run[i].Location.File >= limit })
}

func getCachedSize(entry *raftpb.Entry) int64 { return int64(len(entry.Data)) + cacheOverheadBytes }

func (l *EntryLog) releaseCached(entries []*raftpb.Entry) {
	for _, entry := range entries {
		l.cacheBytes -= getCachedSize(entry)
	}
	clear(entries)
}

// ShrinkCache evicts the oldest synced entries until the cache has at most targetBytes.
func (l *EntryLog) ShrinkCache(log *wal.Log, targetBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.cacheBytes > targetBytes && log.IsSynced(l.slots[len(l.slots)-len(l.cache)].Location) {
		l.releaseCached(l.cache[:1])
		l.cache = l.cache[1:]
	}
}

// FindFirstIndexFrom returns the first index from which all entries are stored in file or later, or the last index + 1.
func (l *EntryLog) FindFirstIndexFrom(file wal.FileNumber) uint64 {
	index := l.firstIndex
	for start, run := range l.IterateRuns(l.firstIndex) {
		if count := CountSlotsBefore(run, file); count > 0 {
			index = start + uint64(count)
		}
	}
	return index
}

// GetOldestFile returns the oldest of limit and the files of the entries from index on.
func (l *EntryLog) GetOldestFile(index uint64, limit wal.FileNumber) wal.FileNumber {
	for _, run := range l.IterateRuns(index) {
		limit = min(limit, run[0].Location.File)
	}
	return limit
}

// DropFilesBefore forgets the entries up to the last one in a file below limit.
func (l *EntryLog) DropFilesBefore(limit wal.FileNumber) {
	firstIndex := l.FindFirstIndexFrom(limit)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.previousTerm = l.GetTerm(firstIndex - 1)
	l.slots, l.firstIndex = l.slots[firstIndex-l.firstIndex:], firstIndex
	l.runStarts = slices.DeleteFunc(l.runStarts, func(index uint64) bool { return index <= firstIndex })
	evictedCount := max(0, len(l.cache)-len(l.slots))
	l.releaseCached(l.cache[:evictedCount])
	l.cache = l.cache[evictedCount:]
	if len(l.slots) < cap(l.slots)/4 || len(l.slots) == 0 {
		l.slots = append([]Slot(nil), l.slots...)
	}
}

// FindEntry returns the location of an entry, and the entry itself if it is cached.
func (l *EntryLog) FindEntry(index uint64) (wal.Location, *raftpb.Entry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	lastIndex := l.GetLastIndex()
	if index < l.firstIndex || index > lastIndex {
		return wal.Location{}, nil, errcode.Errorf(errcode.Truncated,
			"read entry: index=%d is outside first_index=%d to last_index=%d", index, l.firstIndex, lastIndex)
	}
	var entry *raftpb.Entry
	if distance := int(lastIndex - index); distance < len(l.cache) {
		entry = l.cache[len(l.cache)-1-distance]
	}
	return l.slots[index-l.firstIndex].Location, entry, nil
}

// ReadEntry reads log unless the entry is cached.
func (l *EntryLog) ReadEntry(log *wal.Log, index uint64) (*raftpb.Entry, error) {
	location, entry, err := l.FindEntry(index)
	if entry != nil || err != nil {
		return entry, err
	}
	data, err := log.AppendRange(nil, location, 0, int(location.Length))
	if err != nil {
		return nil, err
	}
	record, err := DecodeRecord(data)
	if err != nil || (record.Kind != RecordEntry && record.Kind != RecordCopy && record.Kind != RecordMove) || record.Index != index {
		return nil, errcode.Errorf(errcode.Corruption, "read entry: index=%d has a record of kind=%d index=%d", index, record.Kind, record.Index)
	}
	return NewEntry(record.Term, index, record.EntryType, slices.Clip(data[EntryPrefixBytes:])), nil
}

// AppendPayload appends a range of the data of an entry to destination.
func (l *EntryLog) AppendPayload(log *wal.Log, destination []byte, payload statemachine.PayloadLocation) ([]byte, error) {
	location, entry, err := l.FindEntry(uint64(payload.Index))
	if err != nil {
		return destination, err
	}
	start, length := int(payload.Position), int(payload.Length)
	if dataLength := int(location.Length) - EntryPrefixBytes; start+length > dataLength {
		return destination, errcode.Errorf(errcode.InvalidArgument,
			"read entry: index=%d position=%d length=%d exceeds entry_length=%d", payload.Index, start, length, dataLength)
	}
	if entry != nil {
		return append(destination, entry.Data[start:start+length]...), nil
	}
	return log.AppendRange(destination, location, EntryPrefixBytes+start, length)
}

// NewEntry allocates an entry together with the fields that it points to.
func NewEntry(term, index uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	e := &struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}{term: term, index: index, entryType: entryType}
	e.entry.Term, e.entry.Index, e.entry.Type, e.entry.Data = &e.term, &e.index, &e.entryType, data
	return &e.entry
}
