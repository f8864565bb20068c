package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// secondCellRollback is a cluster whose second cell has lost an added shard that no commit record has.
type secondCellRollback struct {
	*twoCellCluster
	// log has a receipt of addedShard.
	log            *logclient.Client
	addedShard     statemachine.ShardID
	collectionPath string
}

// rollBackSecondCell adds shards while all requests to the store block, so no slot moves. After outageDuration, only the
// disks of the second cell return to earlier copies.
func rollBackSecondCell(t *testing.T, outageDuration time.Duration) *secondCellRollback {
	c := &secondCellRollback{twoCellCluster: startTwoCellCluster(t)}
	c.log = c.connectToFounders()
	t.Cleanup(c.log.Close)
	earlierDisks := c.cloneDisks()
	for index := range 16 {
		c.collectionPath = c.GetAPI(0).GetOrCreateCollection(t, fmt.Sprint("notes-", index))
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

func (c *secondCellRollback) acceptLoss() error {
	acceptance := lossAcceptance{output: io.Discard, logger: slog.New(slog.DiscardHandler), skipsVerification: true}
	cluster := backup.Cluster{Log: c.log, Network: c.network, Store: c.Store}
	return acceptance.acceptReportedLosses(c.t.Context(), cluster, c.log.GetLogNodeAddresses())
}

// K49. The outage outlasts the controller's first upload of the marker, so the system shard has removed the shard's founders.
func TestKnownIssueShardWithoutAReplicaOrARecordBlocksTheRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := rollBackSecondCell(t, 25*time.Second)
		if err := c.acceptLoss(); err != nil {
			t.Fatal(err)
		}
		if _, err := statemachine.ReadVersion(t.Context(), c.log, c.addedShard); err == nil {
			t.Fatalf("shard=%d serves, expected K49; remove it from the known issues", c.addedShard)
		}
		if err := c.acceptLoss(); !errors.Is(err, errNoRollback) {
			t.Fatalf("second call: error=%v, expected %q", err, errNoRollback)
		}
		status, err := c.GetAPI(0).SendRequest(t.Context(), http.MethodGet, c.collectionPath+"/count", nil, nil)
		if status != http.StatusServiceUnavailable {
			t.Errorf("count: status=%d error=%v, expected status=503", status, err)
		}
	})
}

// K50. The system shard still has the shard's founders, so they create it again.
func TestKnownIssueReceiptOfAMarkedShardWithoutSlotsStopsItsCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := rollBackSecondCell(t, 4*time.Second)
		if err := c.acceptLoss(); err != nil {
			t.Fatal(err)
		}
		if _, err := statemachine.ReadVersion(t.Context(), c.log, c.addedShard); err == nil {
			t.Fatalf("shard=%d serves, expected K50; remove it from the known issues", c.addedShard)
		}
		isStopped := slices.ContainsFunc(c.logNames[3:], func(name string) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return strings.Contains(fmt.Sprint(c.GetNode(name).WaitForFailure(ctx)), fmt.Sprintf("group=%d ", c.addedShard))
		})
		if !isStopped {
			t.Errorf("no log node has stopped for shard=%d, expected K50", c.addedShard)
		}
	})
}
