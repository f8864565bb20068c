package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func listCompactionCounters() []string {
	names := []string{"split", "compared replicas", "model comparisons"}
	for class := range shardproto.ClassCount {
		names = append(names, fmt.Sprint("commit of ", class))
	}
	return names
}

// TestSimulation runs a random subset of all operations under a random subset of all faults, and then checks convergence
// and every operation's model.
func TestSimulation(t *testing.T) {
	requiredCounters := slices.Concat(listCompactionCounters(), countedMetrics, countedMessages)
	requiredCounters = append(requiredCounters, "lost store reply", "late store request", "fatal error", "crash during creation")
	for _, kind := range faultKinds {
		requiredCounters = append(requiredCounters, kind.name)
	}
	for step := range compactor.StepCommitted + 1 {
		requiredCounters = append(requiredCounters, fmt.Sprint("job paused at step ", step))
	}
	var rareCounters []string
	for _, o := range operations {
		requiredCounters, rareCounters = slices.Concat(requiredCounters, o.effects, o.counters), append(rareCounters, o.rareCounters...)
	}
	if totals := runSeeds(t, 10, requiredCounters, checkSimulation); totals != nil {
		requireCoverage(t, totals, rareCoverageSeedCount, rareCounters)
		logMeetings(t, totals)
	}
}

func checkSimulation(t *testing.T, seed uint64, totals *counters) {
	random := rand.New(rand.NewPCG(seed, 0))
	selected, err := selectOperations(deriveRandom(random))
	requireNoError(t, err)
	var run simulation
	runCluster(t, random, totals, func(c *cluster) {
		run = simulation{cluster: c, random: random}
		run.startWorkloads()
		run.runPeriods()
		run.checkFinalState()
	}, func(s *scenario) {
		s.Seed, s.Operations = seed, selected
		for _, o := range selected {
			if o.adjustScenario != nil {
				o.adjustScenario(s, deriveRandom(random))
			}
		}
	})
	for _, w := range run.workloads {
		if w.checkResult != nil {
			w.checkResult(t)
		}
	}
}

// simulation is one run of TestSimulation.
type simulation struct {
	*cluster
	random *rand.Rand
	// workloads has each model's own before those of its operations.
	workloads []workload
}

func (s *simulation) startWorkloads() {
	s.addModel(pickValue(s.random, 8, 30, 30, 120, 120), 0)
	s.waitUntil(s.models[0].runPendingSteps) // The other models create their collections during the faults.
	s.addModel(60, 0)
	if s.HasTTLModel {
		// Some records must outlast a recovery.
		s.addModel(0, (1+drawDuration(s.random, s.FaultPeriod/4))*time.Duration(1+4*len(s.Recoveries)))
	}
	for _, o := range s.Operations {
		for _, m := range s.models {
			if o.startOnModel != nil && (m.ttl == 0 || !o.writesRows) {
				s.workloads = append(s.workloads, m.addWorkload(o.startOnModel(m)))
			}
		}
		if o.start != nil {
			s.workloads = append(s.workloads, o.start(s.cluster, deriveRandom(s.random)))
		}
	}
}

func (s *simulation) addModel(idCount int, ttl time.Duration) {
	m := &modelClient{cluster: s.cluster, random: deriveRandom(s.random), index: len(s.models), idCount: idCount, documentBytes: s.DocumentBytes, ttl: ttl}
	s.models, s.workloads = append(s.models, m), append(s.workloads, m.startWorkload())
}

// runPeriods ends each period but the last with a recovery, which returns the cluster to an instant during its faults.
func (s *simulation) runPeriods() {
	for _, next := range s.Recoveries {
		saved := next.prepare(s.cluster)
		s.runPeriod(next.listFaultKinds(), saved.savePoint)
		point := saved.recoverCluster()
		s.auditOverflow = nil // Its writes may be lost.
		for _, w := range s.workloads {
			if w.returnToPoint != nil {
				s.waitUntil(func() error { return w.returnToPoint(point) })
			}
		}
		s.settleWorkloads()
		s.waitUntil(s.compareAttributes)
		s.periodIndex++
	}
	s.runPeriod(faultKinds, func() {})
}

// runPeriod calls savePoint at a random time during the faults. Afterwards no request has an unknown outcome.
func (s *simulation) runPeriod(kinds []faultKind, savePoint func()) {
	defer s.startMeetingRecorder()()
	ctx, stopClients := context.WithCancel(s.t.Context())
	var clients, faults sync.WaitGroup
	clients.Go(func() { s.monitorManifests(ctx) })
	for _, w := range s.workloads {
		if w.sendRequests != nil {
			clients.Go(func() { w.sendRequests(ctx) })
		}
	}
	if s.isLastPeriod() {
		time.Sleep(s.QuietPeriod)
	}
	faultContext, cancel := s.createFaultContext(ctx)
	defer cancel()
	for _, w := range s.workloads {
		if w.injectFaults != nil {
			clients.Go(func() { w.injectFaults(faultContext) })
		}
	}
	faultRandom := deriveRandom(s.random)
	faults.Go(func() { s.injectFaults(faultContext, faultRandom, kinds) })
	time.Sleep(time.Duration((0.2 + 0.6*s.random.Float64()) * float64(s.FaultPeriod)))
	savePoint()
	faults.Wait()
	time.Sleep(s.FaultPeriod / 7)
	stopClients()
	clients.Wait()
	s.restoreAfterDestroyedNodes()
	s.settleWorkloads()
}

func (s *simulation) settleWorkloads() {
	for _, w := range s.workloads {
		if w.settle != nil {
			s.waitUntil(w.settle)
		}
	}
}

func (s *simulation) checkFinalState() {
	for _, w := range s.workloads {
		if w.finish != nil {
			w.finish()
		}
	}
	if len(s.Recoveries) > 0 {
		s.verifyFinalBackups(s.random)
	}
	s.waitForConvergence()
	s.waitUntil(s.compareAttributes)

	// The audit reads only what has reached the object store, because the caches and the WAL are empty.
	s.recordEvent("audit")
	s.restartHosts(s.listHosts(membership.RoleQuery))
	for _, w := range s.workloads {
		if w.audit != nil {
			s.waitUntil(w.audit)
		}
	}
	if s.auditOverflow != nil {
		s.waitUntil(s.auditOverflow)
	}
	if s.random.IntN(4) == 0 {
		s.rebuildCheckpointStore(s.random)
	}
	s.compareReplicas()
}

// repeatStep calls runStep at random intervals until ctx ends. It ignores errors, because requests may fail during faults.
func repeatStep(ctx context.Context, random *rand.Rand, meanInterval time.Duration, runStep func() error) {
	for clock.SleepFor(ctx, drawDuration(random, meanInterval)) {
		_ = runStep()
	}
}
