package simulation

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// childVariable is set in the process that runs one seed.
	childVariable  = "LOGVEC_SIMULATION_CHILD"
	countersPrefix = "counters: "
	// seedTimeout is real time. It ends a seed whose virtual time has stopped.
	seedTimeout = 10 * time.Minute
	// Of coverageSeedCount seeds or more, minCoveringSeedCount must reach each required counter. That fails by chance
	// with a probability below 1e-5 if 5% of the seeds reach a counter, or 0.5% a rare one.
	coverageSeedCount, rareCoverageSeedCount, minCoveringSeedCount = 400, 4000, 3
	// coveringPrefix marks the counter of the runs that reached another counter.
	coveringPrefix = "runs with "
)

var (
	firstSeedFlag   = flag.Uint64("seed", 1, "the first seed")
	seedCountFlag   = flag.Int("seed-count", 0, "the number of consecutive seeds; 0 selects it by the core count")
	repeatCountFlag = flag.Int("repeat-count", 1, "the number of runs of each seed")
	maxFailuresFlag = flag.Int("max-failures", 3, "the number of failures after which all seeds stop")
	debugLogsFlag   = flag.Bool("debug-logs", false, "include the nodes' debug logs in a failure")
)

// counters records how often runs reached a fault or a code path.
type counters struct {
	// observer, if not nil, receives the name of each counter that increases.
	observer atomic.Pointer[func(name string)]

	mutex  sync.Mutex // guards values
	values map[string]int
}

func (c *counters) addCount(name string, count int) {
	if observe := c.observer.Load(); observe != nil && count > 0 {
		(*observe)(name)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil {
		c.values = map[string]int{}
	}
	c.values[name] += count
}

func (c *counters) getCount(name string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values[name]
}

func isRaceDetectorEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// getSeedCount returns the flag's value, or seedsPerCore scaled to the machine and the race detector.
func getSeedCount(seedsPerCore int) int {
	if *seedCountFlag > 0 {
		return *seedCountFlag
	}
	seedCount := seedsPerCore * min(runtime.GOMAXPROCS(0), 16)
	if isRaceDetectorEnabled() {
		return max(seedCount/10, 2)
	}
	return seedCount
}

// runSeeds runs each seed in its own process, so that a panic or a deadlock is attributed to its seed too.
// With at least coverageSeedCount seeds, every counter in requiredCounters must be reached. In the process of a seed it returns nil.
func runSeeds(t *testing.T, seedsPerCore int, requiredCounters []string, runSeed func(*testing.T, uint64, *counters)) *counters {
	totals := new(counters)
	if os.Getenv(childVariable) != "" {
		runSeed(t, *firstSeedFlag, totals)
		encoded, _ := json.Marshal(totals.values) // A map of integers is always valid.
		fmt.Printf("%s%s\n", countersPrefix, encoded)
		return nil
	}
	seedCount := getSeedCount(seedsPerCore)
	var children errgroup.Group
	children.SetLimit(runtime.GOMAXPROCS(0))
	ctx, stopChildren := context.WithCancel(t.Context())
	defer stopChildren()
	for index := 0; index < seedCount**repeatCountFlag && ctx.Err() == nil; index++ {
		children.Go(func() error {
			seed := *firstSeedFlag + uint64(index%seedCount)
			if output, err := runChild(ctx, t.Name(), seed, totals); err != nil && ctx.Err() == nil {
				if totals.addCount("failures", 1); totals.getCount("failures") >= *maxFailuresFlag {
					stopChildren()
				}
				t.Errorf("seed=%d failed (%v). Repeat its scenario with:\n"+
					"go test ./test/simulation -run '^%s$' -seed %d -seed-count 1 -repeat-count 50 -operations '%s'\n%s",
					seed, err, t.Name(), seed, *operationsFlag, output)
			}
			return nil
		})
	}
	_ = children.Wait() // Failures are reported through t.
	for _, name := range slices.Sorted(maps.Keys(totals.values)) {
		if !strings.HasPrefix(name, coveringPrefix) && !strings.HasPrefix(name, meetingPrefix) {
			t.Logf("%6d runs have %10d %s", totals.values[coveringPrefix+name], totals.values[name], name)
		}
	}
	requireCoverage(t, totals, coverageSeedCount, requiredCounters)
	return totals
}

// requireCoverage does nothing after a failure, below minSeedCount seeds, or if -operations has replaced the draw.
func requireCoverage(t *testing.T, totals *counters, minSeedCount int, names []string) {
	if *seedCountFlag < minSeedCount || totals.getCount("failures") > 0 || *operationsFlag != "" {
		return
	}
	for _, name := range names {
		if count := totals.getCount(coveringPrefix + name); count < minCoveringSeedCount {
			t.Errorf("%d of seed_count=%d reached counter=%q, expected at least %d", count, *seedCountFlag, name, minCoveringSeedCount)
		}
	}
}

func runChild(ctx context.Context, testName string, seed uint64, totals *counters) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	child := exec.CommandContext(ctx, executable, "-test.run=^"+testName+"$", fmt.Sprint("-seed=", seed),
		fmt.Sprint("-debug-logs=", *debugLogsFlag), "-operations="+*operationsFlag)
	// One thread is the cheapest. Every fourth seed has two, for interleavings inside critical sections.
	threadCount := 1
	if seed%4 == 0 {
		threadCount = 2
	}
	child.Env = append(os.Environ(), childVariable+"=1", fmt.Sprint("GOMAXPROCS=", threadCount), "GOGC=400", "GORACE=atexit_sleep_ms=0")
	// SIGQUIT prints the goroutine stacks.
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGQUIT) }
	output, err := child.CombinedOutput()
	totals.addCount("runs", 1)
	if err != nil {
		return output, err
	}
	totals.addCount("cpu_milliseconds", int((child.ProcessState.UserTime() + child.ProcessState.SystemTime()).Milliseconds()))
	_, encoded, _ := strings.Cut(string(output), countersPrefix)
	var values map[string]int
	if err := json.NewDecoder(strings.NewReader(encoded)).Decode(&values); err != nil {
		return output, fmt.Errorf("decode counters: %w", err)
	}
	for name, count := range values {
		totals.addCount(name, count)
		totals.addCount(coveringPrefix+name, min(count, 1))
	}
	return output, nil
}
