package shardclient

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// expireRecords proposes the collection's due expiry. Its success proves nothing, because Apply skips a command that a
// correction of the clock has preceded, and a concurrent write can make another one due. The caller reads again.
func (c *Client) expireRecords(ctx context.Context, shardID statemachine.ShardID, id collection.ID) error {
	// Other requests may share this one's barrier.
	ctx = statemachine.AttachCallerCheck(ctx, func() error { return nil })
	_, err := c.log.Propose(ctx, shardproto.GetAddress(shardID, shardproto.CommandExpireRecords), id[:])
	switch errcode.GetCode(err) {
	case errcode.AlreadyExists:
		return nil
	case errcode.UnknownOutcome:
		return errcode.Errorf(errcode.Unavailable, "shard=%d has not removed the expired records of collection_id=%s: %v", shardID, id, err)
	default:
		return err
	}
}

// expireTenantRecords logs due expiries of a tenant's collections, which would otherwise wait for a request.
func (c *Client) expireTenantRecords(ctx context.Context, shardID statemachine.ShardID, tenant string) error {
	ids, err := shardproto.CallControl[[]collection.ID](ctx, c.log.ReadHint, shardID, shardproto.ReadDueExpiries, tenant)
	var proposals errgroup.Group
	for _, id := range ids {
		proposals.Go(func() error { return c.expireRecords(ctx, shardID, id) })
	}
	return cmp.Or(err, proposals.Wait())
}

// PrepareCheckedAppend follows errcode.CheckRequired. It returns the checks that the caller must make.
func (c *Client) PrepareCheckedAppend(ctx context.Context, reference collection.Reference) (shardproto.WriteChecks, error) {
	return callOwner(ctx, c, reference.ID, func(ctx context.Context, shardID statemachine.ShardID) (shardproto.WriteChecks, error) {
		for {
			checks, err := shardproto.CallControl[shardproto.WriteChecks](ctx, c.log.Read, shardID, shardproto.ReadWriteChecks, reference)
			// A leader that reports ExpiredSeconds delays the append itself.
			needsExpiry := checks.IsExpiryDue && checks.ExpiredSeconds == 0
			if needsClock := checks.HasTTL && !checks.IsClockVerified; !needsExpiry && !needsClock {
				return checks, err
			}
			if err := c.expireRecords(ctx, shardID, reference.ID); err != nil {
				return shardproto.WriteChecks{}, err
			}
		}
	})
}

// EnableTTL makes the collection's later adds and upserts look up its TTL. It precedes the change of the catalog.
func (c *Client) EnableTTL(ctx context.Context, reference collection.Reference) error {
	return c.proposeToOwner(ctx, reference.ID, shardproto.CommandEnableTTL, reference)
}

// IsTTLEnabled reports whether the presumed leader of the collection's shard has applied EnableTTL.
func (c *Client) IsTTLEnabled(ctx context.Context, reference collection.Reference) (bool, error) {
	checks, err := callControlOnOwner[shardproto.WriteChecks](ctx, c, c.log.ReadHint, reference.ID, shardproto.ReadWriteChecks, reference)
	return checks.HasTTL, err
}

// PostponeExpiry returns errcode.Conflict if the collection's head has changed, or if its next expiry is no earlier.
func (c *Client) PostponeExpiry(ctx context.Context, request shardproto.Postponement) error {
	return c.proposeToOwner(ctx, request.Reference.ID, shardproto.CommandPostponeExpiry, request)
}
