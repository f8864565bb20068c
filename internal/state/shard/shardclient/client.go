// Package shardclient is the typed client of the collections service.
package shardclient

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// Client is the typed client of the collections service. It is safe for concurrent use.
type Client struct {
	log          statemachine.Client
	getSlotCache func() *slottable.Cache
	usageBatcher usageBatcher
	versions     statemachine.VersionCache
}

// NewClient returns a Client that sends its requests through log.
func NewClient(log statemachine.Client) *Client {
	return &Client{log: log, getSlotCache: sync.OnceValue(func() *slottable.Cache { return slottable.GetCache(log) })}
}

// GetShardCount returns the number of founding data shards. Their IDs start at 1.
func (c *Client) GetShardCount() int { return c.log.GetShardCount() }

// readFollower reports false if the caller must read from the leader instead.
func (c *Client) readFollower(
	ctx context.Context,
	address statemachine.Address,
	body []byte,
	options statemachine.FollowerOptions,
) ([]byte, bool) {
	reader, hasFollowers := c.log.(statemachine.FollowerReader)
	if !hasFollowers {
		return nil, false
	}
	reply, err := reader.ReadFollower(ctx, address, body, options)
	return reply, err == nil
}

// CreateCollection is idempotent. It returns errcode.NotFound if the ID or the database was deleted.
func (c *Client) CreateCollection(ctx context.Context, spec shardproto.CollectionSpec) error {
	return c.proposeToOwner(ctx, spec.Reference.ID, shardproto.CommandCreateCollection, spec)
}

// DeleteCollection is idempotent, and leaves a permanent tombstone, also for an ID that was never created.
func (c *Client) DeleteCollection(ctx context.Context, id collection.ID) error {
	return c.proposeToOwner(ctx, id, shardproto.CommandDeleteCollection, id)
}

// ExecuteDeleteIntent is DeleteCollection with a tombstone that later intents of the same catalog remove.
func (c *Client) ExecuteDeleteIntent(ctx context.Context, intent shardproto.DeleteIntent) error {
	return c.proposeToOwner(ctx, intent.ID, shardproto.CommandExecuteDeleteIntent, intent)
}

// DeleteDatabase deletes the collections of a database on every shard. It is idempotent; after an error
// it may have reached only some shards, and must be repeated.
func (c *Client) DeleteDatabase(ctx context.Context, id collection.DatabaseID) error {
	return c.proposeToSlots(ctx, c.GetSlotTable().GetAllSlots(), shardproto.CommandDeleteDatabase, id)
}

// RequestTextIndex makes compactors store the text index of a collection, and rewrite its large segments that have none.
func (c *Client) RequestTextIndex(ctx context.Context, reference collection.Reference) error {
	return c.proposeToOwner(ctx, reference.ID, shardproto.CommandRequestTextIndex, reference)
}

// RequestCaseFoldedText is RequestTextIndex that also rewrites the segments whose index is in lower case.
func (c *Client) RequestCaseFoldedText(ctx context.Context, reference collection.Reference) error {
	return c.proposeToOwner(ctx, reference.ID, shardproto.CommandRequestCaseFoldedText, reference)
}

// RequestIndexing makes a collection's delta segments due now, instead of when it has been idle. A restart may forget it.
func (c *Client) RequestIndexing(ctx context.Context, id collection.ID) error {
	return c.proposeToOwner(ctx, id, shardproto.CommandRequestIndexing, id)
}

// DescribeCollection is a linearizable read. It returns errcode.NotFound for a collection that does not exist.
func (c *Client) DescribeCollection(ctx context.Context, reference collection.Reference) (shardproto.Description, error) {
	descriptions, err := c.DescribeCollections(ctx, []collection.Reference{reference})
	if err != nil {
		return shardproto.Description{}, err
	}
	if !descriptions[0].Exists {
		return shardproto.Description{}, shardproto.NewNotFoundError(reference.ID)
	}
	return descriptions[0], nil
}

