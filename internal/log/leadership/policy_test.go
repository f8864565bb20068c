package leadership

import (
	"math/rand/v2"
	"testing"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

const firstTick, lastIndex = 1000, 100

// testGroup is a healthy group that its preferred node leads. Replica 2 has rank 2, and replica 3 is the standby.
type testGroup struct {
	Observation
	policy Policy
}

func newTestGroup() *testGroup {
	g := &testGroup{Observation: Observation{Tick: firstTick, HasPlacement: true}}
	g.Leader = Leader{Voter: Voter{MatchIndex: lastIndex}, LastIndex: lastIndex}
	for index, rank := range []int{2, standbyRank} {
		g.Followers = append(g.Followers, Follower{
			Voter: Voter{Rank: rank, MatchIndex: lastIndex}, ReplicaID: uint64(index + 2),
			IsLive: true, IsNearCommitIndex: true, AcceptsAppends: true,
		})
	}
	for tick := range int64(MaxSuccessorLagTicks) {
		g.policy.ObserveLog(tick, lastIndex, false)
	}
	return g
}

func (g *testGroup) getFollower(replicaID uint64) *Follower { return &g.Followers[replicaID-2] }

func (g *testGroup) preferFollower(replicaID uint64) *Follower {
	f := g.getFollower(replicaID)
	g.Leader.Rank, f.Rank = f.Rank, PreferredRank
	return f
}

func (g *testGroup) runTick() Decision {
	g.Tick++
	g.policy.ObserveLog(g.Tick, g.Leader.LastIndex, g.Leader.Faults.IsWALStalled)
	return g.policy.SelectAction(&g.Observation)
}

func TestSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		faults     Faults
		edit       func(g *testGroup)
		expectedID uint64
	}{
		"healthy":                {},
		"slow preferred leader":  {faults: Faults{IsSlow: true}},
		"draining":               {faults: Faults{IsDraining: true}, expectedID: 3},
		"damaged checkpoint":     {faults: Faults{IsCheckpointDamaged: true}, expectedID: 3},
		"full disk":              {faults: Faults{IsDiskFull: true}, expectedID: 3},
		"starved":                {faults: Faults{IsSlow: true, IsSeverelySlow: true}, expectedID: 3},
		"stalled and blocked":    {faults: Faults{IsWALStalled: true, IsWALBlocked: true}, expectedID: 3},
		"stalled with all disks": {faults: Faults{IsWALStalled: true}},
		"replaced":               {Faults{}, func(g *testGroup) { g.Leader.IsReplaced = true }, 3},
		"lagging standby":        {Faults{IsDraining: true}, func(g *testGroup) { g.getFollower(3).MatchIndex-- }, 2},
		"lost standby": {Faults{IsDraining: true}, func(g *testGroup) {
			g.getFollower(3).IsLost = true
		}, 2},
		"disk that is just full": {Faults{IsDiskFull: true}, func(g *testGroup) {
			g.Leader.LastFreeSpaceTick = g.Tick
		}, 0},
		"starved in every quorum": {Faults{IsSlow: true, IsSeverelySlow: true}, func(g *testGroup) {
			g.getFollower(2).IsLive = false
		}, 0},
		"starved beside a slow follower": {Faults{IsSlow: true, IsSeverelySlow: true}, func(g *testGroup) {
			g.getFollower(2).IsSlow = true
		}, 0},
		"starved beside a moderately slow follower": {Faults{IsSlow: true, IsSeverelySlow: true}, func(g *testGroup) {
			g.getFollower(2).IsSlow, g.getFollower(2).IsResponsive, g.getFollower(3).IsResponsive = true, true, true
		}, 3},
		"starved beside a moderately slow follower and an earlier release": {Faults{IsSlow: true, IsSeverelySlow: true}, func(g *testGroup) {
			g.getFollower(2).IsSlow, g.getFollower(2).IsResponsive = true, true
		}, 0},
		"preferred and severely slow, beside a moderately slow follower": {Faults{}, func(g *testGroup) {
			g.preferFollower(2).IsSlow, g.getFollower(3).IsSlow, g.getFollower(3).IsResponsive = true, true, true
		}, 0},
		"preferred and severely slow, beside a moderately slow leader": {Faults{IsSlow: true}, func(g *testGroup) {
			g.preferFollower(2).IsSlow, g.getFollower(3).IsResponsive = true, true
		}, 0},
		"preferred and moderately slow, beside a severely slow follower": {Faults{}, func(g *testGroup) {
			g.preferFollower(2).IsSlow, g.getFollower(2).IsResponsive, g.getFollower(3).IsSlow = true, true, true
		}, 2},
		"draining beside slow followers": {Faults{IsDraining: true}, func(g *testGroup) {
			g.getFollower(2).IsSlow, g.getFollower(3).IsSlow = true, true
		}, 3},
		"preferred, slow and in every quorum": {Faults{}, func(g *testGroup) {
			g.preferFollower(2).IsSlow, g.getFollower(3).IsLive = true, false
		}, 2},
		"preferred follower":     {Faults{}, func(g *testGroup) { g.preferFollower(2) }, 2},
		"preferred but lagging":  {Faults{}, func(g *testGroup) { g.preferFollower(2).MatchIndex-- }, 0},
		"preferred but slow":     {Faults{}, func(g *testGroup) { g.preferFollower(2).IsSlow = true }, 0},
		"preferred but full WAL": {Faults{}, func(g *testGroup) { g.preferFollower(2).DiskUsage = 0.75 }, 0},
		"preferred but just ready": {Faults{}, func(g *testGroup) {
			g.preferFollower(2).LastRefusalTick = g.Tick - 20
		}, 0},
		"preferred during a snapshot": {Faults{}, func(g *testGroup) {
			g.preferFollower(2)
			g.Leader.IsSendingSnapshot = true
		}, 0},
		"full WAL": {Faults{}, func(g *testGroup) { g.Leader.DiskUsage, g.getFollower(3).DiskUsage = 0.8, 0.65 }, 2},
		"no majority for a vote": {Faults{IsDiskFull: true}, func(g *testGroup) {
			g.Leader.LastVoteRefusalTick, g.getFollower(2).LastVoteRefusalTick = g.Tick, g.Tick
		}, 0},
	} {
		g := newTestGroup()
		g.Leader.Faults = test.faults
		if test.edit != nil {
			test.edit(g)
		}
		if actual := g.runTick(); actual != (Decision{SuccessorID: test.expectedID}) {
			t.Errorf("%s: decision=%+v, expected successor_id=%d", name, actual, test.expectedID)
		}
	}
}

