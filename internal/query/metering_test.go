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

func TestScannedRowsCoverAllPartitions(t *testing.T) {
	options := partitionedOptions
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		cluster.waitUntilMoved(model)
		_, rows := model.selectRows(allGroups, nil)
		for _, node := range cluster.nodes {
			request, err := node.GetScheduler().AdmitRequest(t.Context(), "tenant")
			requireNoError(t, err)
			search := SearchRequest{Collection: model.reference, Vectors: [][]float32{{1, 2, 3, 4}, {4, 3, 2, 1}}, ResultCount: 3}
			requireNoError(t, node.Search(request.AttachTo(t.Context()), &search, new(Result)))
			if request.Close(); request.GetScannedRowCount() != int64(2*len(rows)) {
				t.Errorf("scanned_row_count=%d, expected twice row_count=%d", request.GetScannedRowCount(), len(rows))
			}
		}
	})
}
