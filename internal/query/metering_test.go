package query

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestForwardedReadIsRepeatedOnlyIfItsDeadlineAllows(t *testing.T) {
	for name, testCase := range map[string]struct {
		queueDuration, fetchDuration time.Duration
		expectedCode                 errcode.Code
	}{
		"short_fetches": {0, 2 * time.Second, errcode.ReservationRequired},
		"long_fetches":  {0, 6 * time.Second, errcode.OK},
		"overload":      {6 * time.Second, 0, errcode.ReservationRequired},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := executor{scheduler: overload.NewScheduler(overload.Config{ProcessorCount: 2}, nil)}
				ctx, cancel := statemachine.LimitDeadline(t.Context())
				defer cancel()
				request, err := e.scheduler.AdmitForwardedRequest(ctx, "")
				requireNoError(t, err)
				defer request.Close()
				earlierRead := e.startMeteredRead(ctx, &operation{})
				requireNoError(t, earlierRead.Charge(time.Millisecond))
				time.AfterFunc(testCase.queueDuration, earlierRead.Stop)

				read := e.startMeteredRead(request.AttachTo(ctx), &operation{maxUnreservedBytes: overload.SmallAllocationBytes})
				defer read.Stop()
				requireNoError(t, read.Charge(time.Millisecond))
				requireNoError(t, (*createDelay(testCase.fetchDuration))(&read.Meter))
				requireCode(t, read.admitResult(2*overload.SmallAllocationBytes), testCase.expectedCode)
			})
		})
	}
}

func TestOwnerRecordsTheCPUTimeOfForwardedReads(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 1)
		model.insertRows(10)
		owner, other := cluster.findOwner(model)
		request := GetRequest{Collection: model.reference, Limit: 1}
		request.IDs = slices.Repeat([][]byte{[]byte("missing")}, 1000)
		requireNoError(t, other.Get(t.Context(), &request, new(Result)))
		if rows := owner.GetRecorder().CreateReport().Collections; len(rows) != 1 || rows[0].CPUTime == 0 || rows[0].RequestCount != 0 {
			t.Errorf("rows=%+v, expected one with CPU time and no request", rows)
		}
	})
}
