package catalog

import (
	"cmp"
	"context"
	"math"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// quotaCopy is a tenant's max_collections in its catalog, so that a creation needs no read of the system shard
// (journal/decisions/quota-copy.md). A creation carries the limit that its node has cached, and is refused with
// errcode.Fenced unless the copy is equal. No limit is reported to a user before it has been copied.
//
// The zero value is that of a tenant whose limit was never copied.
type quotaCopy struct {
	MaxCollections int64 `cbor:"1,keyasint,omitempty"`
	// Sequence counts the updates. Each reads the system shard after its predecessor was applied, so none is older.
	Sequence uint64 `cbor:"2,keyasint,omitempty"`
}

func (m *machine) copyQuota(arguments *request, _ *reply, _ *statemachine.Command) error {
	if _, err := m.findTenant(arguments); err != nil {
		return err
	}
	if expected := m.quotaCopies[arguments.Incarnation].Sequence + 1; arguments.QuotaCopy.Sequence != expected {
		return errcode.Errorf(errcode.Fenced, "the copy of max_collections has sequence=%d, expected %d", arguments.QuotaCopy.Sequence, expected)
	}
	m.quotaCopies[arguments.Incarnation] = arguments.QuotaCopy
	m.markDirty(keyQuotaCopy, encodeKeyNumber(arguments.Incarnation))
	return nil
}

func (m *machine) checkCachedQuota(arguments *request) error {
	if expected := m.quotaCopies[arguments.Incarnation].MaxCollections; arguments.IsQuotaCached && arguments.MaxCollections != expected {
		return errcode.Errorf(errcode.Fenced, "the creation has max_collections=%d, expected %d", arguments.MaxCollections, expected)
	}
	return nil
}

// countQuotaCollections also counts the collections of unfinished restores. The tenant must have a tenantState.
func (m *machine) countQuotaCollections(incarnation uint64) int64 {
	collectionCount := m.tenants[incarnation].collectionCount
	for _, running := range m.listRestores(incarnation) {
		collectionCount += running.Restore.CollectionCount
	}
	return collectionCount
}

// countSpareCollections returns what the command would leave of max_collections. That is negative if it does not fit,
// and math.MaxInt64 if it adds no collection or has no limit.
func (m *machine) countSpareCollections(arguments *request, kind statemachine.Kind) int64 {
	if arguments.MaxCollections <= 0 || m.tenants[arguments.Incarnation] == nil {
		return math.MaxInt64
	}
	var addedCount int64
	switch kind {
	case commandCreateCollection, commandForkCollection, commandRestoreCollection:
		addedCount = 1
	case commandRestoreDatabase:
		if source, err := m.findBinEntry(arguments); err == nil {
			addedCount = int64(m.databases[source.DatabaseID].entries.Len())
		}
	}
	if addedCount == 0 {
		return math.MaxInt64
	}
	return arguments.MaxCollections - m.countQuotaCollections(arguments.Incarnation) - addedCount
}

// selectDeletionsAboveQuota returns the tenant's unfinished deletions if the command fits max_collections only without
// their collections.
func (m *machine) selectDeletionsAboveQuota(arguments *request, kind statemachine.Kind) []*intent {
	spareCount, deletedCount := m.countSpareCollections(arguments, kind), int64(0)
	if spareCount < 0 || spareCount == math.MaxInt64 {
		return nil
	}
	deletions := m.selectBlockingIntents(arguments.Incarnation, func(unfinished *intent) bool {
		return unfinished.Kind != intentForkCollection && !unfinished.IsPurge
	})
	for _, deletion := range deletions {
		if deletion.Kind == intentDeleteCollection || deletion.Kind == intentHideCollection {
			deletedCount++
		} else if database := m.databases[deletion.Database.ID]; database != nil {
			deletedCount += int64(database.entries.Len())
		}
	}
	if spareCount >= deletedCount {
		return nil
	}
	return deletions
}

func (m *machine) checkCollectionQuota(arguments *request, addedCount int64) error {
	if arguments.MaxCollections <= 0 || addedCount == 0 {
		return nil
	}
	switch collectionCount := m.countQuotaCollections(arguments.Incarnation); {
	case collectionCount >= arguments.MaxCollections:
		return errcode.Errorf(errcode.QuotaExceeded,
			"Quota exceeded: tenant [%s] has reached max_collections=%d", arguments.Tenant, arguments.MaxCollections)
	case collectionCount+addedCount > arguments.MaxCollections:
		return errcode.Errorf(errcode.QuotaExceeded,
			"Quota exceeded: tenant [%s] has collection_count=%d and max_collections=%d, and the database has %d",
			arguments.Tenant, collectionCount, arguments.MaxCollections, addedCount)
	}
	return nil
}

// CreateWithCachedQuota is CreateCollection for an owner from the cache of tenants. It needs
// the system shard only if max_collections has changed.
func (c *Client) CreateWithCachedQuota(
	ctx context.Context, tenants *tenant.Client, owner *tenant.Tenant, database string, create CreateRequest,
) (created Collection, err error) {
	if cached := tenants.FindCached(owner); cached == nil {
		owner, err = tenants.ReadLatestVersion(ctx, owner)
	} else if created, err = c.createCollection(ctx, cached, database, create, true); errcode.GetCode(err) != errcode.Fenced {
		return created, err
	} else {
		owner, err = c.ReadQuota(ctx, tenants, owner)
	}
	if err != nil {
		return Collection{}, err
	}
	return c.CreateCollection(ctx, owner, database, create)
}

// ReadQuota returns the latest version of owner. No later creation follows an earlier max_collections.
func (c *Client) ReadQuota(ctx context.Context, tenants *tenant.Client, owner *tenant.Tenant) (*tenant.Tenant, error) {
	latest, err := c.synchronizeQuota(ctx, tenants, owner, false)
	if errcode.GetCode(err) == errcode.UnknownOutcome {
		return nil, errcode.Errorf(errcode.Unavailable, "copy max_collections to the tenant's catalog: %v", err)
	}
	return latest, err
}

// PublishQuota completes a change of max_collections that the system shard has committed.
func (c *Client) PublishQuota(ctx context.Context, tenants *tenant.Client, owner *tenant.Tenant) error {
	if _, err := c.synchronizeQuota(ctx, tenants, owner, true); err != nil && errcode.GetCode(err) != errcode.NotFound {
		return errcode.Errorf(errcode.UnknownOutcome, "the quota is stored, but max_collections has not reached the tenant's catalog; repeat the request: %v", err)
	}
	return nil
}

// synchronizeQuota also replaces an equal copy if isChanged, which fences the delayed copy of an intermediate limit.
func (c *Client) synchronizeQuota(ctx context.Context, tenants *tenant.Client, owner *tenant.Tenant, isChanged bool) (*tenant.Tenant, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	for shardID, arguments := c.selectShard(owner.Name), newRequest(owner, ""); ; {
		stored, err := sendRequest(ctx, c.log.Read, shardID, readTenantCollectionCount, newRequest(owner, ""))
		if err != nil {
			return nil, err
		}
		latest, err := tenants.ReadLatestVersion(ctx, owner)
		if err != nil || tenants.FindCached(owner) == nil || !isChanged && stored.QuotaCopy.MaxCollections == latest.Quota.MaxCollections {
			return latest, err
		}
		arguments.QuotaCopy = quotaCopy{MaxCollections: latest.Quota.MaxCollections, Sequence: stored.QuotaCopy.Sequence + 1}
		result, err := sendRequest(ctx, c.log.Propose, shardID, commandCopyQuota, arguments)
		if err = cmp.Or(err, result.getError()); errcode.GetCode(err) != errcode.Fenced {
			return latest, err
		}
	}
}
