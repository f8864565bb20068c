package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// The keys of this package:
//
//	identity/endpoints/INDEX  a prefixRecord as a wire document, on the endpoint with that index
//	identity/processes/NAME   a processRecord as a wire document
//	identity/founders         a foundingRecord as a wire document
//	identity/nonces/NONCE     the name of a starting writer, on every endpoint, or a probe of the store
const (
	keyPrefix             = "identity/"
	recordKeyPrefix       = keyPrefix + "endpoints/"
	registrationKeyPrefix = keyPrefix + "processes/"
	foundingKey           = keyPrefix + "founders"
	nonceKeyPrefix        = objectstore.ProbeKeyPrefix
	// sampleKeyCount keys of each endpoint are checked against the order of the endpoints.
	sampleKeyCount = 100

	storeRemedy = "correct --s3-endpoints, --s3-bucket and --s3-prefix"
)

// prefixRecord is immutable, except for isFenced.
type prefixRecord struct {
	ClusterID     ClusterID `json:"cluster_id"`
	EndpointIndex int       `json:"endpoint_index"`
	EndpointCount int       `json:"endpoint_count"`
	// IsUpgraded is set if the cluster is older than its ID, so that a log directory may lack an identity file.
	IsUpgraded bool `json:"is_upgraded"`
	// isFenced is stored as fencedFormatVersion.
	isFenced bool
}

func formatRecordKey(endpointIndex int) string {
	return fmt.Sprintf("%s%04d", recordKeyPrefix, endpointIndex)
}

// visitEndpoints calls visit concurrently for the store of each endpoint.
func visitEndpoints(store objectstore.Store, visit func(index int, endpoint objectstore.Store) error) error {
	var visits errgroup.Group
	for index, endpoint := range objectstore.GetStripes(store) {
		visits.Go(func() error { return visit(index, endpoint) })
	}
	return visits.Wait()
}

// ProbeEndpoints makes one read of each endpoint, also before the prefix is verified.
func (s *GuardedStore) ProbeEndpoints(ctx context.Context) error {
	return visitEndpoints(s.config.Store, func(index int, endpoint objectstore.Store) error {
		if _, err := endpoint.GetObject(ctx, formatRecordKey(index)); err != nil && errcode.GetCode(err) != errcode.NotFound {
			return fmt.Errorf("endpoint_index=%d: %w", index, err)
		}
		return nil
	})
}

// readPrefixRecords returns the record of each endpoint, which is zero if the endpoint has none.
func readPrefixRecords(ctx context.Context, store objectstore.Store) ([]prefixRecord, error) {
	records := make([]prefixRecord, len(objectstore.GetStripes(store)))
	return records, visitEndpoints(store, func(index int, endpoint objectstore.Store) error {
		key := formatRecordKey(index)
		data, err := endpoint.GetObject(ctx, key)
		// A listing finds the record of another index. Without the permission for it, S3 denies the GET of a missing key too.
		if isMissing := errcode.GetCode(err) == errcode.NotFound; isMissing || errors.Is(err, objectstore.ErrMisconfigured) {
			objects, listErr := endpoint.ListObjects(ctx, recordKeyPrefix, "", 1)
			if listErr != nil || (isMissing && len(objects) == 0) {
				return listErr
			}
			if isMissing {
				key = objects[0].Key
				data, err = endpoint.GetObject(ctx, key)
			}
		}
		if err != nil {
			return err
		}
		if err := records[index].decodeDocument(data); err != nil {
			return createRefusal("object key=%s is not a valid identity record: %v", key, err)
		}
		return nil
	})
}

// compareRecords requires id on every endpoint, and the endpoints in their original order.
func compareRecords(records []prefixRecord, id ClusterID) error {
	for index, record := range records {
		switch {
		case record.ClusterID == "":
			return createRefusal("the bucket prefix at endpoint_index=%d is not that of cluster_id=%s, because it lacks key=%s; %s", index, id, formatRecordKey(index), storeRemedy)
		case record.ClusterID != id:
			return createRefusal("the bucket prefix belongs to cluster_id=%s, but --data-dir or --seeds belong to cluster_id=%s; %s, or those flags", record.ClusterID, id, storeRemedy)
		case record.EndpointCount != len(records):
			return createCountRefusal(len(records), record.EndpointCount)
		case record.EndpointIndex != index:
			return createRefusal("--s3-endpoints is reordered: the endpoint at index=%d had index=%d when the cluster was created", index, record.EndpointIndex)
		}
	}
	return nil
}

func putRecord(ctx context.Context, endpoint objectstore.Store, record prefixRecord, expected objectstore.ETag) error {
	data, err := record.encodeDocument()
	if err == nil {
		_, err = endpoint.PutObjectIfMatch(ctx, formatRecordKey(record.EndpointIndex), data, expected)
	}
	return err
}

// claimPrefix writes the first record, which decides between concurrent claims. The loser gets errcode.Fenced.
func claimPrefix(ctx context.Context, store objectstore.Store, record prefixRecord) error {
	if err := checkEndpointOrder(ctx, store); err != nil {
		return err
	}
	return putRecord(ctx, objectstore.GetStripes(store)[0], record, "")
}

