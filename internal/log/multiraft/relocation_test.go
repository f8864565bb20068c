package multiraft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/statemachine"
)

// Group 1 releases its entries only when LogStatus.ReclaimIndex asks for that.
func TestLargeBacklogWithoutALeaderStopsNoOtherGroup(t *testing.T) {
	for _, walPercent := range []int{26, 40} {
		t.Run(fmt.Sprint(walPercent), func(t *testing.T) {
			runCluster(t, 5, 3, 2, func(t *testing.T, c *testCluster) {
				const entryBytes, budgetBytes = 7 << 10, 2 << 20
				n := c.nodes[0]
				c.setPlacement(1, n, c.nodes[3], c.nodes[4])
				c.checkConvergence()
				c.stopNode(c.nodes[2])
				c.writeToGroup(0, walPercent*budgetBytes/100/entryBytes, entryBytes-512)
				c.stopNode(c.nodes[1])
				for writeCount, chunkCount := 0, 0; writeCount < budgetBytes/entryBytes; writeCount++ {
					c.writeToGroup(1, 1, entryBytes)
					time.Sleep(retentionInterval)
					_, leader := c.waitForLeader(1)
					if _, retained := leader.getCommands(); len(retained) > 0 && retained[0].Location.Index < leader.replica.GetLogStatus().ReclaimIndex {
						_ = c.tryCommand(leader, 0, 16) // The next iteration repeats a failed release.
					}
					if usage, size := n.getDiskUsage(), n.measureWALBytes(); usage >= statemachine.ReservedDiskUsage || size > budgetBytes {
						t.Fatalf("disk_usage=%.2f wal_bytes=%d, expected less than %.2f and the budget", usage, size, statemachine.ReservedDiskUsage)
					}
					s, isRelocating := n.host.session.Load(), false
					if s.runLocked(func() { isRelocating = s.retention.relocation != nil }); isRelocating {
						if chunkCount++; chunkCount%7 == 0 {
							c.cutPowerOfNodes(n)
							c.restartNode(n)
							c.checkDiscardCount(n, 0)
						}
					}
				}
				c.nodes[1].disk = waltest.NewDisk() // Only the relocated entries remain.
				c.endFaults()
				c.obeysReclaimIndex = true
			})
		})
	}
}

type locatedRecord struct {
	walRecord
	location wal.Location
}

func replayRecords(t *testing.T, records []locatedRecord, state replicaState) *entryLog {
	t.Helper()
	r := &Replica{}
	for _, record := range records {
		if err := r.recoverRecord(&record.walRecord, record.location); err != nil {
			t.Fatal(err)
		}
	}
	r.recoveredMoves.applyToLog(&r.log, state.RetainedIndex)
	if err := r.log.finishRecovery(&state); err != nil {
		t.Fatal(err)
	}
	return &r.log
}

func TestRecoveryFindsEveryEntryAfterRandomMovesReplacementsAndDeletions(t *testing.T) {
	for seed := range uint64(100) {
		random, log := rand.New(rand.NewPCG(seed, 0)), &entryLog{firstIndex: 2, previousTerm: 1}
		state, term, file := replicaState{AppliedIndex: 1, AppliedTerm: 1, RetainedIndex: 2}, uint64(1), wal.FileNumber(1)
		var records []locatedRecord
		selectIndex := func(first, last uint64) uint64 { return first + random.Uint64N(last-first+1) }
		for step := range uint32(200) {
			file += wal.FileNumber(random.IntN(2))
			location, lastIndex := wal.Location{File: file, Offset: step}, log.getLastIndex()
			switch action := random.IntN(12); {
			case action < 4:
				index := lastIndex + 1
				if action == 0 {
					index, term = selectIndex(state.AppliedIndex+1, index), term+1
				}
				log.appendEntry(newEntry(term, index, 0, nil), location)
				records = append(records, locatedRecord{walRecord{kind: recordEntry, term: term, index: index}, location})
			case action == 4:
				state.AppliedIndex = selectIndex(state.AppliedIndex, lastIndex)
				state.AppliedTerm, state.RetainedIndex = log.getTerm(state.AppliedIndex), selectIndex(state.RetainedIndex, state.AppliedIndex+1)
			case action < 7:
				limit := log.getOldestFile(state.RetainedIndex, file)
				log.dropFilesBefore(limit)
				records = slices.DeleteFunc(records, func(record locatedRecord) bool { return record.location.File < limit })
			case state.RetainedIndex <= lastIndex:
				index := selectIndex(state.RetainedIndex, lastIndex)
				log.relocateEntry(index, location)
				records = append(records, locatedRecord{walRecord{kind: recordMove, term: log.getTerm(index), index: index}, location})
			}
			expected, oldestFile := log.slots[state.RetainedIndex-log.firstIndex:], file
			for _, retained := range expected {
				oldestFile = min(oldestFile, retained.location.File)
			}
			recovered := replayRecords(t, records, state)
			actual, actualFile := recovered.slots[state.RetainedIndex-recovered.firstIndex:], recovered.getOldestFile(state.RetainedIndex, file)
			if !slices.Equal(actual, expected) || actualFile != oldestFile {
				t.Fatalf("seed=%d step=%d: recovered slots=%v oldest_file=%d, expected %v and %d", seed, step, actual, actualFile, expected, oldestFile)
			}
		}
	}
}

func TestRecoveryReadsTheRelocationOfAnEarlierRelease(t *testing.T) {
	log := replayRecords(t, []locatedRecord{
		{walRecord{kind: recordCopy, term: 2, index: 2}, wal.Location{File: 5}},
		{walRecord{kind: recordCopy, term: 2, index: 3}, wal.Location{File: 6}},
		{walRecord{kind: recordRelocation, term: 2, index: 2}, wal.Location{File: 6}},
		{walRecord{kind: recordCopy, term: 2, index: 2}, wal.Location{File: 7}},
		{walRecord{kind: recordMove, term: 2, index: 2}, wal.Location{File: 8}},
	}, replicaState{AppliedIndex: 1, AppliedTerm: 1, RetainedIndex: 2})
	if expected := []slot{{term: 2, location: wal.Location{File: 8}}, {term: 2, location: wal.Location{File: 6}}}; !slices.Equal(log.slots, expected) {
		t.Errorf("slots=%v, expected %v", log.slots, expected)
	}
}
