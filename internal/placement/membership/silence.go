package membership

import (
	"context"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// minReportedSilence is two missed heartbeats.
const minReportedSilence = 3 * HeartbeatInterval

func (m *machine) listSilentLogNodesLocked(now statemachine.Time) (addresses []string) {
	for _, registered := range m.state.Nodes {
		if registered.Node.Role == RoleLog && m.observations.getSilenceLocked(registered, now) >= minReportedSilence {
			addresses = append(addresses, registered.Node.Address)
		}
	}
	return addresses
}

// ListSilentLogNodes returns the addresses of the log nodes that have missed heartbeats. It needs no quorum.
func (c *Client) ListSilentLogNodes(ctx context.Context) (addresses []string, _ error) {
	body, err := c.client.ReadHint(ctx, getAddress(readSilentLogNodes), nil)
	if err == nil {
		err = wire.Unmarshal(body, &addresses)
	}
	return addresses, err
}
