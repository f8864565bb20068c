package tenantrestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/tools/transfer"
)

const (
	maxBatchRecords = 4096
	// progressInterval bounds the work that a resumed restore repeats.
	progressInterval = time.Second
)

// damageError is a damaged or missing segment of a backup that is still retained.
type damageError struct{ error }

// collectionCopy restores one collection.
type collectionCopy struct {
	*restorer
	source                  *backup.CollectionImage
	targetName, stagingName string
	staging                 collection.Reference
	progress                stagingMetadata
	// reportedBytes is this collection's part of the restorer's position.
	reportedBytes int64
	isOmitted     bool
}

func (r *restorer) newCollectionCopy(source *backup.CollectionImage) *collectionCopy {
	targetName := cmp.Or(r.result.TargetCollection, source.Name)
	return &collectionCopy{
		restorer: r, source: source, targetName: targetName, stagingName: r.formatTemporaryName(source.ID.String(), targetName),
		staging: collection.Reference{Tenant: r.owner.Name, Database: source.DatabaseName},
	}
}

func (c *collectionCopy) restoreCollection(ctx context.Context) error {
	err := c.copyAndFork(ctx)
	// Only a tenant's fence makes a second staging collection safe.
	if errors.Is(err, errStagingRolledBack) && c.isWholeTenant() {
		if err = c.deleteStaging(ctx); err == nil {
			err = c.copyAndFork(ctx)
		}
	}
	if errors.Is(err, errPublished) {
		err = c.callCluster(ctx, errcode.OK, c.recordPublication)
	}
	damage, isDamaged := errors.AsType[damageError](err)
	switch code := errcode.GetCode(err); {
	case isDamaged && c.DamagePolicy == backup.OmitDamaged && c.isWholeTenant():
		err = nil
	case isDamaged && c.isWholeTenant():
		return fmt.Errorf("a segment is damaged, and --skip-damaged restores all other collections: %w", err)
	case code == errcode.NotFound:
		err = fmt.Errorf("another run has finished this restore, or a client has deleted its target: %w", err)
	case errors.Is(err, errStagingRolledBack) || errors.Is(err, errTargetRolledBack):
	case err != nil && !isDamaged && (code != errcode.AlreadyExists || c.isWholeTenant()):
		return err // The next run continues with the staging collection.
	}
	if err := cmp.Or(c.deleteStaging(ctx), err); err != nil {
		return err
	}
	c.reportShare(0, 1)
	c.addOutcome(c.source, damage.error)
	c.isOmitted = isDamaged
	return nil
}

// copyAndFork returns errPublished after its success.
func (c *collectionCopy) copyAndFork(ctx context.Context) error {
	err := c.callCluster(ctx, errcode.OK, c.checkCopyNeeded)
	if err == nil {
		err = transfer.RunWithFetcher(c.Source, temporaryPrefix, func(fetcher table.Fetcher) error { return c.fillStaging(ctx, fetcher) })
	}
	if err == nil {
		err = c.callCluster(ctx, errcode.OK, c.forkStaging)
	}
	return err
}

func (c *collectionCopy) deleteStaging(ctx context.Context) error {
	return c.callCluster(ctx, errcode.NotFound, func(ctx context.Context) error {
		return c.names.DeleteCollection(ctx, c.owner, c.staging.Database, c.stagingName)
	})
}

// openStaging creates the staging collection unless it exists, and reads its progress.
func (c *collectionCopy) openStaging(ctx context.Context) error {
	owner := c.owner
	if c.isWholeTenant() {
		owner = c.getUnlimitedOwner()
	}
	create := catalog.CreateRequest{
		Name: c.stagingName, Space: c.source.Space, Metadata: stagingMetadata{}.encodeJSON(), Configuration: c.source.Configuration,
		RestrictsFilters: catalog.MayRestrictFilters(c.source.ID), GetOrCreate: true,
	}
	mayExist := false
	return c.callCluster(ctx, errcode.OK, func(ctx context.Context) (err error) {
		if create.Fence, err = c.readMarkerFence(ctx); err != nil {
			return err
		}
		var staging catalog.Collection
		// Without a fence, a second creation could follow the end of another run, and repeat the whole restore.
		if mayExist && create.Fence == nil {
			if staging, err = c.names.GetCollection(ctx, owner, c.staging.Database, c.stagingName); errcode.GetCode(err) == errcode.NotFound {
				return errcode.Errorf(errcode.NotFound, "the staging collection is absent after an attempt to create it; if the target is missing, repeat the command")
			}
		} else {
			staging, err = c.names.CreateCollection(ctx, owner, c.staging.Database, create)
			mayExist = errcode.GetCode(err) != errcode.Overloaded && errcode.GetCode(err) != errcode.Unavailable
		}
		if c.staging.ID = staging.ID; err != nil {
			return err
		}
		// A run that creates the target after this check deletes this staging collection, which fences a delayed fork.
		if err := c.checkCopyNeeded(ctx); err != nil {
			return err
		}
		if err := c.shards.RequireVersion(ctx, c.staging, c.image.ClusterVersion, featureName); err != nil {
			return convertVersionError(err)
		}
		c.progress = decodeStagingMetadata(staging.Metadata)
		return c.checkProgress(ctx)
	})
}

