package query

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
)

// feedConsumer copies the vectors of a collection.
type feedConsumer struct {
	model   *modelCollection
	cursor  FeedCursor
	vectors map[string][]float32
}

func (c *feedConsumer) readPage(node *testNode, limit int) (hasMore bool, _ error) {
	var result Result
	page, err := node.ReadFeed(context.Background(), &FeedRequest{c.model.reference, c.cursor, limit, IncludeVector}, &result)
	if err != nil {
		return false, err
	}
	pageIDs := map[string]bool{}
	for _, row := range result.Lists[0] {
		c.vectors[string(row.ID)], pageIDs[string(row.ID)] = row.Vector, true
	}
	for _, id := range page.DeletedIDs {
		delete(c.vectors, string(id))
		pageIDs[string(id)] = true
		if _, isLive := c.model.rows[string(id)]; isLive {
			c.model.t.Fatalf("the page deletes the live record %q", id)
		}
	}
	if length := len(result.Lists[0]) + len(page.DeletedIDs); length != len(pageIDs) || length > limit {
		c.model.t.Fatalf("page has length=%d and distinct_id_count=%d for limit=%d", length, len(pageIDs), limit)
	}
	isEqual := func(vector []float32, row modelRow) bool { return slices.Equal(vector, row.vector) }
	if c.cursor = page.NextCursor; !page.HasMore && !maps.EqualFunc(c.vectors, c.model.rows, isEqual) {
		c.model.t.Fatalf("the copy with row_count=%d differs from the collection with row_count=%d", len(c.vectors), len(c.model.rows))
	}
	return page.HasMore, nil
}

func (c *feedConsumer) readAllPages(node *testNode, limit int) {
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = c.readPage(node, limit)
		requireNoError(c.model.t, err)
	}
}

// logGroupDeletion deletes the rows of a group at one offset.
func (m *modelCollection) logGroupDeletion(group int) {
	builder := record.StartBatch(nil, record.OperationDeleteWhere, createGroupFilter(group))
	_, err := m.shards.Append(context.Background(), m.reference, builder.FinishBatch())
	requireNoError(m.t, err)
	maps.DeleteFunc(m.rows, func(_ string, row modelRow) bool { return row.group == group })
}

type feedShape struct {
	options  clusterOptions
	rowCount int
}

var feedShapes = map[string]feedShape{
	"small":       {clusterOptions{nodeCount: 2}, 200},
	"indexed":     {clusterOptions{nodeCount: 2, shard: shard.Config{LargeBytes: 16 << 10}}, 8000},
	"partitioned": {partitionedOptions, 1500},
}

func TestFeedCopyEqualsTheCollectionAfterEachLastPage(t *testing.T) {
	for name, shape := range feedShapes {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				runClusterTest(t, shape.options, func(t *testing.T, cluster *testCluster) {
					model, random := cluster.createCollection("tenant", 2), rand.New(rand.NewPCG(seed, 0))
					model.insertRows(shape.rowCount >> seed)
					consumers := []*feedConsumer{{model: model, vectors: map[string][]float32{}}, {model: model, vectors: map[string][]float32{}}}
					for range 150 {
						ids, node := model.sampleIDs(1+random.IntN(shape.rowCount/4), shape.rowCount), cluster.nodes[random.IntN(len(cluster.nodes))]
						switch action := random.IntN(20); {
						case action < 6:
							model.writeRows(record.OperationUpsert, ids)
						case action < 8:
							model.writeRows(record.OperationDelete, ids)
						case action == 8:
							model.logGroupDeletion(random.IntN(groupCount))
						case action == 9:
							cluster.restartNodes()
						case action < 12:
							time.Sleep(time.Duration(random.IntN(8)) * time.Second)
							cluster.truncateLog()
						default: // The second consumer lags.
							_, err := consumers[action/19].readPage(node, 1+random.IntN(shape.rowCount>>random.IntN(3)))
							requireNoError(t, err)
						}
					}
					for _, consumer := range consumers {
						consumer.readAllPages(cluster.nodes[0], shape.rowCount/30)
					}
					if partitionBits := cluster.getManifest(model).PartitionBits; (partitionBits > 0) != (name == "partitioned") {
						t.Errorf("partition_bits=%d", partitionBits)
					}
				})
			})
		}
	}
}

