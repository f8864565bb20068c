package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

const millisecond = time.Millisecond

// testNode feeds a StallMeter and a Health. It leads 10 groups unless it is slow.
type testNode struct {
	// The node does not run for stallDuration in each stallInterval.
	stallDuration, stallInterval    time.Duration
	linkDelay, diskDelay, peerDelay time.Duration
	cpuUsage, writeRate             float64
	// needsLoad makes linkDelay end with the load, and keepsLoad keeps the groups on a slow node.
	needsLoad, keepsLoad bool
	// pausesProposals keeps the groups on a slow node, but without their load.
	pausesProposals bool

	stalls                 StallMeter
	health                 Health
	elapsed, sampleElapsed time.Duration
	// delay is what the node reports.
	delay time.Duration
}

func (n *testNode) runTick() {
	n.elapsed = n.elapsed.Truncate(raftgroup.TickInterval) + raftgroup.TickInterval
	lateness := max(0, n.stallDuration-n.elapsed%max(1, n.stallInterval))
	n.elapsed += lateness
	now := time.Unix(1, 0).Add(n.elapsed)
	n.stalls.ObserveTick(Tick{Time: now, Lateness: lateness, CPUTime: time.Duration(n.cpuUsage * float64(n.elapsed))})
	if n.elapsed-n.sampleElapsed < SampleInterval-raftgroup.TickInterval/2 {
		return
	}
	n.sampleElapsed = n.elapsed
	sample := Sample{
		Time: now, DiskDelay: n.diskDelay, IsStarved: n.stalls.IsStarved(), CPUUsage: n.cpuUsage,
		WriteRate: n.writeRate, PeerDelays: []time.Duration{n.peerDelay, n.peerDelay},
	}
	n.delay, sample.StallDelay = n.stalls.FinishSample()
	if n.keepsLoad || n.health.GetSlowCause() == "" {
		sample.LeaderCount = 10
	}
	if sample.LeaderCount > 0 || !n.needsLoad {
		sample.LinkDelay = n.linkDelay
	}
	if n.pausesProposals && n.health.GetSlowCause() != "" {
		sample.LeaderCount, sample.PausedLeaderCount = 10, 10
	}
	n.delay += sample.LinkDelay + sample.DiskDelay
	n.health.ObserveSample(sample)
}

// runUntilChange returns the time until the verdict changes, or an hour.
func (n *testNode) runUntilChange() time.Duration {
	cause, start := n.health.GetSlowCause(), n.elapsed
	for n.health.GetSlowCause() == cause && n.elapsed-start < time.Hour {
		n.runTick()
	}
	return n.elapsed - start
}

func TestVerdict(t *testing.T) {
	const stall, delay = 40 * millisecond, 100 * millisecond
	for name, test := range map[string]struct {
		node          testNode
		expectedCause SlowCause
		timeout       time.Duration
		isSevere      bool
	}{
		"half of the time": {testNode{stallDuration: stall, stallInterval: 2 * stall}, CauseStalls, 2500 * millisecond, false},
		"rare stalls":      {testNode{stallDuration: delay, stallInterval: 830 * millisecond}, CauseStalls, 20 * time.Second, false},
		"starvation":       {testNode{stallDuration: 3 * delay, stallInterval: 315 * millisecond}, CauseStalls, time.Second, true},
		"delayed link":     {testNode{linkDelay: delay}, CauseLink, confirmationPeriod, false},
		"distant node":     {testNode{linkDelay: time.Second}, CauseLink, SampleInterval, true},
		"slow disk":        {testNode{diskDelay: delay}, CauseDisk, confirmationPeriod, false},
		"repeated pauses":  {node: testNode{stallDuration: 2 * time.Second, stallInterval: 7 * time.Second}},
		"shared stalls":    {node: testNode{stallDuration: stall, stallInterval: 2 * stall, peerDelay: stall}},
		"distant peers":    {node: testNode{linkDelay: time.Second, peerDelay: time.Second}},
		"saturated link":   {node: testNode{linkDelay: time.Second, diskDelay: delay, writeRate: saturatedWriteRate}},
		"saturated CPU": {node: testNode{
			stallDuration: 3 * delay, stallInterval: 315 * millisecond, linkDelay: time.Second, cpuUsage: 0.9,
		}},
	} {
		duration, health := test.node.runUntilChange(), &test.node.health
		cause := health.GetSlowCause()
		if cause != test.expectedCause || health.IsSeverelySlow() != test.isSevere || cause != "" && duration > test.timeout {
			t.Errorf("%s: cause=%q is_severe=%t after %s, expected %q and %t within %s",
				name, cause, health.IsSeverelySlow(), duration, test.expectedCause, test.isSevere, test.timeout)
		}
	}
}

