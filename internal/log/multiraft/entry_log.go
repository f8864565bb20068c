package multiraft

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

// slot locates an entry in the WAL.
type slot struct {
	term      uint64
	location  wal.Location
	entryType raftpb.EntryType
}

// entryLog indexes one replica's entries. An entry that the WAL has not synced is always cached.
//
// Changes need both the session's loopLock and mutex, so either is enough for reading.
type entryLog struct {
	mutex      sync.RWMutex
	firstIndex uint64
	// previousTerm is the term of entry firstIndex-1, or 0 if unknown. slots is not empty in that case.
	previousTerm uint64
	slots        []slot
	// runStarts holds, ascending, each index whose file precedes that of the previous entry. Only relocateEntry adds one.
	runStarts  []uint64
	cache      []*raftpb.Entry // the entries of the last len(cache) slots
	cacheBytes int64
}

func (l *entryLog) getLastIndex() uint64 { return l.firstIndex + uint64(len(l.slots)) - 1 }

// getTerm returns 0 if the term of index is unknown.
func (l *entryLog) getTerm(index uint64) uint64 {
	switch {
	case index+1 == l.firstIndex:
		return l.previousTerm
	case index < l.firstIndex || index > l.getLastIndex():
		return 0
	}
	return l.slots[index-l.firstIndex].term
}

// recoverSlot replays an entry record.
func (l *entryLog) recoverSlot(index uint64, recovered slot) error {
	if len(l.slots) == 0 || index < l.firstIndex {
		l.firstIndex = index
	}
	if index > l.firstIndex+uint64(len(l.slots)) {
		return errcode.Errorf(errcode.Corruption, "entry index=%d does not follow last_index=%d", index, l.getLastIndex())
	}
	l.slots = append(l.slots[:index-l.firstIndex], recovered)
	return nil
}

// finishRecovery checks that the log has every entry that checkpoint needs.
func (l *entryLog) finishRecovery(checkpoint *replicaState) error {
	if len(l.slots) == 0 {
		l.firstIndex = checkpoint.AppliedIndex + 1
	}
	if l.firstIndex == checkpoint.AppliedIndex+1 {
		l.previousTerm = checkpoint.AppliedTerm
	}
	if l.firstIndex > checkpoint.RetainedIndex || l.getTerm(checkpoint.AppliedIndex) != checkpoint.AppliedTerm {
		return errcode.Errorf(errcode.Corruption, "log has entries %d to %d, but the checkpoint needs %d to %d with last term=%d",
			l.firstIndex, l.getLastIndex(), checkpoint.RetainedIndex, checkpoint.AppliedIndex, checkpoint.AppliedTerm)
	}
	return nil
}

// appendEntry replaces the entries from the index of entry on.
func (l *entryLog) appendEntry(entry *raftpb.Entry, location wal.Location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keptCount := int(entry.GetIndex() - l.firstIndex)
	keptCacheCount := max(0, len(l.cache)-(len(l.slots)-keptCount))
	l.releaseCached(l.cache[keptCacheCount:])
	l.slots = append(l.slots[:keptCount], slot{entry.GetTerm(), location, entry.GetType()})
	l.runStarts = slices.DeleteFunc(l.runStarts, func(index uint64) bool { return index >= entry.GetIndex() })
	l.cache = append(l.cache[:keptCacheCount], entry)
	l.cacheBytes += getCachedSize(entry)
}

// relocateEntry gives an entry the location of a synced copy.
func (l *entryLog) relocateEntry(index uint64, location wal.Location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.slots[index-l.firstIndex].location = location
	l.runStarts = slices.DeleteFunc(l.runStarts, func(start uint64) bool { return start == index || start == index+1 })
	for start := max(index, l.firstIndex+1); start <= min(index+1, l.getLastIndex()); start++ {
		if l.slots[start-l.firstIndex].location.File < l.slots[start-l.firstIndex-1].location.File {
			l.runStarts = append(l.runStarts, start)
		}
	}
	slices.Sort(l.runStarts)
}

// iterateRuns divides the slots from index on into runs that are sorted by file, and yields each with its first index.
func (l *entryLog) iterateRuns(index uint64) iter.Seq2[uint64, []slot] {
	return func(yield func(uint64, []slot) bool) {
		start := max(index, l.firstIndex)
		for _, end := range l.runStarts {
			if end > start && !yield(start, l.slots[start-l.firstIndex:end-l.firstIndex]) {
				return
			}
			start = max(start, end)
		}
		if start <= l.getLastIndex() {
			yield(start, l.slots[start-l.firstIndex:])
		}
	}
}

