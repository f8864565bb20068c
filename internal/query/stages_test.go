package query

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

func TestForwardedAnswerHasStagesOnlyFromScaleOut(t *testing.T) {
	options, isActive := partitionedOptions, false
	options.query.IsScaleOutActive = func() bool { return isActive }
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		for _, isActive = range []bool{false, true} {
			model := cluster.createCollection("tenant", 4)
			owner, _ := cluster.findOwner(model)
			cluster.interceptBarrier.Store(createDelay(time.Millisecond))
			op := operation{Plan: plan.CountRows(Selector{}), key: view.Key{Collection: model.reference}}
			reply, err := owner.executor.handleExecute(t.Context(), methodExecute, appendOperation(nil, &op))
			requireNoError(t, err)
			answered, err := decodeAnswer(reply)
			requireNoError(t, err)
			// The previous release reads an answer that ends with a zero byte, if it has no summary.
			if hasStages := (answered.stageDurations != stages.Durations{}); hasStages != isActive || !isActive && reply[len(reply)-1] != 0 {
				t.Errorf("is_active=%t: stage_durations=%v reply=%x", isActive, answered.stageDurations, reply)
			}
		}
	})
}
