package bench

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
)

func generateRecordVectors(distribution vectorDistribution, keyCount int, version uint32) []embedding {
	vectors := make([]embedding, keyCount)
	for key := range vectors {
		distribution.fillRecordVector(&vectors[key], recordVersion{7, key, version})
	}
	return vectors
}

func sortByDistance(vectors []embedding, query *embedding) (indexes []int) {
	var distances []float64
	for index := range vectors {
		indexes, distances = append(indexes, index), append(distances, computeDistance(&vectors[index], query))
	}
	slices.SortFunc(indexes, func(left, right int) int { return cmp.Compare(distances[left], distances[right]) })
	return indexes
}

func TestNearestPlantedRecordsAreOneGroupInUnrelatedTopics(t *testing.T) {
	distribution := newPlantedDistribution(1)
	vectors := generateRecordVectors(distribution, 2000, 1)
	for key := 0; key < len(vectors); key += 200 {
		var query embedding
		distribution.fillQueryVector(&query, 7, len(vectors), uint64(key))
		nearest := sortByDistance(vectors, &query)[:plantedGroupSize]
		topics := map[uint64]bool{}
		for _, key := range nearest {
			topics[distribution.hashRecord(7, key, 1)%plantedTopicCount] = true
		}
		if slices.Min(nearest) != key || slices.Max(nearest) != key+plantedGroupSize-1 || len(topics) < 7 {
			t.Errorf("first_key=%d: nearest_keys=%v topic_count=%d", key, nearest, len(topics))
		}
	}
}

func TestEmbeddingsRepeatWithoutDuplicates(t *testing.T) {
	const rowCount, keyCount = 20, 60
	options := &Options{Distribution: distributionEmbeddings, EmbeddingsDirectory: t.TempDir()}
	rows := generateRecordVectors(&gaussianDistribution{}, rowCount, 1)
	var data []byte
	for index := range rows {
		data = append(data, wire.CastToBytes(rows[index][:])...)
	}
	for _, name := range []string{"rows", "queries_similar", "queries_question", "queries_foreign"} {
		if err := os.WriteFile(filepath.Join(options.EmbeddingsDirectory, name+".f32"), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	distribution, err := newVectorDistribution(options)
	if err != nil {
		t.Fatal(err)
	}
	vectors := append(generateRecordVectors(distribution, keyCount, 1), generateRecordVectors(distribution, keyCount, 2)...)
	for index, vector := range vectors {
		if slices.Contains(rows, vector) != (index < rowCount) || slices.Index(vectors, vector) != index {
			t.Errorf("index=%d equals file_row=%d and first_index=%d",
				index, slices.Index(rows, vector), slices.Index(vectors, vector))
		}
	}
	// The query files equal the row file, so each query equals a record of its repetition.
	for key := range keyCount {
		var query embedding
		distribution.fillQueryVector(&query, 7, keyCount, uint64(key))
		if equalKey := slices.Index(vectors, query); equalKey < 0 || equalKey/rowCount != key/rowCount {
			t.Errorf("the query for key=%d equals key=%d", key, equalKey)
		}
	}

	if err := os.Truncate(filepath.Join(options.EmbeddingsDirectory, "rows.f32"), 100); err != nil {
		t.Fatal(err)
	}
	if _, err := newVectorDistribution(options); err == nil || !strings.Contains(err.Error(), "size_bytes=100") {
		t.Errorf("truncated file: err=%v", err)
	}
}
