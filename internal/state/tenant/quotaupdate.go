package tenant

import (
	"context"

	"github.com/nerola/logvec/internal/platform/wire"
)

const unchangedLimit = -1

// NewQuotaChanges returns the argument of UpdateQuota that changes no limit.
func NewQuotaChanges() Quota {
	return Quota{RequestsPerSecond: unchangedLimit, MaxCollections: unchangedLimit, MaxStoredBytes: unchangedLimit}
}

func (q Quota) applyChanges(changes Quota) Quota {
	if changes.RequestsPerSecond >= 0 {
		q.RequestsPerSecond = changes.RequestsPerSecond
	}
	if changes.MaxCollections >= 0 {
		q.MaxCollections = changes.MaxCollections
	}
	if changes.MaxStoredBytes >= 0 {
		q.MaxStoredBytes = changes.MaxStoredBytes
	}
	return q
}

// UpdateQuota sets the limits that are not negative in changes, and returns all limits. It is atomic.
func (c *Client) UpdateQuota(ctx context.Context, target *Tenant, changes Quota) (updated Quota, _ error) {
	arguments := request{Name: target.Name, Incarnation: target.Incarnation, Quota: changes}
	result, err := c.proposeAndRefresh(ctx, commandUpdateQuota, arguments)
	if err == nil {
		err = wire.Unmarshal(result, &updated)
	}
	return updated, err
}
