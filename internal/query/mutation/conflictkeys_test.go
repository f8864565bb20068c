package mutation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

var (
	userFilter  = filter.NewEquals([]byte("user"), record.AppendIntValue(nil, 1))
	topicFilter = filter.NewRange([]byte("topic"), filter.Less, record.AppendIntValue(nil, 5))
	// conjunctionSelector matches the record "match". The record "dependent" matches only userFilter.
	conjunctionSelector = Selector{Filter: filter.AppendFilter(nil, filter.NewAnd(userFilter, topicFilter))}
)

type conjunctionReader struct{ Reader }

func (conjunctionReader) NotifyWrite(collection.Reference, int) {}

func (conjunctionReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, _ int) (table.Rows, error) {
	rows := table.AppendRow(nil, &table.Row{Record: record.Record{ID: []byte("match")}})
	if string(selector.Filter) != string(conjunctionSelector.Filter) {
		rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: []byte("dependent")}})
	}
	return rows, nil
}

func TestDeleteConflictsOnlyWithAppendsThatCanChangeItsMatches(t *testing.T) {
	for name, test := range map[string]struct {
		operation       record.Operation
		id, key         string
		value           int64
		expectsConflict bool
	}{
		"add of another user":          {record.OperationAdd, "other", "user", 2, false},
		"add without the key":          {record.OperationAdd, "other", "topic", 1, false},
		"upsert of another user":       {record.OperationUpsert, "other", "user", 2, false},
		"delete of another ID":         {record.OperationDelete, "other", "user", 2, false},
		"matching add":                 {record.OperationAdd, "other", "user", 1, true},
		"update of the remaining term": {record.OperationUpdate, "dependent", "topic", 1, true},
		"update of a match":            {record.OperationUpdate, "match", "user", 2, true},
		"delete of a match":            {record.OperationDelete, "match", "user", 2, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, shards, _ := startShard(t)
			pending := &pendingDelete{
				ctx: ctx, reader: conjunctionReader{}, reference: reference, selector: conjunctionSelector, limit: table.NoLimit,
			}
			_, prepareErr := shards.WaitForEarlierWrites(ctx, reference)
			pending.evaluateAll(0)
			builder := record.StartBatch(nil, test.operation, nil)
			fields := []record.Field{{Key: []byte(test.key), Value: record.AppendIntValue(nil, test.value)}}
			builder.AddRecord(&record.Record{ID: []byte(test.id), Metadata: record.AppendMetadata(nil, fields)})
			_, appendErr := shards.Append(ctx, reference, builder.FinishBatch())
			hasConflict := !NewCoordinator(shards, pending.reader).tryIndependentDelete(pending)
			if err := errors.Join(prepareErr, appendErr, pending.err); err != nil || hasConflict != test.expectsConflict {
				t.Errorf("%s: has_conflict=%t error=%v, expected %t", name, hasConflict, err, test.expectsConflict)
			}
		})
	}
}

func TestDeleteByAnEqualityDoesNotWaitForAPacedLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, shards := startConfiguredShard(t, shard.Config{MaxBacklogRecords: 10_000, CompactionRate: 500})
		appendRecords := func(recordCount int) {
			if _, err := shards.Append(ctx, reference, encodeUpserts(recordCount)); err != nil {
				t.Error(err)
			}
		}
		appendRecords(8000)
		var loaders sync.WaitGroup
		for range 4 {
			loaders.Go(func() { appendRecords(490) })
		}
		synctest.Wait()
		startTime := time.Now()
		count, err := NewCoordinator(shards, conjunctionReader{}).DeleteMatches(ctx, reference, conjunctionSelector, table.NoLimit, nil)
		duration := time.Since(startTime)
		if loaders.Wait(); err != nil || count != 1 || duration > 10*time.Millisecond || time.Since(startTime) < time.Second {
			t.Errorf("count=%d error=%v duration=%v load_duration=%v, expected 1 within 10ms beside a load of at least 1s",
				count, err, duration, time.Since(startTime))
		}
	})
}

func TestEqualityBesideAPatternGivesConflictKeys(t *testing.T) {
	pattern, err := filter.NewDocumentRegex([]byte(`(?i)tea\b`))
	if err != nil {
		t.Fatal(err)
	}
	selector := Selector{Filter: filter.AppendFilter(nil, filter.NewAnd(userFilter, pattern))}
	keys, err := listConflictKeys(t.Context(), conjunctionReader{}, reference, selector, [][]byte{[]byte("match")})
	for _, expected := range append(appendIDKeys(nil, [][]byte{[]byte("match"), []byte("dependent")}), shardproto.HashField(userFilter.Key, userFilter.Values[0])) {
		if err != nil || !slices.Contains(keys, expected) {
			t.Fatalf("keys=%v error=%v, expected key=%v", keys, err, expected)
		}
	}
}