// fillStaging adds the records that the staging collection may lack.
func (c *collectionCopy) fillStaging(ctx context.Context, fetcher table.Fetcher) error {
	if err := c.openStaging(ctx); err != nil {
		return err
	}
	var writeErr error
	readErr := c.retrySourceRead(ctx, func() error {
		tail, err := c.image.ReadTail(c.source)
		if err != nil {
			return err
		}
		snapshot, err := transfer.LoadSnapshot(ctx, fetcher, &tail)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		if snapshot.RowCount == 0 {
			writeErr = c.fixDimension(ctx)
			return nil
		}
		position, saveTime := int64(0), time.Now()
		err = snapshot.ReadPages(ctx, func(rows []table.Row) error {
			skippedCount := min(int64(len(rows)), max(c.progress.CopiedCount-position, 0))
			if writeErr = c.addRecords(ctx, rows[skippedCount:], maxBatchRecords); writeErr != nil {
				return writeErr
			}
			position += int64(len(rows))
			c.reportShare(len(rows)-int(skippedCount), float64(position)/float64(snapshot.RowCount))
			if c.progress.CopiedCount = max(c.progress.CopiedCount, position); time.Since(saveTime) >= progressInterval {
				saveTime, writeErr = time.Now(), c.callCluster(ctx, errcode.OK, c.saveProgress)
			}
			return writeErr
		})
		if writeErr != nil {
			return nil
		}
		return err
	})
	if verify.IsDamage(readErr) {
		return damageError{readErr}
	}
	return cmp.Or(writeErr, readErr)
}

// reportShare takes the fraction of the collection that is copied.
func (c *collectionCopy) reportShare(recordCount int, share float64) {
	copiedBytes := int64(share * float64(c.source.GetStoredBytes()))
	c.addProgress(recordCount, copiedBytes-c.reportedBytes)
	c.reportedBytes = copiedBytes
}

// fixDimension gives an empty collection the dimension of its source, by an update that finds no record.
func (c *collectionCopy) fixDimension(ctx context.Context) error {
	if c.source.Dimension == 0 {
		return nil
	}
	builder := record.StartBatch(nil, record.OperationUpdate, nil)
	builder.AddRecord(&record.Record{ID: []byte(c.stagingName), Vector: make([]float32, c.source.Dimension)})
	return c.appendBatch(ctx, builder.FinishBatch())
}

// addRecords sends one batch at a time, which keeps the insertion order. A repeated add has no effect.
func (c *collectionCopy) addRecords(ctx context.Context, rows []table.Row, batchLength int) error {
	for batchRows := range slices.Chunk(rows, batchLength) {
		builder := record.StartBatch(nil, record.OperationAdd, nil)
		for _, row := range batchRows {
			builder.AddRecord(&record.Record{ID: row.ID, Vector: row.Vector, Document: row.Document, URI: row.URI, Metadata: row.Metadata})
		}
		batch, err := record.ActivateExpiry(builder.FinishBatch(), record.TTL{})
		if err == nil {
			err = c.appendBatch(ctx, batch)
		}
		// The cluster's backlog limit may be below a batch.
		if errcode.GetCode(err) == errcode.TooLarge && len(batchRows) > 1 {
			err = c.addRecords(ctx, batchRows, len(batchRows)/2)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// appendBatch applies no TTL, because each record has the expiry time of its source.
func (c *collectionCopy) appendBatch(ctx context.Context, batch []byte) error {
	return c.callCluster(ctx, errcode.OK, func(ctx context.Context) error {
		for {
			offsets, err := c.shards.AppendWithOptions(ctx, c.staging, batch, shardclient.AppendOptions{IsChecked: true})
			if err == nil {
				return c.progress.recordAppend(offsets)
			} else if errcode.GetCode(err) != errcode.CheckRequired {
				return err
			}
			if _, err := c.shards.PrepareCheckedAppend(ctx, c.staging); err != nil {
				return err
			}
		}
	})
}
