package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

func TestKnownIssueDisconnectedExportFailsAfterTheDeletionOfItsCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, client := startClusterWithShortLease(t)
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(twoLines), client, ImportOptions{}))
		time.Sleep(3 * time.Second)
		time.AfterFunc(time.Second, func() {
			cluster.Network.Isolate("operator")
			defer cluster.Network.Reconnect("operator")
			cluster.GetAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/notes")
			time.Sleep(15 * time.Second)
		})
		cache, err := blobcache.Open(blobcache.Config{Store: cluster.Store})
		requireNoError(t, err)
		defer func() { _ = cache.Close() }()
		reference := collection.Reference{Tenant: client.Tenant, Database: client.Database, ID: collection.ID(uuid.MustParse(client.collection.ID))}
		snapshot, err := OpenSnapshot(t.Context(), cluster.backups, delayedFetcher{table.CacheFetcher{Cache: cache}, 20 * time.Second}, reference, time.Hour)
		if err == nil {
			snapshot.Close()
		}
		if errcode.GetCode(err) != errcode.NotFound {
			t.Errorf("error=%v, expected NotFound; without an error, remove that case of R11 from docs/known-issues.md", err)
		}
	})
}
