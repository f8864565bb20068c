package pool

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// simulation runs the planner against nodes that finish each move in one round.
type simulation struct {
	t               *testing.T
	table           Table
	nodes           []Node
	restartingNames map[string]bool
}

func newSimulation(t *testing.T, cellNodeCount, poolNodeCount int) *simulation {
	s := &simulation{t: t, restartingNames: map[string]bool{}}
	for index := range cellNodeCount + poolNodeCount {
		s.addNode(fmt.Sprintf("node%02d", index), index >= cellNodeCount)
	}
	return s
}

func (s *simulation) addNode(name string, isPool bool) {
	s.nodes = append(s.nodes, Node{
		Name: name, Zone: fmt.Sprint(len(s.nodes) % 3), IsPool: isPool,
		Report: Report{Capacity: Capacity{MemoryBytes: 16 << 30, DiskBytes: 500 << 30, CoreCount: 8}},
	})
}

var firstID = collection.ID{0, 1}

func formatTable(table Table) string {
	values := map[collection.ID]Assignment{}
	for id, assignment := range table {
		values[id] = *assignment
	}
	return fmt.Sprint(values)
}

func makeChange(number int, rowCount int64, partitionBits uint8) Change {
	return Change{
		Collection: collection.Reference{ID: collection.ID{byte(number >> 8), byte(number)}},
		Demand:     Demand{RowCount: rowCount, MemoryBytes: 64 * rowCount, DiskBytes: 2300 * rowCount, PartitionBits: partitionBits},
	}
}

// planUntilStable reports changes from the first node, and checks the resulting table.
func (s *simulation) planUntilStable(changes ...Change) {
	s.t.Helper()
	s.nodes[0].Report.Changes = changes
	for roundCount, isChanged := 0, true; isChanged; roundCount++ {
		if roundCount == 200 {
			s.t.Fatalf("the plan is not stable after %d rounds", roundCount)
		}
		changes := PlanAssignments(s.table, s.nodes, s.restartingNames)
		s.table, isChanged = s.table.ApplyChanges(changes), len(changes) > 0
		for index := range s.nodes {
			report := &s.nodes[index].Report
			report.Changes, report.WarmSlices = nil, nil
			for _, assignment := range s.table {
				for sliceIndex, slice := range assignment.Slices {
					if slice.Owner == "" || slice.Owner == slice.Standby {
						s.t.Fatalf("invalid slice %+v", slice)
					} else if slice.GetFutureOwner() == s.nodes[index].Name {
						report.WarmSlices = append(report.WarmSlices, assignment.GetSliceKey(sliceIndex))
					}
				}
			}
		}
	}
}

func (s *simulation) countOwnedSlices() map[string]int {
	counts := map[string]int{}
	for _, assignment := range s.table {
		for _, slice := range assignment.Slices {
			counts[slice.Owner]++
		}
	}
	return counts
}

func (s *simulation) listCopies() (copies [][2]string) {
	for _, assignment := range s.table {
		for _, slice := range assignment.Slices {
			copies = append(copies, [2]string{min(slice.Owner, slice.Standby), max(slice.Owner, slice.Standby)})
		}
	}
	return copies
}

func TestCollectionUsesAsFewNodesAsItNeeds(t *testing.T) {
	s := newSimulation(t, 3, 12)
	for _, step := range []struct {
		rowCount             int64
		coreCount, writeRate float64
		expectedNodeCount    int
	}{{3e6, 0, 0, 1}, {3e6, 0, 57e6, 4}, {3e6, 0, 0, 1}, {10e6, 5, 0, 2}, {10e6, 3, 0, 2}, {50e6, 12, 0, 4}} {
		change := makeChange(1, step.rowCount, 5)
		change.Demand.CoreCount, change.Demand.WriteRate = step.coreCount, step.writeRate
		s.planUntilStable(change)
		if nodeCount := len(s.countOwnedSlices()); nodeCount != step.expectedNodeCount {
			t.Errorf("%+v: node_count = %d", step, nodeCount)
		}
		if slices.ContainsFunc(s.listCopies(), func(names [2]string) bool { return names[0] < "node03" }) {
			t.Errorf("%+v: a slice lacks two copies in the pool: %v", step, s.listCopies())
		}
	}
}

func TestStandbysOfAGrowingCollectionSpreadOverOtherNodes(t *testing.T) {
	s := newSimulation(t, 0, 8)
	s.planUntilStable(makeChange(1, 1e6, 5))
	s.planUntilStable(makeChange(1, 50e6, 5))
	names := map[string]bool{}
	for _, copies := range s.listCopies() {
		names[copies[0]], names[copies[1]] = true, true
	}
	if len(names) != 8 {
		t.Errorf("copies = %v, expected one on each of 8 nodes", s.listCopies())
	}
}

