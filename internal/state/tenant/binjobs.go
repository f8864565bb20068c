package tenant

// A purge and a restore each have three steps. The system shard's leader resumes them after a crash.
//
//  1. commandStartPurge, commandExpireBinEntries or commandStartRestore marks the BinEntry.
//  2. DataOperations.Purge or Restore changes the catalogs and the data shards.
//  3. commandFinishPurge removes the entry. commandFinishRestore makes the tenant visible, with all its databases.

import (
	"context"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	binPollInterval = time.Second
	// undeleteListTimeout bounds an undelete's wait for the RevocationList. Without the upload, a rollback leaves the tenant in the bin.
	undeleteListTimeout = 2 * time.Second
)

// BinJobFunc purges the data of job.Tenant, or forks it for job.Successor. It is idempotent, and safe at any later
// time unless CheckBinJob fails. A purge may return ErrDataRemains.
type BinJobFunc func(ctx context.Context, client statemachine.Client, job *BinEntry) error

// RestoreRequest describes the restore of a deleted tenant.
type RestoreRequest struct {
	// ID is BinItem.ID. An empty Name selects the name that the tenant had.
	ID, Name string
	// RestoresKeys makes the keys valid again that the tenant had at its deletion.
	RestoresKeys bool
}

func formatBinID(incarnation uint64) string { return strconv.FormatUint(incarnation, 10) }

// parseBinID returns the incarnation of a BinItem.ID.
func parseBinID(id string) (incarnation uint64, _ error) {
	incarnation, err := strconv.ParseUint(id, 10, 64)
	if err != nil {
		return 0, NewNotInBinError(id)
	}
	return incarnation, nil
}

// runBinJobs skips versions, expires entries, and runs steps 2 and 3, until ctx ends. The next poll repeats whatever fails.
func (r *jobRunner) runBinJobs(ctx context.Context, recycleAge time.Duration) {
	defer r.waitForJobs()
	for clock.SleepUntilNextPoll(ctx, binPollInterval) {
		// A stale answer is safe: each job calls CheckBinJob, and Apply decides what has expired.
		var work binWork
		body, err := r.client.ReadHint(ctx, getAddress(readBinWork), wire.Marshal(request{}))
		if err != nil || wire.Unmarshal(body, &work) != nil {
			continue
		}
		if work.PendingVersion != 0 {
			_, _ = r.client.Propose(ctx, getAddress(commandSkipVersions), wire.Marshal(request{Version: work.PendingVersion}))
		}
		if work.IsCommandDue {
			_, _ = r.client.Propose(ctx, getAddress(commandExpireBinEntries), wire.Marshal(request{RecycleAge: recycleAge}))
		}
		for _, job := range work.Jobs {
			r.startJob(job.Tenant.Incarnation, func() { r.runBinJob(ctx, job) })
		}
	}
}

func (r *jobRunner) runBinJob(ctx context.Context, job *BinEntry) {
	kind, operation := commandFinishRestore, func() error { return r.data.Restore(ctx, r.client, job) }
	if job.IsPurging {
		kind, operation = commandFinishPurge, func() error { return r.data.Purge(ctx, r.client, job) }
	}
	err := r.repeatOperation(ctx, operation)
	if err == nil {
		arguments := request{DeletedIncarnation: job.Tenant.Incarnation, Seed: job.Seed}
		_, _ = r.client.Propose(ctx, getAddress(kind), wire.Marshal(arguments))
	}
}

// ListDeletedTenants returns a page of the recycle bin, newest first. A negative limit means all.
func (c *Client) ListDeletedTenants(ctx context.Context, offset, limit int) (items []BinItem, _ error) {
	arguments := wire.Marshal(request{Offset: offset, Limit: limit})
	body, err := c.config.Client.ReadBulk(ctx, getAddress(readBinPage), arguments)
	if err == nil {
		err = wire.Unmarshal(body, &items)
	}
	return items, err
}

// ReadDeletedName is a linearizable read. It returns the name of the tenant with that BinItem.ID.
func (c *Client) ReadDeletedName(ctx context.Context, id string) (string, error) {
	incarnation, err := parseBinID(id)
	if err != nil {
		return "", err
	}
	recycled, err := findBinEntry(ctx, c.config.Client, incarnation)
	if err != nil {
		return "", err
	} else if recycled == nil || recycled.IsPurging {
		return "", NewNotInBinError(formatBinID(incarnation))
	}
	return recycled.Tenant.Name, nil
}

// PurgeTenant removes a deleted tenant from the recycle bin. The system shard's leader then deletes its data.
func (c *Client) PurgeTenant(ctx context.Context, id string) error {
	incarnation, err := parseBinID(id)
	if err == nil {
		_, err = c.proposeCommand(ctx, commandStartPurge, request{DeletedIncarnation: incarnation})
	}
	return err
}

// RestoreTenant returns a new incarnation with the settings and the data of a deleted tenant. After
// errcode.UnknownOutcome the restore may continue, and a repetition waits for it.
func (c *Client) RestoreTenant(
	ctx context.Context, restore RestoreRequest, restoreData BinJobFunc,
) (*Tenant, error) {
	incarnation, err := parseBinID(restore.ID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	body, err := c.proposeCommand(ctx, commandStartRestore, request{
		DeletedIncarnation: incarnation, Name: restore.Name, RestoresKeys: restore.RestoresKeys, Seed: uuid.New(),
	})
	if err != nil {
		return nil, err
	}
	var restored BinEntry
	err = wire.Unmarshal(body, &restored)
	if err == nil {
		err = restoreData(ctx, c.config.Client, &restored)
	}
	if err == nil {
		_, err = c.proposeAndRefresh(ctx, commandFinishRestore, request{DeletedIncarnation: incarnation, Seed: restored.Seed})
	}
	if err != nil {
		return nil, errcode.Errorf(errcode.UnknownOutcome,
			"the restore is committed and continues in the background: %v", err)
	}
	// commandFinishRestore also succeeds without a BinEntry, as after an abort and a purge.
	remaining, err := findBinEntry(ctx, c.config.Client, incarnation)
	if err == nil && remaining == nil {
		_, err = c.ReadLatestVersion(ctx, restored.Successor)
	}
	if err != nil {
		return nil, errcode.Errorf(errcode.UnknownOutcome, "the restore may have been aborted, or its tenant deleted since: %v", err)
	}
	listContext, cancelWait := context.WithTimeout(ctx, undeleteListTimeout)
	defer cancelWait()
	_ = c.waitForRevocationList(listContext) // An undelete also succeeds in an outage of the store.
	return restored.Successor, nil
}
