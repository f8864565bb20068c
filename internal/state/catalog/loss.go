package catalog

// A data shard lacks a collection of the catalog for one of four reasons:
//
//   - Its intent is unfinished. A reader then executes that.
//   - It was deleted after the catalog was read. A second read of the catalog then lacks it.
//   - An accepted loss has removed its undelete, which the reconciliation has yet to repeat.
//   - An accepted loss has removed it. It is lost: it keeps its name until it is deleted, and requests for its records fail.

import (
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// finishCreations executes the unfinished intents that create the collections ids. The ID of a database selects
// all of its collections.
func (c *Client) finishCreations(ctx context.Context, tenantName string, ids []collection.ID) error {
	arguments := &request{EndIntent: ^intentSequence(0), Limit: resumeBatchSize, SelectedIDs: map[[16]byte]bool{}}
	for _, id := range ids {
		arguments.SelectedIDs[id] = true
	}
	for {
		page, err := sendRequest(ctx, c.log.Read, c.selectShard(tenantName), readIntents, arguments)
		for _, unfinished := range page.Intents {
			isCreation := unfinished.Kind == intentCreateCollection || unfinished.Kind == intentForkCollection
			if isCreation {
				if err := c.executeIntent(ctx, unfinished); err != nil {
					return newIncompleteError(false, err)
				}
			}
			arguments.StartIntent = unfinished.Sequence + 1
		}
		if err != nil || len(page.Intents) < arguments.Limit {
			return err
		}
	}
}

// ConfirmAbsence returns nil if the catalog lacks a collection that its data shard has not found. Otherwise it returns
// errcode.Unavailable: the collection is lost, or a listing has revealed the ID of its unfinished creation.
func (c *Client) ConfirmAbsence(ctx context.Context, owner *tenant.Tenant, database string, id collection.ID) error {
	selector := newRequest(owner, database)
	if exists, err := c.isInCatalog(ctx, selector, id); !exists {
		return err
	}
	creationContext, cancel := context.WithTimeout(ctx, listedCreationTimeout)
	defer cancel()
	listed := ListedCollection{Reference: collection.Reference{Tenant: owner.Name, ID: id}}
	if isMissing, err := c.isMissingAfterCreation(creationContext, listed); err != nil || !isMissing {
		return errcode.Errorf(errcode.Unavailable,
			"the creation of collection [%s] has not reached shard=%d yet, or its reconciliation after a loss is unfinished; retry the request",
			id, c.data.SelectShard(id))
	}
	if exists, err := c.isInCatalog(ctx, selector, id); !exists {
		return err
	}
	return newLostError(id)
}

// isInCatalog looks for id in the database of selector, and executes no intent.
func (c *Client) isInCatalog(ctx context.Context, selector *request, id collection.ID) (bool, error) {
	arguments := &request{Tenant: selector.Tenant, Incarnation: selector.Incarnation, Database: selector.Database}
	arguments.Collection.ID, arguments.MaxReplyBytes = id, 1 // The reply needs no attributes.
	result, err := sendRequest(ctx, c.log.Read, c.selectShard(selector.Tenant), readCollection, arguments)
	return err == nil && result.ErrorCode != errcode.NotFound, err
}

func newLostError(id collection.ID) error {
	return errcode.Errorf(errcode.Unavailable,
		"the records of collection [%s] were lost in a rollback; restore it from a backup, or delete it", id)
}

// requireSource refuses the fork or the undelete of a lost collection. The read of kind with selector has found id.
func (c *Client) requireSource(ctx context.Context, kind statemachine.Kind, selector *request, id collection.ID) (dimension int, _ error) {
	if found, err := c.data.FindCollection(ctx, id); err != nil {
		return 0, err
	} else if found != nil {
		return found.Dimension, nil
	}
	listed := ListedCollection{Reference: collection.Reference{Tenant: selector.Tenant, ID: id}, IsInRecycleBin: true}
	if isMissing, err := c.isMissingAfterCreation(ctx, listed); !isMissing || err != nil {
		return 0, err
	}
	if _, err := c.lookUpCollection(ctx, kind, *selector); err != nil {
		return 0, err
	}
	return 0, newLostError(id)
}

// ListedCollection is a collection as the catalog has it.
type ListedCollection struct {
	Reference      collection.Reference
	Name           string
	IsInRecycleBin bool
}

// isMissingAfterCreation returns errcode.Unavailable if the reconciliation may still create the collection.
func (c *Client) isMissingAfterCreation(ctx context.Context, listed ListedCollection) (bool, error) {
	tenantName, id := listed.Reference.Tenant, listed.Reference.ID
	checkDataShard := func() (isMissing bool, _ error) {
		if err := c.finishCreations(ctx, tenantName, []collection.ID{id}); err != nil {
			return false, err
		}
		found, err := c.data.FindCollection(ctx, id)
		return found == nil || found.IsHidden && !listed.IsInRecycleBin, err
	}
	if isMissing, err := checkDataShard(); !isMissing || err != nil {
		return false, err
	}
	if history, err := c.requireReconciliation(ctx, tenantName, id); history == 0 || err != nil {
		return err == nil, err
	}
	return checkDataShard()
}

// ListLostCollections returns the lost collections of a tenant, which may be in the recycle bin itself. isKnown
// spares the request for a collection that the caller has seen in its data shard.
func (c *Client) ListLostCollections(
	ctx context.Context, owner *tenant.Tenant, isKnown func(ListedCollection) bool,
) (lost []ListedCollection, _ error) {
	missing := map[ListedCollection]bool{}
	err := c.visitCollections(ctx, owner, func(listed ListedCollection) error {
		if isKnown(listed) {
			return nil
		}
		isMissing, err := c.isMissingAfterCreation(ctx, listed)
		if isMissing {
			missing[listed] = true
		}
		return err
	})
	if err != nil || len(missing) == 0 {
		return nil, err
	}
	err = c.visitCollections(ctx, owner, func(listed ListedCollection) error {
		if missing[listed] {
			lost = append(lost, listed)
		}
		return nil
	})
	return lost, err
}

// visitCollections includes the recycle bin. It skips a database that is deleted or purged meanwhile.
func (c *Client) visitCollections(ctx context.Context, owner *tenant.Tenant, visit func(ListedCollection) error) error {
	databases, err := c.ListDatabases(ctx, owner, 0, -1)
	if ignoreNotFound(err) != nil {
		return err
	}
	for _, database := range databases {
		if err := c.visitDatabase(ctx, newRequest(owner, database.Name), false, visit); err != nil {
			return err
		}
	}
	return c.visitTenantBin(ctx, owner, func(page *reply) error {
		for _, recycled := range page.BinEntries {
			arguments := newRequest(owner, "")
			arguments.DatabaseID = recycled.DatabaseID
			if err := c.visitDatabase(ctx, arguments, true, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *Client) visitDatabase(ctx context.Context, arguments *request, isInRecycleBin bool, visit func(ListedCollection) error) error {
	kind := readCollectionPage
	if isInRecycleBin {
		kind = readRecycledPage
	}
	arguments.Limit, arguments.MaxReplyBytes = -1, listingPageBytes
	for {
		page, err := c.sendRead(ctx, kind, arguments)
		if err != nil {
			return ignoreNotFound(err)
		}
		reference := collection.Reference{Tenant: arguments.Tenant, Database: arguments.Database}
		if isInRecycleBin {
			reference.Database = page.Databases[0].Name
		}
		for _, listed := range page.Collections {
			reference.ID, arguments.AfterName = listed.ID, listed.Name
			if err := visit(ListedCollection{reference, listed.Name, isInRecycleBin}); err != nil {
				return err
			}
		}
		if !page.IsIncomplete {
			return nil
		}
	}
}

func ignoreNotFound(err error) error {
	if errcode.GetCode(err) == errcode.NotFound {
		return nil
	}
	return err
}