func TestWarmCollectionMovesOnlyAfterItsTargetIsWarm(t *testing.T) {
	s, change := newSimulation(t, 1, 2), makeChange(1, MinRowCount, 0)
	s.nodes[0].Report.Changes, s.nodes[0].Report.WarmSlices = []Change{change}, []SliceKey{{ID: change.Collection.ID}}
	for range 3 {
		if s.table = s.table.ApplyChanges(PlanAssignments(s.table, s.nodes, nil)); s.table[firstID].Slices[0] != (Slice{Owner: "node00", Standby: "node01", IsMoving: true}) {
			t.Fatalf("slices = %+v, expected a move from node00", s.table[firstID].Slices)
		}
	}
	s.nodes[1].Report.WarmSlices = s.nodes[0].Report.WarmSlices
	if s.planUntilStable(); s.table[firstID].Slices[0] != (Slice{Owner: "node01", Standby: "node02"}) {
		t.Errorf("slices = %+v, expected both copies in the pool", s.table[firstID].Slices)
	}
	if s.planUntilStable(makeChange(1, MinRowCount/3, 0)); len(s.table) > 0 {
		t.Error("a collection that has shrunk keeps its assignment")
	}
}

func TestBulkLoadMovesOnlyAfterItsSplit(t *testing.T) {
	s := newSimulation(t, 1, 8)
	for _, step := range []struct {
		partitionBits          uint8
		isSplitting            bool
		expectedCellSliceCount int
	}{{0, false, 1}, {3, true, 4}, {3, false, 0}} {
		change := makeChange(1, 2*MinRowCount, step.partitionBits)
		change.Demand.WriteRate, change.Demand.IsSplitting = 70e6, step.isSplitting
		s.nodes[0].Report.WarmSlices = []SliceKey{{ID: firstID}}
		if s.planUntilStable(change); s.countOwnedSlices()["node00"] != step.expectedCellSliceCount {
			t.Errorf("%+v: slices = %+v", step, s.table[firstID].Slices)
		}
	}
}

func TestClusterWithoutAPoolAssignsOnlyPartitionedCollections(t *testing.T) {
	s, partitioned := newSimulation(t, 3, 0), makeChange(2, 60e6, 5)
	s.planUntilStable(makeChange(1, 1e6, 0), partitioned)
	if counts := slices.Sorted(maps.Values(s.countOwnedSlices())); !slices.Equal(counts, []int{2, 3, 3}) {
		t.Errorf("owned slice counts = %v, expected [2 3 3]", counts)
	}
	if s.planUntilStable(Change{Collection: partitioned.Collection, IsDeleted: true}); len(s.table) > 0 {
		t.Error("a deleted collection keeps its assignment")
	}
}

func TestRestartMovesNoCopyAndALostNodeIsReplaced(t *testing.T) {
	s := newSimulation(t, 0, 4)
	s.planUntilStable(makeChange(1, 50e6, 5))
	copies, nodes := s.listCopies(), s.nodes
	s.nodes, s.restartingNames = nodes[1:], map[string]bool{"node00": true}
	if s.planUntilStable(); s.countOwnedSlices()["node00"] > 0 || !slices.Equal(s.listCopies(), copies) {
		t.Errorf("during the restart: %+v, expected copies=%v and other owners", s.table[firstID].Slices, copies)
	}
	s.nodes, s.restartingNames = nodes, nil
	if s.planUntilStable(); len(s.countOwnedSlices()) != 4 || !slices.Equal(s.listCopies(), copies) {
		t.Errorf("after the restart: %+v, expected copies=%v and 4 owners", s.table[firstID].Slices, copies)
	}
	s.nodes = nodes[1:]
	if s.planUntilStable(); slices.ContainsFunc(s.listCopies(), func(names [2]string) bool { return names[0] <= "node00" }) {
		t.Errorf("after the loss: copies = %v", s.listCopies())
	}
}

func TestFleetIsBalancedAlsoAfterANodeJoins(t *testing.T) {
	s := newSimulation(t, 1, 9)
	var changes []Change
	for number := range 300 {
		changes = append(changes, makeChange(number, 500_000, 2))
	}
	s.planUntilStable(changes...)
	s.addNode("node99", true)
	s.planUntilStable()
	if counts := slices.Sorted(maps.Values(s.countOwnedSlices())); len(counts) != 10 || counts[0] < 20 || counts[9] > 36 {
		t.Errorf("owned slice counts = %v, expected about 30 on each of 10 nodes", counts)
	}
}

func TestOwnersDisplaceStandbysOnFullDisks(t *testing.T) {
	for diskBytes := int64(19 << 30); diskBytes <= 24<<30; diskBytes += 1 << 30 {
		checkFullDisks(t, diskBytes)
	}
}