// countSlotsBefore returns how many slots of a run are in files below limit.
func countSlotsBefore(run []slot, limit wal.FileNumber) int {
	return sort.Search(len(run), func(i int) bool { return run[i].location.File >= limit })
}

func getCachedSize(entry *raftpb.Entry) int64 { return int64(len(entry.Data)) + cacheOverheadBytes }

func (l *entryLog) releaseCached(entries []*raftpb.Entry) {
	for _, entry := range entries {
		l.cacheBytes -= getCachedSize(entry)
	}
	clear(entries)
}

// shrinkCache evicts the oldest synced entries until the cache has at most targetBytes.
func (l *entryLog) shrinkCache(log *wal.Log, targetBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.cacheBytes > targetBytes && log.IsSynced(l.slots[len(l.slots)-len(l.cache)].location) {
		l.releaseCached(l.cache[:1])
		l.cache = l.cache[1:]
	}
}

// findFirstIndexFrom returns the first index from which all entries are stored in file or later, or the last index + 1.
func (l *entryLog) findFirstIndexFrom(file wal.FileNumber) uint64 {
	index := l.firstIndex
	for start, run := range l.iterateRuns(l.firstIndex) {
		if count := countSlotsBefore(run, file); count > 0 {
			index = start + uint64(count)
		}
	}
	return index
}

// getOldestFile returns the oldest of limit and the files of the entries from index on.
func (l *entryLog) getOldestFile(index uint64, limit wal.FileNumber) wal.FileNumber {
	for _, run := range l.iterateRuns(index) {
		limit = min(limit, run[0].location.File)
	}
	return limit
}

// dropFilesBefore forgets the entries up to the last one in a file below limit.
func (l *entryLog) dropFilesBefore(limit wal.FileNumber) {
	firstIndex := l.findFirstIndexFrom(limit)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.previousTerm = l.getTerm(firstIndex - 1)
	l.slots, l.firstIndex = l.slots[firstIndex-l.firstIndex:], firstIndex
	l.runStarts = slices.DeleteFunc(l.runStarts, func(index uint64) bool { return index <= firstIndex })
	evictedCount := max(0, len(l.cache)-len(l.slots))
	l.releaseCached(l.cache[:evictedCount])
	l.cache = l.cache[evictedCount:]
	if len(l.slots) < cap(l.slots)/4 || len(l.slots) == 0 {
		l.slots = append([]slot(nil), l.slots...)
	}
}

// findEntry returns the location of an entry, and the entry itself if it is cached.
func (l *entryLog) findEntry(index uint64) (wal.Location, *raftpb.Entry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	lastIndex := l.getLastIndex()
	if index < l.firstIndex || index > lastIndex {
		return wal.Location{}, nil, errcode.Errorf(errcode.Truncated,
			"read entry: index=%d is outside first_index=%d to last_index=%d", index, l.firstIndex, lastIndex)
	}
	var entry *raftpb.Entry
	if distance := int(lastIndex - index); distance < len(l.cache) {
		entry = l.cache[len(l.cache)-1-distance]
	}
	return l.slots[index-l.firstIndex].location, entry, nil
}

func (l *entryLog) readEntry(log *wal.Log, index uint64) (*raftpb.Entry, error) {
	location, entry, err := l.findEntry(index)
	if entry != nil || err != nil {
		return entry, err
	}
	data, err := log.AppendRange(nil, location, 0, int(location.Length))
	if err != nil {
		return nil, err
	}
	record, err := decodeWALRecord(data)
	if err != nil || (record.kind != recordEntry && record.kind != recordCopy && record.kind != recordMove) || record.index != index {
		return nil, errcode.Errorf(errcode.Corruption, "read entry: index=%d has a record of kind=%d index=%d", index, record.kind, record.index)
	}
	return newEntry(record.term, index, record.entryType, slices.Clip(data[entryPrefixBytes:])), nil
}

func (l *entryLog) appendPayload(log *wal.Log, destination []byte, payload statemachine.PayloadLocation) ([]byte, error) {
	location, entry, err := l.findEntry(uint64(payload.Index))
	if err != nil {
		return destination, err
	}
	start, length := int(payload.Position), int(payload.Length)
	if dataLength := int(location.Length) - entryPrefixBytes; start+length > dataLength {
		return destination, errcode.Errorf(errcode.InvalidArgument,
			"read entry: index=%d position=%d length=%d exceeds entry_length=%d", payload.Index, start, length, dataLength)
	}
	if entry != nil {
		return append(destination, entry.Data[start:start+length]...), nil
	}
	return log.AppendRange(destination, location, entryPrefixBytes+start, length)
}
