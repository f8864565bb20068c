package fusion

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
)

func TestSearchHoldsTheListsOfFewRetrievers(t *testing.T) {
	const rowCount, idBytes, retrieverCount = 250, 4096, 32
	const listBytes = rowCount * idBytes
	for _, testCase := range []struct {
		isLarge, areListsDisjoint bool
		expectedCode              errcode.Code
	}{{}, {isLarge: true}, {areListsDisjoint: true, expectedCode: errcode.TooLarge}} {
		scheduler := overload.NewScheduler(overload.Config{}, nil)
		request, _ := scheduler.AdmitRequest(t.Context(), "tenant")
		ctx := request.AttachTo(t.Context())
		var meter overload.Meter
		meter.Start(ctx, scheduler, "tenant")
		var listCount atomic.Int64
		runner := Runner{Meter: &meter, IsLarge: testCase.isLarge, MaxResultBytes: 2 * listBytes}
		runner.RunPlan = func(ctx context.Context, _ plan.Plan) (plan.Output, error) {
			if reservedBytes := scheduler.GetReservedBytes(); reservedBytes > (maxConcurrentRetrievers+2)*listBytes {
				return plan.Output{}, fmt.Errorf("reserved_bytes=%d before a list of %d bytes", reservedBytes, listBytes)
			}
			var rows table.Rows
			firstOffset := 0
			if testCase.areListsDisjoint {
				firstOffset = int(listCount.Add(1)) * rowCount
			}
			for offset := firstOffset; offset < firstOffset+rowCount; offset++ {
				rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: fmt.Append(make([]byte, idBytes-8, idBytes), offset)}, InsertionOffset: collection.Offset(offset)})
			}
			return plan.Output{Lists: []table.Rows{rows}}, overload.GetRequest(ctx).ReserveMemory(ctx, listBytes)
		}
		search := plan.Search{
			Retrievers: slices.Repeat([]plan.Retriever{{Limit: rowCount, Default: new(float64)}}, retrieverCount),
			Expression: []plan.Instruction{{Operator: plan.OperatorConstant}}, Limit: 10,
		}
		output, err := runner.RunSearches(ctx, slices.Repeat([]plan.Search{search}, 8))
		if errcode.GetCode(err) != testCase.expectedCode || err == nil && output.Lists[7].CountRows() != search.Limit {
			t.Errorf("case=%+v: error=%v list_count=%d", testCase, err, len(output.Lists))
		}
		meter.Stop()
		request.Close()
	}
}
