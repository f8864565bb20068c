package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
)

// The capacity search multiplies the load by capacityLoadFactor every capacityPhaseSeconds, until
// capacityMissCount consecutive phases have missed latencyTarget.
const (
	capacityLoadFactor   = 1.15
	capacityPhaseSeconds = 10
	capacityMissCount    = 2
)

// hotTenant owns the most popular collection.
const hotTenant = 0

// loadFactor is a multiple of Options.Rate that a scenario changes while the generators run.
type loadFactor struct{ bits atomic.Uint64 }

func (f *loadFactor) setValue(value float64) { f.bits.Store(math.Float64bits(value)) }
func (f *loadFactor) getValue() float64      { return math.Float64frombits(f.bits.Load()) }

// loadFactors has one factor per stream of arrivals.
type loadFactors struct{ agents, hotTenant, hotCollection loadFactor }

// applyEvent ignores an event that changes no load.
func (f *loadFactors) applyEvent(change event) {
	switch change.action {
	case actionLoad:
		f.agents.setValue(change.load)
	case actionHotTenant:
		f.hotTenant.setValue(change.load)
	case actionHotCollection:
		f.hotCollection.setValue(change.load)
	}
}

// setInitialValues gives the warm-up the load of second 0. scenario may be nil.
func (f *loadFactors) setInitialValues(scenario *Scenario) {
	f.agents.setValue(1)
	if scenario == nil {
		return
	}
	for _, event := range scenario.events {
		if event.second == 0 {
			f.applyEvent(event)
		}
	}
}

// Completion is the end of a fault's action. That of start is the time at which the server was ready.
type Completion struct {
	Action  string  `json:"action"`
	Seconds float64 `json:"seconds"`
}

type phaseStart struct {
	name   string
	second int
	// load is set by the capacity search.
	load float64
}

// scenarioRun executes Options.Scenario beside the traffic.
type scenarioRun struct {
	*runner
	targets map[int]*faultTarget
	// phaseStarts ends with the end of the run.
	phaseStarts []phaseStart
}

// runUntilEnd returns the length of the measurement. Without a scenario it only waits.
func (s *scenarioRun) runUntilEnd(ctx context.Context) (time.Duration, error) {
	if s.options.Scenario == nil {
		clock.SleepUntil(ctx, s.recorder.startTime.Add(s.options.Duration))
		return s.options.Duration, nil
	}
	err := s.runScenario(ctx)
	return time.Duration(s.phaseStarts[len(s.phaseStarts)-1].second) * time.Second, err
}

// runScenario returns at the scenario's end, with no server paused.
func (s *scenarioRun) runScenario(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var samplers sync.WaitGroup
	defer samplers.Wait()
	defer cancel()
	s.targets = map[int]*faultTarget{}
	metrics := slices.Compact(slices.Sorted(slices.Values(slices.Concat(defaultSampledMetrics, s.options.SampledMetrics))))
	for index, server := range s.options.Servers {
		s.targets[index] = &faultTarget{Server: server, options: s.options}
		samplers.Go(func() { s.sampleNode(ctx, server.GetNode(), metrics) })
		defer func() { _ = server.SendSignal(syscall.SIGCONT) }() // It fails if the server is stopped.
	}
	if len(s.options.Scenario.events) == 0 {
		s.searchCapacity(ctx)
		return nil
	}
	return s.runEvents(ctx)
}

func (s *scenarioRun) searchCapacity(ctx context.Context) {
	second := 0
	for load, missCount := 1.0, 0; missCount < capacityMissCount && ctx.Err() == nil; load *= capacityLoadFactor {
		s.loads.agents.setValue(load)
		s.phaseStarts = append(s.phaseStarts, phaseStart{fmt.Sprintf("rate=%.4f", load*s.options.Rate), second, load})
		second += capacityPhaseSeconds
		s.recorder.sleepUntilSecond(ctx, second)
		missCount++
		if s.recorder.summarizePeriod(second-capacityPhaseSeconds, second).meetsLatencyTarget() {
			missCount = 0
		}
	}
	s.phaseStarts = append(s.phaseStarts, phaseStart{second: second})
}

