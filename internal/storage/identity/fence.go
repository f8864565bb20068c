package identity

import (
	"context"
	"fmt"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// fencedFormatVersion has the content of formatVersion. Release 52382ff refuses a prefix whose records have it.
const fencedFormatVersion = 2

// FenceReleasesWithoutHistories makes every later start of release 52382ff on the prefix fail before it writes or
// deletes an object. It must precede a new history, which that release cannot detect. It is idempotent.
func FenceReleasesWithoutHistories(ctx context.Context, store objectstore.Store) error {
	records, err := readPrefixRecords(ctx, store)
	if err != nil {
		return fmt.Errorf("read the identity records: %w", err)
	}
	return visitEndpoints(store, func(index int, endpoint objectstore.Store) error {
		record := records[index]
		if record.ClusterID == "" || record.isFenced {
			return nil
		}
		record.isFenced = true
		data, err := record.encodeDocument()
		if err != nil {
			return err
		}
		return endpoint.PutObject(ctx, formatRecordKey(record.EndpointIndex), data)
	})
}

func (r *prefixRecord) encodeDocument() ([]byte, error) {
	if r.isFenced {
		return wire.EncodeDocument(fencedFormatVersion, r)
	}
	return wire.EncodeDocument(formatVersion, r)
}

func (r *prefixRecord) decodeDocument(data []byte) error {
	r.isFenced = wire.DecodeDocument(data, fencedFormatVersion, r) == nil
	if r.isFenced {
		return nil
	}
	return wire.DecodeDocument(data, formatVersion, r)
}
