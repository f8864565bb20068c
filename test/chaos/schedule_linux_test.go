package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// TestFaultSchedule runs rounds of one or two overlapping faults. Every kind leads one round before any leads a second.
func TestFaultSchedule(t *testing.T) { runFaultSchedule(t, false) }

func TestFaultScheduleOnServers(t *testing.T) { runFaultSchedule(t, true) }

func runFaultSchedule(t *testing.T, hasServers bool) {
	t.Parallel()
	faults := selectFaults(t)
	c := startCluster(t, clusterOptions{
		logNodeCount: *cellsFlag**replicasFlag + 1, replicationFactor: *replicasFlag, compactorCount: 2, hasSmallDisks: canMount(), hasSmallCache: true,
		hasServers: hasServers,
		logFlags:   slices.Concat(churnFlags, []string{"--replacement-delay=6s", fmt.Sprint("--partition-rows=", *partitionRowsFlag)}),
	})
	finishBench := func() {}
	if *benchFlag {
		finishBench = c.startBench()
	}
	clients, random := c.startLoad(), rand.New(rand.NewPCG(*seedFlag, 0))
	stopCheckers := c.startCheckers()
	clients.waitForSuccesses(1000)
	c.runRounds(random, faults, cmp.Or(*roundCountFlag, len(faults)), func() { clients.waitForSuccesses(200) })
	finishBench()
	stopCheckers()
	clients.finishAndCheck()
}

// startCheckers runs clients for the promises that the history does not cover.
func (c *cluster) startCheckers() (stop func()) {
	var apis []nodetest.API
	for _, queryNode := range c.listGateways() {
		apis = append(apis, c.getAPI(queryNode))
	}
	owner, other, path := c.createIsolatedTenant("owner"), c.createIsolatedTenant("other"), apis[0].GetOrCreateCollection(c.t, "limited-deletes")
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	clients.Go(func() { c.checkTenantIsolation(ctx, apis, owner, other) })
	clients.Go(func() { c.checkLimitedDeletes(ctx, apis, path) })
	c.t.Cleanup(clients.Wait)
	return func() {
		cancel()
		clients.Wait()
	}
}

// selectFaults returns the available faults that -chaos.faults names.
func selectFaults(t *testing.T) []fault {
	faults := slices.DeleteFunc(slices.Clone(allFaults), func(candidate fault) bool {
		isSelected := *faultNamesFlag == "" || slices.Contains(strings.Split(*faultNamesFlag, ","), candidate.name)
		return !isSelected || candidate.isAvailable != nil && !candidate.isAvailable()
	})
	if len(faults) == 0 {
		t.Fatalf("-chaos.faults=%s names no available fault", *faultNamesFlag)
	}
	return faults
}

// runRounds calls waitForProgress after each round, and returns when the cluster is healthy.
func (c *cluster) runRounds(random *rand.Rand, faults []fault, roundCount int, waitForProgress func()) {
	var pending []fault
	faultCount := 0
	for roundIndex := 0; roundIndex < roundCount && !c.t.Failed(); roundIndex++ {
		if len(pending) == 0 {
			pending = shuffleCopy(random, faults)
		}
		round := append([]fault{pending[0]}, selectSecondFault(random, faults, pending[0])...)
		pending, faultCount = pending[1:], faultCount+len(round)
		c.runRound(random, round)
		waitForProgress()
	}
	c.waitUntilHealthy()
	c.logEvent("fault_count=%d", faultCount)
}

// selectSecondFault returns at most one fault that can overlap first.
func selectSecondFault(random *rand.Rand, faults []fault, first fault) []fault {
	candidates := slices.DeleteFunc(shuffleCopy(random, faults), func(second fault) bool {
		needsStore := second.name == "store-errors" && first.class == classCluster
		return needsStore || second.class > classProcess || second.class == classProcess && first.class == classCluster
	})
	return candidates[:min(len(candidates), random.IntN(3), 1)]
}

func (c *cluster) runRound(random *rand.Rand, round []fault) {
	logNodes, queryNodes, compactors := shuffleCopy(random, c.logNodes), shuffleCopy(random, c.queryNodes), shuffleCopy(random, c.compactors)
	holdFault := func(share float64) {
		time.Sleep(time.Duration(min(random.ExpFloat64(), 4) * share * float64(*holdFlag)))
	}
	if round[0].class == classState {
		c.waitUntilHealthy()
	}
	var undoFunctions []func()
	for index, selected := range round {
		c.logEvent("inject %s (targets: %s %s %s)", selected.name, logNodes[index], queryNodes[index], compactors[index])
		undoFunctions = append(undoFunctions, selected.inject(&injection{c, random, logNodes[index], queryNodes[index], compactors[index]}))
		holdFault(1 / float64(len(round)))
	}
	// The end of a membership change needs the other fault to have ended.
	if isLastInFirstOut := random.IntN(2) == 0; isLastInFirstOut || round[0].name == "drain-log" || round[0].name == "replace-log" {
		slices.Reverse(undoFunctions)
	}
	for index, undo := range undoFunctions {
		if index > 0 {
			holdFault(0.5)
		}
		undo()
	}
	c.logEvent("faults have ended")
}
