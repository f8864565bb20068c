package transfer

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/statemachine"
)

const twoLines = `{"id":"a","embedding":[1.0]}` + "\n" + `{"id":"b","embedding":[2.0]}` + "\n"

func TestDeletionDoesNotAffectExportFromFullStore(t *testing.T) {
	defer func(original int) { tailPageBytes = original }(tailPageBytes)
	tailPageBytes = 1
	// The deletion precedes the first page or the second.
	for _, deletionDelay := range []time.Duration{800 * time.Millisecond, 1800 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startClusterWithPartitionRows(t, 500, func(config *node.LogConfig) { config.Store = fullStore{config.Store} })
			cluster.ShutDownNode("compactor-0")
			cluster.backups.Log = delayedLog{cluster.backups.Log}
			client := cluster.openCollection("notes", "")
			requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(twoLines), client, ImportOptions{BatchSize: 1}))
			deletion := cluster.scheduleDeletion(deletionDelay)
			if actual, _ := cluster.exportCollection(client, FormatJSONLines, 0); deletion.Stop() || string(actual) != twoLines {
				t.Fatalf("the export ended before the deletion, or has other records:\n%s", actual)
			}
		})
	}
}

// startClusterWithShortLease returns a cluster whose leases and idle pins last 5 s.
func startClusterWithShortLease(t *testing.T) (*testCluster, *Client) {
	cluster := startClusterWithPartitionRows(t, 500, func(config *node.LogConfig) { config.Policy.PurgeAge = 10 * time.Second })
	return cluster, cluster.openCollection("notes", "")
}

func (c *testCluster) scheduleDeletion(delay time.Duration) *time.Timer {
	return time.AfterFunc(delay, func() {
		c.GetAPI(0).DeletePermanently(c.t, nodetest.DefaultCollectionsPath+"/notes")
	})
}

func TestUploadedCheckpointReplacesAnExpiredPin(t *testing.T) {
	defer func(original int) { tailPageBytes = original }(tailPageBytes)
	tailPageBytes = 1
	synctest.Test(t, func(t *testing.T) {
		cluster, client := startClusterWithShortLease(t)
		cluster.ShutDownNode("compactor-0")
		cluster.backups.Log = delayedLog{cluster.backups.Log}
		for range 5 {
			requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(twoLines), client, ImportOptions{BatchSize: 1}))
		}
		deletion := cluster.scheduleDeletion(7800 * time.Millisecond)
		if actual, _ := cluster.exportCollection(client, FormatJSONLines, 0); deletion.Stop() || string(actual) != twoLines {
			t.Fatalf("the export ended before the deletion, or has other records:\n%s", actual)
		}
	})
}

func TestRunningExportRenewsItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, client := startClusterWithShortLease(t)
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(twoLines), client, ImportOptions{}))
		time.Sleep(3 * time.Second)
		cluster.scheduleDeletion(time.Second)
		if actual, _ := cluster.exportCollection(client, FormatJSONLines, 20*time.Second); string(actual) != twoLines {
			t.Fatalf("records=%q, expected %q", actual, twoLines)
		}
	})
}

func TestSilentExportLosesItsHoldAndStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, client := startClusterWithShortLease(t)
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(`{"id":"a","embedding":[3.0]}`), client, ImportOptions{}))
		time.Sleep(3 * time.Second)
		time.AfterFunc(time.Second, func() {
			cluster.Network.Isolate("operator")
			defer cluster.Network.Reconnect("operator")
			requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(twoLines), client, ImportOptions{}))
			time.Sleep(15 * time.Second)
		})
		if actual, _ := cluster.exportCollection(client, FormatJSONLines, 20*time.Second); string(actual) != twoLines {
			t.Fatalf("records=%q, expected %q after the purge of the overwritten record", actual, twoLines)
		}
	})
}

// observedLog calls onLargeReply before it returns a reply of more than 100 kB.
type observedLog struct {
	statemachine.Client
	onLargeReply func()
}

func (l observedLog) observeReply(reply []byte, err error) ([]byte, error) {
	if len(reply) > 100_000 {
		l.onLargeReply()
	}
	return reply, err
}

func (l observedLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.observeReply(l.Client.Read(ctx, address, body))
}

func (l observedLog) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.observeReply(l.Client.ReadBulk(ctx, address, body))
}

func TestDeletionDuringTheFirstReplyDoesNotAffectExport(t *testing.T) {
	defer func(original int) { tailPageBytes = original }(tailPageBytes)
	var expected []byte
	for _, id := range "abcdefghijkl" {
		expected = append(expected, `{"id":"`+string(id)+`","embedding":[1.0],"document":"`+strings.Repeat("x", 120_000)+"\"}\n"...)
	}
	for _, tailPageBytes = range []int{tailPageBytes, 1} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t)
			cluster.ShutDownNode("compactor-0")
			client, isDeleted := cluster.openCollection("notes", ""), false
			requireNoError(t, importBytes(t.Context(), FormatJSONLines, expected, client, ImportOptions{BatchSize: 1, Concurrency: 1}))
			cluster.backups.Log = observedLog{cluster.backups.Log, sync.OnceFunc(func() {
				cluster.GetAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/notes")
				isDeleted = true
			})}
			if actual, _ := cluster.exportCollection(client, FormatJSONLines, 0); !isDeleted || !bytes.Equal(actual, expected) {
				t.Fatalf("is_deleted=%t exported_bytes=%d, expected a deletion and the %d imported bytes", isDeleted, len(actual), len(expected))
			}
		})
	}
}
