package compactor

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// damagingStore flips a bit in the first three reads of 512 KiB or more.
type damagingStore struct {
	objectstore.Store
	largeReadCount atomic.Int64
}

func (s *damagingStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	err := s.Store.ReadRange(ctx, key, position, destination)
	if len(destination) >= 512<<10 && s.largeReadCount.Add(1) <= 3 {
		destination[len(destination)/2] ^= 1
	}
	return err
}

func TestJobsLargerThanTheDiskCachePurgeDeletedRows(t *testing.T) {
	const rowCount = 6000
	document := strings.Repeat("x", 4000)
	for name, partitionRows := range map[string]int{"merge": 0, "split": rowCount - 1} {
		t.Run(name, func(t *testing.T) {
			config := shard.Config{FlushAge: time.Second, PurgeAge: time.Minute, DeletionDelay: time.Second, PartitionRows: partitionRows}
			runWithFixture(t, config, func(f *fixture) {
				cache, err := blobcache.Open(blobcache.Config{Store: f.store, Directory: f.TempDir(), CapacityBytes: 1 << 20})
				f.expectSuccess(err)
				store := &damagingStore{Store: f.store}
				f.startCompactor(Config{Cache: cache, Store: store})
				reference := f.createCollection(0)
				f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "deleted-marker"))
				f.appendBatch(reference, makeBatch(record.OperationAdd, 1, rowCount, document))
				f.waitUntilIndexed(time.Minute, reference)

				// These updates inherit documents from every block of the first segment.
				updates := record.StartBatch(nil, record.OperationUpdate, nil)
				for number := 10; number <= rowCount; number += 10 {
					updates.AddRecord(&record.Record{ID: fmt.Appendf(nil, "id-%d", number), URI: []byte("updated")})
				}
				f.appendBatch(reference, updates.FinishBatch())
				f.appendBatch(reference, makeBatch(record.OperationDelete, 0, 1, ""))
				time.Sleep(config.PurgeAge)
				if f.isTextStored("deleted-marker") {
					f.Fatalf("the deleted document is stored after purge_age=%v", config.PurgeAge)
				}
				if readCount := store.largeReadCount.Load(); readCount <= 3 {
					f.Fatalf("large_read_count=%d, expected 3 damaged reads and their repetitions", readCount)
				}
				f.expectRowCount(reference, rowCount)
				for index, row := range f.readRows(reference) {
					if string(row.Document) != document || row.Vector[0] != float32(index+1) {
						f.Fatalf("id=%s has vector=%v and a document of %d bytes", row.ID, row.Vector, len(row.Document))
					}
				}
			})
		})
	}
}
