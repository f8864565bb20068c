package tenant

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

// Once its data is locked (see package deletelock), a tenant is deleted in three steps. A crash after any of them
// is resumed by the system shard's leader.
//
//  1. commandStartDeletion, the commit, hides the tenant and its keys, and may add a BinEntry. The name stays reserved.
//  2. The leader calls DataOperations.Delete, which also makes the catalog refuse this incarnation.
//  3. commandFinishDeletion frees the name.
const (
	deletionPollInterval = 250 * time.Millisecond
	deletionWaitInterval = 50 * time.Millisecond
	// nameReservation keeps a name reserved until every connected cache has dropped its old
	// incarnation, so that a new tenant of that name works at once on every node.
	nameReservation     = 3 * maxRefreshGap
	deletionBatchSize   = 1024
	deletionConcurrency = 32
)

// LockFunc acquires lock on every machine that accepts writes of its tenant.
type LockFunc func(ctx context.Context, lock deletelock.Lock) error

// DataOperations changes the data of tenants.
type DataOperations struct {
	// Delete moves the data to the recycle bin if Tenant.IsRecycled, and finally releases the tenant's locks.
	Delete DeleteDataFunc
	// Purge and Restore apply to what Delete has moved.
	Purge, Restore BinJobFunc
}

// DeleteDataFunc deletes all data of a tenant, and prevents the creation of more. It is idempotent.
// One call does a bounded amount of work, and returns ErrDataRemains if that was not all.
type DeleteDataFunc func(ctx context.Context, client statemachine.Client, tenant *Tenant) error

// ErrDataRemains asks for another call of the DeleteDataFunc.
var ErrDataRemains = errors.New("the tenant has more data to delete")

// NewService returns the system shard's tenant service. While this node leads, it purges the bin entries that are
// older than recycleAge.
func NewService(data DataOperations, recycleAge time.Duration) statemachine.Service {
	clusterClock := &keyClock{}
	return statemachine.Service{
		ID:       statemachine.ServiceTenants,
		IsSystem: true,
		NewMachine: func(statemachine.ShardID) statemachine.Machine {
			m := newMachine()
			m.recycleAge, m.keyClock = recycleAge, clusterClock
			return m
		},
		RunLeader: func(ctx context.Context, _ statemachine.ShardID, client statemachine.Client) {
			// A long restore must not take the slots of deletions, for which clients wait.
			var loops sync.WaitGroup
			loops.Go(func() { newJobRunner(client, data).runDeletions(ctx) })
			loops.Go(func() { newJobRunner(client, data).runBinJobs(ctx, recycleAge) })
			if reader, readsClocks := client.(statemachine.ClockReader); readsClocks {
				loops.Go(func() { clusterClock.runClockReads(ctx, reader) })
			}
			loops.Wait()
		},
	}
}

// runDeletions runs steps 2 and 3 of every committed deletion until ctx ends. The next poll repeats whatever fails.
func (r *jobRunner) runDeletions(ctx context.Context) {
	defer r.waitForJobs()
	for clock.SleepFor(ctx, deletionPollInterval) {
		// A stale answer is safe: a committed deletion is never aborted, and both steps name the incarnation.
		arguments := wire.Marshal(request{Limit: deletionBatchSize})
		tenants, err := decodeTenants(r.client.ReadHint(ctx, getAddress(readDeletions), arguments))
		if err != nil {
			continue
		}
		for _, tenant := range tenants {
			r.startJob(tenant.Incarnation, func() { r.runDeletion(ctx, tenant) })
		}
	}
}

func (r *jobRunner) runDeletion(ctx context.Context, tenant *Tenant) {
	reservationEnd := time.Now().Add(nameReservation)
	err := r.repeatOperation(ctx, func() error { return r.data.Delete(ctx, r.client, tenant) })
	if err == nil && clock.SleepFor(ctx, time.Until(reservationEnd)) {
		arguments := request{Name: tenant.Name, Incarnation: tenant.Incarnation}
		_, _ = r.client.Propose(ctx, getAddress(commandFinishDeletion), wire.Marshal(arguments))
	}
}

