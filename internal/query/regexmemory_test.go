package query

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/plan"
)

func TestReadReservesTheMemoryOfItsPatterns(t *testing.T) {
	const patternCount, minProgramBytes = 16, 9000 * 40
	leaf, err := filter.NewDocumentRegex([]byte("e(?:.........){1000}"))
	requireNoError(t, err)
	e := &executor{scheduler: overload.NewScheduler(overload.Config{}, nil)}
	request, err := e.scheduler.AdmitForwardedRequest(t.Context(), "")
	requireNoError(t, err)
	defer request.Close()
	encoded := filter.AppendFilter(nil, filter.NewOr(slices.Repeat([]*filter.Filter{leaf}, patternCount)...))
	read := e.startMeteredRead(request.AttachTo(t.Context()), &operation{Plan: plan.Plan{Selector: Selector{Filter: encoded}}})
	defer read.Stop()
	_, err = read.prepareRead(1)
	if reservedBytes := e.scheduler.GetReservedBytes(); err != nil || reservedBytes < patternCount*minProgramBytes {
		t.Errorf("error=%v reserved_bytes=%d, expected at least %d", err, reservedBytes, patternCount*minProgramBytes)
	}
}

func TestReadReleasesTheMemoryOfItsPatterns(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 1)
		model.insertRows(10)
		selector := mutation.Selector{Filter: createLargeRegexSelector(t, 11_000).Filter}
		for _, node := range cluster.nodes {
			request, err := node.GetScheduler().AdmitRequest(t.Context(), "tenant")
			requireNoError(t, err)
			matchCount, err := matchReader{node.Service}.CountMatches(request.AttachTo(t.Context()), model.reference, selector)
			if reservedBytes := node.GetScheduler().GetReservedBytes(); err != nil || matchCount != 10 || reservedBytes != 0 {
				t.Errorf("match_count=%d reserved_bytes=%d error=%v, expected 10 and 0", matchCount, reservedBytes, err)
			}
			request.Close()
		}
	})
}
