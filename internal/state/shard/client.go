package shard

import (
	"context"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Client is the typed client of the collections service. It is safe for concurrent use.
type Client struct {
	log          statemachine.Client
	usageBatcher usageBatcher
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

func getAddress(shardID statemachine.ShardID, kind statemachine.Kind) statemachine.Address {
	return statemachine.Address{Shard: shardID, Service: statemachine.ServiceCollections, Kind: kind}
}

// callControl sends a control message through one of the methods of statemachine.Client.
func callControl[Result any](
	ctx context.Context, send func(context.Context, statemachine.Address, []byte) ([]byte, error),
	shardID statemachine.ShardID, kind statemachine.Kind, request any,
) (result Result, err error) {
	reply, err := send(ctx, getAddress(shardID, kind), wire.Marshal(request))
	if err == nil {
		err = wire.Unmarshal(reply, &result)
	}
	return result, err
}

// readFollower reports false if the caller must read from the leader instead.
func (c *Client) readFollower(ctx context.Context, address statemachine.Address, body []byte, options statemachine.FollowerOptions) ([]byte, bool) {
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

// A reference is encoded as 16 bytes of ID, then the length-prefixed tenant and database.
func appendReference(destination []byte, reference collection.Reference) []byte {
	return wire.AppendString(wire.AppendString(append(destination, reference.ID[:]...), reference.Tenant), reference.Database)
}

func readReference(reader *wire.Reader) encodedReference {
	return encodedReference{id: readID(reader), tenant: reader.ReadBytes(), database: reader.ReadBytes()}
}

func readID(reader *wire.Reader) (id collection.ID) {
	copy(id[:], reader.ReadFixed(len(id)))
	return id
}

func appendOffsets(destination []byte, offsets collection.OffsetRange) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(destination, uint64(offsets.Start)), uint64(offsets.End))
}

func readOffsets(reader *wire.Reader) collection.OffsetRange {
	return collection.OffsetRange{Start: collection.Offset(reader.ReadUvarint()), End: collection.Offset(reader.ReadUvarint())}
}

// CollectionSpec is the immutable part of a collection.
type CollectionSpec struct {
	Reference  collection.Reference
	DatabaseID collection.DatabaseID
	Space      collection.Space
	// Position follows the collection's create intent, and does not follow its delete intent. It is required
	// for a collection that ExecuteDeleteIntent may delete.
	Position IntentPosition `cbor:",omitzero"`
}

// CreateCollection is idempotent. It returns errcode.NotFound if the ID or the database was deleted.
func (c *Client) CreateCollection(ctx context.Context, spec CollectionSpec) error {
	_, err := callControl[empty](ctx, c.log.Propose, c.SelectShard(spec.Reference.ID), commandCreateCollection, spec)
	return err
}

// DeleteCollection is idempotent, and leaves a permanent tombstone, also for an ID that was never created.
func (c *Client) DeleteCollection(ctx context.Context, id collection.ID) error {
	_, err := callControl[empty](ctx, c.log.Propose, c.SelectShard(id), commandDeleteCollection, id)
	return err
}

// ExecuteDeleteIntent is DeleteCollection with a tombstone that later intents of the same catalog remove.
func (c *Client) ExecuteDeleteIntent(ctx context.Context, intent DeleteIntent) error {
	_, err := callControl[empty](ctx, c.log.Propose, c.SelectShard(intent.ID), commandExecuteDeleteIntent, intent)
	return err
}

// DeleteDatabase deletes the collections of a database on every shard. It is idempotent; after an error
// it may have reached only some shards, and must be repeated.
func (c *Client) DeleteDatabase(ctx context.Context, id collection.DatabaseID) error {
	return c.callEveryShard(func(shardID statemachine.ShardID) error {
		_, err := callControl[empty](ctx, c.log.Propose, shardID, commandDeleteDatabase, id)
		return err
	})
}

// GetAppendOverhead returns the spare capacity after a batch with which Append does not copy it.
func GetAppendOverhead(reference collection.Reference) int {
	return len(reference.ID) + len(reference.Tenant) + len(reference.Database) + 2*binary.MaxVarintLen32
}

// Append logs one record batch and returns its offsets. The first batch with a vector fixes the
// dimension. Append may overwrite batch[len(batch):cap(batch)], and does not retain batch.
// An upsert or update gets errcode.CheckRequired while a segment of the collection HasOversizedMetadata.
func (c *Client) Append(ctx context.Context, reference collection.Reference, batch []byte) (collection.OffsetRange, error) {
	return c.proposeAppend(ctx, commandAppend, reference, batch, nil)
}

// AppendChecked is Append for a caller that has checked the sizes of the merged records.
func (c *Client) AppendChecked(ctx context.Context, reference collection.Reference, batch []byte) (collection.OffsetRange, error) {
	return c.proposeAppend(ctx, commandAppendChecked, reference, batch, nil)
}

// proposeAppend adds suffix to each of its commands.
func (c *Client) proposeAppend(ctx context.Context, kind statemachine.Kind, reference collection.Reference, batch, suffix []byte) (collection.OffsetRange, error) {
	var reply []byte
	var err error
	if len(batch) > maxChunkBytes {
		reply, err = c.appendInChunks(ctx, kind, reference, batch, suffix)
	} else {
		address := getAddress(c.SelectShard(reference.ID), kind)
		address.OrderKey = statemachine.HashOrderKey(reference.ID[:])
		reply, err = c.log.Propose(ctx, address, append(appendReference(batch, reference), suffix...))
	}
	if err != nil {
		return collection.OffsetRange{}, err
	}
	reader := wire.NewReader(reply)
	offsets := readOffsets(&reader)
	return offsets, reader.Err()
}

// Description is the mutable part of a collection.
type Description struct {
	Exists bool
	Space  collection.Space
	// Dimension is 0 until the first vector.
	Dimension       int
	Version         collection.ManifestVersion
	HeadOffset      collection.Offset
	CompactedOffset collection.Offset
	// BacklogRecords counts the operations in the tail and in delta segments.
	BacklogRecords uint64
	// StoredBytes is the size of the tail and the segments.
	StoredBytes uint64
	// CanRequestIndexing is true if RequestIndexing would have an effect.
	CanRequestIndexing bool `cbor:",omitempty"`
}

// RequestIndexing makes a collection's delta segments due now, instead of when it has been idle. A restart may forget it.
func (c *Client) RequestIndexing(ctx context.Context, id collection.ID) error {
	_, err := callControl[empty](ctx, c.log.Propose, c.SelectShard(id), commandRequestIndexing, id)
	return err
}

// DescribeCollections returns one Description per reference, with one linearizable read per shard involved.
func (c *Client) DescribeCollections(ctx context.Context, references []collection.Reference) ([]Description, error) {
	if len(references) == 1 {
		return c.describeOnShard(ctx, c.SelectShard(references[0].ID), references)
	}
	indexesByShard := map[statemachine.ShardID][]int{}
	for index, reference := range references {
		shardID := c.SelectShard(reference.ID)
		indexesByShard[shardID] = append(indexesByShard[shardID], index)
	}
	descriptions := make([]Description, len(references))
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

func (c *Client) describeOnShard(ctx context.Context, shardID statemachine.ShardID, references []collection.Reference) ([]Description, error) {
	results, err := callControl[[]Description](ctx, c.log.Read, shardID, readDescriptions, references)
	if err == nil && len(results) != len(references) {
		return nil, errcode.Errorf(errcode.Corruption, "describe collections: result_count=%d, reference_count=%d", len(results), len(references))
	}
	return results, err
}

// Usage is what a tenant stores, and the number of operations that it has ever logged.
type Usage struct{ CollectionCount, StoredBytes, RecordsWritten uint64 }

// GetShardUsage returns a tenant's usage in one shard.
func (c *Client) GetShardUsage(ctx context.Context, shardID statemachine.ShardID, tenant string) (Usage, error) {
	return callControl[Usage](ctx, c.log.Read, shardID, readUsage, tenant)
}

// GetTenantUsage sums a tenant's usage over all shards. The collections of a deleted database count
// until the shard has removed them, about a second later.
func (c *Client) GetTenantUsage(ctx context.Context, tenant string) (Usage, error) {
	usages := make([]Usage, c.log.GetShardCount())
	if err := c.callEveryShard(func(shardID statemachine.ShardID) (err error) {
		usages[shardID-1], err = c.GetShardUsage(ctx, shardID, tenant)
		return err
	}); err != nil {
		return Usage{}, err
	}
	var total Usage
	for _, usage := range usages {
		total.CollectionCount += usage.CollectionCount
		total.StoredBytes += usage.StoredBytes
		total.RecordsWritten += usage.RecordsWritten
	}
	return total, nil
}

// CollectionInfo is one result of ScanCollections.
type CollectionInfo struct {
	CollectionSpec
	Dimension  int
	HeadOffset collection.Offset
	Manifest   collection.Manifest
}

// ScanCollections returns at most limit of a shard's collections whose IDs sort after the given one, in
// ID order. A page may be shorter than limit; only an empty page ends the scan.
func (c *Client) ScanCollections(ctx context.Context, shardID statemachine.ShardID, after collection.ID, limit int) ([]CollectionInfo, error) {
	page, err := callControl[[]pageEntry](ctx, c.log.ReadBulk, shardID, readCollectionPage, pageRequest{After: after, Limit: limit})
	if err != nil {
		return nil, err
	}
	infos := make([]CollectionInfo, len(page))
	for index, entry := range page {
		reader := wire.NewReader(entry.Manifest)
		infos[index] = CollectionInfo{entry.Spec, entry.Dimension, entry.HeadOffset, readManifest(&reader)}
		if reader.Err() != nil {
			return nil, errcode.Errorf(errcode.Corruption, "scan collections: malformed manifest of collection_id=%s", entry.Spec.Reference.ID)
		}
	}
	return infos, nil
}
