package mutation

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
)

// reservingReader is a slowReader whose results each hold resultBytes until the end of their request.
type reservingReader struct {
	slowReader
	resultBytes int
}

func (r *reservingReader) ListMatches(ctx context.Context, reference collection.Reference, selector Selector, limit int) (table.Rows, error) {
	if err := overload.GetRequest(ctx).ReserveMemory(ctx, r.resultBytes); err != nil {
		return nil, err
	}
	time.Sleep(feedInterval / 2)
	return r.slowReader.ListMatches(ctx, reference, selector, limit)
}

func TestGroupReadsWhileQueuedDeletesHoldTheTenantsMemory(t *testing.T) {
	t.Run("changed records", func(t *testing.T) {
		runDeletesWithFullShare(t, record.OperationUpsert, &record.Record{ID: []byte("other"), Vector: []float32{1}})
	})
	t.Run("further matches", func(t *testing.T) {
		runDeletesWithFullShare(t, record.OperationDelete, &record.Record{ID: []byte("0")})
	})
}

// runDeletesWithFullShare applies operation to changed during the first reads of deletes that fill their tenant's share.
func runDeletesWithFullShare(t *testing.T, operation record.Operation, changed *record.Record) {
	const deleteCount, memoryBytes, resultBytes = 4, 1 << 30, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		ctx, shards, selector := startShard(t)
		scheduler := overload.NewScheduler(overload.Config{MemoryBytes: memoryBytes}, nil)
		coordinator := NewCoordinator(shards, &reservingReader{resultBytes: resultBytes})
		var deletes sync.WaitGroup
		defer deletes.Wait()
		for range deleteCount {
			time.Sleep(time.Millisecond) // The first group has one member.
			deletes.Go(func() {
				request, _ := scheduler.AdmitRequest(ctx, reference.Tenant)
				defer request.Close()
				if err := request.ReserveMemory(ctx, memoryBytes/2/deleteCount-resultBytes); err != nil {
					t.Error(err)
				}
				if count, err := coordinator.DeleteMatches(request.AttachTo(ctx), reference, selector, 1, nil); err != nil || count != 1 {
					t.Errorf("count=%d error = %v, expected 1", count, err)
				}
			})
		}
		time.Sleep(time.Second + feedInterval/4) // The feed lacks this write when the first reads end.
		builder := record.StartBatch(nil, operation, nil)
		builder.AddRecord(changed)
		if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil {
			t.Error(err)
		}
	})
}

var containsSelector = Selector{Filter: filter.AppendFilter(nil, filter.NewDocumentContains([]byte("a")))}

func formatLongID(index int) []byte { return fmt.Appendf(make([]byte, 992, 1000), "%08d", index) }

// prefixReader matches the first matchCount records, except those in deletedIDs. It reserves memory like a query node.
type prefixReader struct {
	Reader
	matchCount int
	deletedIDs changeSet
	onWrite    func()
}

func (r *prefixReader) NotifyWrite(collection.Reference, int) {
	if r.onWrite != nil {
		r.onWrite()
	}
}

func (r *prefixReader) ListMatches(ctx context.Context, _ collection.Reference, _ Selector, limit int) (rows table.Rows, _ error) {
	for index := 0; index < r.matchCount && limit != 0; index++ {
		if id := formatLongID(index); !r.deletedIDs.containsID(id) {
			rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: id}, InsertionOffset: collection.Offset(index)})
			limit--
		}
	}
	time.Sleep(time.Microsecond)
	return rows, overload.GetRequest(ctx).ReserveMemory(ctx, 3*len(rows))
}

func TestMembersWithEqualMatchesCommitWhileTheShareIsFull(t *testing.T) {
	const memberCount, matchCount = 40, 1200
	for name, limit := range map[string]int{"further matches": matchCount / memberCount, "changed matches": table.NoLimit} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, shards, _ := startShard(t)
				scheduler := overload.NewScheduler(overload.Config{MemoryBytes: 1 << 30}, nil)
				var contexts []context.Context
				for range memberCount {
					request, _ := scheduler.AdmitRequest(ctx, reference.Tenant)
					contexts = append(contexts, request.AttachTo(ctx))
				}
				reader := &prefixReader{}
				reader.onWrite = func() {
					headOffset, _ := shards.WaitForEarlierWrites(ctx, reference)
					reader.deletedIDs = readChanges(ctx, shards, reference, collection.OffsetRange{End: headOffset})
					maps.DeleteFunc(reader.deletedIDs, func(_ string, isWritten bool) bool { return isWritten })
				}
				if limit != table.NoLimit {
					reader.matchCount = matchCount
				}
				group := runGroup(t, NewCoordinator(shards, reader), contexts, containsSelector, limit, func() {
					for range 4 {
						queued, _ := scheduler.AdmitRequest(ctx, reference.Tenant)
						t.Cleanup(queued.Close)
						if err := queued.ReserveMemory(ctx, 127<<20); err != nil {
							t.Fatal(err)
						}
					}
					builder := record.StartBatch(nil, record.OperationUpsert, nil)
					for ; reader.matchCount < matchCount; reader.matchCount++ {
						builder.AddRecord(&record.Record{ID: formatLongID(reader.matchCount), Vector: []float32{1}})
					}
					if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil {
						t.Fatal(err)
					}
				})
				removedCount := 0
				for index, member := range group {
					if removedCount += member.removedCount; member.err != nil {
						t.Fatalf("member=%d: error=%v", index, member.err)
					}
				}
				if removedCount != matchCount || len(reader.deletedIDs) != matchCount {
					t.Errorf("removed_count=%d deleted_id_count=%d, expected %d", removedCount, len(reader.deletedIDs), matchCount)
				}
			})
		})
	}
}
