package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const ttlKey = "logvec:ttl_seconds"

var spaceNames = [...]string{collection.SpaceL2: "l2", collection.SpaceCosine: "cosine", collection.SpaceInnerProduct: "ip"}

// attributeClient creates collections, and gives them a TTL and a dimension later. It has no model: compareAttributes
// accepts any outcome on which the shards agree.
type attributeClient struct {
	cluster       *cluster
	random        *rand.Rand
	creationCount int
	// path is that of the latest collection, which a recovery may have lost.
	path string
}

func (a *attributeClient) runRandomStep() {
	api, ctx := a.cluster.getAPI(a.random), context.Background()
	switch draw := a.random.IntN(3); {
	case draw == 0 || a.path == "":
		a.creationCount++
		var created struct{ ID string }
		body := jsonObject{"name": fmt.Sprint("attributes-", a.creationCount), "metadata": jsonObject{"hnsw:space": pickValue(a.random, spaceNames[:]...)}}
		if _, err := api.SendRequest(ctx, http.MethodPost, nodetest.DefaultCollectionsPath, body, &created); err == nil {
			a.path = nodetest.DefaultCollectionsPath + "/" + created.ID
		}
	case draw == 1:
		_, _ = api.SendRequest(ctx, http.MethodPut, a.path, jsonObject{"new_metadata": jsonObject{ttlKey: 3600}}, nil)
	default:
		body := jsonObject{"ids": []string{"a"}, "embeddings": [][]int{[]int{1, 2, 3}[:1+a.random.IntN(3)]}}
		_, _ = api.SendRequest(ctx, http.MethodPost, a.path+"/upsert", body, nil)
	}
}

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
		ID            string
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
		if entry.ID == info.Reference.ID.String() && database.ID == uuid.UUID(info.DatabaseID).String() &&
			entry.Configuration.HNSW.Space == spaceNames[info.Space] && (entry.Metadata[ttlKey] == nil || info.HasTTL) {
			c.counters.addCount("compared attributes", 1)
			return nil
		}
	}
	return fmt.Errorf("a data shard has spec=%+v, but the catalog has database_id=%s and collections=%+v", info.CollectionSpec, database.ID, entries)
}