// CheckEndpoints requires all endpoints of a prefix in their original order, or a copy of all their objects.
// It ignores unreadable identity records, which must not prevent a restore.
func CheckEndpoints(ctx context.Context, store objectstore.Store) error {
	records, _ := readPrefixRecords(ctx, store)
	for _, record := range records {
		if record.EndpointCount <= len(records) {
			continue
		}
		if objects, err := store.ListObjects(ctx, recordKeyPrefix, "", record.EndpointCount); err != nil || len(objects) < record.EndpointCount {
			return cmp.Or(err, createCountRefusal(len(records), record.EndpointCount))
		}
	}
	if err := checkEndpointOrder(ctx, store); err != nil {
		return err
	}
	if len(records) == 1 || !slices.ContainsFunc(records, func(record prefixRecord) bool { return record.EndpointCount == len(records) }) {
		return nil
	}
	// A repeated or empty endpoint has no misplaced key. One that has only lost its record has other keys that select it.
	return visitEndpoints(store, func(index int, endpoint objectstore.Store) error {
		if exists, err := hasKeyWithPrefix(ctx, endpoint, formatRecordKey(index)); exists || err != nil {
			return err
		}
		keys, err := sampleKeys(ctx, endpoint)
		if err != nil || slices.ContainsFunc(keys, func(key string) bool { return objectstore.SelectStripe(key, len(records)) == index }) {
			return err
		}
		return createRefusal("the endpoint at index=%d is repeated or not the cluster's: it lacks key=%s and the objects of that index; %s", index, formatRecordKey(index), storeRemedy)
	})
}

// sampleKeys returns the first keys of each kind. The prefixes exclude the keys of a cluster whose prefix extends this one's.
func sampleKeys(ctx context.Context, endpoint objectstore.Store) (keys []string, _ error) {
	for _, prefix := range []string{"backups/checkpoints/", "backups/manifests/", markerKeyPrefix, "restore/keys/", "restore/markers/", "segments/"} {
		objects, err := endpoint.ListObjects(ctx, prefix, "", sampleKeyCount)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
	}
	return keys, nil
}

func createCountRefusal(endpointCount, expectedCount int) error {
	return createRefusal("--s3-endpoints has endpoint_count=%d, but the cluster was created with %d", endpointCount, expectedCount)
}

// checkEndpointOrder requires that sampled keys are on the endpoints that they select. It needs no identity record,
// which the objects of a restore or of an earlier release lack.
func checkEndpointOrder(ctx context.Context, store objectstore.Store) error {
	endpointCount := len(objectstore.GetStripes(store))
	if endpointCount == 1 {
		return nil
	}
	return visitEndpoints(store, func(index int, endpoint objectstore.Store) error {
		keys, err := sampleKeys(ctx, endpoint)
		for _, key := range keys {
			if expectedIndex := objectstore.SelectStripe(key, endpointCount); expectedIndex != index {
				return checkSharedBucket(ctx, objectstore.GetStripes(store), key, index, expectedIndex)
			}
		}
		return err
	})
}

// checkSharedBucket requires that a key which the endpoint at index has is also at expectedIndex.
func checkSharedBucket(ctx context.Context, endpoints []objectstore.Store, key string, index, expectedIndex int) error {
	if exists, err := hasKeyWithPrefix(ctx, endpoints[expectedIndex], key); exists || err != nil {
		return err
	}
	if exists, err := hasKeyWithPrefix(ctx, endpoints[index], key); !exists || err != nil {
		return cmp.Or(err, fmt.Errorf("key=%s was deleted during the check", key))
	}
	return createRefusal("--s3-endpoints is reordered or incomplete: key=%s is on the endpoint at index=%d, expected index=%d", key, index, expectedIndex)
}

func hasKeyWithPrefix(ctx context.Context, store objectstore.Store, prefix string) (bool, error) {
	objects, err := store.ListObjects(ctx, prefix, "", 1)
	return len(objects) > 0, err
}

// completeClaim copies the first record to each endpoint that has none, and updates records.
func completeClaim(ctx context.Context, store objectstore.Store, records []prefixRecord) error {
	first := records[0]
	return visitEndpoints(store, func(index int, endpoint objectstore.Store) error {
		// Several endpoints may serve one bucket, and then show the first record.
		if index == 0 || (records[index].ClusterID != "" && records[index] != first) || first.EndpointIndex != 0 || first.EndpointCount != len(records) {
			return nil
		}
		records[index] = first
		records[index].EndpointIndex = index
		return putRecord(ctx, endpoint, records[index], "")
	})
}

// checkWrites requires that every endpoint fulfills the contract of objectstore.Store.
func checkWrites(ctx context.Context, store objectstore.Store) error {
	return visitEndpoints(store, func(index int, endpoint objectstore.Store) error {
		err := objectstore.CheckContract(ctx, endpoint)
		if errors.Is(err, objectstore.ErrContractViolation) {
			return createRefusal("endpoint_index=%d: %v", index, err)
		}
		return err
	})
}

// Access is what a node does with the object store.
type Access bool

// The kinds of access.
const (
	ReadOnly  Access = false
	ReadWrite Access = true
)

// checkAccess requires what a node needs beyond reading, on a prefix whose records are verified.
func checkAccess(ctx context.Context, store objectstore.Store, records []prefixRecord, access Access) error {
	var checks errgroup.Group
	checks.Go(func() error {
		objects, err := store.ListObjects(ctx, recordKeyPrefix, "", 1)
		if err == nil && len(objects) == 0 && records[0].ClusterID != "" {
			return objectstore.ErrNormalizedKeys
		}
		return err
	})
	if access == ReadWrite && records[0].ClusterID != "" {
		checks.Go(func() error { return checkWrites(ctx, store) })
	}
	return checks.Wait()
}

// checkPrefix returns the records of a prefix that belongs to id.
func checkPrefix(ctx context.Context, store objectstore.Store, id ClusterID) ([]prefixRecord, error) {
	records, err := readPrefixRecords(ctx, store)
	if err != nil {
		return nil, err
	}
	return records, compareRecords(records, id)
}
