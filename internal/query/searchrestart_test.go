package query

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	slowSearchRowCount, slowSearchPartitionBits = 20_000, 2
	// A step exceeds minLeasingDuration, but is too short for a failover.
	slowSearchStepCount, slowSearchStepDuration = 16, 260 * time.Millisecond
	slowSearchFlushDuration                     = 200 * time.Millisecond
)

// slowSearchTest has a collection whose partitions are large enough to swap to their flushed segments.
type slowSearchTest struct {
	*testCluster
	model *modelCollection
}

// runSlowSearchTest runs disturbSearch from 10 ms after the start of a request whose steps each take one round trip.
// memoryBytes is the budget of the views, or 0 for the default.
func runSlowSearchTest(t *testing.T, memoryBytes int64, disturbSearch func(s slowSearchTest), checkResult func(restartCount int, err error)) {
	options := partitionedOptions
	options.shard.PartitionRows, options.shard.MaxBacklogRecords, options.shard.FlushAge = 6000, 30_000, 50*time.Millisecond
	options.query.HedgeDelay, options.query.MemoryBytes = time.Minute, memoryBytes
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		s := slowSearchTest{cluster, cluster.createCollection("tenant", 1)}
		s.upsertAndFlush(slowSearchRowCount)
		for range 15 {
			time.Sleep(time.Second)
			s.queryPartitions()
		}
		if partitionBits := s.getManifest(s.model).PartitionBits; partitionBits != slowSearchPartitionBits {
			t.Fatalf("partition_bits=%d, expected %d", partitionBits, slowSearchPartitionBits)
		}
		cluster.network.SetDelay(func(_, _ string) time.Duration { return slowSearchStepDuration / 2 })
		s.queryPartitions()
		var searches sync.WaitGroup
		defer searches.Wait()
		searches.Go(func() {
			err := s.nodes[0].RunSearches(t.Context(), s.model.reference, slices.Repeat([]plan.Search{{Limit: 1}}, slowSearchStepCount), new(Result))
			restartCount := 0
			for _, node := range s.nodes {
				restartCount += int(readCounter(t, node.metrics.resolveCount))
			}
			checkResult(restartCount, err)
		})
		time.Sleep(10 * time.Millisecond)
		disturbSearch(s)
	})
}

func (s slowSearchTest) upsertAndFlush(recordCount int) {
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	for index, id := range formatIDs(0, recordCount) {
		builder.AddRecord(&record.Record{ID: []byte(id), Vector: []float32{float32(index)}})
	}
	_, err := s.shards.Append(s.t.Context(), s.model.reference, builder.FinishBatch())
	requireNoError(s.t, err)
	time.Sleep(slowSearchFlushDuration)
}

// queryPartitions makes the partitions apply the latest manifest.
func (s slowSearchTest) queryPartitions() {
	_, _, err := s.nodes[0].Count(s.t.Context(), s.model.reference)
	requireNoError(s.t, err)
}

// evictPartitions removes the views as a read that fails on a full disk cache does, or the memory budget after maxStepGap.
func (s slowSearchTest) evictPartitions() {
	for _, node := range s.nodes {
		for prefix := range uint32(1 << slowSearchPartitionBits) {
			node.views.RemoveView(view.Key{Collection: s.model.reference, Hashes: collection.HashRange{Prefix: prefix, Bits: slowSearchPartitionBits}})
		}
	}
}

// This asserts the known issue Q10. The eviction of a view drops its leases, so each flush restarts the request.
func TestKnownIssueSlowSearchFailsIfItsViewsAreEvictedBesideFlushes(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		t.Run(fmt.Sprint("is_evicted=", isEvicted), func(t *testing.T) {
			runSlowSearchTest(t, 0, func(s slowSearchTest) {
				for range maxResolveCount {
					time.Sleep(2 * slowSearchStepDuration) // The second step of the attempt has leased the offset.
					if s.upsertAndFlush(8000); isEvicted {
						s.evictPartitions()
					}
					s.queryPartitions()
					time.Sleep(slowSearchStepDuration - slowSearchFlushDuration)
				}
			}, func(restartCount int, err error) {
				isOffsetLost := errcode.GetCode(err) == errcode.Unavailable && strings.Contains(err.Error(), table.ErrOffsetNotRetained.Error())
				if isEvicted && !isOffsetLost {
					t.Errorf("error=%v, expected %q while Q10 is open", err, table.ErrOffsetNotRetained)
				} else if !isEvicted && (err != nil || restartCount > 0) {
					t.Errorf("error=%v, restart_count=%d, expected one successful attempt", err, restartCount)
				}
			})
		})
	}
}

// This asserts the known issue Q10. The first step takes no lease, and a lease does not cover the partitions of a split.
func TestKnownIssueSlowSearchRestartsAfterASplitOrAnEarlyFlush(t *testing.T) {
	for name, test := range map[string]struct {
		stepIndex, recordCount int
		isRestarted            bool
	}{
		"flush in the first step": {0, 8000, true},
		"flush in the third step": {2, 8000, false},
		"split in the third step": {2, 26_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowSearchTest(t, 0, func(s slowSearchTest) {
				time.Sleep(time.Duration(test.stepIndex) * slowSearchStepDuration)
				s.upsertAndFlush(test.recordCount)
				for range 3 {
					s.queryPartitions()
				}
				if partitionBits := s.getManifest(s.model).PartitionBits; (partitionBits > slowSearchPartitionBits) != (test.recordCount > slowSearchRowCount) {
					t.Errorf("partition_bits=%d after record_count=%d, expected a split only after new records", partitionBits, test.recordCount)
				}
			}, func(restartCount int, err error) {
				if err != nil || (restartCount > 0) != test.isRestarted {
					t.Errorf("error=%v, restart_count=%d, expected no error and is_restarted=%v while Q10 is open", err, restartCount, test.isRestarted)
				}
			})
		})
	}
}

func TestSlowSearchKeepsItsViewsBetweenItsSteps(t *testing.T) {
	const memoryBytes = 64 << 10
	runSlowSearchTest(t, memoryBytes, func(s slowSearchTest) {
		time.Sleep(2 * slowSearchStepDuration) // The second step has leased the offset.
		s.upsertAndFlush(8000)
		s.queryPartitions()
		time.Sleep(slowSearchStepCount*slowSearchStepDuration + 2*time.Second)
		for _, node := range s.nodes {
			if usage := node.views.GetUsage(); usage.MemoryBytes > memoryBytes {
				t.Errorf("usage=%+v after the search, expected at most memory_bytes=%d", usage, memoryBytes)
			}
		}
	}, func(restartCount int, err error) {
		if err != nil || restartCount > 0 {
			t.Errorf("error=%v, restart_count=%d, expected one successful attempt", err, restartCount)
		}
	})
}

func TestSlowSearchKeepsItsViewsBesideReadsThatBypassTheDiskCache(t *testing.T) {
	runSlowSearchTest(t, 0, func(s slowSearchTest) {
		time.Sleep(2 * slowSearchStepDuration) // The second step has leased the offset.
		s.upsertAndFlush(8000)
		for _, node := range s.nodes {
			for range 1 << slowSearchPartitionBits { // Each call evicts one view, because the open files fit the disk cache.
				other := node.views.AcquireView(view.Key{Collection: collection.Reference{ID: collection.ID{1}}})
				other.FreeCacheSpace()
				other.Release()
			}
		}
		s.queryPartitions()
	}, func(restartCount int, err error) {
		if err != nil || restartCount > 0 {
			t.Errorf("error=%v, restart_count=%d, expected one successful attempt", err, restartCount)
		}
	})
}
