package table_test

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
)

func TestReadCopiesNoLongValueBeforeItsReservation(t *testing.T) {
	const valueBytes, tenantMemoryBytes = 1 << 20, 512 << 20
	key, tables := []byte("key"), table.Group{table.New(table.Config{})}
	defer tables[0].Close()
	metadata := record.AppendMetadata(nil, []record.Field{{Key: key, Value: makeString(strings.Repeat("a", valueBytes))}})
	for id := range byte(2) {
		applyAtEnd(t, tables[0], appendBatch(nil, record.OperationAdd, nil, record.Record{ID: []byte{id}, Vector: []float32{0}, Metadata: metadata}))
	}
	for name, runRead := range map[string]func(context.Context) error{
		"order_by": func(ctx context.Context) error {
			_, _, err := tables.GetOrdered(ctx, &table.GetRequest{Limit: 1}, &table.Order{Keys: []table.OrderKey{{MetadataKey: key}}})
			return err
		},
		"group_by": func(ctx context.Context) error {
			_, err := tables.CountValues(ctx, &table.CountValuesRequest{Key: key})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				scheduler := overload.NewScheduler(overload.Config{
					MemoryBytes: 2 * tenantMemoryBytes, WaitForPoll: func() {}, MeasureRunDelay: func() time.Duration { return 0 },
				}, nil)
				admitRequest := func() *overload.Request {
					request, err := scheduler.AdmitRequest(ctx, "tenant")
					requireNoError(t, err)
					t.Cleanup(request.Close)
					return request
				}
				for range 2 { // One request counts for at most half of the share.
					requireNoError(t, admitRequest().ReserveMemory(ctx, tenantMemoryBytes/2))
				}
				var meter overload.Meter
				meter.Start(admitRequest().AttachTo(ctx), scheduler, "tenant")
				defer meter.Stop()
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				err := runRead(&meter)
				runtime.ReadMemStats(&after)
				requireCode(t, err, errcode.Overloaded, "too many bytes in flight")
				if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes >= valueBytes {
					t.Errorf("allocated_bytes=%d without a reservation, expected less than value_bytes=%d", allocatedBytes, valueBytes)
				}
			})
		})
	}
}
