package lognode

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// stepDownDelay exceeds the time after which a leader without a quorum steps down.
const stepDownDelay = 3 * time.Second

const diskCheckTimeout = time.Second

// checkRedundancy returns an error unless every shard has a leader, and every log node passes checkDisk: a follower with a full
// disk answers heartbeats, but cannot commit the replacement of a replica. This node's replicas must be stopped.
func (n *Node) checkRedundancy(checkDisk func(ctx context.Context, address string) error) error {
	clock.SleepFor(n.ctx, stepDownDelay)
	ctx, cancel := context.WithTimeout(n.ctx, statemachine.RequestTimeout)
	defer cancel()
	client, err := logclient.Connect(ctx, logclient.Config{Seeds: n.config.Seeds, Network: n.config.Network, Logger: n.config.Logger})
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.WaitForLeaders(ctx); err != nil {
		return err
	}
	ctx, cancelChecks := context.WithTimeout(n.ctx, diskCheckTimeout)
	defer cancelChecks()
	var checks errgroup.Group
	for _, address := range client.GetLogNodeAddresses() {
		checks.Go(func() error { return checkDisk(ctx, address) })
	}
	return checks.Wait()
}
