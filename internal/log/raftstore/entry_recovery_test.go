package raftstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/wal"
)

type replicaState struct{ RetainedIndex, AppliedIndex, AppliedTerm uint64 }

type locatedRecord struct {
	Record
	location wal.Location
}

func replayRecords(t *testing.T, records []locatedRecord, state replicaState) *EntryLog {
	t.Helper()
	log := &EntryLog{}
	for _, record := range records {
		if err := log.RecoverRecord(&record.Record, record.location); err != nil {
			t.Fatal(err)
		}
	}
	applied := raftgroup.Position{Term: state.AppliedTerm, Index: state.AppliedIndex}
	if err := log.FinishRecovery(state.RetainedIndex, applied); err != nil {
		t.Fatal(err)
	}
	return log
}

func TestRecoveryFindsEveryEntryAfterRandomMovesReplacementsAndDeletions(t *testing.T) {
	for seed := range uint64(100) {
		random, log := rand.New(rand.NewPCG(seed, 0)), &EntryLog{firstIndex: 2, previousTerm: 1}
		state, term, file := replicaState{AppliedIndex: 1, AppliedTerm: 1, RetainedIndex: 2}, uint64(1), wal.FileNumber(1)
		var records []locatedRecord
		selectIndex := func(first, last uint64) uint64 { return first + random.Uint64N(last-first+1) }
		for step := range uint32(200) {
			file += wal.FileNumber(random.IntN(2))
			location, lastIndex := wal.Location{File: file, Offset: step}, log.GetLastIndex()
			switch action := random.IntN(12); {
			case action < 4:
				index := lastIndex + 1
				if action == 0 {
					index, term = selectIndex(state.AppliedIndex+1, index), term+1
				}
				log.AppendEntry(NewEntry(term, index, 0, nil), location)
				records = append(records, locatedRecord{Record{Kind: RecordEntry, Term: term, Index: index}, location})
			case action == 4:
				state.AppliedIndex = selectIndex(state.AppliedIndex, lastIndex)
				state.AppliedTerm, state.RetainedIndex = log.GetTerm(state.AppliedIndex), selectIndex(state.RetainedIndex, state.AppliedIndex+1)
			case action < 7:
				limit := log.GetOldestFile(state.RetainedIndex, file)
				log.DropFilesBefore(limit)
				records = slices.DeleteFunc(records, func(record locatedRecord) bool { return record.location.File < limit })
			case state.RetainedIndex <= lastIndex:
				index := selectIndex(state.RetainedIndex, lastIndex)
				log.RelocateEntry(index, location)
				records = append(records, locatedRecord{Record{Kind: RecordMove, Term: log.GetTerm(index), Index: index}, location})
			}
			expected, oldestFile := log.slots[state.RetainedIndex-log.firstIndex:], file
			for _, retained := range expected {
				oldestFile = min(oldestFile, retained.Location.File)
			}
			recovered := replayRecords(t, records, state)
			actual, actualFile := recovered.slots[state.RetainedIndex-recovered.firstIndex:], recovered.GetOldestFile(state.RetainedIndex, file)
			if !slices.Equal(actual, expected) || actualFile != oldestFile {
				t.Fatalf("seed=%d step=%d: recovered slots=%v oldest_file=%d, expected %v and %d", seed, step, actual, actualFile, expected, oldestFile)
			}
		}
	}
}

func TestRecoveryReadsTheRelocationOfAnEarlierRelease(t *testing.T) {
	log := replayRecords(t, []locatedRecord{
		{Record{Kind: RecordCopy, Term: 2, Index: 2}, wal.Location{File: 5}},
		{Record{Kind: RecordCopy, Term: 2, Index: 3}, wal.Location{File: 6}},
		{Record{Kind: RecordRelocation, Term: 2, Index: 2}, wal.Location{File: 6}},
		{Record{Kind: RecordCopy, Term: 2, Index: 2}, wal.Location{File: 7}},
		{Record{Kind: RecordMove, Term: 2, Index: 2}, wal.Location{File: 8}},
	}, replicaState{AppliedIndex: 1, AppliedTerm: 1, RetainedIndex: 2})
	if expected := []Slot{{Term: 2, Location: wal.Location{File: 8}}, {Term: 2, Location: wal.Location{File: 6}}}; !slices.Equal(log.slots, expected) {
		t.Errorf("slots=%v, expected %v", log.slots, expected)
	}
}