func checkFullDisks(t *testing.T, diskBytes int64) {
	s := newSimulation(t, 0, 12)
	for index := range s.nodes {
		s.nodes[index].Report.Capacity.DiskBytes = diskBytes
	}
	for rowCount := int64(1e6); rowCount <= 10e6; rowCount += 1e6 {
		s.planUntilStable(makeChange(1, rowCount, 3), makeChange(2, 5*rowCount, 5))
	}
	usedBytes := map[string]int64{}
	for _, assignment := range s.table {
		for _, slice := range assignment.Slices {
			sizeBytes := assignment.Demand.DiskBytes / int64(len(assignment.Slices))
			if usedBytes[slice.Owner] += sizeBytes; slice.IsPartial {
				sizeBytes = int64(partialCopyShare * float64(sizeBytes))
			}
			usedBytes[slice.Standby] += sizeBytes
		}
	}
	const idBytes = 45 * 50e6 // A compactor needs them on its disk.
	if delete(usedBytes, ""); slices.Max(slices.Collect(maps.Values(usedBytes))) > diskBytes-idBytes {
		t.Errorf("assigned bytes = %v, expected at most %d per node", usedBytes, diskBytes-idBytes)
	}
}

func TestRandomPlansConvergeAndLeaveTheirInputUnchanged(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newSimulation(t, 1+random.IntN(3), random.IntN(8))
		for step := range 30 {
			change := makeChange(random.IntN(12), 1e5<<random.IntN(10), 5)
			change.Demand.CoreCount, change.Demand.WriteRate = random.ExpFloat64(), random.ExpFloat64()*1e7
			s.nodes[random.IntN(len(s.nodes))].Report.Capacity.DiskBytes = 16 << 30 << random.IntN(6)
			if step%7 == 6 {
				s.addNode(fmt.Sprint("added", step), s.nodes[len(s.nodes)-1].IsPool)
				s.nodes = s.nodes[1:]
			}
			previous, previousText := s.table, formatTable(s.table)
			if s.planUntilStable(change); formatTable(previous) != previousText {
				t.Fatalf("seed=%d: the planner modified its input", seed)
			}
		}
	}
}

// loadSmallDisks returns 14 nodes whose disks hold 60 million rows once, but not twice.
func loadSmallDisks(t *testing.T) *simulation {
	s := newSimulation(t, 0, 14)
	for index := range s.nodes {
		s.nodes[index].Report.Capacity.DiskBytes = 22 << 30
	}
	for rowCount := int64(1e6); rowCount <= 10e6; rowCount += 1e6 {
		small, large := makeChange(1, rowCount, 3), makeChange(2, 5*rowCount, 5)
		small.Demand.DiskBytes, large.Demand.DiskBytes = 2800*rowCount, 2800*5*rowCount
		s.planUntilStable(small, large)
	}
	return s
}

func TestRestartBesidePartialStandbysDownloadsNoOtherSlice(t *testing.T) {
	for first := range 14 {
		s := loadSmallDisks(t)
		original, nodes := s.table, s.nodes
		checkOwners := func(phase string) {
			s.planUntilStable()
			for id, assignment := range s.table {
				for index, slice := range assignment.Slices {
					before := original[id].Slices[index]
					if !before.HasCopyOn(slice.Owner) || before.HasPartialCopyOn(slice.Owner) && before.Owner != nodes[first].Name {
						t.Errorf("%s of %s: slice=%+v, previously %+v", phase, nodes[first].Name, slice, before)
					}
				}
			}
		}
		s.nodes, s.restartingNames = slices.Delete(slices.Clone(nodes), first, first+1), map[string]bool{nodes[first].Name: true}
		checkOwners("absence")
		s.nodes, s.restartingNames = nodes, nil
		checkOwners("return")
	}
}

func TestEverySliceHasAStandbyOnDisksThatHoldOnlyOneWholeCopy(t *testing.T) {
	s := loadSmallDisks(t)
	countStandbys := func() (missingCount, partialCount int) {
		for _, assignment := range s.table {
			for _, slice := range assignment.Slices {
				if slice.Standby == "" {
					missingCount++
				} else if slice.IsPartial {
					partialCount++
				}
			}
		}
		return missingCount, partialCount
	}
	missingCount, partialCount := countStandbys()
	if missingCount > 0 || partialCount == 0 {
		t.Errorf("%d slices lack a standby, and %d have a partial one", missingCount, partialCount)
	}
	for index := range s.nodes {
		s.nodes[index].Report.Capacity.DiskBytes *= 2
	}
	s.planUntilStable()
	if missingCount, partialCount = countStandbys(); missingCount+partialCount > 0 {
		t.Errorf("on larger disks, %d slices lack a standby, and %d have a partial one", missingCount, partialCount)
	}
}

func TestOnlyAFewSlowNodesLoseTheirSlices(t *testing.T) {
	for slowCount, isRelieved := range map[int]bool{1: true, 2: true, 5: false} {
		s := loadSmallDisks(t)
		for index := range slowCount {
			s.nodes[index].Report.IsSlow = true
		}
		s.planUntilStable()
		if counts := s.countOwnedSlices(); (counts[s.nodes[0].Name] == 0) != isRelieved {
			t.Errorf("slow_count=%d: owned slice counts=%v, expected is_relieved=%v", slowCount, counts, isRelieved)
		}
	}
}
