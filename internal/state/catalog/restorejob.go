package catalog

import (
	"context"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// restorePageLength bounds the time for which one command holds a catalog or a data shard to a few milliseconds.
	restorePageLength = 512
	// importConcurrency bounds the bin entries of one tenant that one caller restores at a time.
	importConcurrency = 16
)

// runRestore executes an intentRestoreDatabase. It returns nil only after the intent has been removed.
func (c *Client) runRestore(ctx context.Context, running *intent) error {
	// The leader's other intents wait for this call. Its next one continues at the cursor.
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	for job := running.Restore; job != nil; {
		// Step 2 of the reconciliation may still recreate a source that this page would find missing.
		history, err := c.requireReconciliation(ctx, running.Tenant, collection.ID{})
		if err != nil {
			return err
		}
		arguments := &request{
			Tenant: running.Tenant, Incarnation: running.Incarnation, Database: running.Database.Name,
			StartIntent: running.Sequence, AfterName: job.AfterName, History: &history,
		}
		// The source is missing if another caller has finished the restore, or if an imported entry has expired.
		forkErr := c.forkPage(ctx, running, arguments)
		arguments.IsSourceMissing = errcode.GetCode(forkErr) == errcode.NotFound
		if forkErr != nil && !arguments.IsSourceMissing {
			return forkErr
		}
		result, err := c.proposeCommand(ctx, commandRestorePage, arguments)
		if errcode.GetCode(err) == errcode.Fenced {
			continue // A loss was accepted since the wait.
		} else if err != nil {
			return err
		}
		job = result.Restore
		if job != nil && forkErr != nil {
			return forkErr
		}
	}
	return nil
}

// forkPage forks the collections after command.AfterName in the data shards, and adds them to command.
func (c *Client) forkPage(ctx context.Context, running *intent, command *request) error {
	job := running.Restore
	selector := &request{
		Tenant: job.SourceTenant, Incarnation: job.Source.Incarnation, DatabaseID: job.Source.DatabaseID,
		AfterName: command.AfterName, Limit: restorePageLength, MaxReplyBytes: listingPageBytes,
	}
	sources, err := c.sendRead(ctx, readRecycledPage, selector)
	if err != nil {
		return err
	}
	var page []restoredCollection
	var forkIDs []collection.ID
	for index, source := range sources.Collections {
		fork := source
		fork.Origin = source.Origin.CountUndelete(source.ID)
		fork.ID = deriveForkID(source.ID, job.Seed, running.Incarnation, c.log.GetShardCount())
		page, forkIDs = append(page, restoredCollection{Collection: fork, Source: source.ID, Tree: sources.ForkTrees[index]}), append(forkIDs, fork.ID)
	}
	err = c.createWithValidPosition(ctx, running, forkIDs, func(position intentSequence) error {
		forks := make([]shardproto.ForkSpec, len(page))
		for index := range page {
			fork := &page[index].Collection
			spec := c.createSpec(running.Tenant, running.Database, fork.ID, fork.Space, position)
			spec.HasTTL = HasTTL(fork.Metadata)
			forks[index] = shardproto.ForkSpec{CollectionSpec: spec, Source: page[index].Source, StaysHidden: job.StaysInBin, Origin: fork.Origin}
		}
		return c.data.ForkCollections(ctx, forks)
	})
	if err != nil {
		return err
	}
	if job.StaysInBin {
		// Such a source can expire. It is still in the bin only if the forks have preceded its removal.
		selector.Limit = 0
		if _, err := c.sendRead(ctx, readRecycledPage, selector); err != nil {
			return err
		}
	}
	command.Page, command.IsLastPage = page, !sources.IsIncomplete && len(page) < restorePageLength
	return nil
}

// visitTenantBin visits the pages of all bin entries of a tenant.
func (c *Client) visitTenantBin(ctx context.Context, owner *tenant.Tenant, visit func(page *reply) error) error {
	selector := newRequest(owner, "")
	selector.Limit, selector.MaxReplyBytes = -1, maxSmallMessageBytes
	for {
		page, err := c.sendRead(ctx, readTenantBinPage, selector)
		if err == nil {
			err = visit(&page)
		}
		if selector.BinEntry = page.NextBinEntry; err != nil || selector.BinEntry == nil {
			return err
		}
	}
}

// restoreTenantData is tenant.DataOperations.Restore.
func restoreTenantData(ctx context.Context, log statemachine.Client, restored *tenant.BinEntry) error {
	client := newIntentClient(log)
	history, err := client.admitBinJob(ctx, restored)
	if err != nil {
		return err
	}
	// The catalog may have lost the deletion, and only its bin is imported.
	if err := client.recycleTenantDatabases(ctx, restored.Tenant); err != nil {
		return err
	}
	err = client.visitTenantBin(ctx, restored.Tenant, func(page *reply) error {
		var imports errgroup.Group
		imports.SetLimit(importConcurrency)
		for _, source := range page.BinEntries {
			// The clocks of two shards are unrelated, so the command has the time relative to the present.
			source.DeleteTime -= page.Time
			imports.Go(func() error { return client.importBinEntry(ctx, restored, source, history) })
		}
		return imports.Wait()
	})
	if err == nil {
		_, err = client.proposeCommand(ctx, commandAbortDeletions, newRequest(restored.Successor, ""))
	}
	return err
}

func (c *Client) importBinEntry(ctx context.Context, restored *tenant.BinEntry, source *binEntry, history statemachine.HistoryNumber) error {
	arguments := newRequest(restored.Successor, source.Name)
	arguments.History = &history
	arguments.Restore = &restoreJob{
		Source: *source, SourceTenant: restored.Tenant.Name, Seed: restored.Seed, StaysInBin: !source.BelongsToTenant,
	}
	if source.isCollection() {
		id := deriveForkID(collection.ID(source.DatabaseID), restored.Seed, arguments.Incarnation, c.log.GetShardCount())
		arguments.DatabaseID = collection.DatabaseID(id)
	} else {
		arguments.DatabaseID = collection.DatabaseID(uuid.NewSHA1(restored.Seed, source.DatabaseID[:]))
	}
	_, err := c.proposeCommand(ctx, commandImportBinEntry, arguments)
	return err
}
