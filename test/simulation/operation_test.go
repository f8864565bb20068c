package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var operationsFlag = flag.String("operations", "", "the comma-separated operations of every seed; by default each seed draws its own")

// operation is a kind of activity that a seed can select. Each is registered by a file operation_NAME_test.go.
type operation struct {
	name string
	// percent of the seeds select it, on average.
	percent int
	// effects are the counters that show that it has done something. They decide which other operations it has met.
	effects []string
	// Runs of coverageSeedCount seeds must reach effects and counters, and runs of rareCoverageSeedCount seeds rareCounters.
	counters, rareCounters []string

	// The functions below may be nil.

	// adjustScenario runs before the cluster exists. It must leave the scenario usable for every other operation.
	adjustScenario func(*scenario, *rand.Rand)
	// startOnModel is called for each model, and start after those calls. No fault has begun.
	startOnModel func(*modelClient) workload
	start        func(*cluster, *rand.Rand) workload
	// writesRows excludes a model with a TTL, which has no permanent rows.
	writesRows bool
}

// workload is the state of a started operation. Any field may be zero. The functions are in the order of their first calls.
type workload struct {
	// runStep is for operation.startOnModel. It runs between the model's other steps, while the model has no unknown
	// outcome and no pending step. Its error is ignored, because requests may fail during faults.
	runStep func() error
	// stepWeight is the relative frequency of runStep. Plain reads and writes have plainStepWeight.
	stepWeight float64
	// sendRequests and injectFaults run concurrently in each period, until ctx ends.
	sendRequests, injectFaults func(ctx context.Context)
	// settle is repeated until it succeeds, after each period and each recovery. It resolves all unknown outcomes.
	settle func() error
	// returnToPoint is repeated until it succeeds, after a recovery has returned the cluster to point.
	returnToPoint func(point recoveryPoint) error
	// finish follows the last period. It releases whatever would keep an object that no collection refers to.
	finish func()
	// audit is repeated until it succeeds, once the caches and the WAL are empty.
	audit func() error
	// checkResult runs in real time, after the cluster has stopped.
	checkResult func(*testing.T)
}

// operations is sorted by name.
var operations []*operation

func registerOperation(added operation) *operation {
	operations = append(operations, &added)
	slices.SortFunc(operations, func(left, right *operation) int { return strings.Compare(left.name, right.name) })
	return &added
}

// selectOperations varies the number of operations, because few let each be frequent, and many let them meet.
func selectOperations(random *rand.Rand) (selected []*operation, _ error) {
	if *operationsFlag == "" {
		factor := pickValue(random, 0.5, 1, 1.5)
		return slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return 100*random.Float64() >= factor*float64(o.percent) }), nil
	}
	for _, name := range slices.Sorted(strings.SplitSeq(*operationsFlag, ",")) {
		index := slices.IndexFunc(operations, func(o *operation) bool { return o.name == name })
		if index < 0 {
			return nil, fmt.Errorf("operation=%q is unknown, expected one of %v", name, operations)
		}
		selected = append(selected, operations[index])
	}
	return selected, nil
}

func (o *operation) String() string { return o.name }
