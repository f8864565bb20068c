package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

var spaceNames = [...]string{collection.SpaceL2: "l2", collection.SpaceCosine: "cosine", collection.SpaceInnerProduct: "ip"}

// compareAttributes requires that the catalog and the data shards have the same collections, and agree on the tenant, the
// database's name and ID, the space and the TTL of each. A shard may have the flag of a TTL that the catalog never stored.
func (c *cluster) compareAttributes() error {
	infos, err := c.scanCollections()
	if err != nil {
		return err
	}
	for _, info := range infos {
		if !info.IsHidden {
			err = errors.Join(err, c.compareCatalogEntry(&info))
		}
	}
	return errors.Join(err, c.checkCatalog(infos))
}

func (c *cluster) compareCatalogEntry(info *shardproto.CollectionInfo) error {
	var database struct{ ID string }
	var entries []struct {
		ID, Name      string
		Metadata      jsonObject
		Configuration struct{ HNSW struct{ Space string } } `json:"configuration_json"`
	}
	api, path := c.getAPI(c.noise), "/tenants/"+info.Reference.Tenant+"/databases/"+info.Reference.Database
	_, databaseErr := api.SendRequest(context.Background(), http.MethodGet, path, nil, &database)
	_, err := api.SendRequest(context.Background(), http.MethodGet, path+"/collections", nil, &entries)
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	var flagErr error
	info.HasTTL, flagErr = c.shards.IsTTLEnabled(ctx, info.Reference) // A scan omits it.
	if err = errors.Join(databaseErr, err, flagErr); err != nil {
		return err
	}
	for _, entry := range entries {
		// The empty collection that marks a finished copy of a tenant's restore has no configuration.
		space := entry.Configuration.HNSW.Space
		isMarker := space == "" && strings.HasPrefix(entry.Name, "logvec-restore-")
		if entry.ID == info.Reference.ID.String() && database.ID == uuid.UUID(info.DatabaseID).String() &&
			(isMarker || space == spaceNames[info.Space]) && (entry.Metadata[ttlKey] == nil || info.HasTTL) {
			c.counters.addCount("compared attributes", 1)
			return nil
		}
	}
	return fmt.Errorf("a data shard has spec=%+v, but the catalog has database_id=%s and collections=%+v", info.CollectionSpec, database.ID, entries)
}
