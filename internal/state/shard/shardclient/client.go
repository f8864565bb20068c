// Package shardclient is the typed client of the collections service.
package shardclient

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Client is the typed client of the collections service. It is safe for concurrent use.
type Client struct {
	log          statemachine.Client
	usageBatcher usageBatcher
	versions     statemachine.VersionCache
}

// NewClient returns a Client that sends its requests through log.
func NewClient(log statemachine.Client) *Client { return &Client{log: log} }

// GetShardCount returns the number of data shards. Their IDs start at 1.
func (c *Client) GetShardCount() int { return c.log.GetShardCount() }

// SelectShard returns the data shard of a collection.
func (c *Client) SelectShard(id collection.ID) statemachine.ShardID {
	return SelectShard(id, c.log.GetShardCount())
}

// SelectShard returns the data shard of a collection in a cluster of shardCount data shards.
func SelectShard(id collection.ID, shardCount int) statemachine.ShardID {
	return statemachine.SelectShard(xxhash.Sum64(id[:]), shardCount)
}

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

// callEveryShard runs call for all data shards in parallel, and returns the first error.
func (c *Client) callEveryShard(call func(statemachine.ShardID) error) error {
	var group errgroup.Group
	for index := range c.log.GetShardCount() {
		group.Go(func() error { return call(statemachine.ShardID(index + 1)) })
	}
	return group.Wait()
}

// CreateCollection is idempotent. It returns errcode.NotFound if the ID or the database was deleted.
func (c *Client) CreateCollection(ctx context.Context, spec shardproto.CollectionSpec) error {
	_, err := shardproto.CallControl[shardproto.Empty](
		ctx,
		c.log.Propose,
		c.SelectShard(spec.Reference.ID),
		shardproto.CommandCreateCollection,
		spec,
	)
	return err
}

// DeleteCollection is idempotent, and leaves a permanent tombstone, also for an ID that was never created.
func (c *Client) DeleteCollection(ctx context.Context, id collection.ID) error {
	_, err := shardproto.CallControl[shardproto.Empty](
		ctx,
		c.log.Propose,
		c.SelectShard(id),
		shardproto.CommandDeleteCollection,
		id,
	)
	return err
}

// ExecuteDeleteIntent is DeleteCollection with a tombstone that later intents of the same catalog remove.
func (c *Client) ExecuteDeleteIntent(ctx context.Context, intent shardproto.DeleteIntent) error {
	_, err := shardproto.CallControl[shardproto.Empty](
		ctx,
		c.log.Propose,
		c.SelectShard(intent.ID),
		shardproto.CommandExecuteDeleteIntent,
		intent,
	)
	return err
}

// DeleteDatabase deletes the collections of a database on every shard. It is idempotent; after an error
// it may have reached only some shards, and must be repeated.
func (c *Client) DeleteDatabase(ctx context.Context, id collection.DatabaseID) error {
	return c.callEveryShard(func(shardID statemachine.ShardID) error {
		_, err := shardproto.CallControl[shardproto.Empty](ctx, c.log.Propose, shardID, shardproto.CommandDeleteDatabase, id)
		return err
	})
}

// RequestIndexing makes a collection's delta segments due now, instead of when it has been idle. A restart may forget it.
func (c *Client) RequestIndexing(ctx context.Context, id collection.ID) error {
	_, err := shardproto.CallControl[shardproto.Empty](
		ctx,
		c.log.Propose,
		c.SelectShard(id),
		shardproto.CommandRequestIndexing,
		id,
	)
	return err
}

// DescribeCollections returns one Description per reference, with one linearizable read per shard involved.
func (c *Client) DescribeCollections(
	ctx context.Context,
	references []collection.Reference,
) ([]shardproto.Description, error) {
	if len(references) == 1 {
		return c.describeOnShard(ctx, c.SelectShard(references[0].ID), references)
	}
	indexesByShard := map[statemachine.ShardID][]int{}
	for index, reference := range references {
		shardID := c.SelectShard(reference.ID)
		indexesByShard[shardID] = append(indexesByShard[shardID], index)
	}
	descriptions := make([]shardproto.Description, len(references))
	var group errgroup.Group
	for shardID, indexes := range indexesByShard {
		group.Go(func() error {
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
	}
	if err := group.Wait(); err != nil {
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
	page, err := shardproto.CallControl[[]shardproto.PageEntry](
		ctx,
		c.log.ReadBulk,
		shardID,
		shardproto.ReadCollectionPage,
		shardproto.PageRequest{After: after, Limit: limit},
	)
	if err != nil {
		return nil, err
	}
	infos := make([]shardproto.CollectionInfo, len(page))
	for index, entry := range page {
		reader := wire.NewReader(entry.Manifest)
		infos[index] = shardproto.CollectionInfo{
			CollectionSpec: entry.Spec, IsHidden: entry.IsHidden,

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

// RequestPurge brings forward the merges that free a tenant's deleted and overwritten rows, which count as stored
// until then. A collection forgets the request at its next flush, so repeat it while the space is needed.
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
	page, err := c.ScanCollections(ctx, c.SelectShard(id), predecessor, 1)
	if err != nil || len(page) == 0 || page[0].Reference.ID != id {
		return nil, err
	}
	return &page[0], nil
}
