package lognode

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
)

// stepDownDelay exceeds the time after which a leader without a quorum steps down.
const stepDownDelay = 3 * time.Second

// checkRedundancy returns an error unless every shard has a leader. This node's replicas must be stopped.
func (n *Node) checkRedundancy() error {
	clock.SleepFor(n.ctx, stepDownDelay)
	ctx, cancel := context.WithTimeout(n.ctx, statemachine.RequestTimeout)
	defer cancel()
	client, err := logclient.Connect(ctx, logclient.Config{Seeds: n.config.Seeds, Network: n.config.Network, Logger: n.config.Logger})
	if err != nil {
		return err
	}
	defer client.Close()
	return client.WaitForLeaders(ctx)
}
