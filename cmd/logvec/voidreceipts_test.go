package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// createCollectionInShard returns the path of a new collection whose slot belongs to shard.
func createCollectionInShard(t *testing.T, api nodetest.API, log *logclient.Client, shard statemachine.ShardID) string {
	table, err := shardclient.NewClient(log).ReadCurrentTable(t.Context())
	if err != nil || !slices.Contains(table.ListOwners(), shard) {
		t.Fatalf("error=%v table=%v, expected slots in shard=%d", err, table, shard)
	}
	for index := 0; ; index++ {
		path := api.GetOrCreateCollection(t, fmt.Sprint("added-", index))
		id := collection.ID(uuid.MustParse(strings.TrimPrefix(path, nodetest.DefaultCollectionsPath+"/")))
		if table.FindRun(table.GetSlot(id)).Owner == shard {
			return path
		}
	}
}

// refusingCluster has three log nodes, and a store that can refuse the uploads of commit records. Its two query nodes
// run throughout, and the first one has the receipt of the last write.
type refusingCluster struct {
	*nodetest.Cluster
	t              *testing.T
	disks          map[string]*vfs.MemFS
	logNames       []string
	refusesRecords atomic.Bool
	collectionPath string
}

func startRefusingCluster(t *testing.T, refusesRecords bool) *refusingCluster {
	c := &refusingCluster{t: t, disks: map[string]*vfs.MemFS{}}
	c.Cluster = nodetest.New(t, nodetest.Options{LogNodeCount: 3, QueryNodeCount: 2, ShardCount: 1, ConfigureLog: func(config *node.LogConfig) {
		config.FS = c.disks[config.Name]
	}})
	c.logNames = c.Names[:3]
	for _, name := range c.logNames {
		c.disks[name] = vfs.NewCrashableMem()
	}
	c.refusesRecords.Store(refusesRecords)
	c.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
		if c.refusesRecords.Load() && method == objectstore.MethodPut && strings.HasPrefix(key, rollback.RecordKeyPrefix) {
			return errcode.Errorf(errcode.Unavailable, "the store refuses key=%q", key)
		}
		return execute()
	})
	c.StartNodes(c.Names...)
	c.WaitUntilReady()
	c.collectionPath = c.GetAPI(0).GetOrCreateCollection(t, "notes")
	return c
}

func (c *refusingCluster) upsertRecord(id string) {
	body := nodetest.Object{"ids": []string{id}, "embeddings": [][]float32{{1, 2}}}
	c.GetAPI(0).RequireSuccess(c.t, http.MethodPost, c.collectionPath+"/upsert", body, nil)
}

// loseUpsert restarts the log nodes on disks that lack the record with id. The store then accepts all uploads.
func (c *refusingCluster) loseUpsert(id string) {
	time.Sleep(4 * time.Second)
	earlierDisks := map[string]*vfs.MemFS{}
	for _, name := range c.logNames {
		earlierDisks[name] = c.disks[name].CrashClone(vfs.CrashCloneCfg{})
	}
	c.upsertRecord(id)
	time.Sleep(2 * time.Second)
	for _, name := range c.logNames {
		c.CrashNode(name)
	}
	c.disks = earlierDisks
	c.refusesRecords.Store(false)
	c.StartNodes(c.logNames...)
	time.Sleep(5 * time.Second)
}

// acceptLoss returns the client of the command.
func (c *refusingCluster) acceptLoss() *logclient.Client {
	network := c.Network.GetHost("operator")
	log, err := logclient.Connect(c.t.Context(), logclient.Config{Seeds: c.GetSeeds(), Network: network})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(log.Close)
	acceptance := lossAcceptance{output: io.Discard, logger: slog.New(slog.DiscardHandler), skipsVerification: true}
	target := backup.Cluster{Log: log, Network: network, Store: c.Store}
	if err := acceptance.acceptReportedLosses(c.t.Context(), target, log.GetLogNodeAddresses()); err != nil {
		c.t.Fatal(err)
	}
	return log
}

// requireReportedLoss rolls back a write, and expects an error for reads until that loss is accepted.
func (c *refusingCluster) requireReportedLoss() {
	t, api := c.t, c.GetAPI(0)
	c.upsertRecord("kept")
	c.loseUpsert("acknowledged")
	if status, err := api.SendRequest(t.Context(), http.MethodGet, c.collectionPath+"/count", nil, nil); status != http.StatusServiceUnavailable {
		t.Fatalf("count: status=%d error=%v, expected status=503", status, err)
	}
	for _, name := range c.logNames {
		c.CrashNode(name)
	}
	c.StartNodes(c.logNames...)
	time.Sleep(5 * time.Second)
	c.acceptLoss()
	if ids := api.GetIDs(t, c.collectionPath); !slices.Equal(ids, []string{"kept"}) {
		t.Errorf("ids=%q after the accepted loss, expected only \"kept\"", ids)
	}
}

// startHistoryWithoutRecords accepts a loss of shard 1 while the store refuses commit records.
func startHistoryWithoutRecords(t *testing.T) (*refusingCluster, *logclient.Client) {
	c := startRefusingCluster(t, false)
	c.loseUpsert("accepted-loss")
	c.refusesRecords.Store(true)
	return c, c.acceptLoss()
}

func TestReceiptIsValidBeforeTheFirstCommitRecordOfACluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { startRefusingCluster(t, true).requireReportedLoss() })
}

func TestReceiptIsValidBeforeTheFirstCommitRecordOfAHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startHistoryWithoutRecords(t)
		c.requireReportedLoss()
	})
}

func TestReceiptOfAnAddedShardIsValidBeforeTheFirstCommitRecordOfAHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, log := startHistoryWithoutRecords(t)
		if err := membership.NewClient(log).SetShardCount(t.Context(), 2); err != nil {
			t.Fatal(err)
		}
		time.Sleep(40 * time.Second)
		c.collectionPath = createCollectionInShard(t, c.GetAPI(0), log, 2)
		c.requireReportedLoss()
	})
}
