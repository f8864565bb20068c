package blobs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
)

func TestLiveBytesAreTheUnionOfNestedShares(t *testing.T) {
	const maxBits, leafBytes = 3, 100
	whole := manifest.Entry{Segment: collection.Segment{Length: leafBytes << maxBits}}
	random, table := rand.New(rand.NewPCG(1, 1)), rangeTable{}
	var references []manifest.Entry
	var liveBytes uint64
	for range 2000 {
		if index := random.IntN(12); index < len(references) {
			liveBytes += table.countReference(&references[index], -1)
			references = slices.Delete(references, index, index+1)
		} else {
			parts := manifest.AppendPerPartition(nil, whole, uint8(random.IntN(maxBits+1)))
			references = append(references, parts[random.IntN(len(parts))])
			liveBytes += table.countReference(&references[len(references)-1], 1)
		}
		var expectedBytes uint64
		for _, leaf := range manifest.AppendPerPartition(nil, whole, maxBits) {
			if slices.ContainsFunc(references, func(entry manifest.Entry) bool {
				return entry.Hashes.ContainsRange(leaf.Hashes)
			}) {
				expectedBytes += leafBytes
			}
		}
		if liveBytes != expectedBytes {
			t.Fatalf("live_bytes=%d, expected %d; references=%+v", liveBytes, expectedBytes, references)
		}
	}
}
