package identity

import (
	"errors"
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestFencedPrefixIsRefusedOnlyByReleasesWithoutHistories(t *testing.T) {
	store := objectstore.NewMemory()
	err := claimPrefix(t.Context(), store, prefixRecord{ClusterID: "cluster", EndpointCount: 1})
	if err := errors.Join(err, FenceReleasesWithoutHistories(t.Context(), store)); err != nil {
		t.Fatal(err)
	}
	_, err = checkPrefix(t.Context(), store, "cluster")
	if err := errors.Join(err, checkWrites(t.Context(), store)); err != nil {
		t.Fatal(err)
	}
	// This is how release 52382ff reads the record.
	data, err := store.GetObject(t.Context(), formatRecordKey(0))
	if err != nil || wire.DecodeDocument(data, 1, &prefixRecord{}) == nil {
		t.Errorf("record=%s error=%v, expected a record above format version 1", data, err)
	}
}
