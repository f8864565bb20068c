package mutation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// slowReader matches the records from firstMatch on, and takes a second to scan them.
type slowReader struct {
	Reader
	firstMatch     atomic.Int64
	hasReadChanges atomic.Bool
}

func (r *slowReader) NotifyWrite(collection.Reference, int) {}

func (r *slowReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, limit int) (rows table.Rows, _ error) {
	if selector.IDs != nil {
		r.hasReadChanges.Store(true)
		return nil, nil
	}
	for first, index := r.firstMatch.Load(), int64(0); index < int64(limit); index++ {
		rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: fmt.Append(nil, first+index)}, InsertionOffset: collection.Offset(first + index)})
	}
	time.Sleep(time.Second)
	return rows, nil
}

var reference = collection.Reference{ID: collection.ID{1}, Tenant: "tenant", Database: "database"}

// startShard creates the collection, and returns a selector with which every write conflicts.
func startShard(t *testing.T) (context.Context, *shardclient.Client, Selector) {
	ctx, shards := startConfiguredShard(t, shard.Config{})
	pattern, _ := filter.NewDocumentRegex([]byte("a+b"))
	return ctx, shards, Selector{Filter: filter.AppendFilter(nil, pattern)}
}

func startConfiguredShard(t *testing.T, config shard.Config) (context.Context, *shardclient.Client) {
	log := statemachinetest.NewCluster(1, shard.NewService(config))
	t.Cleanup(log.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	t.Cleanup(cancel)
	shards := shardclient.NewClient(log)
	if err := shards.CreateCollection(ctx, shardproto.CollectionSpec{Reference: reference}); err != nil {
		t.Fatal(err)
	}
	return ctx, shards
}

func TestAbandonedDeleteEndsItsReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, shards, selector := startShard(t)
		reader := &slowReader{}
		upsertRecord := func() {
			builder, startTime := record.StartBatch(nil, record.OperationUpsert, nil), time.Now()
			builder.AddRecord(&record.Record{ID: []byte("other"), Vector: []float32{1}})
			if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil || time.Since(startTime) > 100*time.Millisecond {
				t.Errorf("duration=%v error = %v, expected at most 100ms", time.Since(startTime), err)
			}
		}
		time.AfterFunc(time.Second/2, upsertRecord)
		callerContext := statemachine.AttachCallerCheck(ctx, func() error {
			if reader.hasReadChanges.Load() {
				return context.Canceled
			}
			return nil
		})
		if _, err := NewCoordinator(shards, reader).DeleteMatches(callerContext, reference, selector, 10, nil); err == nil {
			t.Error("the abandoned delete succeeded")
		}
		upsertRecord()
	})
}

func TestScanForFurtherMatchesBlocksNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, shards, selector := startShard(t)
		reader := &slowReader{}
		var deletes sync.WaitGroup
		defer deletes.Wait()
		deletes.Go(func() {
			count, err := NewCoordinator(shards, reader).DeleteMatches(ctx, reference, selector, 10, nil)
			if err != nil || count != 10 || reader.firstMatch.Load() > 15 {
				t.Errorf("count=%d error = %v after write_count=%d, expected 10 within two scans", count, err, reader.firstMatch.Load())
			}
		})
		for index := range 30 {
			time.Sleep(190 * time.Millisecond)
			builder, startTime := record.StartBatch(nil, record.OperationDelete, nil), time.Now()
			builder.AddRecord(&record.Record{ID: fmt.Append(nil, index)})
			if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil || time.Since(startTime) > 100*time.Millisecond {
				t.Fatalf("write %d: duration=%v error = %v, expected at most 100ms", index, time.Since(startTime), err)
			}
			reader.firstMatch.Add(1)
		}
	})
}

// runGroup commits one delete per context as a group. changeRecords runs between their first reads and the commit.
func runGroup(t *testing.T, coordinator *Coordinator, contexts []context.Context, selector Selector, limit int, changeRecords func()) (group []*pendingDelete) {
	for _, ctx := range contexts {
		member := &pendingDelete{
			ctx: ctx, reader: coordinator.reader, reference: reference, selector: selector, limit: limit, isDone: make(chan struct{}),
			isFilterCheap: isFilterCheap(selector.Filter),
		}
		defer coordinator.subscribeToChanges(member)()
		if member.evaluateAll(0); member.err != nil {
			t.Fatal(member.err)
		}
		if request := overload.GetRequest(ctx); request != nil {
			go func() {
				<-member.isDone
				request.Close()
			}()
		}
		group = append(group, member)
	}
	changeRecords()
	coordinator.commitGroup(reference, group)
	return group
}

func TestEarliestDeadlineFailsNoOtherMemberUnlessTheOutcomeIsUnknown(t *testing.T) {
	for code, expectedCode := range map[errcode.Code]errcode.Code{
		errcode.Overloaded: errcode.OK, errcode.Unavailable: errcode.OK, errcode.UnknownOutcome: errcode.UnknownOutcome,
	} {
		synctest.Test(t, func(t *testing.T) {
			log := statemachinetest.NewCluster(1, shard.NewService(shard.Config{}))
			defer log.Close()
			shards := shardclient.NewClient(log)
			if err := shards.CreateCollection(t.Context(), shardproto.CollectionSpec{Reference: reference}); err != nil {
				t.Fatal(err)
			}
			var contexts []context.Context
			for _, timeout := range []time.Duration{10 * time.Second, time.Second, 9 * time.Second} {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				contexts = append(contexts, ctx)
			}
			group := runGroup(t, NewCoordinator(shards, &prefixReader{matchCount: 10}), contexts, containsSelector, 1, func() {
				log.SetInterceptor(func(ctx context.Context, _ statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
					if !isCommand {
						return execute()
					}
					<-ctx.Done()
					log.SetInterceptor(nil)
					return nil, errcode.Errorf(code, "the command reached its deadline")
				})
			})
			for index, expected := range []errcode.Code{expectedCode, code, expectedCode} {
				if member := group[index]; errcode.GetCode(member.err) != expected || member.err == nil && member.removedCount != 1 {
					t.Errorf("code=%v member=%d: removed_count=%d error=%v, expected code=%v", code, index, member.removedCount, member.err, expected)
				}
			}
			if headOffset, err := shards.WaitForEarlierWrites(t.Context(), reference); err != nil || expectedCode == errcode.OK &&
				len(readChanges(t.Context(), shards, reference, collection.OffsetRange{End: headOffset})) != 2 {
				t.Errorf("code=%v: head_offset=%d error=%v, expected 2 deleted IDs", code, headOffset, err)
			}
		})
	}
}
