package transfer

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// singleReadFetcher fails the test if a range is read twice.
type singleReadFetcher struct {
	table.Fetcher
	t      *testing.T
	ranges *sync.Map
}

func (f singleReadFetcher) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	if _, isRepeated := f.ranges.LoadOrStore(fmt.Sprint(object, position), nil); isRepeated {
		f.t.Errorf("object=%v position=%d was read again", object, position)
	}
	return f.Fetcher.ReadRange(ctx, object, position, length, verify)
}

func TestPartitionsOfAnExportShareEachDeltaSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 3000
		cluster := startClusterWithPartitionRows(t, 100, func(config *node.LogConfig) {
			config.Policy.CompactionRate, config.Policy.MaxBacklogRecords = 1000, 1000
		})
		client := cluster.openCollection("notes", "")
		var lines []byte
		for index := range rowCount {
			lines = fmt.Appendf(lines, `{"id":"%d","embedding":[1.0],"document":"%0200d"}`+"\n", index, index)
		}
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, lines, client, ImportOptions{BatchSize: 100}))
		cluster.ShutDownNode("compactor-0")
		cache, err := blobcache.Open(blobcache.Config{Store: cluster.Store})
		requireNoError(t, err)
		defer func() { _ = cache.Close() }()
		reference := collection.Reference{Tenant: client.Tenant, Database: client.Database, ID: collection.ID(uuid.MustParse(client.collection.ID))}
		snapshot, err := OpenSnapshot(t.Context(), cluster.backups, singleReadFetcher{table.CacheFetcher{Cache: cache}, t, &sync.Map{}}, reference, time.Hour)
		requireNoError(t, err)
		defer snapshot.Close()
		if snapshot.RowCount != rowCount || len(snapshot.partitions) < 2 {
			t.Errorf("row_count=%d partition_count=%d, expected %d rows in several partitions", snapshot.RowCount, len(snapshot.partitions), rowCount)
		}
	})
}
