package query

import (
	"bytes"
	"context"
	"testing"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/view"
)

func FuzzDecodeOperation(f *testing.F) {
	key := view.Key{Collection: collection.Reference{Tenant: "tenant", Database: "database"}}
	f.Add(appendOperation(nil, &operation{kind: kindSearch, key: key, snapshot: view.PartialSnapshot{Snapshot: view.Snapshot{HeadOffset: 7}}, vectors: [][]float32{{1, 2}}, limit: 10}))
	f.Add(appendOperation(nil, &operation{kind: kindGet, Selector: Selector{IDs: [][]byte{{1}}, Filter: createGroupFilter(1)}, limit: NoLimit}))
	f.Add(appendOperation(nil, &operation{
		kind: kindSearch, vectors: [][]float32{{1}},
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
	f.Add(encodeAnswer(&answer{tier: TierCold, count: 3, lists: []table.Rows{nil, table.AppendRow(nil, &Row{Distance: 1})}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		answered, err := decodeAnswer(body)
		if err != nil {
			return
		}
		var result Result
		if result.setAnswer(&answered); len(result.Lists) != len(answered.lists) {
			t.Errorf("%d lists became %d", len(answered.lists), len(result.Lists))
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
