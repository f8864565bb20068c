package expiry

import (
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

// RecordManifest infers from the length of a batch that it has no expiring record.
func TestShortestExpiringBatchIsLongerThanAnExpiry(t *testing.T) {
	expiryTime := record.AppendIntValue(nil, 0)
	builder := record.StartBatch(nil, record.OperationUpdate, nil)
	builder.AddRecord(&record.Record{ID: []byte("a"), Metadata: record.AppendMetadata(nil, []record.Field{
		{Key: []byte(record.HiddenExpiryKey), Value: expiryTime}, {Key: []byte(record.ExpiresAtKey), Value: expiryTime},
	})})
	if batch, err := record.ActivateExpiry(builder.FinishBatch(), record.TTL{}); err != nil || len(batch) <= deleteBatchBytes {
		t.Errorf("batch_bytes=%d error=%v, expected more than %d", len(batch), err, deleteBatchBytes)
	}
}
