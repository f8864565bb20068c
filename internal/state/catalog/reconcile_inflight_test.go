package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// prepareUndelete returns the command of an undelete that has passed requireReconciliation.
func (c *lifecycleCluster) prepareUndelete(level string) (statemachine.Kind, *request) {
	ctx := c.t.Context()
	owner, err := c.tenants.ReadTenant(ctx, "acme")
	c.requireNoError(err)
	if level == "database" {
		items, err := c.ListDeletedDatabases(ctx, owner, 0, -1)
		c.requireNoError(err)
		arguments := newRequest(owner, "")
		arguments.ListedID, arguments.DatabaseID = uuid.MustParse(items[0].ID), collection.DatabaseID(uuid.New())
		return commandRestoreDatabase, arguments
	}
	items, err := c.ListDeletedCollections(ctx, owner, "main", 0, -1)
	c.requireNoError(err)
	arguments := newCollectionBinRequest(owner, "main", collection.ID(uuid.MustParse(items[0].ID)))
	found, err := c.lookUpCollection(ctx, readRecycledCollection, *arguments)
	c.requireNoError(err)
	c.describeFork(arguments, found.Collections[0], found.Collections[0].Name)
	return commandRestoreCollection, arguments
}

// waitForHistory establishes the precondition of Reconcile for shardID.
func (c *lifecycleCluster) waitForHistory(shardID statemachine.ShardID) error {
	for {
		if status, err := c.data.ReadSlots(c.t.Context(), shardID); err != nil || status.History > 0 {
			return err
		}
		time.Sleep(reconciliationPollInterval)
	}
}

func TestUndeleteThatSpansAnAcceptedLossDiscardsNoRecords(t *testing.T) {
	for _, level := range lifecycleLevels[1:] {
		for _, isCommitted := range []bool{true, false} {
			for seed := range *lifecycleSeedCount {
				t.Run(fmt.Sprintf("%s/committed=%t/seed=%d", level, isCommitted, seed), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { runSpanningUndelete(t, level, isCommitted, seed) })
				})
			}
		}
	}
}

func runSpanningUndelete(t *testing.T, level string, isCommitted bool, seed uint64) {
	c, random := startLifecycleCluster(t, nil), rand.New(rand.NewPCG(seed, 0))
	c.requireNoError(c.addTenant("acme"))
	time.Sleep(settleDelay)
	copyIndex, copiedDisks, catalogID := random.IntN(4), c.cluster.CopyDisks(), c.selectShard("acme")
	for index, action := range []string{"delete", "undelete", "delete"} {
		c.executeOperation(c.selectOperations(level, action)[0])
		if index+1 == copyIndex {
			copiedDisks = c.cluster.CopyDisks()
		}
	}
	kind, arguments := c.prepareUndelete(level)
	if isCommitted {
		_, err := sendRequest(t.Context(), c.cluster.Propose, catalogID, kind, arguments)
		c.requireNoError(err)
	}
	disks, subset := c.cluster.CopyDisks(), 1+random.IntN(7)
	c.stopCluster()
	for index := range lifecycleShardCount {
		if subset>>index&1 == 1 {
			disks[index+1] = copiedDisks[index+1]
		}
	}
	kept := readKeptCollections(t, disks)
	c = startLifecycleCluster(t, disks)
	defer c.stopCluster()
	c.nameCount, c.description = 1000, fmt.Sprintf("copy_index=%d is_catalog_lost=%t", copyIndex, subset>>(catalogID-1)&1 == 1)
	maxDelay, startDelay := time.Duration(1+random.IntN(200))*time.Millisecond, time.Duration(random.IntN(2500))*time.Millisecond
	c.cluster.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
		time.Sleep(rand.N(maxDelay))
		return execute()
	})
	var undelete sync.WaitGroup
	if !isCommitted {
		undelete.Go(func() {
			time.Sleep(startDelay + rand.N(15*maxDelay))
			_, _ = c.proposeCommand(t.Context(), kind, arguments)
		})
	}
	time.Sleep(startDelay)
	c.requireNoError(callEach(listShardIDs(lifecycleShardCount), c.waitForHistory))
	err := Reconcile(t.Context(), c.cluster, lifecycleShardCount)
	for attempt := 0; err != nil && attempt < 30; attempt++ {
		time.Sleep(time.Second)
		err = Reconcile(t.Context(), c.cluster, lifecycleShardCount)
	}
	undelete.Wait()
	c.requireNoError(err)
	c.cluster.SetInterceptor(nil)
	time.Sleep(10 * settleDelay)
	c.executeAll("undelete under another name")
	_, live := c.listOperations()
	for dimension, version := range kept {
		if !slices.ContainsFunc(live, func(listed liveCollection) bool {
			found, err := c.data.FindCollection(t.Context(), listed.ID)
			return err == nil && found != nil && found.Dimension == dimension && found.HeadOffset >= version.HeadOffset
		}) {
			t.Errorf("%s: the kept records are neither live nor restorable: dimension=%d max_delay=%s start_delay=%s", c.description, dimension, maxDelay, startDelay)
			return
		}
	}
}
