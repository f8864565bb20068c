package tenantrestore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// featureName is the subject of the error that a cluster gets before its upgrade is finalized.
const featureName = "the restore of a tenant"

var errMarkerDeleted = errcode.Errorf(errcode.NotFound, "the marker database of the restore was deleted, which a finished run does")

// validateName applies a parser of the HTTP API to name.
func validateName(flagName, name string, parse func(*payload.Parser, []byte) (string, error)) error {
	body, _ := json.Marshal(map[string]string{"name": name}) // It cannot fail.
	if parsed, err := parse(&payload.Parser{}, body); err != nil {
		return fmt.Errorf("--%s=%.600q: %w", flagName, name, err)
	} else if parsed != name {
		return fmt.Errorf("--%s=%.600q is not UTF-8", flagName, name)
	}
	return nil
}

func (r *restorer) selectTargetNames() error {
	suffix := fmt.Sprintf("-restored-%d", r.Manifest.ID)
	if r.isWholeTenant() {
		r.result.TargetTenant = cmp.Or(r.TargetTenant, r.Selection.Tenant+suffix)
		return validateName("to-tenant", r.result.TargetTenant, (*payload.Parser).ParseTenantName)
	}
	r.result.TargetTenant = cmp.Or(r.TargetTenant, r.Selection.Tenant)
	r.result.TargetCollection = cmp.Or(r.TargetCollection, r.Selection.Collection+suffix)
	return validateName("to-collection", r.result.TargetCollection, (*payload.Parser).ParseDatabaseName)
}

// requireClusterVersion checks that the cluster has every format that a record of the backup can have.
func (r *restorer) requireClusterVersion(ctx context.Context) error {
	return r.callCluster(ctx, errcode.OK, func(ctx context.Context) error {
		return new(statemachine.VersionCache).RequireVersion(ctx, r.log, statemachine.SystemShard, r.image.ClusterVersion, featureName)
	})
}

// getMarkerName returns the name of the database that a tenant has while it is being restored.
func (r *restorer) getMarkerName() string { return r.formatTemporaryName() }

// prepareTarget sets owner, and creates the databases.
func (r *restorer) prepareTarget(ctx context.Context) error {
	steps := []func(context.Context) error{r.findExistingTenant}
	if r.isWholeTenant() {
		steps = []func(context.Context) error{r.findOrCreateTenant, r.readClaimFence, r.claimEmptyTenant}
	}
	for _, step := range steps {
		if err := r.callCluster(ctx, errcode.OK, step); err != nil {
			return err
		}
	}
	for _, name := range r.image.DatabaseNames {
		if err := r.callCluster(ctx, errcode.AlreadyExists, func(ctx context.Context) error {
			fence, err := r.readMarkerFence(ctx)
			if err != nil {
				return err
			}
			return r.names.CreateFencedDatabase(ctx, r.owner, name, fence)
		}); err != nil {
			return fmt.Errorf("create database %q: %w", name, err)
		}
	}
	return nil
}

// findExistingTenant refuses a successor of the backup's tenant unless the operator has named it: it may be another customer.
func (r *restorer) findExistingTenant(ctx context.Context) (err error) {
	r.owner, err = r.tenants.ReadTenant(ctx, r.result.TargetTenant)
	if errcode.GetCode(err) == errcode.NotFound {
		return fmt.Errorf("%w; create it, or name another one with --to-tenant", err)
	}
	if err == nil && r.TargetTenant == "" && r.owner.Incarnation != r.image.Owner.Incarnation {
		return fmt.Errorf("tenant %q was deleted after the backup, and its name is in use again; to restore into it, set --to-tenant", r.owner.Name)
	}
	return err
}

func (r *restorer) findOrCreateTenant(ctx context.Context) (err error) {
	name := r.result.TargetTenant
	if r.owner, err = r.tenants.ReadTenant(ctx, name); errcode.GetCode(err) == errcode.NotFound {
		r.claimFence = new(catalog.Fence)
		if err = r.names.CreateTenant(ctx, r.tenants, name); err == nil || errcode.GetCode(err) == errcode.AlreadyExists {
			r.owner, err = r.tenants.ReadTenant(ctx, name)
		}
	}
	return err
}

