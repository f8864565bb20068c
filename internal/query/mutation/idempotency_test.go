package mutation

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// Each delete conflicts with a write, and so reserves the collection before its key is compared.
func TestKeyOfAConflictingDelete(t *testing.T) {
	for _, outcome := range []string{"applied", "canceled", "failed"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, shards, selector := startShard(t)
			reader, key := &slowReader{}, &shardproto.WriteKey{Hash: shardproto.KeyHash{1}}
			upsertRecord := func() {
				builder, startTime := record.StartBatch(nil, record.OperationUpsert, nil), time.Now()
				builder.AddRecord(&record.Record{ID: []byte("other"), Vector: []float32{1}})
				_, err := shards.Append(ctx, reference, builder.FinishBatch())
				if duration := time.Since(startTime); err != nil || duration > 100*time.Millisecond {
					t.Errorf("outcome=%s: duration=%v error=%v, expected at most 100ms", outcome, duration, err)
				}
			}
			time.AfterFunc(time.Second/2, upsertRecord)
			hooked := &hookedReader{slowReader: reader, beforeLookup: func() error {
				if outcome == "canceled" {
					_, err := shards.CancelKey(ctx, reference, key.Hash)
					return err
				}
				if outcome == "failed" {
					return errcode.Errorf(errcode.Unavailable, "injected")
				}
				return nil
			}}
			_, err := NewCoordinator(shards, hooked).DeleteMatches(ctx, reference, selector, 10, key)
			upsertRecord()
			status, statusErr := shards.GetKeyStatus(ctx, reference, key)
			isApplied := outcome == "applied"
			if statusErr != nil || (err == nil) != isApplied || (status.RecordCount == 10) != isApplied ||
				status.IsStored == (outcome == "failed") {
				t.Errorf("outcome=%s: error=%v status=%+v status_error=%v", outcome, err, status, statusErr)
			}
		})
	}
}

// hookedReader calls beforeLookup when a delete evaluates the records that have changed.
type hookedReader struct {
	*slowReader
	beforeLookup func() error
}

func (r *hookedReader) ListMatches(
	ctx context.Context, reference collection.Reference, selector Selector, limit int,
) (table.Rows, error) {
	if selector.IDs != nil {
		if err := r.beforeLookup(); err != nil {
			return nil, err
		}
	}
	return r.slowReader.ListMatches(ctx, reference, selector, limit)
}
