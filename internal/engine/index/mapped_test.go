package index

import (
	"bytes"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// Every byte of the codes that a search did not pass to its VerifyFunc is then damaged, which must not change its work.
func TestSearchOfMappedCodesDependsOnlyOnVerifiedBytes(t *testing.T) {
	rowCounts := map[string]int{"sparse": MinIndexedRowCount, "uniform": 20_000, "clustered": 20_000}
	for distribution, rowCount := range rowCounts {
		data := newDataset(distribution, rowCount, 128, 1)
		serialized := data.serializeIndex(t, collection.SpaceL2)
		for _, allowedRows := range [][]uint32{nil, data.chooseRows(0.01)} {
			mapped, isVerified, verifiedBytes := bytes.Clone(serialized), make([]bool, len(serialized)), 0
			x, err := OpenStorage(Storage{Data: mapped, Verify: func(position int, used []byte) {
				if !bytes.Equal(used, serialized[position:][:len(used)]) {
					t.Fatalf("distribution=%s: damage has made the search read position=%d", distribution, position)
				}
				verifiedBytes += copy(isVerified[position:], slices.Repeat([]bool{true}, len(used)))
			}})
			if err != nil {
				t.Fatal(err)
			}
			if x.HasLists() != (distribution == "clustered") {
				t.Fatalf("distribution=%s: has_lists=%t", distribution, x.HasLists())
			}
			clear(isVerified)
			verifiedBytes = 0
			query := Query{Space: collection.SpaceL2, Vector: data.queries[0], Count: 10}
			part := Part{Index: x, Fetch: data.fetchVectors, AllowedRows: allowedRows}
			expected := searchParts(t, nil, query, part)
			expectedBytes := verifiedBytes
			if allowedRows != nil && verifiedBytes > len(serialized)/50 {
				t.Errorf("distribution=%s: verified_bytes=%d of %d for 1%% of the rows",
					distribution, verifiedBytes, len(serialized))
			}
			for position := range mapped {
				if !isVerified[position] {
					mapped[position] ^= 0xff
				}
			}
			results := searchParts(t, nil, query, part)
			if !slices.Equal(results, expected) || verifiedBytes != 2*expectedBytes {
				t.Errorf("distribution=%s allowed_count=%d: unverified bytes changed the search",
					distribution, len(allowedRows))
			}
		}
	}
}
