package compactor

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
)

// The ages have the ratio of the defaults: a repeated expiry is due after 3/4 of the delay of an idle merge.
func TestIdleCollectionLogsOneExpiryPerExpiryTime(t *testing.T) {
	const rowCount, purgeAge = 100, 160 * time.Minute
	runWithFixture(t, shard.Config{FlushAge: 20 * time.Second, PurgeAge: purgeAge}, func(f *fixture) {
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, rowCount, "kept"))
		for index, lifetime := range []time.Duration{time.Minute, 20 * time.Minute} {
			ttl := record.TTL{DefaultTime: record.AppendIntValue(nil, time.Now().Add(lifetime).Unix())}
			batch, err := record.ActivateExpiry(makeBatch(record.OperationAdd, rowCount+index, 1, "expired"), ttl)
			f.expectSuccess(err)
			_, err = f.client.AppendWithOptions(f.Context(), reference, batch, shardclient.AppendOptions{IsChecked: true})
			f.expectSuccess(err)
		}
		time.Sleep(45 * time.Minute)
		if description := f.describeCollection(reference); description.ExpiryCount != 2 || description.BacklogRecords != 0 {
			f.Errorf("expiry_count=%d backlog_records=%d, expected 2 and 0", description.ExpiryCount, description.BacklogRecords)
		}
		f.expectRowCount(reference, rowCount)
	})
}
