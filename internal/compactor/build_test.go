package compactor

import (
	"bytes"
	"context"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// stalledFetcher serves data at position 0, and never answers for another position.
type stalledFetcher struct {
	table.Fetcher
	data []byte
}

func (f stalledFetcher) ReadRange(ctx context.Context, _ collection.ObjectID, position, _ int64, _ func([]byte) error) ([]byte, error) {
	if position > 0 {
		<-ctx.Done()
	}
	return f.data, ctx.Err()
}

func TestStalledMergeDoesNotFailTheOthersOfItsPack(t *testing.T) {
	runWithFixture(t, shard.Config{}, func(f *fixture) {
		var data bytes.Buffer
		entry, err := segment.WriteDelta(&data, 0, makeBatch(record.OperationAdd, 0, 10, "document"))
		f.expectSuccess(err)
		cache := f.openCache(f.store)
		defer func() { f.expectSuccess(cache.Close()) }()
		run := &jobRun{recordProgress: func() {}, Compactor: Start(Config{Store: f.store, Log: f.cluster, Cache: cache}), job: &shardclient.Job{Inputs: make([]shardclient.Input, 2)}}
		defer run.Close()
		run.job.Class, run.output.Segments = shardproto.ClassPackMerge, make([][]collection.Segment, 2)
		for index := range run.job.Inputs {
			input := &run.job.Inputs[index]
			entry.Position = uint64(1 - index)
			input.Kind, input.Offsets, input.Manifest.Segments = shardproto.TaskMerge, entry.Offsets, []collection.Segment{entry}
		}
		f.expectSuccess(run.writePack(f.Context(), stalledFetcher{data: data.Bytes()}))
		if outputs := run.output.Segments; run.job.Inputs[0].Err == nil || len(outputs[0]) != 0 || len(outputs[1]) != 1 || outputs[1][0].RowCount != 10 {
			f.Errorf("outputs=%+v, expected only that of the second task", outputs)
		}
	})
}
