package catalog

import (
	"bytes"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// A query node of release 49a45f1 returns errcode.AlreadyExists to its client.
func TestGetOrCreateOfAnEarlierReleaseReturnsLargeAttributes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		metadata := bytes.Repeat([]byte("m"), 2*maxSmallAttributeBytes)
		existing, err := f.CreateCollection(t.Context(), defaultTenant, DefaultDatabaseName, CreateRequest{Name: "notes", Metadata: metadata})
		if err != nil {
			t.Fatal(err)
		}
		arguments := newRequest(defaultTenant, DefaultDatabaseName)
		arguments.Collection, arguments.GetOrCreate = Collection{ID: collection.ID{1}, Name: "notes"}, true
		result, err := f.proposeCommand(t.Context(), commandCreateCollection, arguments)
		if err != nil || len(result.Collections) != 1 || result.Collections[0].ID != existing.ID || !bytes.Equal(result.Collections[0].Metadata, metadata) {
			t.Fatalf("result=%v and error=%v, expected collection_id=%v with its metadata", result, err, existing.ID)
		}
	})
}
