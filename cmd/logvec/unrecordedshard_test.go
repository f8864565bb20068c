package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// secondCellRollback is a cluster whose second cell has lost an added shard that no commit record has.
type secondCellRollback struct {
	*twoCellCluster
	// log has a receipt of addedShard.
	log        *logclient.Client
	addedShard statemachine.ShardID
}

// rollBackSecondCell adds shards while all requests to the store block, so no slot moves. After outageDuration, only the
// disks of the second cell return to earlier copies.
func rollBackSecondCell(t *testing.T, outageDuration time.Duration) *secondCellRollback {
	return rollBackSecondCellOf(startTwoCellCluster(t), outageDuration)
}

func rollBackSecondCellOf(cluster *twoCellCluster, outageDuration time.Duration) *secondCellRollback {
	t, c := cluster.t, &secondCellRollback{twoCellCluster: cluster}
	c.log = c.connectToFounders()
	t.Cleanup(c.log.Close)
	earlierDisks := c.cloneDisks()
	for index := range 16 {
		c.GetAPI(0).GetOrCreateCollection(t, fmt.Sprint("notes-", index))
	}
	time.Sleep(2 * time.Second)
	outageEnded := make(chan struct{})
	c.Store.SetInterceptor(func(ctx context.Context, _ objectstore.Method, _ string, execute func() error) error {
		select {
		case <-outageEnded:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return execute()
	})
	if err := membership.NewClient(c.log).SetShardCount(t.Context(), 2*twoCellShardCount); err != nil {
		t.Fatal(err)
	}
	time.Sleep(outageDuration)
	status, err := membership.NewClient(c.log).GetStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	index := slices.IndexFunc(status.Shards, func(shard membership.ShardStatus) bool {
		return shard.Shard > twoCellShardCount && slices.Contains(shard.Replicas, c.logNames[3])
	})
	if index < 0 {
		t.Fatalf("shards=%+v, expected an added shard in the second cell", status.Shards)
	}
	c.addedShard = status.Shards[index].Shard
	if _, err := statemachine.ReadVersion(t.Context(), c.log, c.addedShard); err != nil {
		t.Fatal(err)
	}
	for _, name := range c.logNames[3:] {
		c.CrashNode(name)
		c.disks[name] = earlierDisks[name]
	}
	close(outageEnded)
	c.StartNodes(c.logNames[3:]...)
	time.Sleep(5 * time.Second)
	return c
}

// requireRecovery accepts the loss once. The output must name the added shard, which then serves the holder of its receipt
// and gets slots.
func (c *secondCellRollback) requireRecovery() {
	t := c.t
	var output strings.Builder
	acceptance := lossAcceptance{output: &output, logger: slog.New(slog.DiscardHandler), skipsVerification: true}
	cluster := backup.Cluster{Log: c.log, Network: c.network, Store: c.Store}
	if err := acceptance.acceptReportedLosses(t.Context(), cluster, c.log.GetLogNodeAddresses()); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(output.String(), fmt.Sprintf("hard %d ", c.addedShard)) {
		t.Errorf("output=%q, expected a line for shard=%d", output.String(), c.addedShard)
	}
	if _, err := statemachine.ReadVersion(t.Context(), c.log, c.addedShard); err != nil {
		t.Fatalf("shard=%d: %v, expected it to serve", c.addedShard, err)
	}
	nodetest.WaitUntil(t, "the added shard has slots", func() bool {
		status, err := membership.NewClient(c.log).GetStatus(t.Context())
		return err == nil && status.Shards[c.addedShard].SlotCount > 0
	})
	api := c.GetAPI(0)
	path := createCollectionInShard(t, api, c.log, c.addedShard)
	api.RequireSuccess(t, http.MethodPost, path+"/upsert", nodetest.Object{"ids": []string{"later"}, "embeddings": [][]float32{{1, 2}}}, nil)
	if err := acceptance.acceptReportedLosses(t.Context(), cluster, c.log.GetLogNodeAddresses()); !errors.Is(err, errNoRollback) {
		t.Errorf("second call: error=%v, expected %q", err, errNoRollback)
	}
}

// The outage outlasts the controller's first upload of the marker, so the system shard has removed the shard's founders.
func TestAcceptLossCreatesAShardWithoutAReplicaOrARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { rollBackSecondCell(t, 25*time.Second).requireRecovery() })
}

// The system shard cannot name the added shard before the loss is accepted.
func TestAcceptLossCreatesAnUnrecordedShardOfAWaitingSystemShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := rollBackSecondCell(t, 25*time.Second)
		earlierDisks := c.cloneDisks()
		if err := membership.NewClient(c.log).SetShardCount(t.Context(), 2*twoCellShardCount); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		for _, name := range c.logNames[:3] {
			c.CrashNode(name)
			c.disks[name] = earlierDisks[name]
		}
		c.StartNodes(c.logNames[:3]...)
		time.Sleep(5 * time.Second)
		if _, err := statemachine.ReadVersion(t.Context(), c.log, statemachine.SystemShard); err == nil {
			t.Fatal("the system shard serves, expected it to wait")
		}
		c.requireRecovery()
	})
}

// The system shard still has the shard's founders, so they create it again.
func TestAcceptLossIncludesAShardThatItsFoundersHaveCreatedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { rollBackSecondCell(t, 4*time.Second).requireRecovery() })
}

// The replaced disks have rejoined before the shard was added, so their predecessors cannot have it.
func TestAcceptLossCreatesAnUnrecordedShardOnLaterDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTwoCellCluster(t)
		for _, name := range c.logNames[3:] {
			c.CrashNode(name)
			c.disks[name] = vfs.NewCrashableMem()
			c.StartNode(name)
			c.WaitUntilReady()
			time.Sleep(10 * time.Second)
		}
		rollBackSecondCellOf(c, 25*time.Second).requireRecovery()
	})
}
