package shard

import (
	"slices"
	"testing"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestListOfVersion4SuffixesSpansPages(t *testing.T) {
	log := statemachinetest.NewCluster(1, NewService(Config{}))
	defer log.Close()
	client := NewClient(log)
	var expected []uint64
	for index := range 2*maxVisitedIDCount + 1 {
		id := collection.ID(uuid.New())
		if index == 0 {
			id[6] = 8 << 4
		} else {
			expected = append(expected, GetIDSuffix(id))
		}
		if err := client.CreateCollection(t.Context(), CollectionSpec{Reference: collection.Reference{Tenant: "acme", Database: "main", ID: id}}); err != nil {
			t.Fatal(err)
		}
	}
	actual, err := client.ListVersion4Suffixes(t.Context(), 1)
	slices.Sort(actual)
	slices.Sort(expected)
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("error=%v suffix_count=%d, expected the %d suffixes of the IDs of version 4", err, len(actual), len(expected))
	}
}
