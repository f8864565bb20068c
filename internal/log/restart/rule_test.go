package restart

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
)

const ownTerm, clockTerm = 3, 1_000_000

type position = raftgroup.Position

// testReplica is replica 1, on node "1". It is its own Gate.
type testReplica struct {
	Rule
	observation                          Observation
	refusesRounds, isBlocked, retainsLog bool
}

func (r *testReplica) CheckRound(raftgroup.Config, map[string]Answer) bool { return !r.refusesRounds }
func (r *testReplica) BlocksConfirmation(bool) bool                        { return r.isBlocked }
func (r *testReplica) RetainsRemovedLog(map[string]Answer) bool            { return r.retainsLog }

func addMember(config raftgroup.Config, isLearner bool) raftgroup.Config {
	node := raftgroup.Node{Name: fmt.Sprint(config.NextReplicaID)}
	return config.AddMember(raftgroup.Member{Node: node, IsLearner: isLearner})
}

func newTestReplica(voterCount, learnerCount int) *testReplica {
	config := raftgroup.Config{NextReplicaID: 1}
	for index := range voterCount + learnerCount {
		config = addMember(config, index >= voterCount)
	}
	return &testReplica{Rule: NewUnconfirmedRule(), observation: Observation{
		Time: time.UnixMilli(clockTerm), NodeName: "1", ReplicaID: 1, Term: ownTerm, Config: config,
	}}
}

func (r *testReplica) runTick() Actions {
	r.observation.Tick++
	return r.ObserveTick(r.observation, false, r)
}

// receiveAnswers delivers one answer of each replica in ids, as changed by edit, and returns the last actions.
func (r *testReplica) receiveAnswers(edit func(*Answer), ids ...uint64) (actions Actions) {
	for _, id := range ids {
		answer := Answer{ReplicaID: id, Term: ownTerm, LastEntry: position{Term: 1, Index: 1}}
		answer.Config = r.observation.Config
		if edit != nil {
			edit(&answer)
		}
		actions = r.ObserveAnswer(r.observation, fmt.Sprint(id), answer, r)
	}
	return actions
}

func TestRoundsThatDoNotConfirm(t *testing.T) {
	for name, receiveRound := range map[string]func(r *testReplica){
		"silent voter":   func(r *testReplica) { r.receiveAnswers(nil, 2, 4) },
		"silent learner": func(r *testReplica) { r.receiveAnswers(nil, 2, 3) },
		"empty disks":    func(r *testReplica) { r.receiveAnswers(func(a *Answer) { *a = Answer{} }, 2, 3, 4) },
		"refused round":  func(r *testReplica) { r.refusesRounds = true; r.receiveAnswers(nil, 2, 3, 4) },
		"blocked node":   func(r *testReplica) { r.isBlocked = true; r.receiveAnswers(nil, 2, 3, 4) },
		"canceled round": func(r *testReplica) { r.CancelRound(); r.runTick(); r.receiveAnswers(nil, 2, 3, 4) },
		"newer configuration": func(r *testReplica) {
			config := r.observation.Config
			r.observation.Config = addMember(config, true).RemoveMember(config.NextReplicaID)
			r.receiveAnswers(nil, 2, 2, 3, 4)
		},
	} {
		r := newTestReplica(3, 1)
		r.runTick()
		for range 3 {
			receiveRound(r)
		}
		if !r.IsUnconfirmed() || r.CanVoteFor(position{Term: clockTerm}) {
			t.Errorf("%s: the replica is confirmed, or can vote", name)
		}
		r.refusesRounds, r.isBlocked = false, false
		r.receiveAnswers(nil, 2, 3, 4, 2, 3, 4)
		if r.IsUnconfirmed() {
			t.Errorf("%s: two complete rounds have not confirmed the replica", name)
		}
	}
}

func TestConfirmationCoversAllAnswersOfTwoRounds(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawPosition := func() position { return position{Term: random.Uint64N(9), Index: random.Uint64N(9)} }
		r := newTestReplica(2+random.IntN(4), random.IntN(2))
		r.observation.RecordedEntry = drawPosition()
		config, expectedFloor := r.observation.Config, r.observation.RecordedEntry
		highestTerm, actions := max(ownTerm, expectedFloor.Term), r.runTick()
		drawAnswer := func(a *Answer) {
			a.Term, a.LastEntry = random.Uint64N(20), drawPosition()
			highestTerm = max(highestTerm, a.Term)
			if config.IsVoter(a.ReplicaID) {
				expectedFloor = raftgroup.SelectLaterPosition(expectedFloor, a.LastEntry)
			}
		}
		for range 2 {
			if actions != (Actions{SendsPolls: true}) {
				t.Fatalf("seed=%d: actions=%+v before a round, expected only polls", seed, actions)
			}
			for _, index := range random.Perm(len(config.Members) - 1) {
				actions = r.receiveAnswers(drawAnswer, uint64(index+2))
			}
		}
		if actions.ConfirmationTerm != highestTerm+1 || r.GetVoteFloor() != expectedFloor {
			t.Fatalf("seed=%d: term=%d vote_floor=%v, expected %d and %v",
				seed, actions.ConfirmationTerm, r.GetVoteFloor(), highestTerm+1, expectedFloor)
		}
	}
}

