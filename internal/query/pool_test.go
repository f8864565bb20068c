package query

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/query/poolagent"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
)

// planAssignments does the work of the system shard for large collections. A stopped node is expected to return.
func (c *testCluster) planAssignments(context.Context) {
	current := c.currentMap.Load()
	var nodes []pool.Node
	restartingNames := map[string]bool{}
	for name, member := range current.Members {
		service, isRunning := c.runningServices.Load(name)
		if restartingNames[name] = !isRunning; isRunning {
			report := service.(*Service).GetPoolReport()
			if !c.options.reportsCapacity {
				report.Capacity.MemoryBytes = 1
			}
			report.Capacity.DiskBytes = cmp.Or(c.options.reportedDiskBytes, report.Capacity.DiskBytes)
			report.Changes = slices.Clone(report.Changes)
			for index := range report.Changes {
				report.Changes[index].Demand.WriteRate = c.options.reportedWriteRate
			}
			nodes = append(nodes, pool.Node{Name: name, IsPool: member.IsPool, Report: *report})
		}
	}
	if changes := pool.PlanAssignments(current.Collections, nodes, restartingNames); len(changes) > 0 {
		state := current.State
		state.Collections = state.Collections.ApplyChanges(changes)
		c.currentMap.CompareAndSwap(current, placement.NewMap(state, current))
	}
}

// waitUntilMoved queries the collection until its slices have reached their owners.
func (c *testCluster) waitUntilMoved(model *modelCollection) {
	for range 10 {
		model.checkCount(c.nodes[0])
		time.Sleep(time.Second)
	}
}

func (c *testCluster) findSliceNodes(model *modelCollection) (owner, standby *testNode) {
	slice := c.currentMap.Load().Collections[model.reference.ID].Slices[0]
	findNode := func(name string) *testNode {
		return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.address == name })]
	}
	return findNode(slice.Owner), findNode(slice.Standby)
}

var poolOptions = clusterOptions{nodeCount: 4, firstPoolIndex: 1, reportsCapacity: true, diskCacheBytes: 1 << 30, shard: partitionedOptions.shard}

// runPoolTest starts test with a partitioned collection in the pool. Afterwards every GET takes virtual time.
func runPoolTest(t *testing.T, options clusterOptions, test func(t *testing.T, cluster *testCluster, model *modelCollection)) {
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		time.Sleep(time.Minute)
		cluster.truncateLog()
		cluster.waitUntilMoved(model)
		cluster.interceptFetch.Store(createDelay(100 * time.Millisecond))
		test(t, cluster, model)
	})
}

func TestStandbyTakesOverWithoutADownload(t *testing.T) {
	runPoolTest(t, poolOptions, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		model.insertRows(10)
		cluster.truncateLog()
		cluster.waitUntilMoved(model)
		owner, standby := cluster.findSliceNodes(model)
		owner.stopNode()
		model.checkTier(cluster.nodes[0], TierWarm)
		time.Sleep(2 * time.Second)
		cluster.startNode(owner)
		for range 20 {
			model.checkNoWait(cluster.nodes[0])
			time.Sleep(250 * time.Millisecond)
		}
		if first, second := cluster.findSliceNodes(model); first != standby || second != owner {
			t.Errorf("the slice is on %s and %s, expected %s and %s", first.address, second.address, standby.address, owner.address)
		}
	})
}

func TestStandbyCoordinatesIfTheOwnerCannotReachTheLog(t *testing.T) {
	runPoolTest(t, poolOptions, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		cluster.interceptBarrier.Store(new(interceptor(func(ctx context.Context) error {
			cluster.interceptBarrier.Store(nil)
			<-ctx.Done()
			return ctx.Err()
		})))
		model.checkTier(cluster.nodes[0], TierWarm)
	})
}

func TestUnqueriedCollectionLeavesMemoryAndStaysOnDisk(t *testing.T) {
	runPoolTest(t, poolOptions, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		hashes := collection.HashRange{Bits: cluster.getManifest(model).PartitionBits}
		if holderCount := cluster.countHolders(model, hashes); holderCount != 2 {
			t.Fatalf("holder_count = %d, expected 2", holderCount)
		}
		for range poolagent.IdleTimeout/time.Minute + 3 {
			cluster.nodes[0].NotifyWrite(model.reference, model.insertRows(1))
			time.Sleep(time.Minute)
		}
		if holderCount := cluster.countHolders(model, hashes); holderCount != 0 {
			t.Errorf("holder_count = %d for a collection that is only written, expected 0", holderCount)
		}
		cluster.truncateLog()
		owner, _ := cluster.findSliceNodes(model)
		owner.stopNode()
		model.checkTier(cluster.nodes[0], TierDisk)
	})
}

func TestDeletedCollectionLosesItsAssignment(t *testing.T) {
	runPoolTest(t, poolOptions, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		requireNoError(t, cluster.shards.DeleteCollection(t.Context(), model.reference.ID))
		time.Sleep(2 * time.Minute)
		if assignments := cluster.currentMap.Load().Collections; len(assignments) > 0 {
			t.Errorf("assignments = %v, expected none", assignments)
		}
	})
}

