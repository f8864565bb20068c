package query

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/attempt"
	"github.com/nerola/logvec/internal/query/view"
)

func TestStandbyAnswersForAStraggler(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 3, func() {})
		time.Sleep(time.Minute)
		cluster.waitUntilMoved(model)
		coordinator, straggler := cluster.findOwner(model)
		cluster.network.SetDelay(func(from, _ string) time.Duration {
			if strings.HasPrefix(straggler.address, from+":") {
				return coordinator.config.HedgeDelay / 2
			}
			return 0
		})
		for range 10 {
			model.insertRows(5)
			startTime := time.Now()
			if model.checkSearch(coordinator, allGroups, nil, 5); time.Since(startTime) != attempt.MinStragglerLag {
				t.Errorf("a search took %v of virtual time, expected %v", time.Since(startTime), attempt.MinStragglerLag)
			}
		}
	})
}

func TestHedgeOfAnExpensiveReadEndsEarly(t *testing.T) {
	for isHedge, expectedWork := range map[bool]time.Duration{false: time.Second, true: maxHedgedWork} {
		synctest.Test(t, func(t *testing.T) {
			e := executor{scheduler: overload.NewScheduler(overload.Config{}, nil)}
			read := e.startMeteredRead(t.Context(), &operation{isHedge: isHedge})
			for stepCount := 0; stepCount < 1000 && read.Charge(time.Millisecond) == nil; stepCount++ {
				time.Sleep(time.Millisecond)
			}
			if read.Stop(); e.scheduler.GetMeteredTime() != expectedWork || read.isRefused() != isHedge {
				t.Errorf("is_hedge=%t: cpu_time=%v, error=%v, expected cpu_time=%v", isHedge, e.scheduler.GetMeteredTime(), read.GetError(), expectedWork)
			}
		})
	}
}

func TestHedgeOfAPartitionedReadHasTheTimeLimit(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		time.Sleep(time.Minute)
		cluster.waitUntilMoved(model)
		slowNode, coordinator := cluster.findOwner(model)
		model.checkCount(coordinator)
		key := view.Key{Collection: model.reference}
		for isHedge, expectedCode := range map[bool]errcode.Code{false: errcode.OK, true: errcode.Overloaded} {
			search := operation{key: key, isHedge: isHedge}
			search.Vectors, search.Limit = slices.Repeat([][]float32{model.createVector()}, 4096), 100
			_, err := coordinator.executor.executeOperation(t.Context(), &search)
			requireCode(t, err, expectedCode)
		}

		// The node that caused the hedge can also be the first for some partitions.
		cluster.network.SetDelay(func(from, _ string) time.Duration {
			if strings.HasPrefix(slowNode.address, from+":") {
				return 3 * coordinator.config.HedgeDelay
			}
			return 0
		})
		startTime := time.Now()
		answered, err := coordinator.executor.executeOperation(t.Context(), &operation{Plan: countPlan, key: key, isHedge: true})
		if duration := time.Since(startTime); err != nil || answered.RowCount != len(model.rows) || duration == 0 || duration > coordinator.config.HedgeDelay {
			t.Errorf("count=%d error=%v duration=%v, expected count=%d from a standby within hedge_delay", answered.RowCount, err, duration, len(model.rows))
		}
	})
}
