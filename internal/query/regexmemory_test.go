package query

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/platform/overload"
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
	read := e.startMeteredRead(request.AttachTo(t.Context()), &operation{Selector: Selector{Filter: encoded}})
	defer read.Stop()
	_, err = read.prepareRead(1)
	if reservedBytes := e.scheduler.GetReservedBytes(); err != nil || reservedBytes < patternCount*minProgramBytes {
		t.Errorf("error=%v reserved_bytes=%d, expected at least %d", err, reservedBytes, patternCount*minProgramBytes)
	}
}