// runEvents cancels the actions that are incomplete at the end.
func (s *scenarioRun) runEvents(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	actions, ctx := errgroup.WithContext(ctx)
	s.phaseStarts = []phaseStart{{name: "initial"}}
	for _, event := range s.options.Scenario.events {
		if !s.recorder.sleepUntilSecond(ctx, event.second) {
			break
		}
		if last := &s.phaseStarts[len(s.phaseStarts)-1]; last.second == event.second {
			last.name += "," + event.description
		} else {
			s.phaseStarts = append(s.phaseStarts, phaseStart{name: event.description, second: event.second})
		}
		s.loads.applyEvent(event)
		if event.isFault() {
			actions.Go(func() error { return s.injectFault(ctx, event) })
		}
	}
	cancel()
	return actions.Wait()
}

func (s *scenarioRun) injectFault(ctx context.Context, fault event) (err error) {
	if fault.action == actionRolling {
		err = s.restartServers(ctx)
	} else {
		err = serverActions[fault.action](s.targets[fault.serverIndex], ctx, fault)
	}
	switch {
	case err == nil:
		s.recordCompletion(fault.description)
	case errors.Is(err, context.Canceled):
		s.printProgress("%s is incomplete at the end of the scenario", fault.description)
	default:
		return fmt.Errorf("event %d:%s: %w", fault.second, fault.description, err)
	}
	return nil
}

func (s *scenarioRun) recordCompletion(action string) {
	completion := Completion{action, time.Since(s.recorder.startTime).Seconds()}
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	s.report.Completions = append(s.report.Completions, completion)
	s.printProgress("%4.1f s: %s is complete", completion.Seconds, action)
}

// reportPhases needs every request to have ended.
func (s *scenarioRun) reportPhases() {
	for index := 1; index < len(s.phaseStarts); index++ {
		start := s.phaseStarts[index-1]
		phase := s.recorder.summarizePeriod(start.second, s.phaseStarts[index].second)
		phase.Name = start.name
		s.report.Phases = append(s.report.Phases, phase)
		if phase.meetsLatencyTarget() {
			s.report.CapacityRate = start.load * s.options.Rate
		}
	}
}

// runHotTraffic adds load on collections, which the periods count apart from the agents traffic.
func (r *runner) runHotTraffic(ctx context.Context, stream uint64, load *loadFactor, collections []*collectionModel) {
	random := r.createRandom(stream)
	getRate := func() float64 { return arrivalsPerSecond * r.options.Rate * load.getValue() }
	generateVariableArrivals(ctx, random, getRate, func(scheduledTime time.Time) {
		r.startAgentRequest(random, collections[random.IntN(len(collections))], scheduledTime, seriesHotWrite)
	})
}

// startHotTraffic uses the most popular collection, and its tenant.
func (r *runner) startHotTraffic(ctx context.Context, generators *sync.WaitGroup) {
	if r.options.Scenario == nil || r.options.CopyIndex > 0 || len(r.data.Ranked) == 0 {
		return
	}
	collections := slices.DeleteFunc(slices.Clone(r.data.Ranked), func(model *collectionModel) bool {
		return model.Tenant != hotTenant
	})
	generators.Go(func() { r.runHotTraffic(ctx, 6, &r.loads.hotTenant, collections) })
	generators.Go(func() { r.runHotTraffic(ctx, 7, &r.loads.hotCollection, collections[:1]) })
}

// selectWriteSeries also counts the hot tenant's part of the agents traffic as hot, because a server cannot tell the
// two apart.
func (r *runner) selectWriteSeries(model *collectionModel) string {
	if model.Tenant == hotTenant && r.loads.hotTenant.getValue() > 0 {
		return seriesHotWrite
	}
	return seriesWrite
}
