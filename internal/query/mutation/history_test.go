package mutation

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// lossReader matches "lost" in its first read, which ends with acceptLoss. Later reads match "surviving".
type lossReader struct {
	Reader
	acceptLoss func()
}

func (r *lossReader) NotifyWrite(collection.Reference, int) {}

func (r *lossReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, _ int) (table.Rows, error) {
	id := []byte("surviving")
	if r.acceptLoss != nil {
		r.acceptLoss()
		id, r.acceptLoss = []byte("lost"), nil
	}
	if selector.IDs != nil && !slices.ContainsFunc(selector.IDs, func(selected []byte) bool { return slices.Equal(selected, id) }) {
		return nil, nil
	}
	return table.AppendRow(nil, &table.Row{Record: record.Record{ID: id}}), nil
}

func TestWriteByFilterReadsAgainAfterAnAcceptedLoss(t *testing.T) {
	writes := map[string]func(context.Context, *Coordinator) (int, error){
		"delete": func(ctx context.Context, c *Coordinator) (int, error) {
			return c.DeleteMatches(ctx, reference, containsSelector, table.NoLimit, nil)
		},
		"patch": func(ctx context.Context, c *Coordinator) (int, error) {
			return c.PatchMatches(ctx, Target{Collection: reference, Append: c.shards.AppendWithOptions}, &Patch{Selector: containsSelector})
		},
	}
	for name, write := range writes {
		// The surviving history ends below, at and above the offset of the first read.
		for laterWriteCount := range 3 {
			checkWrite := func(t *testing.T) {
				requireNoError := func(err error) {
					t.Helper()
					if err != nil {
						t.Fatalf("write=%s: %v", name, err)
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), statemachine.RequestTimeout)
				defer cancel()
				lostLog := statemachinetest.NewCluster(1, shard.NewService(shard.Config{}))
				defer lostLog.Close()
				log := &struct{ statemachine.Client }{lostLog}
				shards := shardclient.NewClient(log)
				upsertRecord := func(id string) collection.Offset {
					builder := record.StartBatch(nil, record.OperationUpsert, nil)
					builder.AddRecord(&record.Record{ID: []byte(id), Vector: []float32{1}})
					offsets, err := shards.Append(ctx, reference, builder.FinishBatch())
					requireNoError(err)
					return offsets.End
				}
				requireNoError(shards.CreateCollection(ctx, shardproto.CollectionSpec{Reference: reference}))
				headOffset, earlierDisks := upsertRecord("surviving"), lostLog.CopyDisks()
				upsertRecord("lost")
				reader := &lossReader{acceptLoss: func() {
					survivingLog := statemachinetest.NewClusterAfterLoss(earlierDisks, 1, shard.NewService(shard.Config{}))
					t.Cleanup(survivingLog.Close)
					log.Client = survivingLog
					requireNoError(shards.StartHistory(ctx, 1, 1))
					for range laterWriteCount {
						headOffset = upsertRecord("other")
					}
				}}
				count, err := write(ctx, NewCoordinator(shards, reader))
				requireNoError(err)
				changes := readChanges(ctx, shards, reference, collection.OffsetRange{Start: headOffset, End: headOffset + collection.Offset(count)})
				if count != 1 || !changes.containsID([]byte("surviving")) {
					t.Errorf("write=%s later_write_count=%d: count=%d changes=%v, expected only id=surviving", name, laterWriteCount, count, changes)
				}
			}
			t.Run(name, func(t *testing.T) { synctest.Test(t, checkWrite) })
		}
	}
}