func TestVoteFloorFallsAfterTwoRoundsAndNeverRises(t *testing.T) {
	r := newTestReplica(3, 0)
	r.runTick()
	for number, round := range []struct{ lastIndex, expectedIndex uint64 }{{9, 0}, {9, 9}, {5, 9}, {4, 5}, {20, 5}} {
		r.receiveAnswers(func(a *Answer) { a.LastEntry.Index = round.lastIndex }, 2, 3)
		if floor := r.GetVoteFloor(); floor.Index != round.expectedIndex {
			t.Fatalf("round=%d: vote_floor=%v, expected index=%d", number, floor, round.expectedIndex)
		}
	}
	for _, lastEntry := range []position{{Term: 1, Index: 4}, {Term: 1, Index: 5}} {
		r.ObserveLastEntry(lastEntry)
		if isBelow := lastEntry.Index < 5; r.NeedsRounds() != isBelow || r.CanVoteFor(lastEntry) == isBelow {
			t.Errorf("last_entry=%v: needs_rounds=%t can_vote=%t", lastEntry, r.NeedsRounds(), r.CanVoteFor(lastEntry))
		}
	}
}

func TestRestartOfAMajorityTakesTheTermFromTheClock(t *testing.T) {
	if actions := newTestReplica(1, 0).runTick(); actions.ConfirmationTerm != clockTerm+1 {
		t.Errorf("only member: actions=%+v, expected term=%d", actions, clockTerm+1)
	}
	r := newTestReplica(3, 0)
	r.runTick()
	actions := r.receiveAnswers(func(a *Answer) { a.IsUnconfirmed = a.ReplicaID == 2 }, 2, 3, 2, 3)
	if actions.ConfirmationTerm != clockTerm+1 {
		t.Errorf("two of three: actions=%+v, expected term=%d", actions, clockTerm+1)
	}
}

func TestRemovedReplicaKeepsItsLogUntilEveryVoterHasStoredTheRemoval(t *testing.T) {
	r := newTestReplica(3, 0)
	r.observation.Config = r.observation.Config.RemoveMember(1)
	r.runTick()
	storeRemoval := func(a *Answer) { a.StoredConfigVersion = a.Config.GetVersion() }
	if r.receiveAnswers(storeRemoval, 2).DestroysReplica || r.receiveAnswers(nil, 3).DestroysReplica {
		t.Error("the replica is destroyed before replica 3 has stored the removal")
	}
	for _, retainsLog := range []bool{true, false} {
		r.retainsLog = retainsLog
		if actions := r.receiveAnswers(storeRemoval, 2, 3); actions.DestroysReplica == retainsLog {
			t.Errorf("retains_log=%t: actions=%+v", retainsLog, actions)
		}
	}
}

func TestEveryPossibleLossRaisesTheTermMoreThanAnElection(t *testing.T) {
	for name, getTerm := range map[string]func(r *testReplica) uint64{
		"restarted voter": func(r *testReplica) uint64 {
			return r.receiveAnswers(func(a *Answer) { a.IsUnconfirmed = a.ReplicaID == 2 }, 2, 3, 2, 3).ConfirmationTerm
		},
		"voter below its floor": func(r *testReplica) uint64 {
			return r.receiveAnswers(func(a *Answer) { a.IsBelowVoteFloor = a.ReplicaID == 2 }, 2, 3, 2, 3).ConfirmationTerm
		},
		"lowered floor": func(r *testReplica) uint64 {
			r.receiveAnswers(func(a *Answer) { a.LastEntry.Index = 9 }, 2, 3, 2, 3)
			return r.receiveAnswers(nil, 2, 3, 2, 3).MinTerm
		},
	} {
		r := newTestReplica(3, 0)
		r.observation.Time = time.UnixMilli(0)
		r.runTick()
		if term := getTerm(r); term < ownTerm+rollback.MinRestartTermIncrease {
			t.Errorf("%s: term=%d, expected at least %d", name, term, ownTerm+rollback.MinRestartTermIncrease)
		}
	}
}
