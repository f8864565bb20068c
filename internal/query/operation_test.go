package query

import (
	"bytes"
	"context"
	"testing"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

func FuzzDecodeOperation(f *testing.F) {
	key := view.Key{Collection: collection.Reference{Tenant: "tenant", Database: "database"}}
	nearest := plan.Plan{Rank: plan.Rank{Vectors: [][]float32{{1, 2}}}, Limit: 10}
	order := table.Order{Keys: []table.OrderKey{{MetadataKey: []byte("time"), IsDescending: true}}, After: []byte{3}}
	f.Add(appendOperation(nil, &operation{Plan: plan.Plan{Rank: plan.Rank{Order: &order}}}))
	f.Add(appendOperation(nil, &operation{Plan: nearest, key: key, snapshot: view.PartialSnapshot{Snapshot: view.Snapshot{HeadOffset: 7}}}))
	f.Add(appendOperation(nil, &operation{Plan: plan.Plan{Selector: Selector{IDs: [][]byte{{1}}, Filter: createGroupFilter(1)}, Limit: NoLimit}}))
	f.Add(appendOperation(nil, &operation{
		Plan:     nearest,
		snapshot: view.PartialSnapshot{Snapshot: view.Snapshot{InstanceID: 1}, PartitionBits: 2, Partitions: []view.SnapshotPartition{{Prefix: 3, QuietOffset: 5}}},
	}))
	f.Fuzz(func(t *testing.T, body []byte) {
		op, err := decodeOperation(body)
		if err != nil {
			return
		}
		encoded := appendOperation(nil, &op)
		if decoded, err := decodeOperation(encoded); err != nil || !bytes.Equal(appendOperation(nil, &decoded), encoded) {
			t.Errorf("operation %+v changed to %+v, error = %v", op, decoded, err)
		}
	})
}

func FuzzDecodeAnswer(f *testing.F) {
	f.Add(encodeAnswer(&answer{tier: TierCold, Output: plan.Output{RowCount: 3, Lists: []table.Rows{nil, table.AppendRow(nil, &Row{Distance: 1})}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		answered, err := decodeAnswer(body)
		if err != nil {
			return
		}
		var result Result
		if result.setAnswer(&answered); len(result.Lists) != len(answered.Lists) {
			t.Errorf("%d lists became %d", len(answered.Lists), len(result.Lists))
		}
	})
}

func TestLargeResultThatMissesItsDeadlineIsRefusedAsOverloaded(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	errs := []error{errcode.Errorf(errcode.ReservationRequired, reservationMessage, 1<<20), ctx.Err()}
	_, err := readWithReservation(ctx, &operation{}, func() (_ answer, err error) {
		err, errs = errs[0], errs[1:]
		return answer{}, err
	})
	requireCode(t, err, errcode.Overloaded)
}

var countPlan = plan.CountRows(Selector{})
