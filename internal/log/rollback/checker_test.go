package rollback

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

// makeLog returns a log whose entries, from index 1, have terms.
func makeLog(commitIndex uint64, terms ...uint64) Log {
	lastIndex := uint64(len(terms))
	getTerm := func(index uint64) uint64 {
		if index == 0 || index > lastIndex {
			return 0
		}
		return terms[index-1]
	}
	lastEntry := makePosition(getTerm(lastIndex), lastIndex)
	return Log{FirstIndex: 1, CommitIndex: commitIndex, LastEntry: lastEntry, GetTerm: getTerm}
}

// makeRound returns the poll of log1. Each replica has the term of its last entry.
func makeRound(logs [3]Log) Round {
	round := Round{NodeName: "log1", Log: logs[0], Answers: map[string]Answer{}}
	for index, m := range makeConfig().Members {
		log := logs[index]
		answer := Answer{ReplicaID: m.ReplicaID, Term: log.LastEntry.Term, LastEntry: log.LastEntry, Config: makeConfig()}
		if index == 0 {
			round.Own = answer
		} else {
			answer.Gap = log.FindGap(logs[0].LastEntry)
			round.Answers[m.Name] = answer
		}
	}
	return round
}

func TestLogFindsOnlyTheEntriesThatItHasContinuedWithout(t *testing.T) {
	log := makeLog(3, 2, 2, 5, 5)
	for entry, expected := range map[raftgroup.Position]bool{
		makePosition(2, 2): false, makePosition(5, 9): false, makePosition(6, 4): false,
		makePosition(2, 3): true, makePosition(4, 9): true, makePosition(6, 3): true,
	} {
		if _, isLost := log.FindLostEntry(RecordedEntries{entry}); isLost != expected {
			t.Errorf("entry=%+v: is_lost=%t, expected %t", entry, isLost, expected)
		}
	}
}

func TestLossLastsUntilAHolderAnswersOrAHistoryStarts(t *testing.T) {
	earlier, latest, recorded := makeLog(2, 2, 2), makeLog(2, 2, 2, 2), RecordedEntries{makePosition(2, 3)}
	for name, endLoss := range map[string]func(*Checker){
		"holder":  func(c *Checker) { c.CheckRecordedEntries(makeRound([3]Log{earlier, earlier, latest}), recorded) },
		"history": (*Checker).ObserveHistory,
	} {
		var checker Checker
		checker.CheckRecordedEntries(makeRound([3]Log{earlier, earlier, earlier}), recorded)
		hadLoss := checker.HasLoss()
		endLoss(&checker)
		if !hadLoss || checker.HasLoss() {
			t.Errorf("%s: has_loss=%t before and %t after, expected true and false", name, hadLoss, checker.HasLoss())
		}
	}
}

func TestSkippedEntryCountsOnlyForAMajority(t *testing.T) {
	latest, other := makeLog(2, 2, 2, 2), makeLog(3, 2, 2, 900)
	for _, test := range []struct {
		logs     [3]Log
		expected []string
	}{
		{[3]Log{latest, other, other}, nil},
		{[3]Log{latest, latest, other}, []string{"log3"}},
		{[3]Log{other, latest, latest}, []string{"log1"}},
	} {
		if names, _ := new(Checker).CheckMajorityHistory(makeRound(test.logs)); !slices.Equal(names, test.expected) {
			t.Errorf("nodes_to_empty=%v, expected %v", names, test.expected)
		}
	}
}

func TestSkipRecordOfAnEarlierReturnCompletesAMajority(t *testing.T) {
	other := makeLog(3, 2, 2, 900)
	for nextTerm, expected := range map[uint64]bool{899: false, 900: true} {
		var checker Checker
		round := makeRound([3]Log{makeLog(2, 2, 2, 2), other, other})
		checker.ObserveGap(round.Own, round.Answers["log3"])
		round.Own.SkipRecords, _ = checker.GetOwnSkips().AppendRecords(SkipRecords{{ReplicaID: 2, NextTerm: nextTerm}})
		if _, isFound := round.FindReplacingNode(); isFound != expected {
			t.Errorf("next_term=%d: is_found=%t, expected %t", nextTerm, isFound, expected)
		}
	}
}

func TestSkipRecordOfARestartNeverExpires(t *testing.T) {
	var records SkipRecords
	const pairCount = 3 * MaxTermChangeCount
	for term := range uint64(2 * pairCount) {
		records, _ = records.AppendRecords(SkipRecords{{ReplicaID: 1, NextTerm: term, FollowsRestart: term%2 == 0}})
	}
	if restartCount := len(records.SelectRestarts()); restartCount != pairCount || len(records) != pairCount+MaxTermChangeCount {
		t.Errorf("record_count=%d restart_count=%d, expected %d and %d", len(records), restartCount, pairCount+MaxTermChangeCount, pairCount)
	}
}
