package rollback

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

func makePosition(term, index uint64) raftgroup.Position {
	return raftgroup.Position{Term: term, Index: index}
}

// makeConfig returns the voters log1 to log3, with the replica IDs 1 to 3.
func makeConfig() raftgroup.Config {
	config := raftgroup.Config{NextReplicaID: 1}
	for index := range 3 {
		config = config.AddMember(raftgroup.Member{Node: raftgroup.Node{Name: fmt.Sprint("log", index+1)}})
	}
	return config
}

func makeListing(unreadNames ...string) *Listing {
	listing := &Listing{}
	for _, name := range []string{historyOwner, "log1", "log2", "log3"} {
		listing.Records = append(listing.Records, Record{NodeName: name, IsUnread: slices.Contains(unreadNames, name)})
	}
	return listing
}

func TestStartGate(t *testing.T) {
	// decisions are those for a minority, a minority beside an empty voter, and a majority.
	type decisions [3]GateDecision
	for name, test := range map[string]struct {
		listing                             *Listing
		hasFailed, isOverridden, isSyncMode bool
		expected                            decisions
	}{
		"pending listing": {expected: decisions{AwaitStore, AwaitStore, AwaitStore}},
		"failed listing":  {hasFailed: true, expected: decisions{GateOpen, AwaitStore, AwaitStore}},
		"override":        {hasFailed: true, isOverridden: true},
		"all records":     {listing: makeListing()},
		"pending record":  {listing: makeListing("log2"), expected: decisions{AwaitStore, AwaitStore, AwaitStore}},
		"unread minority": {listing: makeListing("log2"), hasFailed: true, expected: decisions{1: AwaitStore}},
		"unread minority in the synchronous mode": {
			listing: makeListing("log2"), hasFailed: true, isSyncMode: true, expected: decisions{1: AwaitStore, AwaitStore},
		},
		"unread majority": {
			listing: makeListing("log2", "log3"), hasFailed: true, expected: decisions{1: AwaitStore, AwaitStore},
		},
		"unread history object": {
			listing: makeListing(historyOwner), hasFailed: true, expected: decisions{1: AwaitStore, AwaitStore},
		},
		"deleted records": {listing: &Listing{}, isOverridden: true, expected: decisions{2: AwaitHistory}},
	} {
		detector := Detector{NodeName: "log1", ExpectsOwnRecord: true, NeedsEveryVoter: test.isSyncMode}
		if test.listing != nil {
			detector.ObserveListing(test.listing)
		}
		if test.hasFailed {
			detector.ObserveReadFailure()
		}
		if test.isOverridden {
			detector.ObserveOverride()
		}
		var actual decisions
		for index := range actual {
			restart := Restart{Config: makeConfig(), HasEmptyVoter: index == 1, IsMajority: index == 2}
			actual[index] = detector.CheckRestart(restart)
		}
		if actual != test.expected {
			t.Errorf("%s: decisions=%v, expected %v", name, actual, test.expected)
		}
	}
}

func TestNoticeSuspendsDeletionsUntilItExpires(t *testing.T) {
	detector, now := Detector{}, time.Unix(1, 0)
	detector.ObserveListing(makeListing())
	if !detector.ObserveNotice(now) || detector.ObserveNotice(now) {
		t.Error("ObserveNotice must return true only for the first notice")
	}
	for age, expected := range map[time.Duration]bool{noticeDuration - 1: true, noticeDuration: false} {
		if actual := detector.MayHaveRollback(makeConfig(), now.Add(age)); actual != expected {
			t.Errorf("age=%v: MayHaveRollback=%t, expected %t", age, actual, expected)
		}
	}
}

func TestRecordKeyNamesItsNodeAndHistory(t *testing.T) {
	for _, expected := range []Record{{NodeName: "log-0"}, {NodeName: "10.0.0.7"}, {NodeName: "log.3", history: 12}} {
		actual := parseRecordKey(generateRecordKey(expected.NodeName, expected.history))
		if actual.NodeName != expected.NodeName || actual.history != expected.history {
			t.Errorf("record=%+v, expected %+v", actual, expected)
		}
	}
}

func TestEntryOfAReceiptIsNoEvidenceAgainstItsRecorder(t *testing.T) {
	earlier, latest := makePosition(2, 10), makePosition(3, 12)
	for syncedEntry, expected := range map[raftgroup.Position]bool{{}: false, earlier: false, latest: true} {
		detector := Detector{NodeName: "log1"}
		detector.ObserveListing(&Listing{Records: []Record{
			{NodeName: "log1", Points: Points{1: {Entry: latest, SyncedEntry: syncedEntry}}},
			{NodeName: "log2", Points: Points{1: {Entry: latest, SyncedEntry: latest}}},
		}})
		round := Round{NodeName: "log1", Own: Answer{ReplicaID: 1, LastEntry: earlier}, Answers: map[string]Answer{
			"log2": {ReplicaID: 2, LastEntry: earlier}, "log3": {ReplicaID: 3, LastEntry: latest},
		}}
		if actual := detector.IsMajorityRolledBack(1, makeConfig(), round); actual != expected {
			t.Errorf("synced_entry=%v: is_rolled_back=%t, expected %t", syncedEntry, actual, expected)
		}
	}
}

// The last of 16 restarts has been described by all members, each of which has done the same for the earlier ones.
func TestStartGateAllowsOneUncheckedRestartPerMemberAndRestart(t *testing.T) {
	detector := Detector{NodeName: "log1"}
	detector.ObserveListing(makeListing("log2"))
	detector.ObserveReadFailure()
	for count, expected := range map[int]GateDecision{16 * 3: GateOpen, 16*3 + 1: AwaitStore} {
		if decision := detector.CheckRestart(Restart{Config: makeConfig(), IsMajority: true, UncheckedRestartCount: count}); decision != expected {
			t.Errorf("unchecked_restart_count=%d: decision=%d, expected %d", count, decision, expected)
		}
	}
}

// Two rolled-back nodes have replaced their records after the restart, so their SyncedEntry exceeds the RecordLimit.
func TestPreviousSyncedEntryShowsARolledBackMajority(t *testing.T) {
	polledEntry, laterEntry := makePosition(5, 10), makePosition(5+2*MinRestartTermIncrease, 30)
	for previousEntry, isLossExpected := range map[raftgroup.Position]bool{makePosition(5, 20): true, polledEntry: false} {
		restart, listing := UncheckedRestart{Config: makeConfig(), Logs: map[string]PolledLog{}}, &Listing{}
		for index, m := range restart.Config.Members {
			log := PolledLog{ReplicaID: m.ReplicaID, LastEntry: polledEntry, RecordLimit: makePosition(5, 20)}
			if index == 2 {
				log.LastEntry = log.RecordLimit
			}
			restart.Logs[m.Name] = log
			point := Point{Entry: laterEntry, SyncedEntry: laterEntry, PreviousSyncedEntry: previousEntry}
			listing.Records = append(listing.Records, Record{NodeName: m.Name, Points: Points{0: point}})
		}
		var detector Detector
		detector.ObserveListing(listing)
		if entry, isLost := detector.FindLostEntry(0, restart); isLost != isLossExpected || isLost && entry != makePosition(5, EndOfTermIndex) {
			t.Errorf("previous_synced_entry=%+v: lost_entry=%+v is_lost=%t, expected is_lost=%t in term 5", previousEntry, entry, isLost, isLossExpected)
		}
	}
}
