package query

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/mutation"
)

func TestLimitedListOfMatchesScansPartitionsOnce(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		const limit = 2 * pageSlackRowCount
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 1, func() {})
		model.insertRows(3 * limit)
		cluster.waitUntilMoved(model)
		coordinator, _ := cluster.findOwner(model)
		reader, selector := matchReader{coordinator.Service}, mutation.Selector{Filter: filter.AppendFilter(nil, filter.NewDocumentContains([]byte("document")))}
		allRows, err := reader.ListMatches(t.Context(), model.reference, selector, NoLimit)
		requireNoError(t, err)
		startCount := readCounter(t, coordinator.metrics.roundCount)
		rows, err := reader.ListMatches(t.Context(), model.reference, selector, limit)
		if err != nil || rows.CountRows() != limit || !slices.Equal(rows, allRows[:len(rows)]) {
			t.Fatalf("row_count=%d error=%v, expected the first %d matches", rows.CountRows(), err, limit)
		}
		if roundCount := readCounter(t, coordinator.metrics.roundCount) - startCount; roundCount != 1 {
			t.Errorf("round_count=%v, expected 1", roundCount)
		}
	})
}

func TestResultOfExpectedSizeIsReservedBeforeItsOnlyRead(t *testing.T) {
	const expectedBytes = 8 << 20
	scheduler := overload.NewScheduler(overload.Config{}, nil)
	request, err := scheduler.AdmitRequest(t.Context(), "tenant")
	requireNoError(t, err)
	defer request.Close()
	op := &operation{expectedBytes: expectedBytes}
	_, err = readWithReservation(request.AttachTo(t.Context()), op, func() (answer, error) {
		if reservedBytes := scheduler.GetReservedBytes(); op.maxUnreservedBytes != 0 || reservedBytes < resultCopyCount*expectedBytes {
			t.Errorf("max_unreserved_bytes=%d reserved_bytes=%d, expected 0 and at least %d", op.maxUnreservedBytes, reservedBytes, resultCopyCount*expectedBytes)
		}
		return answer{}, nil
	})
	requireNoError(t, err)
}
