package compactor

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// The shard's leader loses power again and again while a collection is flushed, merged and split.
func TestCompactionSurvivesLogFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := shard.NewService(shard.Config{
			FlushAge: 200 * time.Millisecond, DeletionDelay: shard.NoDelay, MaxBacklogRecords: 1000, PartitionRows: 500, LargeBytes: 16 << 10,
		})
		cluster := lognodetest.Start(t, lognodetest.Options{ShardCount: 1, Services: []statemachine.Service{service}})
		f := &fixture{TB: t, client: shardclient.NewClient(cluster.Client), store: objectstore.NewMemory()}
		f.startCompactor(Config{
			Log: cluster.NewClient("compactor"), SweepInterval: time.Second,
			OnStep: func(Step, *shardclient.Job) { time.Sleep(20 * time.Millisecond) },
		})
		reference, rowCount := f.createCollection(0), 0
		for range 5 {
			for range 20 {
				_, err := f.client.Append(t.Context(), reference, makeBatch(record.OperationAdd, rowCount, 30, strings.Repeat("x", 100)))
				if errcode.GetCode(err) != errcode.Overloaded {
					f.expectSuccess(err)
					rowCount += 30
				}
				time.Sleep(15 * time.Millisecond)
			}
			leader := cluster.FindLeader(1)
			cluster.CrashNode(leader)
			f.expectRowCount(reference, rowCount)
			cluster.StartNode(leader)
			time.Sleep(2 * time.Second)
		}
		f.waitUntilIndexed(time.Minute, reference)
		f.waitUntilNoLeak(time.Minute)
		f.expectRowCount(reference, rowCount)
		if manifest := f.getManifest(reference); manifest.PartitionBits < 2 {
			t.Fatalf("partition_bits=%d with row_count=%d, expected at least 2", manifest.PartitionBits, rowCount)
		}
	})
}
