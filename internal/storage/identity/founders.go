package identity

// A prefix has one log. Founders with another configuration would create a second set of Raft groups under the same
// cluster ID, so the first founder stores its configuration before its marker, and the others compare theirs.

import (
	"context"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// foundingRecord is immutable.
type foundingRecord struct {
	Configuration string `json:"configuration"`
}

// compareFoundingRecord returns ErrRefused if the prefix has another founding configuration, and errcode.NotFound if it has none.
func (c *Config) compareFoundingRecord(ctx context.Context, store objectstore.Store) error {
	data, err := store.GetObject(ctx, foundingKey)
	if err != nil {
		return err
	}
	var stored foundingRecord
	if err := wire.DecodeDocument(data, formatVersion, &stored); err != nil {
		return createRefusal("object key=%s is not a valid identity record: %v", foundingKey, err)
	}
	if stored.Configuration != c.FoundingConfiguration {
		return createRefusal("the cluster on this bucket prefix was founded with %s, but the flags give %s; "+
			"a node that joins later sets --seeds without --initial-cluster, and a new cluster needs its own --s3-bucket or --s3-prefix",
			stored.Configuration, c.FoundingConfiguration)
	}
	return nil
}

// compareRestore returns ErrRefused for flags that contradict a restore, so that the prefix does not record them.
func (c *Config) compareRestore(ctx context.Context) error {
	err := c.CheckRestore(ctx)
	if code := errcode.GetCode(err); code == errcode.InvalidArgument || code == errcode.Corruption {
		return createRefusal("%v", err)
	}
	return err
}

// checkFounder refuses a node that ClaimFounding would refuse, before it has written or served anything.
func (c *Config) checkFounder(ctx context.Context) error {
	if !c.IsFounder {
		return nil
	}
	_, err := c.Store.GetObject(ctx, markerKeyPrefix+c.NodeName)
	if errcode.GetCode(err) == errcode.NotFound {
		err = c.compareFoundingRecord(ctx, c.Store)
	}
	if errcode.GetCode(err) == errcode.NotFound {
		return nil
	}
	return err
}

// ClaimFounding reports whether a founder without a marker may create its initial replicas. It may not if an earlier
// release has founded the log, because that has left no record to compare with. It retries until ctx ends.
func (g *GuardedStore) ClaimFounding(ctx context.Context) (isFounder bool, _ error) {
	record, err := wire.EncodeDocument(formatVersion, foundingRecord{g.config.FoundingConfiguration})
	if err != nil {
		return false, err
	}
	err = retryCheck(ctx, g.config.Logger, "waiting to record the founding configuration", isRefusal, func() error {
		ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
		defer cancel()
		// The record is written before any marker, so it is read last.
		hasMarkers, err := hasKeyWithPrefix(ctx, g, markerKeyPrefix)
		if err != nil {
			return err
		}
		if err = g.config.compareFoundingRecord(ctx, g); errcode.GetCode(err) == errcode.NotFound {
			if hasMarkers {
				return nil
			}
			if err = g.config.compareRestore(ctx); err == nil {
				_, err = g.PutObjectIfMatch(ctx, foundingKey, record, "")
			}
		}
		isFounder = err == nil
		return err
	})
	return isFounder, err
}
