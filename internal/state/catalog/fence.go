package catalog

import (
	"context"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/tenant"
)

// Fence is a tenant's deletion epoch at a read. A creation that carries it fails with errcode.Fenced after a later
// DeleteDatabaseAndFence or aborted deletion in that tenant. The zero value is the Fence of a new tenant.
type Fence deletelock.Epoch

func (m *machine) checkFence(arguments *request) error {
	if epoch := m.deletionEpochs[arguments.Incarnation]; arguments.Fence != nil && *arguments.Fence != Fence(epoch) {
		return errcode.Errorf(errcode.Fenced, "the creation has epoch=%d, expected %d", *arguments.Fence, epoch)
	}
	return nil
}

// ReadFence returns the tenant's Fence, and whether the database existed at that read.
func (c *Client) ReadFence(ctx context.Context, owner *tenant.Tenant, database string) (_ Fence, hasDatabase bool, _ error) {
	result, err := c.sendRead(ctx, readDatabase, newRequest(owner, database))
	if result.ErrorCode == errcode.NotFound {
		return Fence(result.Epoch), false, nil
	}
	return Fence(result.Epoch), err == nil, err
}

// DeleteDatabaseAndFence is DeleteDatabase that atomically invalidates every earlier Fence of the tenant. It follows a ReadFence.
func (c *Client) DeleteDatabaseAndFence(ctx context.Context, owner *tenant.Tenant, name string) error {
	arguments := newRequest(owner, name)
	arguments.RaisesEpoch = true
	return c.deleteDatabase(ctx, *arguments)
}
