package leadership

import (
	"testing"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

func TestCampaignDelayAfterTheLastHeartbeat(t *testing.T) {
	for _, test := range []struct {
		isDisconnected      bool
		rank, expectedTicks int64
	}{{false, 0, 13}, {false, 1, 15}, {true, 0, 4}, {true, 2, 8}} {
		var election Election
		election.ObserveLeaderMessage(firstTick)
		tick := int64(firstTick)
		for hasLeader, isCampaigning := true, false; !isCampaigning && tick < 2*firstTick; {
			tick++
			election.ObserveConnection(tick, func() bool { return test.isDisconnected })
			if !election.IsLeaderLive(tick) {
				candidate := Candidate{
					Tick: tick, HasLostLeader: hasLeader, SuccessionRank: test.rank, CanCampaign: true,
				}
				hasLeader, isCampaigning = false, election.ScheduleCampaign(candidate)
			}
		}
		if tick-firstTick != test.expectedTicks {
			t.Errorf("%+v: delay_ticks=%d", test, tick-firstTick)
		}
	}
}

func TestSlowSyncOfAVoteExtendsTheElection(t *testing.T) {
	const syncTicks = 20
	var election Election
	candidate := Candidate{Tick: firstTick, VoteTick: firstTick, CanCampaign: true, IsVoteUnsynced: true}
	for !election.ScheduleCampaign(candidate) && candidate.Tick < 2*firstTick {
		candidate.Tick++
		candidate.IsVoteUnsynced = candidate.Tick <= firstTick+syncTicks
	}
	const minTicks = 3*syncTicks + raftgroup.ElectionTicks
	if ticks := candidate.Tick - firstTick; ticks < minTicks || ticks >= minTicks+raftgroup.ElectionTicks {
		t.Errorf("delay_ticks=%d, expected %d and less than one more election timeout", ticks, minTicks)
	}
}

func TestContestedPreVote(t *testing.T) {
	for _, test := range []struct {
		logOrder                                          int
		hasSent, hasLowerID, startsCampaign, dropsRequest bool
	}{
		{logOrder: 1, startsCampaign: true},
		{logOrder: 1, hasSent: true},
		{hasSent: true, hasLowerID: true, dropsRequest: true},
		{hasSent: true},
		{hasLowerID: true},
		{logOrder: -1, hasSent: true, hasLowerID: true},
	} {
		var election Election
		if test.hasSent {
			election.ObserveSentPreVote(firstTick)
		}
		startsCampaign, dropsRequest := election.ContestPreVote(firstTick+1, test.logOrder, test.hasLowerID)
		if startsCampaign != test.startsCampaign || dropsRequest != test.dropsRequest {
			t.Errorf("%+v: starts_campaign=%t drops_request=%t", test, startsCampaign, dropsRequest)
		}
	}
}