// readClaimFence is a step of its own, so that a retry of claimEmptyTenant keeps the fence.
func (r *restorer) readClaimFence(ctx context.Context) error {
	fence, _, err := r.readFence(ctx)
	if err == nil && r.claimFence == nil {
		r.claimFence = &fence
	}
	return err
}

// claimEmptyTenant creates the marker unless it exists. The tenant must have no database, or the marker.
func (r *restorer) claimEmptyTenant(ctx context.Context) error {
	name := r.owner.Name
	databases, err := r.names.ListDatabases(ctx, r.owner, 0, -1)
	isMarker := func(database catalog.Database) bool { return database.Name == r.getMarkerName() }
	if len(databases) > 0 && !slices.ContainsFunc(databases, isMarker) {
		return errcode.Errorf(errcode.AlreadyExists,
			"tenant %q has databases, and no unfinished restore of this backup and tenant; name another one with --to-tenant", name)
	}
	if limit := r.owner.Quota.MaxCollections; limit > 0 && limit < int64(len(r.image.Collections)) {
		return errcode.Errorf(errcode.QuotaExceeded,
			"tenant %q has max_collections=%d, but the backup has collection_count=%d", name, limit, len(r.image.Collections))
	}
	if err != nil || len(databases) > 0 {
		return err
	}
	switch err := r.names.CreateFencedDatabase(ctx, r.owner, r.getMarkerName(), r.claimFence); errcode.GetCode(err) {
	case errcode.AlreadyExists:
		return nil
	case errcode.Fenced:
		return errcode.Errorf(errcode.AlreadyExists,
			"since this run began, another has finished a restore of tenant %q, or a deletion in it was aborted; repeat the command to restore it again", name)
	default:
		return err
	}
}

// getUnlimitedOwner returns owner without its quota, for a collection that replaces a temporary one or was already counted.
func (r *restorer) getUnlimitedOwner() *tenant.Tenant {
	return &tenant.Tenant{Name: r.owner.Name, Incarnation: r.owner.Incarnation}
}

// checkMarker fails once another run has finished the tenant, whose clients may then have deleted collections.
func (r *restorer) checkMarker(ctx context.Context) error {
	_, err := r.readMarkerFence(ctx)
	return err
}

// readMarkerFence is checkMarker that returns the fence for a creation, which the deletion of the marker invalidates.
// The fence is nil in the restore of a collection.
func (r *restorer) readMarkerFence(ctx context.Context) (*catalog.Fence, error) {
	if !r.isWholeTenant() {
		return nil, nil
	}
	fence, hasMarker, err := r.readFence(ctx)
	if err == nil && !hasMarker {
		err = errMarkerDeleted
	}
	return &fence, err
}

func (r *restorer) readFence(ctx context.Context) (_ catalog.Fence, hasMarker bool, _ error) {
	fence, hasMarker, err := r.names.ReadFence(ctx, r.owner, r.getMarkerName())
	return fence, hasMarker, convertVersionError(err)
}

// convertVersionError makes errcode.VersionNotActive retryable: a data shard follows the system shard's version after a delay.
func convertVersionError(err error) error {
	if errcode.GetCode(err) == errcode.VersionNotActive {
		return errcode.Errorf(errcode.Unavailable, "%v", err)
	}
	return err
}

// finishTarget gives a restored tenant the quota of the backup, unless it has one, and deletes the marker.
func (r *restorer) finishTarget(ctx context.Context) error {
	if !r.isWholeTenant() {
		return nil
	}
	if err := r.callCluster(ctx, errcode.OK, func(ctx context.Context) error {
		if err := r.tenants.InitializeQuota(ctx, r.owner, r.image.Owner.Quota); err != nil {
			return err
		}
		return r.names.PublishQuota(ctx, r.tenants, r.owner)
	}); err != nil {
		return fmt.Errorf("set the quota: %w", err)
	}
	return r.callCluster(ctx, errcode.NotFound, func(ctx context.Context) error {
		return r.names.DeleteDatabaseAndFence(ctx, r.owner, r.getMarkerName())
	})
}
