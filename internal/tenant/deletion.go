package tenant

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/wire"
)

// A tenant is deleted in three steps. A crash after any of them is resumed by the system shard's leader.
//
//  1. commandStartDeletion hides the tenant and drops its keys. The name stays reserved.
//  2. The leader calls DeleteDataFunc, which also makes the catalog refuse this incarnation.
//  3. commandFinishDeletion frees the name.
const (
	deletionPollInterval = 250 * time.Millisecond
	deletionWaitInterval = 50 * time.Millisecond
	// nameReservation keeps a name reserved until every connected cache has dropped its old
	// incarnation, so that a new tenant of that name works at once on every node.
	nameReservation     = 3 * refreshInterval
	deletionBatchSize   = 1024
	deletionConcurrency = 32
)

// DeleteDataFunc deletes all data of a tenant, and prevents the creation of more. It is idempotent.
type DeleteDataFunc func(ctx context.Context, client statemachine.Client, tenant *Tenant) error

// NewService returns the system shard's tenant service.
func NewService(deleteData DeleteDataFunc) statemachine.Service {
	return statemachine.Service{
		ID:         statemachine.ServiceTenants,
		IsSystem:   true,
		NewMachine: func(statemachine.ShardID) statemachine.Machine { return newMachine() },
		RunLeader: func(ctx context.Context, _ statemachine.ShardID, client statemachine.Client) {
			for clock.SleepFor(ctx, deletionPollInterval) {
				resumeDeletions(ctx, client, deleteData)
			}
		},
	}
}

// resumeDeletions runs steps 2 and 3 for one batch of tenants. The next call repeats whatever fails.
func resumeDeletions(ctx context.Context, client statemachine.Client, deleteData DeleteDataFunc) {
	// A stale answer is safe: a deletion is never canceled, and both steps name the incarnation.
	tenants, err := decodeTenants(client.ReadHint(ctx, getAddress(readDeletions), wire.Marshal(request{Limit: deletionBatchSize})))
	if err != nil {
		return
	}
	reservationEnd := time.Now().Add(nameReservation)
	var group errgroup.Group
	group.SetLimit(deletionConcurrency)
	for _, tenant := range tenants {
		group.Go(func() error {
			if deleteData(ctx, client, tenant) == nil && clock.SleepFor(ctx, time.Until(reservationEnd)) {
				_, _ = client.Propose(ctx, getAddress(commandFinishDeletion),
					wire.Marshal(request{Name: tenant.Name, Incarnation: tenant.Incarnation}))
			}
			return nil
		})
	}
	_ = group.Wait()
}

// DeleteTenant deletes a tenant with its keys and all its data. If that outlasts the request timeout it
// returns errcode.UnknownOutcome, and the deletion continues.
func (c *Client) DeleteTenant(ctx context.Context, name string) error {
	return c.runDeletion(ctx, commandStartDeletion, name)
}

// DeleteAllTenants is DeleteTenant for every tenant except the default one.
func (c *Client) DeleteAllTenants(ctx context.Context) error {
	return c.runDeletion(ctx, commandStartDeletionOfAll, "")
}

func (c *Client) runDeletion(ctx context.Context, kind statemachine.Kind, name string) error {
	ctx, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
	defer cancel()
	if _, err := c.proposeAndRefresh(ctx, kind, request{Name: name}); err != nil {
		return err
	}
	for {
		remaining, err := decodeTenants(c.config.Client.Read(ctx, getAddress(readDeletions), wire.Marshal(request{Name: name, Limit: 1})))
		if err == nil && len(remaining) == 0 {
			return nil
		}
		if !clock.SleepFor(ctx, deletionWaitInterval) {
			return errcode.Errorf(errcode.UnknownOutcome, "tenant deletion has started and continues in the background")
		}
	}
}
