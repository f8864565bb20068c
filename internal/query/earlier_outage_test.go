package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/statemachine"
)

// formatLongIDs returns IDs whose deletions exceed 1/64 of their table's memory.
func formatLongIDs(count int) (ids []string) {
	for index := range count {
		ids = append(ids, fmt.Sprintf("%0200d", index))
	}
	return ids
}

// createFlushedCollection returns a consumer at the head of a collection in memory, whose segment no disk cache has.
func (c *testCluster) createFlushedCollection(tenant string) *feedConsumer {
	consumer := &feedConsumer{model: c.createCollection(tenant, 2), vectors: map[string][]float32{}}
	consumer.model.writeRows(record.OperationUpsert, formatLongIDs(40))
	consumer.readAllPages(c.nodes[0], 100)
	c.truncateLog()
	consumer.model.checkCount(c.nodes[0])
	return consumer
}

func (c *testCluster) stallStore() {
	c.interceptFetch.Store(new(interceptor(func(ctx context.Context) error {
		<-ctx.Done()
		return errcode.Errorf(errcode.Unavailable, "the object store is stalled")
	})))
}

func (c *testCluster) createToken(model *modelCollection) mutation.ReadToken {
	token, err := c.nodes[0].mutations.CreateReadToken(c.t.Context(), model.reference)
	requireNoError(c.t, err)
	return token
}

// getAtToken reads all records, or those of ids.
func (c *testCluster) getAtToken(model *modelCollection, token mutation.ReadToken, ids ...string) (rowCount int, _ error) {
	ctx, cancel := statemachine.LimitDeadline(c.t.Context())
	defer cancel()
	request, result := GetRequest{Collection: model.reference, Limit: NoLimit, Token: token}, Result{}
	for _, id := range ids {
		request.IDs = append(request.IDs, []byte(id))
	}
	if err := c.nodes[0].Get(ctx, &request, &result); err != nil {
		return 0, err
	}
	return len(result.Lists[0]), nil
}

func TestFeedOfUnflushedDeletionsNeedsNoStore(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		consumer := cluster.createFlushedCollection("tenant")
		cluster.stallStore()
		consumer.model.writeRows(record.OperationDelete, formatLongIDs(30))
		consumer.model.logGroupDeletion(1)
		consumer.readAllPages(cluster.nodes[0], 7)
	})
}

func TestFeedFromBeforeAFlushedUpsertNeedsNoStore(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		consumer := cluster.createFlushedCollection("tenant")
		consumer.model.writeRows(record.OperationUpsert, []string{"flushed"})
		consumer.model.checkCount(cluster.nodes[0])
		cluster.truncateLog()
		cluster.stallStore()
		consumer.model.writeRows(record.OperationDelete, formatLongIDs(30))
		consumer.readAllPages(cluster.nodes[0], 7)
	})
}

func TestCommitBesideADeletionByFilterNeedsNoStore(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createFlushedCollection("tenant").model
		codec, err := cluster.nodes[0].mutations.ReadCodec(t.Context(), model.reference)
		requireNoError(t, err)
		token := codec.EncodeToken(cluster.createToken(model))
		commitRead := func(id string) error {
			transaction := &mutation.Transaction{Token: token, IDs: [][]byte{[]byte(id)}}
			_, err := cluster.nodes[0].mutations.CommitTransaction(t.Context(), mutation.Target{Collection: model.reference}, transaction)
			return err
		}
		removedID := formatLongIDs(1)[0]
		cluster.stallStore()
		model.logGroupDeletion(model.rows[removedID].group)
		requireNoError(t, commitRead("absent"))
		cluster.interceptFetch.Store(nil)
		requireCode(t, commitRead(removedID), errcode.Conflict)
	})
}

func TestAbsentIDHasItsEarlierRowAfterItsDeletionWasFlushed(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createFlushedCollection("tenant").model
		token, ids := cluster.createToken(model), formatLongIDs(39)
		model.writeRows(record.OperationDelete, ids)
		if rowCount, err := cluster.getAtToken(model, token, ids[0], "absent"); err != nil || rowCount != 1 {
			t.Fatalf("row_count=%d error=%v, expected 1", rowCount, err)
		}
		cluster.truncateLog()
		model.writeRows(record.OperationUpsert, []string{"later"})
		_, err := cluster.getAtToken(model, token, ids[0])
		requireCode(t, err, errcode.StaleRead)
	})
}

func TestEarlierTablesThatWaitForTheStoreLeaveSlotsForOtherTenants(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		var models []*modelCollection
		for index := range 3 {
			models = append(models, cluster.createFlushedCollection(fmt.Sprint("tenant", index)).model)
		}
		cluster.stallStore()
		var readers sync.WaitGroup
		defer readers.Wait()
		for _, model := range models {
			token := cluster.createToken(model)
			model.writeRows(record.OperationUpsert, []string{"later"})
			for range 8 {
				readers.Go(func() { _, _ = cluster.getAtToken(model, token) })
			}
		}
		unflushed := cluster.createCollection("other", 2)
		unflushed.insertRows(5)
		token := cluster.createToken(unflushed)
		unflushed.insertRows(1)
		synctest.Wait()
		if rowCount, err := cluster.getAtToken(unflushed, token); err != nil || rowCount != 5 {
			t.Errorf("row_count=%d error=%v, expected 5", rowCount, err)
		}
	})
}

func TestKnownIssueEarlierRowsOfACollectionInMemoryNeedTheStore(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		consumer := cluster.createFlushedCollection("tenant")
		model := consumer.model
		model.writeRows(record.OperationDelete, formatLongIDs(30))
		cluster.truncateLog()
		token := cluster.createToken(model)
		model.writeRows(record.OperationUpsert, []string{"later"})
		model.checkCount(cluster.nodes[0])
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error {
			return errcode.Errorf(errcode.Unavailable, "the object store is down")
		})))
		if _, err := consumer.readPage(cluster.nodes[0], 100); errcode.GetCode(err) != errcode.Unavailable {
			t.Errorf("feed of flushed deletions: error=%v; if it succeeds, remove that case of Q29 from docs/known-issues.md", err)
		}
		if _, err := cluster.getAtToken(model, token); errcode.GetCode(err) != errcode.Unavailable {
			t.Errorf("read at an earlier token: error=%v; if it succeeds, remove that case of Q29 from docs/known-issues.md", err)
		}
	})
}

func TestKnownIssueFeedAboveTheDeletionLimitNeedsTheStore(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		consumer := cluster.createFlushedCollection("tenant")
		var ids []string
		for index := range 300 {
			ids = append(ids, fmt.Sprintf("%04000d", index))
		}
		consumer.model.writeRows(record.OperationUpsert, ids)
		consumer.model.writeRows(record.OperationDelete, ids)
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error {
			return errcode.Errorf(errcode.Unavailable, "the object store is down")
		})))
		if _, err := consumer.readPage(cluster.nodes[0], 100); errcode.GetCode(err) != errcode.Unavailable {
			t.Errorf("error=%v; if the feed succeeds, remove that case of Q29 from docs/known-issues.md", err)
		}
		cluster.interceptFetch.Store(nil)
		consumer.readAllPages(cluster.nodes[0], 100)
	})
}