func (c *testCluster) isInStore(text string) bool {
	objects, err := c.store.ListObjects(context.Background(), "", "", 1<<20)
	requireNoError(c.t, err)
	for _, object := range objects {
		if data, _ := c.store.GetObject(context.Background(), object.Key); bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

func TestFeedKeepsADeletedIDForTheCursorAgeAndAtMostThePurgeAge(t *testing.T) {
	const purgeAge, deletedID = 80 * time.Second, "deleted-record"
	for name, shape := range feedShapes {
		for _, isRepeated := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isRepeated), func(t *testing.T) {
				options := shape.options
				options.shard.PurgeAge = purgeAge
				runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
					model := cluster.createCollection("tenant", 2)
					model.insertRows(shape.rowCount)
					model.writeRows(record.OperationAdd, []string{deletedID})
					consumer := &feedConsumer{model: model, vectors: map[string][]float32{}}
					consumer.readAllPages(cluster.nodes[0], shape.rowCount)
					firstCursor, deadline := consumer.cursor, time.Now().Add(purgeAge)
					model.writeRows(record.OperationDelete, []string{deletedID})
					model.writeRows(record.OperationUpsert, formatIDs(0, shape.rowCount+100))
					time.Sleep(purgeAge/2 - 3*time.Second)
					cluster.truncateLog()
					if manifest := cluster.getManifest(model); len(manifest.Segments) != 1<<manifest.PartitionBits {
						t.Fatalf("segments=%+v, expected one per partition", manifest.Segments)
					}
					cluster.restartNodes()
					consumer.readAllPages(cluster.nodes[0], shape.rowCount)
					var err error
					for ; time.Now().Before(deadline); time.Sleep(time.Second) {
						if consumer.cursor = firstCursor; isRepeated { // Each repetition renews the hold.
							_, err = consumer.readPage(cluster.nodes[0], 1)
						}
					}
					if cluster.isInStore(deletedID) || isRepeated && errcode.GetCode(err) != errcode.StaleRead {
						t.Errorf("after the purge age: is_in_store=%t error=%v", cluster.isInStore(deletedID), err)
					}
					_, err = consumer.readPage(cluster.nodes[0], 1)
					requireCode(t, err, errcode.StaleRead)
					if manifest := cluster.getManifest(model); manifest.Version > 6<<manifest.PartitionBits {
						t.Errorf("manifest has version=%d for partition_bits=%d: merges repeat", manifest.Version, manifest.PartitionBits)
					}
				})
			})
		}
	}
}

// BenchmarkFeed measures pages of up to 1,000 changes with documents and metadata, from a warm node.
func BenchmarkFeed(b *testing.B) {
	for _, rowCount := range []int{1000, 2_000_000} {
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			cluster := startCluster(b, clusterOptions{
				diskCacheBytes: 4 << 30, query: Config{MemoryBytes: 4 << 30}, shard: shard.Config{PartitionRows: 500_000, DeletionDelay: time.Minute},
			})
			model, cursor := cluster.createCollection("tenant", 32), FeedCursor{}
			for range max(1, rowCount/10_000) {
				model.insertRows(min(rowCount, 10_000))
			}
			readAllPages := func() (page FeedPage, pageCount int) {
				for page = (FeedPage{NextCursor: cursor, HasMore: true}); page.HasMore; pageCount++ {
					var err error
					request := FeedRequest{model.reference, page.NextCursor, 1000, IncludeDocument | IncludeMetadata}
					page, err = cluster.nodes[0].ReadFeed(b.Context(), &request, new(Result))
					requireNoError(b, err)
				}
				return page, pageCount
			}
			measurePages := func(name string) {
				cluster.truncateLog()
				cluster.restartNodes()
				lastPage, pageCount := readAllPages()
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						readAllPages()
					}
					b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*pageCount), "ms/page")
				})
				cursor = lastPage.NextCursor
			}
			measurePages("copy")
			measurePages("no change")
			model.writeRows(record.OperationUpsert, model.sampleIDs(1000, rowCount))
			measurePages("1000 upserts")
			model.logGroupDeletion(0)
			measurePages("deletion of a fifth")
		})
	}
}

func TestDeletedIDsThatAFeedHoldsLeaveTheStoredBytes(t *testing.T) {
	const purgeAge, idCount, idBytes = 80 * time.Second, 500, 100
	options := clusterOptions{shard: shard.Config{PurgeAge: purgeAge}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 2)
		var ids []string
		for index := range idCount {
			ids = append(ids, fmt.Sprintf("%0*d", idBytes, index))
		}
		model.writeRows(record.OperationAdd, ids)
		consumer := &feedConsumer{model: model, vectors: map[string][]float32{}}
		consumer.readAllPages(cluster.nodes[0], idCount)
		model.writeRows(record.OperationDelete, ids[1:])
		time.Sleep(purgeAge/2 - 3*time.Second)
		requireStoredBytes := func(maxBytes uint64) {
			t.Helper()
			if usage, err := cluster.shards.GetTenantUsage(t.Context(), "tenant"); err != nil || usage.StoredBytes > maxBytes {
				t.Errorf("stored_bytes=%d error=%v, expected at most %d", usage.StoredBytes, err, maxBytes)
			}
		}
		if segments := cluster.getManifest(model).Segments; len(segments) != 1 || segments[0].Length < idCount*idBytes {
			t.Fatalf("segments=%+v, expected one with the deleted IDs", segments)
		}
		requireStoredBytes(1000)
		consumer.readAllPages(cluster.nodes[0], idCount)
		requireNoError(t, cluster.shards.DeleteCollection(t.Context(), model.reference.ID))
		requireStoredBytes(0)
	})
}
