package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestModelAcceptsOnlyPossibleVersions(t *testing.T) {
	model := &collectionModel{KeyStride: 1, Cap: 1}
	write := func(kind writeKind, result outcome) {
		kind, records := model.startWrite(kind, 1)
		model.finishWrite(kind, records, result)
	}
	requireVersions := func(startSequence uint32, expected ...uint32) {
		t.Helper()
		var accepted []uint32
		for version := uint32(1); version < 8; version++ {
			if model.checkVersion(0, version, startSequence) == nil {
				accepted = append(accepted, version)
			}
		}
		if !slices.Equal(accepted, expected) {
			t.Fatalf("accepted versions are %v, expected %v", accepted, expected)
		}
	}
	write(writeInsert, outcomeRejected)
	requireVersions(model.Sequence)
	write(writeInsert, outcomeAcknowledged)
	beforeOverwrite := model.Sequence
	write(writeOverwrite, outcomeAcknowledged)
	requireVersions(beforeOverwrite, 1, 2)
	requireVersions(model.Sequence, 2)
	write(writeDelete, outcomeAcknowledged)
	requireVersions(model.Sequence)
	write(writeInsert, outcomeAcknowledged)
	write(writeOverwrite, outcomeUnknown)
	requireVersions(model.Sequence, 4, 5)
}

func TestBatchSizesHaveMeanFourAndMedianTwo(t *testing.T) {
	random, sizes, sum := rand.New(rand.NewPCG(1, 1)), make([]int, 1_000_000), 0
	for index := range sizes {
		sizes[index] = sampleBatchSize(random)
		sum += sizes[index]
	}
	slices.Sort(sizes)
	if mean := float64(sum) / float64(len(sizes)); math.Abs(mean-4) > 0.05 || sizes[len(sizes)/2] != 2 {
		t.Fatalf("mean=%g median=%d", mean, sizes[len(sizes)/2])
	}
}

func TestCopiesPartitionTheDataset(t *testing.T) {
	options := Options{Workload: WorkloadAgents, Scale: 0.01, LargeScale: 0.01, MeanSize: 60, CopyCount: 7}
	classCounts, classSizes := map[sizeClass]int{}, map[sizeClass]int{}
	for options.CopyIndex = range options.CopyCount {
		for _, model := range planDataset(&options).listCollections() {
			classCounts[model.Class]++
			classSizes[model.Class] += model.InitialSize
		}
	}
	if meanSize := float64(classSizes[classSmall]) / 30_000; classCounts[classSmall] != 30_000 || classCounts[classMedium] != 10 ||
		classSizes[classLarge] != 600_000 || math.Abs(meanSize-60) > 2 {
		t.Fatalf("counts=%v sizes=%v", classCounts, classSizes)
	}
}
