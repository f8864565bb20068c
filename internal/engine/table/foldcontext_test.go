package table_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
)

// retainingFetcher keeps the context of the last fetch, as a shared or hedged request to the object store does.
type retainingFetcher struct {
	table.Fetcher
	table.File
	retained atomic.Pointer[context.Context]
}

func (f *retainingFetcher) OpenFile(object collection.ObjectID, position, length int64) (_ table.File, err error) {
	f.File, err = f.Fetcher.OpenFile(object, position, length)
	return f, err
}

func (f *retainingFetcher) FetchRange(ctx context.Context, position, length int64) error {
	f.retained.Store(&ctx)
	return f.File.FetchRange(ctx, position, length)
}

func TestContextOfAFetchOutlivesItsFold(t *testing.T) {
	random, stored, records := rand.New(rand.NewPCG(1, 1)), newStoredCollection(), make([]record.Record, 5000)
	for index := range records {
		records[index] = record.Record{ID: fmt.Append(nil, index), Vector: makeVector(random, 16), Document: make([]byte, 4000)}
	}
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, records...))
	config, fetcher := stored.config, &retainingFetcher{Fetcher: stored.config.Fetcher}
	config.Fetcher, config.Scheduler = fetcher, overload.NewScheduler(overload.Config{}, nil)
	rows, err := table.Load(t.Context(), config, &stored.manifest)
	requireNoError(t, err)
	defer rows.Close()
	update := appendBatch(nil, record.OperationUpdate, nil, record.Record{ID: []byte("2500"), Document: []byte("text")})
	requireNoError(t, rows.ApplyBatches(withFetchDelay(t.Context()), rows.GetOffset(), update))
	if (*fetcher.retained.Load()).Value(fetchDelayKey{}) == nil {
		t.Error("the fetch's context has lost the values of the fold's")
	}
}