// DeleteTenant deletes a tenant with its keys and all its data, permanently. If that is committed and outlasts the
// request timeout, it returns errcode.UnknownOutcome, and the deletion continues while the locks refuse all writes.
// It also returns that code until the RevocationList has the deletion.
func (c *Client) DeleteTenant(ctx context.Context, target *Tenant, lockData LockFunc) error {
	return c.deleteTenant(ctx, target, lockData, request{})
}

// RecycleTenant is DeleteTenant that moves the tenant to the recycle bin.
func (c *Client) RecycleTenant(ctx context.Context, target *Tenant, lockData LockFunc) error {
	return c.deleteTenant(ctx, target, lockData, request{DeletedAt: time.Now().Unix()})
}

// RepeatCatalogDeletion is DeleteTenant or RecycleTenant for a live tenant that its catalog has deleted.
func (c *Client) RepeatCatalogDeletion(ctx context.Context, target *Tenant, lockData LockFunc, isRecycled bool) error {
	deletion := request{FollowsCatalog: true}
	if isRecycled {
		deletion.DeletedAt = time.Now().Unix()
	}
	return c.deleteTenant(ctx, target, lockData, deletion)
}

func (c *Client) deleteTenant(ctx context.Context, target *Tenant, lockData LockFunc, deletion request) error {
	if target.Name == DefaultName {
		return errcode.Errorf(errcode.InvalidArgument, "Tenant [%s] cannot be deleted", target.Name)
	}
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	if err := c.ConfirmAccessChange(ctx, c.commitDeletion(ctx, target, lockData, deletion)); err != nil {
		return err
	}
	return c.finishDeletion(ctx, target.Name)
}

// DeleteAllTenants is DeleteTenant for every tenant except the default one. It is not atomic.
func (c *Client) DeleteAllTenants(ctx context.Context, lockData LockFunc) error {
	tenants, err := c.ListTenants(ctx, 0, -1)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(deletionConcurrency)
	for _, tenant := range tenants {
		if tenant.Name != DefaultName {
			group.Go(func() error {
				if err := c.commitDeletion(ctx, tenant, lockData, request{}); errcode.GetCode(err) != errcode.NotFound {
					return err
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return errcode.Errorf(errcode.UnknownOutcome, "some tenants may have been deleted: %v", err)
	}
	return c.ConfirmAccessChange(ctx, c.finishDeletion(ctx, ""))
}

func (c *Client) commitDeletion(ctx context.Context, target *Tenant, lockData LockFunc, deletion request) error {
	return deletelock.RunDeletion(ctx, func(ctx context.Context, lockTimeout time.Duration) error {
		if err := c.cache.waitForRefresh(ctx); err != nil {
			return err
		}
		commit := deletion
		commit.Name = target.Name
		if tenant := c.cache.lookUpTenant(target.Name); tenant.isSuccessorOf(target.Incarnation) {
			return NewNotFoundError(target.Name)
		} else if tenant != nil {
			if err := lockData(ctx, tenant.CreateLock(lockTimeout)); err != nil {
				return err
			}
			commit.Epoch = tenant.getDeletionEpoch()
		}
		_, err := c.proposeAndRefresh(ctx, commandStartDeletion, commit)
		return err
	})
}

func (c *Client) finishDeletion(ctx context.Context, name string) error {
	if !c.waitForDeletion(ctx, name) {
		return errcode.Errorf(errcode.UnknownOutcome, "tenant deletion is committed and continues in the background")
	}
	return nil
}

// waitForDeletion returns true once the tenant, or for an empty name every tenant, has no unfinished deletion.
func (c *Client) waitForDeletion(ctx context.Context, name string) bool {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	for {
		remaining, err := decodeTenants(c.config.Client.Read(ctx, getAddress(readDeletions), wire.Marshal(request{Name: name, Limit: 1})))
		if err == nil && len(remaining) == 0 {
			return true
		}
		if !clock.SleepFor(ctx, deletionWaitInterval) {
			return false
		}
	}
}

// AbortDeletion is the deletelock.AbortFunc for the lock of a tenant.
func AbortDeletion(ctx context.Context, client statemachine.Client, lock deletelock.Lock) error {
	_, err := client.Propose(ctx, getAddress(commandAbortDeletion), wire.Marshal(request{Name: lock.Target.Tenant, Epoch: lock.Epoch}))
	return err
}