func TestIdleStalledLeaderYieldsToTheFollowerThatSyncsAnEmptyEntry(t *testing.T) {
	g := newTestGroup()
	g.Leader.Faults.IsWALStalled, g.Leader.MatchIndex = true, lastIndex-1
	if actual := g.runTick(); actual != (Decision{ProposesEmptyEntry: true}) {
		t.Fatalf("decision=%+v, expected only an empty entry", actual)
	}
	g.Leader.LastIndex++
	if actual := g.runTick(); actual != (Decision{}) {
		t.Fatalf("decision=%+v before any sync, expected none", actual)
	}
	g.getFollower(2).MatchIndex++
	if actual := g.runTick(); actual != (Decision{SuccessorID: 2}) {
		t.Fatalf("decision=%+v, expected successor_id=2", actual)
	}
}

func TestSlowLeaderPausesProposalsAndThenStepsDown(t *testing.T) {
	g := newTestGroup()
	g.Leader.Faults.IsSlow = true
	g.preferFollower(2).MatchIndex--
	for range maxHandoverPauseTicks {
		if actual := g.runTick(); actual != (Decision{}) || g.policy.GetAwaitedSuccessor(g.Tick) != 2 {
			t.Fatalf("tick=%d decision=%+v, expected only a pause for replica 2", g.Tick, actual)
		}
	}
	actual := g.runTick()
	if actual != (Decision{SuccessorID: 2, IsForced: true}) || !g.policy.IsCampaignPaused(g.Tick) {
		t.Fatalf("decision=%+v, expected a forced handover and no campaign", actual)
	}
	g.policy.ObserveLeaderChange()
	for range handoverRetryTicks {
		if g.runTick().IsForced {
			t.Fatalf("the reelected leader stepped down again at tick=%d", g.Tick)
		}
	}
}

func (g *testGroup) changeRandomly(random *rand.Rand) {
	f, faults := &g.Followers[random.IntN(len(g.Followers))], &g.Leader.Faults
	flags := []*bool{
		&faults.IsDraining, &faults.IsDiskFull, &faults.IsWALStalled, &faults.IsSeverelySlow, &faults.IsSlow,
		&f.IsSlow, &f.IsLive, &f.IsLost, &f.IsNearCommitIndex, &f.AcceptsAppends,
	}
	switch index := random.IntN(len(flags) + 4); index - len(flags) {
	case 0:
		f.LastRefusalTick = g.Tick
	case 1:
		f.Rank, g.Leader.Rank = g.Leader.Rank, f.Rank
	case 2:
		g.Leader.LastIndex++
	case 3:
		f.MatchIndex = g.Leader.LastIndex
	default:
		*flags[index] = !*flags[index]
	}
}

