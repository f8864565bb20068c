package table

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/overload"
)

func TestTextIndexBuildWaitsForMemoryWithoutItsSlot(t *testing.T) {
	const memoryBytes = 16 << 20
	synctest.Test(t, func(t *testing.T) {
		target, batch := New(Config{}), record.StartBatch(nil, record.OperationAdd, nil)
		defer target.Close()
		batch.AddRecord(&record.Record{ID: []byte("a"), Vector: []float32{1}, Document: bytes.Repeat([]byte("word "), 50_000)})
		if err := target.ApplyBatches(t.Context(), 0, batch.FinishBatch()); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		scheduler := overload.NewScheduler(overload.Config{MemoryBytes: memoryBytes}, nil)
		for range 2 { // These writes hold the tenant's share for a second.
			write, _ := scheduler.AdmitRequest(ctx, "tenant")
			if err := write.ReserveMemory(ctx, memoryBytes/4); err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(time.Second, write.Close)
		}
		search, _ := scheduler.AdmitRequest(ctx, "tenant")
		defer search.Close()
		var meter overload.Meter
		meter.Start(search.AttachTo(ctx), scheduler, "tenant")
		defer meter.Stop()
		statistics, err := Group{target}.CountTerms(&meter, &Selector{}, new(text.Query))
		if err != nil || statistics.TokenCount != 50_000 || scheduler.GetReservedBytes() > memoryBytes/4 {
			t.Errorf("statistics=%+v error=%v reserved_bytes=%d, expected 50000 tokens", statistics, err, scheduler.GetReservedBytes())
		}
	})
}
