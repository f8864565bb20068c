package tenantrestore

// A restore publishes a collection by a fork of its staging collection, and first stores that collection's fork count in its
// metadata. The evidence of the fork is a higher count that the holder of the target name shares. In the restore of a tenant, an
// empty collection of the same name and metadata in the marker database then replaces the staging collection, so a later run
// skips the collection whatever clients have done to its name.

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
)

var (
	errPublished = errcode.Errorf(errcode.AlreadyExists, "the collection is restored")
	// These two stop no other collection's copy.
	errForkMissing = errcode.Errorf(errcode.AlreadyExists,
		"its staging collection was forked, but the target name does not have that fork, which a client may have deleted or renamed; to restore it again, delete any logvec-restore-* collection of that database, and repeat the command")
	errTargetRolledBack = errcode.Errorf(errcode.AlreadyExists, "the cluster has lost records of the restored collection; delete it, and repeat the command")
)

// findCollection returns nil if the collection or its database does not exist.
func (c *collectionCopy) findCollection(ctx context.Context, database, name string) (*catalog.Collection, error) {
	found, err := c.names.GetCollection(ctx, c.owner, database, name)
	if errcode.GetCode(err) == errcode.NotFound {
		return nil, nil
	}
	return &found, err
}

// countForks returns 0 for a collection that is nil or deleted.
func (c *collectionCopy) countForks(ctx context.Context, counted *catalog.Collection) (int, error) {
	if counted == nil {
		return 0, nil
	}
	forkCount, err := c.names.CountForks(ctx, c.owner, c.staging.Database, counted.ID)
	if errcode.GetCode(err) == errcode.NotFound {
		return 0, nil
	}
	return forkCount, err
}

// checkUnpublished returns nil unless there is evidence of a fork, and then errPublished if that fork is the result. It reads
// the evidence in the order in which a run replaces it. forkCount is that of the staging collection.
func (c *collectionCopy) checkUnpublished(ctx context.Context) (forkCount int, _ error) {
	staging, err := c.findCollection(ctx, c.staging.Database, c.stagingName)
	if err == nil {
		forkCount, err = c.countForks(ctx, staging)
	}
	if err == nil && c.isWholeTenant() {
		err = c.checkMarkerEntry(ctx)
	}
	if err != nil || staging == nil {
		return 0, err
	}
	stored := decodeStagingMetadata(staging.Metadata)
	if stored.PreviousForkCount == nil || forkCount <= *stored.PreviousForkCount {
		return forkCount, nil
	}
	target, err := c.findCollection(ctx, c.staging.Database, c.targetName)
	if err != nil {
		return 0, err
	}
	// A fork tree's count only grows.
	if targetCount, err := c.countForks(ctx, target); err != nil {
		return 0, err
	} else if targetCount < forkCount {
		return 0, errForkMissing
	}
	c.progress = stored
	return 0, c.checkTarget(ctx, target)
}

// checkMarkerEntry is checkUnpublished for the evidence in the marker database.
func (c *collectionCopy) checkMarkerEntry(ctx context.Context) error {
	entry, err := c.findCollection(ctx, c.getMarkerName(), c.stagingName)
	if err != nil {
		return err
	} else if entry == nil {
		return c.checkMarker(ctx)
	}
	stored := decodeStagingMetadata(entry.Metadata)
	description, err := c.shards.DescribeCollection(ctx, collection.Reference{Tenant: c.owner.Name, Database: c.getMarkerName(), ID: entry.ID})
	if err != nil && errcode.GetCode(err) != errcode.NotFound {
		return err
	} else if err == nil && stored.isInHistory(&description) {
		c.progress = stored
		return errPublished
	}
	// After an accepted loss, an absent collection may be a lost one.
	target, err := c.findCollection(ctx, c.staging.Database, c.targetName)
	if err != nil || target == nil {
		return err
	}
	c.progress = stored
	return c.checkTarget(ctx, target)
}

