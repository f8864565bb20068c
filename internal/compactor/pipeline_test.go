package compactor

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard"
)

// indexDeletions returns a log with one delete per element of batchIDs, each of whose bytes is an ID.
func indexDeletions(t *testing.T, batchIDs ...string) (log []byte, batches []record.IndexedBatch) {
	for _, ids := range batchIDs {
		builder := record.StartBatch(nil, record.OperationDelete, nil)
		for _, id := range []byte(ids) {
			builder.AddRecord(&record.Record{ID: []byte{id}})
		}
		log = append(log, builder.FinishBatch()...)
	}
	batches, err := record.IndexBatches(log)
	if err != nil {
		t.Fatal(err)
	}
	return log, batches
}

// A flush releases its predecessors before it folds their records, and another flush then reuses their buffer.
func TestRelatedRecordsDoNotAliasTheEarlierLog(t *testing.T) {
	earlierLog, earlier := indexDeletions(t, "ab", "bc", "cd")
	_, batches := indexDeletions(t, "ab")
	selected, err := selectRelatedRecords(earlier, batches)
	expected := bytes.Join(selected, nil)
	clear(earlierLog)
	if actual := bytes.Join(selected, nil); err != nil || len(actual) == 0 || !bytes.Equal(actual, expected) {
		t.Errorf("selected batches=%x and error=%v after the buffer's reuse, expected %x", actual, err, expected)
	}
}

func TestIndexedFlushesStayWithinTheMemoryBudget(t *testing.T) {
	const recordCount, documentBytes = 100, 1000
	const flushBytes = valueExpansionFactor * recordCount * documentBytes
	for budgetBytes, expectedCount := range map[int64]int64{flushBytes / 2: 1, flushBytes * 5 / 2: 2, 0: 3} {
		runWithFixture(t, shard.Config{MaxBacklogRecords: 5 * recordCount}, func(f *fixture) {
			reference := f.createCollection(0)
			for index := range 3 {
				f.appendBatch(reference, makeBatch(record.OperationAdd, index*recordCount, recordCount, strings.Repeat("x", documentBytes)))
			}
			var readCount atomic.Int64
			f.startCompactor(Config{FlushMemoryBytes: budgetBytes, OnStep: func(step Step, _ *shard.Job) {
				if step == StepRead {
					readCount.Add(1)
					time.Sleep(time.Second)
				}
			}})
			if time.Sleep(time.Second / 2); readCount.Load() != expectedCount {
				f.Errorf("budget_bytes=%d: %d flushes hold their log, expected %d", budgetBytes, readCount.Load(), expectedCount)
			}
			f.waitUntilIndexed(5*time.Second, reference)
			f.expectRowCount(reference, 3*recordCount)
		})
	}
}