// DescribeCollections returns one Description per reference, with one linearizable read per shard involved.
func (c *Client) DescribeCollections(
	ctx context.Context,
	references []collection.Reference,
) ([]shardproto.Description, error) {
	if len(references) == 1 {
		return callOwner(ctx, c, references[0].ID, func(ctx context.Context, shardID statemachine.ShardID) ([]shardproto.Description, error) {
			return c.describeOnShard(ctx, shardID, references)
		})
	}
	descriptions := make([]shardproto.Description, len(references))
	getID := func(index int) collection.ID { return references[index].ID }
	err := c.callOwners(ctx, len(references), getID, func(shardID statemachine.ShardID, indexes []int) error {
		selected := make([]collection.Reference, len(indexes))
		for position, index := range indexes {
			selected[position] = references[index]
		}
		results, err := c.describeOnShard(ctx, shardID, selected)
		for position, result := range results {
			descriptions[indexes[position]] = result
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return descriptions, nil
}

func (c *Client) describeOnShard(
	ctx context.Context,
	shardID statemachine.ShardID,
	references []collection.Reference,
) ([]shardproto.Description, error) {
	results, err := shardproto.CallControl[[]shardproto.Description](
		ctx,
		c.log.Read,
		shardID,
		shardproto.ReadDescriptions,
		references,
	)
	if err == nil && len(results) != len(references) {
		return nil, errcode.Errorf(
			errcode.Corruption,
			"describe collections: result_count=%d, reference_count=%d",
			len(results),
			len(references),
		)
	}
	return results, err
}

// ScanCollections returns at most limit of a shard's collections whose IDs sort after the given one, in
// ID order. A page may be shorter than limit; only an empty page ends the scan.
func (c *Client) ScanCollections(
	ctx context.Context,
	shardID statemachine.ShardID,
	after collection.ID,
	limit int,
) ([]shardproto.CollectionInfo, error) {
	return c.readCollectionPage(ctx, shardID, shardproto.PageRequest{After: after, Limit: limit})
}

func (c *Client) readCollectionPage(
	ctx context.Context, shardID statemachine.ShardID, request shardproto.PageRequest,
) ([]shardproto.CollectionInfo, error) {
	page, err := shardproto.CallControl[[]shardproto.PageEntry](
		ctx, c.log.ReadBulk, shardID, shardproto.ReadCollectionPage, request)
	if err != nil {
		return nil, err
	}
	infos := make([]shardproto.CollectionInfo, len(page))
	for index, entry := range page {
		reader := wire.NewReader(entry.Manifest)
		infos[index] = shardproto.CollectionInfo{
			CollectionSpec: entry.Spec, IsHidden: entry.IsHidden, Origin: entry.Origin,

			Dimension:  entry.Dimension,
			HeadOffset: entry.HeadOffset,
			Manifest:   manifest.ReadManifest(&reader),
		}
		if reader.Err() != nil {
			return nil, errcode.Errorf(
				errcode.Corruption,
				"scan collections: malformed manifest of collection_id=%s",
				entry.Spec.Reference.ID,
			)
		}
	}
	return infos, nil
}

// RequestPurge brings forward the merges that free a tenant's deleted, expired and overwritten rows, which count as
// stored until then. A collection forgets the request at its next flush, so repeat it while the space is needed.
func (c *Client) RequestPurge(ctx context.Context, shardID statemachine.ShardID, tenant string) error {
	ids, err := shardproto.CallControl[[]collection.ID](
		ctx,
		c.log.ReadHint,
		shardID,
		shardproto.ReadPurgeCandidates,
		tenant,
	)
	if err == nil && len(ids) > 0 {
		_, err = shardproto.CallControl[shardproto.Empty](ctx, c.log.Propose, shardID, shardproto.CommandRequestPurge, ids)
	}
	if err == nil {
		err = c.expireTenantRecords(ctx, shardID, tenant)
	}
	return err
}

// GetStatistics returns the gauges of one data shard by metric name, from its presumed leader.
func (c *Client) GetStatistics(ctx context.Context, shardID statemachine.ShardID) (map[string]float64, error) {
	reply, err := shardproto.CallControl[shardproto.MaintenanceReply](
		ctx,
		c.log.ReadHint,
		shardID,
		shardproto.ReadMaintenance,
		shardproto.Empty{},
	)
	if err != nil {
		return nil, err
	}
	statistics := make(map[string]float64, shardproto.GaugeCount)
	for index, options := range shardproto.GaugeOptions {
		statistics[options.Name] = reply.Gauges[index]
	}
	return statistics, nil
}

// FindCollection is ScanCollections for one ID, so it also finds a hidden collection. It returns nil for a missing one.
func (c *Client) FindCollection(ctx context.Context, id collection.ID) (*shardproto.CollectionInfo, error) {
	predecessor := id
	for index := len(id) - 1; index >= 0; index-- {
		predecessor[index]--
		if id[index] != 0 {
			break
		}
	}
	page, err := callOwner(ctx, c, id, func(ctx context.Context, shardID statemachine.ShardID) ([]shardproto.CollectionInfo, error) {
		return c.readCollectionPage(ctx, shardID, shardproto.PageRequest{After: predecessor, Limit: 1, RequiredID: &id})
	})
	if err != nil || len(page) == 0 || page[0].Reference.ID != id {
		return nil, err
	}
	return &page[0], nil
}
