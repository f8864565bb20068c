package pool

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
)

func TestSliceCountFollowsTheScannedBytes(t *testing.T) {
	const rowCount = 6_000_000
	for dimension, expectedCount := range map[int64]int{384: 1, 768: 2, 1536: 4, 3072: 8} {
		s, change := newSimulation(t, 0, 16), makeChange(1, rowCount, 5)
		change.Demand.MemoryBytes = rowCount * (dimension/4 + 32)
		if s.planUntilStable(change); len(s.countOwnedSlices()) != expectedCount {
			t.Errorf("dimension=%d: owners=%v, expected %d", dimension, s.countOwnedSlices(), expectedCount)
		}
	}
}

// copyKey is one of 32 hash ranges on a node.
type copyKey struct {
	number, prefix int
	node           string
}

// measureCopies returns the disk bytes of each copy, and the largest usage of each resource on any owner.
func (s *simulation) measureCopies() (copies map[copyKey]int64, maxUsage usage) {
	copies, usages := map[copyKey]int64{}, map[string]usage{}
	for id, assignment := range s.table {
		for prefix := range 32 {
			slice := assignment.Slices[prefix*len(assignment.Slices)/32]
			share := computeUsage(&assignment.Demand, 32, s.nodes[0].Report.Capacity)
			usages[slice.Owner] = usages[slice.Owner].addScaled(share, 1)
			copies[copyKey{int(id[0])<<8 | int(id[1]), prefix, slice.Owner}] = assignment.Demand.DiskBytes / 32
			if slice.Standby != "" {
				usages[slice.Standby] = usages[slice.Standby].addScaled(usage{diskResource: share[diskResource]}, 1)
				copies[copyKey{int(id[0])<<8 | int(id[1]), prefix, slice.Standby}] = assignment.Demand.DiskBytes / 32
			}
		}
	}
	for _, used := range usages {
		for resource := range used {
			maxUsage[resource] = max(maxUsage[resource], used[resource])
		}
	}
	return copies, maxUsage
}

func TestEightBillionRowsStayBalancedAfterTheLossOfAServer(t *testing.T) {
	const collectionCount, serverCount, diskBytes = 300, 26, 1.9e12
	s := newSimulation(t, 0, serverCount)
	for index := range s.nodes {
		s.nodes[index].Report.Capacity = Capacity{MemoryBytes: 54 << 30, DiskBytes: diskBytes, CoreCount: 16}
	}
	var changes []Change
	for number := range collectionCount {
		change := makeChange(number, []int64{50e6, 20e6, 10e6}[number%3], 5)
		queryRate := 400 * math.Pow(float64(number+1), -0.9) / 8.26
		change.Demand.MemoryBytes = 128 * change.Demand.RowCount
		change.Demand.CoreCount = queryRate * 3.5e-9 * float64(change.Demand.RowCount)
		changes = append(changes, change)
	}
	var copies map[copyKey]int64
	// planAndCheck returns the bytes that each node must download.
	planAndCheck := func(phase string, changes ...Change) (downloads map[string]int64) {
		s.planUntilStable(changes...)
		next, maxUsage := s.measureCopies()
		downloads, mapBytes := map[string]int64{}, len(wire.Marshal(s.table))
		for key, sizeBytes := range next {
			if copies[key] == 0 {
				downloads[key.node] += sizeBytes
			}
		}
		t.Logf("%s: copy_count=%d map_bytes=%d max_usage=%.2f", phase, len(next), mapBytes, maxUsage)
		if copies = next; len(copies) != 2*32*collectionCount || maxUsage.getMaximum() > maxDiskShare || mapBytes > 128<<10 {
			t.Errorf("%s: expected two copies of all rows, a usage of at most %v and 128 KiB", phase, maxDiskShare)
		}
		return downloads
	}
	planAndCheck("initial", changes...)
	s.nodes, s.restartingNames = s.nodes[1:], map[string]bool{"node00": true}
	if downloads := planAndCheck("failover"); len(downloads) > 0 || s.countOwnedSlices()["node00"] > 0 {
		t.Errorf("downloads=%v, expected the standbys to take over without any", downloads)
	}
	s.restartingNames = nil
	downloads, totalBytes := slices.Collect(maps.Values(planAndCheck("replacement"))), int64(0)
	for _, sizeBytes := range downloads {
		totalBytes += sizeBytes
	}
	t.Logf("downloaded_bytes=%d node_count=%d max_node_bytes=%d", totalBytes, len(downloads), slices.Max(downloads))
	if totalBytes > diskBytes || slices.Max(downloads) > diskBytes/8 {
		t.Error("expected downloads of at most one disk, and an eighth of it per node")
	}
}
