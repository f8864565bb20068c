package tenantrestore

// A restore publishes a collection by a fork of its staging collection. The evidence of that is the staging collection's
// fork count. In the restore of a tenant, an empty collection of the same name in the marker database then replaces it,
// so a later run skips the collection whatever clients have done to its name.

import (
	"context"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
)

// isPublished reads the evidence in the order in which a run replaces it.
func (c *collectionCopy) isPublished(ctx context.Context) (bool, error) {
	staging, err := c.names.GetCollection(ctx, c.owner, c.staging.Database, c.stagingName)
	forkCount := 0
	if err == nil {
		forkCount, err = c.names.CountForks(ctx, c.owner, c.staging.Database, staging.ID)
	}
	if forkCount > 0 || err != nil && errcode.GetCode(err) != errcode.NotFound {
		return forkCount > 0, err
	} else if !c.isWholeTenant() {
		return false, nil
	}
	if _, err = c.names.GetCollection(ctx, c.owner, c.getMarkerName(), c.stagingName); errcode.GetCode(err) == errcode.NotFound {
		return false, c.checkMarker(ctx)
	}
	return err == nil, err
}

// checkUnpublished returns errcode.AlreadyExists if there is nothing to copy. A tenant's collection is also copied
// while its name is in use, because its restore has no other name.
func (c *collectionCopy) checkUnpublished(ctx context.Context) (err error) {
	var exists bool
	if c.isWholeTenant() {
		exists, err = c.isPublished(ctx)
	} else if _, err = c.names.GetCollection(ctx, c.owner, c.staging.Database, c.targetName); errcode.GetCode(err) == errcode.NotFound {
		return nil
	} else {
		exists = err == nil
	}
	if exists {
		return errcode.Errorf(errcode.AlreadyExists, "the target exists")
	}
	return err
}

// requirePublished follows errcode.AlreadyExists, and returns that unless this restore has created the target.
func (c *collectionCopy) requirePublished(ctx context.Context) error {
	switch isPublished, err := c.isPublished(ctx); {
	case isPublished || err != nil:
		return err
	case c.isWholeTenant():
		return errcode.Errorf(errcode.AlreadyExists,
			"a client has taken its name during the restore, and a restore replaces no collection; stop the clients of tenant %q, rename or delete their collection, and repeat the command",
			c.owner.Name)
	}
	return errcode.Errorf(errcode.AlreadyExists,
		"collection %q exists in tenant %q, and a restore replaces none; name another one with --to-collection", c.targetName, c.owner.Name)
}

func (c *collectionCopy) forkStaging(ctx context.Context) error {
	// After a lost reply, a client may have deleted or renamed the fork.
	err := c.checkUnpublished(ctx)
	if err == nil {
		err = c.checkProgress(ctx)
	}
	if err == nil {
		_, err = c.names.ForkWithMetadata(ctx, c.getUnlimitedOwner(), c.staging.Database, c.staging.ID, c.targetName, c.source.Metadata)
	}
	return err
}

// recordPublication precedes the deletion of the staging collection.
func (c *collectionCopy) recordPublication(ctx context.Context) error {
	fence, err := c.readMarkerFence(ctx)
	if err == nil && c.isWholeTenant() {
		create := catalog.CreateRequest{Name: c.stagingName, Space: c.source.Space, GetOrCreate: true, Fence: fence}
		_, err = c.names.CreateCollection(ctx, c.getUnlimitedOwner(), c.getMarkerName(), create)
	}
	return err
}