// checkTarget returns errPublished if the log of target, which a fork inherits, reaches the end of the copy.
func (c *collectionCopy) checkTarget(ctx context.Context, target *catalog.Collection) error {
	description, err := c.shards.DescribeCollection(ctx, collection.Reference{Tenant: c.owner.Name, Database: c.staging.Database, ID: target.ID})
	switch {
	case err != nil && errcode.GetCode(err) != errcode.NotFound:
		return err
	case err != nil || description.HeadOffset < c.progress.EndOffset:
		return errTargetRolledBack
	}
	return errPublished
}

// checkCopyNeeded is checkUnpublished that also refuses a name in use. A tenant's collection is copied meanwhile, because it has no other name.
func (c *collectionCopy) checkCopyNeeded(ctx context.Context) error {
	var holder *catalog.Collection
	var err error
	if !c.isWholeTenant() {
		holder, err = c.findCollection(ctx, c.staging.Database, c.targetName)
	}
	if err == nil {
		_, err = c.checkUnpublished(ctx)
	}
	if err == nil && holder != nil {
		return c.createNameError()
	}
	return err
}

func (c *collectionCopy) createNameError() error {
	if c.isWholeTenant() {
		return errcode.Errorf(errcode.AlreadyExists,
			"a client has taken its name during the restore, and a restore replaces no collection; stop the clients of tenant %q, rename or delete their collection, and repeat the command",
			c.owner.Name)
	}
	return errcode.Errorf(errcode.AlreadyExists,
		"collection %q exists in tenant %q, and a restore replaces none; name another one with --to-collection", c.targetName, c.owner.Name)
}

// forkStaging returns errPublished after its success.
func (c *collectionCopy) forkStaging(ctx context.Context) error {
	forkCount, err := c.checkUnpublished(ctx)
	if err == nil {
		err = c.checkProgress(ctx)
	}
	if err == nil {
		c.progress.PreviousForkCount = &forkCount
		err = c.saveProgress(ctx)
	}
	if err != nil {
		return err
	}
	fork, err := c.names.ForkWithMetadata(ctx, c.getUnlimitedOwner(), c.staging.Database, c.staging.ID, c.targetName, c.source.Metadata)
	if errcode.GetCode(err) == errcode.AlreadyExists {
		if _, err = c.checkUnpublished(ctx); err == nil {
			// No fork has followed, so a later one of a client must not look like one.
			c.progress.PreviousForkCount = nil
			return cmp.Or(c.saveProgress(ctx), c.createNameError())
		}
	}
	if err != nil {
		return err
	}
	// A rollback can precede the fork. A client can delete the fork at once, so only a shorter log counts.
	description, err := c.shards.DescribeCollection(ctx, collection.Reference{Tenant: c.owner.Name, Database: c.staging.Database, ID: fork.ID})
	if err == nil && description.HeadOffset < c.progress.EndOffset {
		return errTargetRolledBack
	} else if err != nil && errcode.GetCode(err) != errcode.NotFound {
		return err
	}
	return errPublished
}

// recordPublication precedes the deletion of the staging collection.
func (c *collectionCopy) recordPublication(ctx context.Context) error {
	fence, err := c.readMarkerFence(ctx)
	if err != nil || !c.isWholeTenant() {
		return err
	}
	metadata := c.progress.encodeJSON()
	create := catalog.CreateRequest{Name: c.stagingName, Space: c.source.Space, Metadata: metadata, GetOrCreate: true, Fence: fence}
	entry, err := c.names.CreateCollection(ctx, c.getUnlimitedOwner(), c.getMarkerName(), create)
	if err != nil || bytes.Equal(entry.Metadata, metadata) {
		return err
	}
	return c.names.UpdateCollection(ctx, c.owner, c.getMarkerName(), entry.ID, catalog.UpdateRequest{Metadata: metadata})
}

// confirmPublication detects a loss that was accepted after a tenant's collection was finished.
func (c *collectionCopy) confirmPublication(ctx context.Context) error {
	switch err := c.checkMarkerEntry(ctx); {
	case err == nil:
		return errcode.Errorf(errcode.AlreadyExists, "the cluster has lost the restored collection; repeat the command")
	case errors.Is(err, errPublished) || errors.Is(err, errMarkerDeleted):
		return nil
	default:
		return err
	}
}