func TestNodeThatIsSlowOnlyUnderLoadBacksOffExponentially(t *testing.T) {
	node := testNode{linkDelay: 100 * millisecond, needsLoad: true}
	var holdDowns []time.Duration
	for index := range 5 {
		if duration := node.runUntilChange(); duration > confirmationPeriod {
			t.Fatalf("the node kept its load for %s, expected at most %s", duration, confirmationPeriod)
		}
		if index == 4 {
			node.peerDelay = 2 * severeDelay
		}
		holdDowns = append(holdDowns, node.runUntilChange())
	}
	expected := []time.Duration{time.Minute, 4 * time.Minute, maxHoldDown, maxHoldDown, time.Minute}
	if !slices.Equal(holdDowns, expected) {
		t.Errorf("hold_downs=%v, expected %v", holdDowns, expected)
	}
}

func TestRecoveryDuringAProposalPauseHasAHoldDown(t *testing.T) {
	node := testNode{linkDelay: time.Second, needsLoad: true, pausesProposals: true}
	node.runUntilChange()
	if duration := node.runUntilChange(); duration != minHoldDown {
		t.Errorf("the node recovered after %s, expected %s", duration, minHoldDown)
	}
}

func TestLaterDisturbanceDoesNotWaiveTheHoldDown(t *testing.T) {
	node := testNode{linkDelay: time.Second, needsLoad: true}
	node.runUntilChange()
	for startTime := node.elapsed; node.elapsed-startTime < minHoldDown-time.Second; node.runTick() {
		if node.diskDelay = 0; node.elapsed%(5*time.Second) < time.Second {
			node.diskDelay = 2 * slowMargin
		}
		if node.health.GetSlowCause() == "" {
			t.Fatalf("the node recovered after %s, expected %s", node.elapsed-startTime, minHoldDown)
		}
	}
}

func TestRecoveryThatLoadDoesNotExplainHasNoHoldDown(t *testing.T) {
	for _, keepsLoad := range []bool{false, true} {
		node := testNode{linkDelay: 100 * millisecond, keepsLoad: keepsLoad}
		for node.elapsed < 15*time.Second {
			node.runTick()
		}
		node.linkDelay = 0
		if duration := node.runUntilChange(); duration != recoveryPeriod {
			t.Errorf("keeps_load=%t: the node recovered after %s, expected %s", keepsLoad, duration, recoveryPeriod)
		}
	}
}

func TestRecurringStallsNeedALongerTimeWithoutAny(t *testing.T) {
	node := testNode{stallInterval: 80 * millisecond}
	for _, expected := range []time.Duration{recoveryPeriod, 16 * time.Second, 64 * time.Second, maxStallHoldDown, maxStallHoldDown} {
		node.stallDuration = 40 * millisecond
		for endTime := node.elapsed + 15*time.Second; node.elapsed < endTime; {
			node.runTick()
		}
		node.stallDuration = 0
		const windowDuration = recentSampleCount * SampleInterval
		if duration := node.runUntilChange(); duration < expected || duration > expected+windowDuration+SampleInterval {
			t.Errorf("the node recovered after %s, expected %s after its last slow sample", duration, expected)
		}
	}
}
