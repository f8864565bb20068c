package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardimage"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// Selection names a tenant, or one of its collections if Collection is not empty.
type Selection struct{ Tenant, Database, Collection string }

// TenantImage is the selected part of a backup, without the recycle bin.
type TenantImage struct {
	// ClusterVersion is the highest version of the shards that were read.
	ClusterVersion version.Version
	Owner          *tenant.Tenant
	DatabaseNames  []string
	// Collections is ordered by database and name.
	Collections []*CollectionImage
	// spool holds the uncompacted records of Collections.
	spool      *os.File
	spoolBytes int64
}

// CollectionImage is one collection of a TenantImage.
type CollectionImage struct {
	catalog.Collection
	DatabaseName string
	// tail lacks its Batches, which are a range of the spool.
	tail                       shardproto.Tail
	spoolPosition, batchLength int64
}

// GetStoredBytes returns the size of the collection's segments and uncompacted records.
func (c *CollectionImage) GetStoredBytes() int64 {
	sizeBytes := c.batchLength
	for _, entry := range c.tail.Manifest.Segments {
		sizeBytes += int64(entry.Length)
	}
	return sizeBytes
}

// LoadTenantImage reads the checkpoints of the system shard, of the tenant's catalog, and of the shards with a selected
// collection. It reads a shard's log only if such a collection has uncompacted records there. The caller closes the result.
func LoadTenantImage(ctx context.Context, store objectstore.Store, manifest *Manifest, selection Selection) (*TenantImage, error) {
	cluster, err := newClusterImage(manifest)
	if err != nil {
		return nil, err
	}
	catalogID := catalog.SelectShard(selection.Tenant, manifest.GetShardCount())
	isSelected := map[statemachine.ShardID]bool{statemachine.SystemShard: true, catalogID: true}
	loadSelectedShards := func() error {
		return cluster.loadShards(ctx, store, manifest, func(shardID statemachine.ShardID) bool { return isSelected[shardID] })
	}
	if err := loadSelectedShards(); err != nil {
		return nil, err
	}
	image, err := cluster.selectCollections(manifest.ID, catalogID, selection)
	if err != nil {
		return nil, err
	}
	for _, selected := range image.Collections {
		isSelected[cluster.slots.FindOwner(selected.ID)] = true
	}
	if err := loadSelectedShards(); err != nil {
		return nil, err
	}
	var clusterVersion version.Version
	for shardID := range isSelected {
		clusterVersion = max(clusterVersion, cluster.shards[shardID].versions.GetVersion())
	}
	if err := errors.Join(cluster.omitOtherMachines(manifest, catalogID), cluster.reconcileShards(manifest)); err != nil {
		return nil, err
	}
	// The data shards may have deleted some of the collections.
	if image, err = cluster.selectCollections(manifest.ID, catalogID, selection); err != nil {
		return nil, err
	}
	image.ClusterVersion = clusterVersion
	if image.spool, err = createEntrySpool(); err != nil {
		return nil, err
	}
	for index, checkpoint := range manifest.Checkpoints[1:] {
		if err := image.copyTails(ctx, store, cluster, statemachine.ShardID(index+1), checkpoint.Entries); err != nil {
			image.Close()
			return nil, fmt.Errorf("read the log of shard=%d: %w", index+1, err)
		}
	}
	return image, nil
}

// selectCollections returns a TenantImage without tails.
func (c *clusterImage) selectCollections(backupID ID, catalogID statemachine.ShardID, selection Selection) (*TenantImage, error) {
	owners := c.shards[statemachine.SystemShard].tenants.ListTenants()
	index := slices.IndexFunc(owners, func(owner *tenant.Tenant) bool { return owner.Name == selection.Tenant })
	if index < 0 {
		return nil, errcode.Errorf(errcode.NotFound, "backup %d has no tenant %q outside its recycle bin", backupID, selection.Tenant)
	}
	image := &TenantImage{Owner: owners[index]}
	collectionsByDatabase, err := c.shards[catalogID].catalog.ListCollections(image.Owner.Incarnation)
	if err != nil {
		return nil, err
	}
	isWholeTenant := selection.Collection == ""
	for _, databaseName := range slices.Sorted(maps.Keys(collectionsByDatabase)) {
		if !isWholeTenant && databaseName != selection.Database {
			continue
		}
		image.DatabaseNames = append(image.DatabaseNames, databaseName)
		for _, listed := range collectionsByDatabase[databaseName] {
			if isWholeTenant || listed.Name == selection.Collection {
				image.Collections = append(image.Collections, &CollectionImage{Collection: listed, DatabaseName: databaseName})
			}
		}
	}
	if !isWholeTenant && len(image.Collections) == 0 {
		return nil, errcode.Errorf(errcode.NotFound, "backup %d has no collection %q in database %q of tenant %q outside its recycle bin",
			backupID, selection.Collection, selection.Database, selection.Tenant)
	}
	return image, nil
}

// omitOtherMachines empties every catalog but that of catalogID, and adds an empty image for each shard that is not loaded.
func (c *clusterImage) omitOtherMachines(manifest *Manifest, catalogID statemachine.ShardID) (err error) {
	for shardID := statemachine.SystemShard + 1; int(shardID) < len(c.shards); shardID++ {
		if c.shards[shardID] == nil {
			c.shards[shardID] = &shardImage{
				keys: map[string][]byte{}, versions: statemachine.NewVersionMachine(version.Binary), collections: shardimage.New(shardID, 0),
			}
			err = errors.Join(err, c.shards[shardID].collections.FinishLoad())
		}
		if dataShard := c.shards[shardID]; shardID != catalogID {
			dataShard.catalog, dataShard.machines = catalog.NewImage(0, manifest.EndTime), nil
			err = errors.Join(err, dataShard.catalog.FinishLoad())
		}
	}
	return err
}

// copyTails sets the tails of the collections in one shard.
func (t *TenantImage) copyTails(ctx context.Context, store objectstore.Store, cluster *clusterImage, shardID statemachine.ShardID, entries File) error {
	dataShard := cluster.shards[shardID].collections
	members := slices.DeleteFunc(slices.Clone(t.Collections), func(c *CollectionImage) bool { return cluster.slots.FindOwner(c.ID) != shardID })
	readTails := func(payloads statemachine.PayloadReader) (err error) {
		for _, member := range members {
			if member.tail, err = dataShard.ReadTail(member.ID, payloads); err != nil {
				return err
			}
			if _, err := t.spool.Write(member.tail.Batches); err != nil {
				return err
			}
			member.spoolPosition, member.batchLength, member.tail.Batches = t.spoolBytes, int64(len(member.tail.Batches)), nil
			member.Dimension = member.tail.Dimension
			t.spoolBytes += member.batchLength
		}
		return nil
	}
	if !slices.ContainsFunc(members, func(member *CollectionImage) bool { return dataShard.HasTail(member.ID) }) {
		return readTails(nil)
	}
	return entries.readPayloads(ctx, store, readTails)
}

// ReadTail returns the manifest and the uncompacted records of member. It is safe for concurrent use.
func (t *TenantImage) ReadTail(member *CollectionImage) (shardproto.Tail, error) {
	tail := member.tail
	tail.Batches = make([]byte, member.batchLength)
	_, err := t.spool.ReadAt(tail.Batches, member.spoolPosition)
	return tail, err
}

// Close releases the file in TMPDIR.
func (t *TenantImage) Close() { _ = t.spool.Close() } // It is disposable.