func TestGrowingCollectionMovesIntoThePoolWithoutAColdQuery(t *testing.T) {
	options := poolOptions
	options.shard.PartitionRows, options.shard.MaxBacklogRecords, options.shard.LargeBytes = 0, 0, 0
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, cellNode := cluster.createCollection("tenant", 2), cluster.nodes[0]
		model.checkCount(cellNode)
		cluster.interceptFetch.Store(createDelay(100 * time.Millisecond))
		for step := range 60 {
			if step < 11 {
				model.insertRows(pool.MinRowCount / 10)
			}
			model.checkTier(cellNode, TierWarm)
			time.Sleep(250 * time.Millisecond)
		}
		key := view.Key{Collection: model.reference}
		if owner, standby := cluster.findSliceNodes(model); standby == cellNode || !owner.views.IsWarm(key, 0) || cellNode.views.IsWarm(key, 0) {
			t.Errorf("the collection is on %s and %s, expected only pool nodes to hold it", owner.address, standby.address)
		}
	})
}

func TestBulkLoadEntersThePoolWithoutADownloadOnItsFirstOwner(t *testing.T) {
	options := poolOptions
	options.reportedWriteRate, options.shard = 40<<20, shard.Config{PartitionRows: 3 * pool.MinRowCount / 2, DeletionDelay: time.Minute}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, cellNode := cluster.createCollection("tenant", 2), cluster.nodes[0]
		loadRows := func(stepCount, stepRowCount int) {
			for range stepCount {
				model.insertRows(stepRowCount)
				model.checkTier(cellNode, TierWarm)
				time.Sleep(250 * time.Millisecond)
			}
		}
		model.checkCount(cellNode)
		loadRows(11, pool.MinRowCount/10)
		loadRows(12, 1)
		assignedOffset := collection.Offset(len(model.rows))
		loadRows(5, pool.MinRowCount/10)
		loadRows(40, 1)
		manifest := cluster.getManifest(model)
		if owner, _ := cluster.findSliceNodes(model); owner == cellNode || manifest.PartitionBits == 0 {
			t.Fatalf("owner=%s, partition_bits=%d: expected a split and a move", owner.address, manifest.PartitionBits)
		}
		for _, entry := range manifest.Segments {
			if entry.Offsets.End > assignedOffset && cellNode.config.Blobs.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length)) {
				t.Errorf("the first owner downloaded the segment of offsets=%v", entry.Offsets)
			}
		}
	})
}

func TestStandbyLeavesMemoryWhileOpenFilesFillItsDisk(t *testing.T) {
	runPoolTest(t, poolOptions, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		_, standby := cluster.findSliceNodes(model)
		key, partitionBits := view.Key{Collection: model.reference}, cluster.getManifest(model).PartitionBits
		file, err := standby.config.Blobs.OpenFile(collection.ObjectID{Shard: 1, Epoch: 1 << 30}, 0, poolOptions.diskCacheBytes)
		requireNoError(t, err)
		if time.Sleep(time.Second); standby.views.IsWarm(key, partitionBits) {
			t.Error("the standby is in memory beside an open file of the disk cache's size")
		}
		requireNoError(t, file.Close())
		if time.Sleep(3 * time.Minute); !standby.views.IsWarm(key, partitionBits) {
			t.Error("the standby has not returned to memory")
		}
	})
}

func TestPartialStandbyAnswersWithoutALoadAndThenDownloadsItsSlice(t *testing.T) {
	const rowCount, rowBytes, fetchDuration = 12000, 4 * 256, 100 * time.Millisecond
	options := poolOptions
	options.nodeCount, options.reportedDiskBytes = 3, 13*rowCount*rowBytes/10
	options.shard = shard.Config{PartitionRows: 8000, LargeBytes: 1 << 20, DeletionDelay: time.Minute}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, reader := cluster.createCollection("tenant", 256), cluster.nodes[0]
		model.insertRows(rowCount)
		time.Sleep(time.Minute)
		cluster.truncateLog()
		cluster.waitUntilMoved(model)
		owner, standby := cluster.findSliceNodes(model)
		manifest, assigned := cluster.getManifest(model), cluster.currentMap.Load().Collections[model.reference.ID].Slices
		if len(manifest.Segments) != 2 || len(assigned) != 2 || !assigned[0].IsPartial {
			t.Fatalf("segments=%+v, slices=%+v: expected two of each, and a partial standby", manifest.Segments, assigned)
		}
		wholeBytes := int64(manifest.Segments[0].Length + manifest.Segments[1].Length)
		if usedBytes, _ := standby.config.Blobs.GetUsage(); usedBytes > wholeBytes-rowCount/2*rowBytes*9/10 {
			t.Errorf("used_bytes=%d, expected whole_bytes=%d less the vectors of one slice", usedBytes, wholeBytes)
		}
		cluster.interceptFetch.Store(createDelay(fetchDuration))
		owner.stopNode()
		model.checkTier(reader, TierWarm)
		model.checkSearch(reader, 1, nil, 10)
		time.Sleep(10 * time.Second)
		model.checkNoWait(reader)
		if usedBytes, _ := standby.config.Blobs.GetUsage(); usedBytes < wholeBytes {
			t.Errorf("used_bytes=%d after the failover, expected whole_bytes=%d", usedBytes, wholeBytes)
		}
	})
}
