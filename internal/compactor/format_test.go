package compactor

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// listSegmentFormats returns the last byte of each segment.
func (f *fixture) listSegmentFormats(reference collection.Reference) (formats []byte) {
	for _, entry := range f.getManifest(reference).Segments {
		var format [1]byte
		position := int64(entry.Position + entry.Length - 1)
		f.expectSuccess(objectstore.ReadBlobRange(f.Context(), f.store, entry.Object.FormatKey(), position, format[:]))
		formats = append(formats, format[0])
	}
	return formats
}

func TestSegmentsMigrateThroughMergesOnceTheClusterVersionAllows(t *testing.T) {
	const rowCount = index.MinIndexedRowCount + 10
	synctest.Test(t, func(t *testing.T) {
		config := shard.Config{FlushAge: time.Second, PurgeAge: time.Minute, DeletionDelay: time.Second}
		cluster := statemachinetest.NewClusterAtVersion(version.SegmentSections-1, 1, shard.NewService(config))
		t.Cleanup(cluster.Close)
		f := &fixture{TB: t, cluster: cluster, client: shardclient.NewClient(cluster), store: objectstore.NewMemory()}
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, rowCount, "document"))
		for step, active := range []version.Version{version.SegmentSections - 1, version.SegmentSections} {
			cluster.RaiseVersion(active)
			f.appendBatch(reference, makeBatch(record.OperationDelete, step, 1, ""))
			time.Sleep(config.PurgeAge)
			formats, expected := f.listSegmentFormats(reference), []byte{byte(step + 1)}
			if !bytes.Equal(formats, expected) {
				t.Fatalf("cluster_version=%d: formats=%v, expected %v", active, formats, expected)
			}
			f.expectRowCount(reference, rowCount-step-1)
		}
	})
}
