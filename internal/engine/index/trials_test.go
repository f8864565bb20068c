package index

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
)

func TestTrialsAreSkippedUntilTheVectorsChange(t *testing.T) {
	const dimension = 384
	random, history := rand.New(rand.NewPCG(1, 2)), &TrialHistory{}
	vectors := make([]float32, minPartitionedRowCount*dimension)
	for index := range vectors {
		vectors[index] = float32(random.NormFloat64())
	}
	build := func() (hasTrial, hasLists bool) {
		var output bytes.Buffer
		fetchedCount := 0
		_, buildErr := Build(t.Context(), BuildInput{
			Dimension: dimension, RowCount: minPartitionedRowCount, Trials: history,
			Fetch: func(_ context.Context, rows []uint32, destination []float32) error {
				for index, row := range rows {
					copy(destination[index*dimension:], vectors[row*dimension:][:dimension])
				}
				fetchedCount += len(rows)
				return nil
			},
		}, &output)
		built, err := Open(output.Bytes())
		if buildErr != nil || err != nil {
			t.Fatal(buildErr, err)
		}
		return fetchedCount > minPartitionedRowCount+quantizerSampleRowCount, built.HasLists()
	}
	for number, isTrialExpected := range []bool{true, true, false} {
		if hasTrial, hasLists := build(); hasTrial != isTrialExpected || hasLists {
			t.Fatalf("build number=%d of independent vectors: has_trial=%t, has_lists=%t", number, hasTrial, hasLists)
		}
	}
	for row := range minPartitionedRowCount {
		vectors[row*dimension+row%50] += 100
	}
	for range trialInterval - 2 {
		history.shouldSkipTrial(minPartitionedRowCount)
	}
	for number := range 2 {
		if _, hasLists := build(); !hasLists {
			t.Fatalf("build number=%d of clustered vectors has no lists", number)
		}
	}
}
