package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// contextOperationCount is the number of operations that a violation lists on each side of the first one that cannot be ordered.
const contextOperationCount = 12

const unlimitedDelay time.Duration = -1

var porcupineModel = porcupine.Model{
	Init: func() any { return modelState{} },
	Step: func(state, input, _ any) (bool, any) {
		return applyOperation(state.(modelState), input.(*operation))
	},
}

// findLatestEnd returns the time by which op must be ordered. operations are sorted by start time.
func findLatestEnd(operations []*operation, op *operation) int64 {
	if op.outcome == outcomeTimedOut {
		first, _ := slices.BinarySearchFunc(operations, op.endTime+1, func(later *operation, time int64) int { return cmp.Compare(later.startTime, time) })
		for _, later := range operations[first:] {
			if later.outcome == outcomeSuccess && later.kind.isRecordWrite() {
				return later.endTime + 1
			}
		}
	}
	if op.outcome == outcomeTimedOut || op.outcome == outcomeDisconnected {
		return math.MaxInt64
	}
	return op.endTime
}

// convertOperations treats each disconnected write as a 504 that arrived after delay, unless delay is unlimitedDelay.
func convertOperations(operations []*operation, delay time.Duration) []porcupine.Operation {
	converted := make([]porcupine.Operation, len(operations))
	for index, op := range operations {
		if op.outcome == outcomeDisconnected && op.kind.isRecordWrite() && delay != unlimitedDelay {
			bounded := *op
			bounded.outcome, bounded.endTime = outcomeTimedOut, op.endTime+int64(delay)
			op = &bounded
		}
		converted[index] = porcupine.Operation{Input: op, Call: op.startTime, Return: findLatestEnd(operations, op)}
	}
	return converted
}

// checkOperations returns an error unless operations are linearizable. A check that times out is an error too.
//
// Each write that may take effect at any later time doubles the search. So the first attempts allow it
// less time: an order that they find is also valid without that limit.
func checkOperations(operations []*operation, timeout time.Duration) error {
	slices.SortFunc(operations, func(left, right *operation) int { return cmp.Compare(left.startTime, right.startTime) })
	result := porcupine.Unknown
	for _, delay := range []time.Duration{0, time.Second, clientTimeout, unlimitedDelay} {
		if result = porcupine.CheckOperationsTimeout(porcupineModel, convertOperations(operations, delay), timeout/4); result == porcupine.Ok {
			return nil
		}
	}
	_, info := porcupine.CheckOperationsVerbose(porcupineModel, convertOperations(operations, unlimitedDelay), timeout/4)
	if result == porcupine.Unknown {
		return fmt.Errorf("check of %d operations did not finish within %s:\n%s", len(operations), timeout, describeViolation(operations, info))
	}
	return fmt.Errorf("not linearizable:\n%s", describeViolation(operations, info))
}

// describeViolation lists the operations around the first one that is missing from the longest valid order.
func describeViolation(operations []*operation, info porcupine.LinearizationInfo) string {
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	isOrdered := make([]bool, len(operations))
	for _, index := range longest {
		isOrdered[index] = true
	}
	stuckIndex := 0
	for stuckIndex < len(operations)-1 && (isOrdered[stuckIndex] || operations[stuckIndex].outcome > outcomeNotFound) {
		stuckIndex++
	}
	var text strings.Builder
	for index := max(stuckIndex-contextOperationCount, 0); index < min(stuckIndex+contextOperationCount, len(operations)); index++ {
		fmt.Fprintf(&text, "  ordered=%-5t %s\n", isOrdered[index], operations[index])
	}
	return text.String()
}
