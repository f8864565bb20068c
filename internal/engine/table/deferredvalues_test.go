package table_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

func TestRandomOperationsOnReopenedTableMatchModel(t *testing.T) {
	runReopenedScenarios(t, 1025)
}

func TestRandomOperationsOnDeferredUnaliasedVectorsMatchModel(t *testing.T) {
	runReopenedScenarios(t, 8)
}

func runReopenedScenarios(t *testing.T, dimension int) {
	seedCount := 4 * *seedMultiplier
	if isRaceEnabled() {
		seedCount /= 2
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := &scenario{
					generator:        generator{rand.New(rand.NewPCG(uint64(seed), 2)), 80, dimension, 4000},
					storedCollection: newStoredCollection(), t: t, maxBatchSize: 40, log: []loggedBatch{{state: model{}}}, reopenInterval: 5,
				}
				s.config.Space, s.config.HistoryDuration = collection.Space(seed%3), time.Duration(seed%2)*10*time.Second
				s.config.SetMaxWholeReadBytes(1)
				s.runSteps(60)
			})
		})
	}
}

func TestDeferredMetadataCanLoseAllKeys(t *testing.T) {
	c, state, ctx := newStoredCollection(), model{}, t.Context()
	c.config.SetMaxWholeReadBytes(1)
	var batches [][]byte
	var expectedRows []table.Row
	for offset, field := range []record.Field{
		{Key: []byte("text"), Value: record.AppendStringValue(nil, make([]byte, 40<<10))},
		{Key: []byte("text"), Value: record.AppendNullValue(nil)},
		{Key: []byte("absent"), Value: record.AppendNullValue(nil)},
		{Key: []byte("rank"), Value: makeInt(1)},
	} {
		operand := record.Record{ID: []byte("a"), Vector: []float32{1}, Metadata: record.AppendMetadata(nil, []record.Field{field})}
		batches = append(batches, appendBatch(nil, record.OperationUpsert, nil, operand))
		state.writeRecord(record.OperationUpsert, operand, collection.Offset(offset))
		expectedRows = append(expectedRows, state["a"])
	}
	c.flushIndexed(t, batches[0])
	loaded := c.loadTable(t)
	requireNoError(t, loaded.ReopenSegments(ctx))
	for offset := 1; offset < len(batches); offset++ {
		requireNoError(t, loaded.ApplyBatches(ctx, collection.Offset(offset), batches[offset]))
		if offset == 2 { // The row's new source has no metadata.
			c.compactSegments(t, 0, 1, batches[1])
			requireNoError(t, loaded.ApplyManifest(ctx, &c.manifest))
		}
		rows, err := loaded.Get(ctx, &table.GetRequest{Limit: 1, Include: includeAll})
		if expected := table.AppendRow(nil, &expectedRows[offset]); err != nil || !bytes.Equal(rows, expected) {
			t.Fatalf("offset=%d: rows=%q, expected %q; error = %v", offset, rows, expected, err)
		}
	}
}
