package compactor

import (
	"bytes"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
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
