package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// addShards doubles the shard count, and returns the first added shard in the second cell.
func (c *twoCellCluster) addShards() statemachine.ShardID {
	log := c.connectToFounders()
	defer log.Close()
	if err := membership.NewClient(log).SetShardCount(c.t.Context(), 2*twoCellShardCount); err != nil {
		c.t.Fatal(err)
	}
	time.Sleep(15 * time.Second)
	status, err := membership.NewClient(log).GetStatus(c.t.Context())
	for _, shard := range status.Shards {
		if shard.Shard > twoCellShardCount && slices.Contains(shard.Replicas, c.logNames[3]) {
			return shard.Shard
		}
	}
	c.t.Fatalf("error=%v shards=%+v, expected an added shard in the second cell", err, status.Shards)
	return 0
}

// loseAddedShard adds a shard while the store refuses requests for keys with refusedPrefix. It then returns all disks
// to earlier copies, and accepts the loss. The returned client has a receipt of that shard.
func (c *twoCellCluster) loseAddedShard(refusedPrefix string) (*logclient.Client, statemachine.ShardID) {
	earlierDisks := c.cloneDisks()
	for index := range 16 {
		c.GetAPI(0).GetOrCreateCollection(c.t, fmt.Sprint("notes-", index))
	}
	time.Sleep(2 * time.Second)
	var isRestored atomic.Bool
	c.Store.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
		if !isRestored.Load() && strings.HasPrefix(key, refusedPrefix) {
			return errcode.Errorf(errcode.Unavailable, "the store refuses key=%q", key)
		}
		return execute()
	})
	shard := c.addShards()
	for _, name := range c.logNames[3:] { // The receipt needs a later term than the first one of a new shard.
		c.CrashNode(name)
		c.StartNodes(name)
		time.Sleep(10 * time.Second)
	}
	receiptHolder := c.connectToFounders()
	c.t.Cleanup(receiptHolder.Close)
	if _, err := statemachine.ReadVersion(c.t.Context(), receiptHolder, shard); err != nil {
		c.t.Fatal(err)
	}
	for _, name := range c.Names {
		c.CrashNode(name)
	}
	isRestored.Store(true)
	log := c.restartLogNodes(earlierDisks)
	acceptance := lossAcceptance{output: io.Discard, logger: slog.New(slog.DiscardHandler), skipsVerification: true}
	cluster := backup.Cluster{Log: log, Network: c.network, Store: c.Store}
	if err := acceptance.acceptReportedLosses(c.t.Context(), cluster, log.GetLogNodeAddresses()); err != nil {
		c.t.Fatal(err)
	}
	return receiptHolder, shard
}

func TestReceiptOfALostShardWithoutSlotsIsVoid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTwoCellCluster(t)
		receiptHolder, shard := c.loseAddedShard("")
		c.addShards()
		if _, err := statemachine.ReadVersion(t.Context(), receiptHolder, shard); err != nil {
			t.Errorf("shard=%d: %v, expected its successor to serve", shard, err)
		}
	})
}

func TestReceiptOfALostShardWithSlotsReportsItsLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTwoCellCluster(t)
		receiptHolder, shard := c.loseAddedShard(rollback.RecordKeyPrefix)
		time.Sleep(time.Minute) // The marker of the slot moves makes the system shard create the shard again.
		if _, err := statemachine.ReadVersion(t.Context(), receiptHolder, shard); err == nil {
			t.Fatalf("shard=%d serves, expected a report of its loss", shard)
		}
		isReported := slices.ContainsFunc(c.logNames, func(name string) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return strings.Contains(fmt.Sprint(c.GetNode(name).WaitForFailure(ctx)), fmt.Sprintf("group=%d ", shard))
		})
		// A successor that has not passed the receipt's term has skipped no entry, so it waits instead.
		receiptEntry := rollback.Receipt(receiptHolder.GetReceipt(shard)).GetEntry()
		replies, _ := callLogNodes(t.Context(), c.network, c.GetSeeds(), multiraft.FetchWaitingReplicas)
		isReported = isReported || slices.ContainsFunc(slices.Concat(replies...), func(w multiraft.WaitingReplica) bool {
			return w.Shard == shard && w.Reason == multiraft.WaitForLostEntries && w.Loss != nil && w.Loss.RecordedEntry == receiptEntry
		})
		if !isReported {
			t.Errorf("no log node has stopped or waits for shard=%d, expected a report of its loss", shard)
		}
	})
}
