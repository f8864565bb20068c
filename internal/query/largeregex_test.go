package query

import (
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
)

// createLargeRegexSelector returns a selector of over instructionCount instructions that matches the text "doc".
func createLargeRegexSelector(t *testing.T, instructionCount int) Selector {
	leaf, err := filter.NewDocumentRegex([]byte("doc|(?:" + strings.Repeat("a", instructionCount/1000) + "){1000}"))
	requireNoError(t, err)
	return Selector{Filter: filter.AppendFilter(nil, leaf)}
}

func TestReadReservesTheMemoryOfALargeProgram(t *testing.T) {
	const instructionCount, minInstructionBytes = 327_000, 48
	e := &executor{scheduler: overload.NewScheduler(overload.Config{}, nil)}
	request, err := e.scheduler.AdmitForwardedRequest(t.Context(), "")
	requireNoError(t, err)
	defer request.Close()
	read := e.startMeteredRead(request.AttachTo(t.Context()), &operation{Plan: plan.Plan{Selector: createLargeRegexSelector(t, instructionCount)}})
	defer read.Stop()
	_, err = read.prepareRead(1)
	if reservedBytes := e.scheduler.GetReservedBytes(); err != nil || reservedBytes < instructionCount*minInstructionBytes {
		t.Errorf("error=%v reserved_bytes=%d, expected at least %d", err, reservedBytes, instructionCount*minInstructionBytes)
	}
}

// A node of an earlier release could not fold such a filter.
func TestDeleteWithALargeProgramLogsOnlyIDs(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 1), cluster.nodes[0]
		model.insertRows(1000)
		request := &DeleteRequest{Collection: model.reference, Selector: createLargeRegexSelector(t, 11_000), Limit: NoLimit}
		defaultResultBytes := node.config.maxNodeResultBytes
		node.config.maxNodeResultBytes = 1000
		if removedCount, err := node.DeleteWhere(t.Context(), request); errcode.GetCode(err) != errcode.TooLarge {
			t.Fatalf("removed_count=%d error=%v, expected TooLarge", removedCount, err)
		}
		node.config.maxNodeResultBytes = defaultResultBytes
		if removedCount, err := node.DeleteWhere(t.Context(), request); err != nil || removedCount != 1000 {
			t.Fatalf("removed_count=%d error=%v, expected 1000", removedCount, err)
		}
	})
}
