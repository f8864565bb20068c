package catalog

import (
	"cmp"
	"context"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
)

// ListDeletedCollections returns a range of a database's recycle bin, newest first. A negative limit means all.
func (c *Client) ListDeletedCollections(
	ctx context.Context, owner *tenant.Tenant, database string, offset, limit int,
) ([]tenant.BinItem, error) {
	return c.listBin(ctx, newCollectionBinRequest(owner, database, collection.ID{}), offset, limit)
}

// ListDeletedDatabases returns a range of a tenant's recycle bin, newest first. A negative limit means all.
func (c *Client) ListDeletedDatabases(
	ctx context.Context, owner *tenant.Tenant, offset, limit int,
) ([]tenant.BinItem, error) {
	return c.listBin(ctx, newRequest(owner, ""), offset, limit)
}

func (c *Client) listBin(ctx context.Context, arguments *request, offset, limit int) (items []tenant.BinItem, _ error) {
	pages := newListing(arguments, offset, limit)
	for {
		page, err := c.sendLargeRead(ctx, readBinPage, &pages.next)
		if err != nil {
			return nil, err
		}
		if pages.restartAfterChange(&page) {
			items = nil
			continue
		}
		for _, listed := range page.BinEntries {
			if err := pages.addElement(listed.Name, binEntryOverheadBytes); err != nil {
				return nil, err
			}
			id := uuid.UUID(listed.ListedID).String()
			items = append(items, tenant.NewBinItem(id, listed.Name, listed.DeletedAt, page.RecycleAge))
		}
		if page.NextBinEntry == nil {
			return items, nil
		}
		pages.next.BinEntry = page.NextBinEntry
	}
}

// RestoreCollection gives a deleted collection a new ID and the name, or its old name if that is empty.
func (c *Client) RestoreCollection(
	ctx context.Context, owner *tenant.Tenant, database string, id collection.ID, name string,
) (Collection, error) {
	for {
		arguments := newCollectionBinRequest(owner, database, id)
		arguments.MaxCollections = owner.Quota.MaxCollections
		found, err := c.lookUpCollection(ctx, readRecycledCollection, *arguments)
		if err != nil {
			return Collection{}, err
		}
		history, err := c.requireReconciliation(ctx, owner.Name, id)
		if err != nil {
			return Collection{}, err
		}
		source := found.Collections[0]
		dimension, err := c.requireSource(ctx, readRecycledCollection, arguments, source.ID)
		if err != nil {
			return Collection{}, err
		}
		arguments.History = &history
		c.describeFork(arguments, source, cmp.Or(name, source.Name))
		if restored, err := c.proposeFork(ctx, commandRestoreCollection, arguments, dimension); errcode.GetCode(err) != errcode.Fenced {
			return restored, err
		}
	}
}

// RestoreDatabase gives a deleted database the name, or its old name if that is empty. The database and its
// collections get new IDs. After errcode.UnknownOutcome the restore may continue, and a repetition waits for it.
func (c *Client) RestoreDatabase(
	ctx context.Context, owner *tenant.Tenant, id collection.DatabaseID, name string,
) (Database, error) {
	for {
		history, err := c.requireReconciliation(ctx, owner.Name, collection.ID{})
		if err != nil {
			return Database{}, err
		}
		arguments := newRequest(owner, name)
		arguments.ListedID, arguments.DatabaseID = id, collection.DatabaseID(uuid.New())
		arguments.MaxCollections, arguments.History = owner.Quota.MaxCollections, &history
		if result, err := c.proposeCommand(ctx, commandRestoreDatabase, arguments); err == nil {
			return result.Intents[0].Database, nil
		} else if errcode.GetCode(err) != errcode.Fenced {
			return Database{}, err
		}
	}
}

// RestoreTenant restores a deleted tenant with its databases and its recycle bin.
func (c *Client) RestoreTenant(
	ctx context.Context, tenants *tenant.Client, restore tenant.RestoreRequest,
) (*tenant.Tenant, error) {
	name, err := tenants.ReadDeletedName(ctx, restore.ID)
	if err != nil {
		return nil, err
	}
	// Each attempt of the reconciliation aborts the committed restores and removes their keys, so the wait precedes the commit.
	if _, err := c.requireReconciliation(ctx, name, collection.ID{}); err != nil {
		return nil, err
	}
	return tenants.RestoreTenant(ctx, restore, restoreTenantData)
}

// PurgeCollection removes a deleted collection from the recycle bin.
func (c *Client) PurgeCollection(ctx context.Context, owner *tenant.Tenant, database string, id collection.ID) error {
	_, err := c.proposeCommand(ctx, commandPurgeBinEntry, newCollectionBinRequest(owner, database, id))
	return err
}

// PurgeDatabase removes a deleted database, and its own deleted collections, from the recycle bin.
func (c *Client) PurgeDatabase(ctx context.Context, owner *tenant.Tenant, id collection.DatabaseID) error {
	arguments := newRequest(owner, "")
	arguments.ListedID = id
	_, err := c.proposeCommand(ctx, commandPurgeBinEntry, arguments)
	return err
}

// purgeAllEntries purges every deleted tenant, and the deleted databases of owner.
func (c *Client) purgeAllEntries(ctx context.Context, tenants *tenant.Client, owner *tenant.Tenant) error {
	deletedTenants, err := tenants.ListDeletedTenants(ctx, 0, -1)
	for _, listed := range deletedTenants {
		err = cmp.Or(err, tenants.PurgeTenant(ctx, listed.ID))
	}
	deletedDatabases, listErr := c.ListDeletedDatabases(ctx, owner, 0, -1)
	err = cmp.Or(err, listErr)
	for _, listed := range deletedDatabases {
		err = cmp.Or(err, c.PurgeDatabase(ctx, owner, collection.DatabaseID(uuid.MustParse(listed.ID))))
	}
	return err
}

func newCollectionBinRequest(owner *tenant.Tenant, database string, id collection.ID) *request {
	arguments := newRequest(owner, database)
	arguments.IsCollectionBin, arguments.ListedID = true, id
	return arguments
}