func TestTransfersAndPausesAreBoundedUnderRandomFaults(t *testing.T) {
	transferCount, pauseCount := 0, 0
	for seed := range uint64(200) {
		g, random := newTestGroup(), rand.New(rand.NewPCG(seed, 0))
		var lastTransferTick, pausedTicks int64
		for range 2000 {
			if random.IntN(10) == 0 {
				g.changeRandomly(random)
			}
			if decision := g.runTick(); decision.SuccessorID != 0 && !decision.IsForced {
				f := g.getFollower(decision.SuccessorID)
				if !f.IsLive || f.IsLost || !f.isCaughtUp() || g.Tick-lastTransferTick < raftgroup.ElectionTicks {
					t.Fatalf("seed=%d tick=%d last_transfer_tick=%d: transfer to %+v",
						seed, g.Tick, lastTransferTick, *f)
				}
				lastTransferTick = g.Tick
				transferCount++
			}
			pausedTicks++
			if g.policy.GetAwaitedSuccessor(g.Tick) == 0 {
				pausedTicks = 0
			}
			if pausedTicks == 1 {
				pauseCount++
			}
			if pausedTicks > maxHandoverPauseTicks {
				t.Fatalf("seed=%d: paused_ticks=%d, expected at most %d", seed, pausedTicks, maxHandoverPauseTicks)
			}
		}
	}
	if transferCount == 0 || pauseCount == 0 {
		t.Errorf("transfer_count=%d and pause_count=%d, expected some of both", transferCount, pauseCount)
	}
}

func TestNewLeaderWaitsBeforeItReturnsTheGroup(t *testing.T) {
	g := newTestGroup()
	g.runTick()
	g.policy.ObserveLeaderChange()
	g.preferFollower(3)
	for tickCount := 1; tickCount <= preferenceDelayTicks; tickCount++ {
		if isTransferred := g.runTick().SuccessorID != 0; isTransferred != (tickCount == preferenceDelayTicks) {
			t.Fatalf("is_transferred=%t after tick_count=%d, expected a transfer after %d", isTransferred, tickCount, preferenceDelayTicks)
		}
	}
}

func TestFollowerLagsOnceItLacksAnOldCommittedEntry(t *testing.T) {
	for lagTicks, expectsLag := range map[uint64]bool{lagPeriodTicks: false, 2 * lagPeriodTicks: true} {
		g := newTestGroup()
		follower := g.Followers[0]
		for tick := int64(firstTick); tick < firstTick+5*lagPeriodTicks; tick++ { // One entry commits at each tick.
			g.policy.ObserveCommitIndex(tick, uint64(tick))
			follower.MatchIndex = uint64(tick) - lagTicks
			if isLagging := g.policy.IsLagging(tick, follower); tick >= firstTick+2*lagPeriodTicks && isLagging != expectsLag {
				t.Fatalf("lag_ticks=%d: is_lagging=%t at tick=%d", lagTicks, isLagging, tick)
			}
		}
	}
}

func TestStoppingLeaderTransfersToAPreferredFollowerThatIsSlow(t *testing.T) {
	for _, isResponsive := range []bool{false, true} {
		g := newTestGroup()
		g.preferFollower(2).IsSlow, g.getFollower(2).IsResponsive, g.getFollower(3).IsResponsive = true, isResponsive, true
		if actual := g.runTick(); actual != (Decision{}) {
			t.Fatalf("is_responsive=%t: decision=%+v before the shutdown, expected none", isResponsive, actual)
		}
		g.Leader.Faults.IsStopping = true
		if actual := g.runTick(); actual != (Decision{SuccessorID: 2}) {
			t.Errorf("is_responsive=%t: decision=%+v, expected successor_id=2", isResponsive, actual)
		}
	}
}

func TestLeaderTransfersToAPreferredFollowerThatIsSlowWhileTheOtherLags(t *testing.T) {
	g := newTestGroup()
	g.preferFollower(2).IsSlow, g.getFollower(3).IsNearCommitIndex = true, false
	if actual := g.runTick(); actual != (Decision{SuccessorID: 2}) {
		t.Errorf("decision=%+v, expected successor_id=2", actual)
	}
}

func TestSeverelySlowLeaderWaitsOnlyForTheCatchUpOfARestartedFollower(t *testing.T) {
	for seed := range uint64(50) {
		g, catchUpTicks := newTestGroup(), 10+rand.New(rand.NewPCG(seed, 0)).Int64N(2*maxCatchUpTicks)
		g.runTick()
		restartTick, restarted := g.Tick, g.getFollower(3)
		g.Leader.Faults, restarted.LastRefusalTick = Faults{IsSlow: true, IsSeverelySlow: true}, restartTick
		for restarted.AcceptsAppends = false; g.runTick().SuccessorID == 0 && g.Tick < restartTick+2*maxCatchUpTicks; {
			restarted.AcceptsAppends = g.Tick+1 >= restartTick+catchUpTicks
		}
		if actual, expected := g.Tick-restartTick, min(catchUpTicks, maxCatchUpTicks); actual != expected {
			t.Fatalf("seed=%d: the transfer began after tick_count=%d, expected %d", seed, actual, expected)
		}
	}
}

func TestSeverelySlowLeaderYieldsIfAFollowerLagsAfterItsCatchUp(t *testing.T) {
	g := newTestGroup()
	g.getFollower(3).LastRefusalTick = g.Tick
	for range lagPeriodTicks {
		g.runTick()
	}
	g.Leader.Faults, g.getFollower(3).AcceptsAppends = Faults{IsSlow: true, IsSeverelySlow: true}, false
	if actual := g.runTick(); actual != (Decision{SuccessorID: 2}) {
		t.Errorf("decision=%+v, expected successor_id=2", actual)
	}
}
