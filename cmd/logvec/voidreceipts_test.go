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

// requireUnreportedLoss accepts a loss of shard 1 while the store refuses commit records, and grows to shardCount shards.
// It then rolls back a write to the last shard. The query node runs throughout, so it has the receipt of that write.
func requireUnreportedLoss(t *testing.T, shardCount int) {
	disks, earlierDisks := map[string]*vfs.MemFS{}, map[string]*vfs.MemFS{}
	cluster := nodetest.New(t, nodetest.Options{LogNodeCount: 3, ShardCount: 1, ConfigureLog: func(config *node.LogConfig) {
		config.FS = disks[config.Name]
	}})
	logNames := cluster.Names[:3]
	for _, name := range logNames {
		disks[name] = vfs.NewCrashableMem()
	}
	cluster.StartNodes(cluster.Names...)
	cluster.WaitUntilReady()
	api := cluster.GetAPI(0)
	path := api.GetOrCreateCollection(t, "notes")
	upsertRecord := func(id string) {
		api.RequireSuccess(t, http.MethodPost, path+"/upsert", nodetest.Object{"ids": []string{id}, "embeddings": [][]float32{{1, 2}}}, nil)
	}
	loseUpsert := func(id string) {
		time.Sleep(4 * time.Second)
		for _, name := range logNames {
			earlierDisks[name] = disks[name].CrashClone(vfs.CrashCloneCfg{})
		}
		upsertRecord(id)
		time.Sleep(2 * time.Second)
		for _, name := range logNames {
			cluster.CrashNode(name)
			disks[name] = earlierDisks[name]
		}
	}
	loseUpsert("accepted-loss")
	cluster.StartNodes(logNames...)
	time.Sleep(5 * time.Second)

	var isRefusing atomic.Bool
	isRefusing.Store(true)
	cluster.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
		if isRefusing.Load() && method == objectstore.MethodPut && strings.HasPrefix(key, rollback.RecordKeyPrefix) {
			return errcode.Errorf(errcode.Unavailable, "the store refuses key=%q", key)
		}
		return execute()
	})
	network := cluster.Network.GetHost("operator")
	log, err := logclient.Connect(t.Context(), logclient.Config{Seeds: cluster.GetSeeds(), Network: network})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	acceptance := lossAcceptance{output: io.Discard, logger: slog.New(slog.DiscardHandler), skipsVerification: true}
	target := backup.Cluster{Log: log, Network: network, Store: cluster.Store}
	if err := acceptance.acceptReportedLosses(t.Context(), target, log.GetLogNodeAddresses()); err != nil {
		t.Fatal(err)
	}
	if shardCount > 1 {
		if err := membership.NewClient(log).SetShardCount(t.Context(), shardCount); err != nil {
			t.Fatal(err)
		}
		time.Sleep(40 * time.Second)
		path = createCollectionInShard(t, api, log, statemachine.ShardID(shardCount))
	}
	upsertRecord("kept")
	loseUpsert("acknowledged")
	isRefusing.Store(false)
	cluster.StartNodes(logNames...)
	time.Sleep(10 * time.Second)
	if ids := api.GetIDs(t, path); !slices.Equal(ids, []string{"kept"}) {
		t.Errorf("ids=%q, expected only \"kept\" (K51)", ids)
	}
}

func TestKnownIssueReceiptsAreVoidUntilAHistoryHasACommitRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requireUnreportedLoss(t, 1) })
}

func TestKnownIssueReceiptsOfAnAddedShardAreVoidUntilAHistoryHasACommitRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requireUnreportedLoss(t, 2) })
}
