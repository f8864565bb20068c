package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestSmallTasksDoNotShareAPackWithLargeTasks(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		for index, recordCount := range []int{1100, 1, 1200, 2} {
			_, err := f.client.Append(f.Context(), f.createCollection(index+1, "tenant"), makeBatch(record.OperationUpsert, recordCount, 1024))
			f.expectCode(err, errcode.OK)
		}
		time.Sleep(time.Second)
		for _, expected := range [][]int{{1100, 1200}, {1, 2}} {
			var recordCounts []int
			for _, input := range f.requireJob(shardproto.ClassFlush).Inputs {
				recordCounts = append(recordCounts, int(input.Offsets.End))
			}
			if !slices.Equal(recordCounts, expected) {
				f.Fatalf("record_counts=%v, expected %v", recordCounts, expected)
			}
		}
	})
}
