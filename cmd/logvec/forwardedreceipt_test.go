package main

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// forwardedCollectionCount makes the probability that the first query node owns all collections 2^-32.
const forwardedCollectionCount = 32

// restartAfterUpserts writes one record to each of some new collections through the first query node, restarts all
// log nodes, and returns the paths. With isRolledBack the disks lack the records, and no commit record has them.
func (c *refusingCluster) restartAfterUpserts(isRolledBack bool) (paths []string) {
	api := c.GetAPI(0)
	for index := range forwardedCollectionCount {
		paths = append(paths, api.GetOrCreateCollection(c.t, fmt.Sprint("forwarded-", index)))
	}
	time.Sleep(4 * time.Second)
	c.refusesRecords.Store(true)
	c.upsertRecord("kept") // The copies are as new as the commit records.
	earlierDisks := map[string]*vfs.MemFS{}
	for _, name := range c.logNames {
		earlierDisks[name] = c.disks[name].CrashClone(vfs.CrashCloneCfg{})
	}
	for _, path := range paths {
		api.RequireSuccess(c.t, http.MethodPost, path+"/upsert", nodetest.Object{"ids": []string{"acknowledged"}, "embeddings": [][]float32{{1, 2}}}, nil)
	}
	for _, name := range c.logNames {
		c.CrashNode(name)
	}
	if isRolledBack {
		c.disks = earlierDisks
	}
	c.StartNodes(c.logNames...)
	time.Sleep(5 * time.Second)
	return paths
}

// listCountOutcomes reads the counts of paths concurrently through one query node, and returns the distinct outcomes.
func (c *refusingCluster) listCountOutcomes(queryNodeIndex int, paths []string) []string {
	outcomes := make([]string, len(paths))
	var reads sync.WaitGroup
	for index, path := range paths {
		reads.Go(func() {
			var count int
			status, err := c.GetAPI(queryNodeIndex).SendRequest(c.t.Context(), http.MethodGet, path+"/count", nil, &count)
			if outcomes[index] = fmt.Sprint("count=", count); err != nil {
				outcomes[index] = fmt.Sprint("status=", status)
			}
		})
	}
	reads.Wait()
	slices.Sort(outcomes)
	return slices.Compact(outcomes)
}

func TestHolderOfAReceiptForwardsNoReadWithoutItsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRefusingCluster(t, false)
		if outcomes := c.listCountOutcomes(0, c.restartAfterUpserts(true)); !slices.Equal(outcomes, []string{"status=503"}) {
			t.Errorf("outcomes=%q, expected only status=503", outcomes)
		}
	})
}

func TestReceiptIsAcceptedAfterARestartWhileItsHolderCannotReachTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRefusingCluster(t, false)
		paths := c.restartAfterUpserts(false)
		for _, name := range c.logNames {
			c.Network.Block("query-0", name)
		}
		if outcomes := c.listCountOutcomes(0, paths); !slices.Equal(outcomes, []string{"count=1"}) {
			t.Errorf("outcomes=%q, expected only count=1", outcomes)
		}
		c.Network.Heal()
	})
}

// K64 in the known issues of docs/known-issues.md.
func TestKnownIssueOtherQueryNodeReadsWithoutTheWriteOfARefusedReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRefusingCluster(t, false)
		paths := c.restartAfterUpserts(true)
		c.listCountOutcomes(0, paths) // The leader refuses the receipt, and cannot upload it.
		if outcomes := c.listCountOutcomes(1, paths); !slices.Contains(outcomes, "count=0") {
			t.Errorf("outcomes=%q, expected the stale count=0", outcomes)
		}
	})
}
