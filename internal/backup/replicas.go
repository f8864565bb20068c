package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// replicaSilenceTimeout tolerates a log node that is busy.
	replicaSilenceTimeout = 5 * time.Second
	// hedgeDelay is the wait for a replica before the next one is asked too. A node with a full or stalled disk still
	// answers pings, and a timeout would also end a large upload that makes progress.
	hedgeDelay = 15 * time.Second
)

// replicaClient calls methods that any replica of a shard serves.
type replicaClient struct {
	*rpc.Client
	log    statemachine.Client
	status *membership.Status
	// slowAddresses holds the nodes that have exceeded hedgeDelay.
	slowAddresses *sync.Map
}

// connectToReplicas returns a client that the caller closes.
func (c Cluster) connectToReplicas(ctx context.Context) (replicaClient, error) {
	status, err := membership.NewClient(c.Log).GetStatus(ctx)
	if err != nil {
		return replicaClient{}, err
	}
	return replicaClient{rpc.NewClient(c.Network, rpc.ClientOptions{SilenceTimeout: replicaSilenceTimeout}), c.Log, status, &sync.Map{}}, nil
}

// callAnyReplica returns the first successful reply. If all replicas fail, it asks those to which the shard has moved.
func (c replicaClient) callAnyReplica(ctx context.Context, shardID statemachine.ShardID, method rpc.Method, body []byte) ([]byte, error) {
	return c.followMoves(ctx, shardID, func(addresses []string) ([]byte, error) {
		return c.callListedReplicas(ctx, shardID, addresses, method, body)
	})
}

// followMoves passes call the replicas of a shard. After a failure it repeats that if the shard has a further replica.
func (c replicaClient) followMoves(ctx context.Context, shardID statemachine.ShardID, call func(addresses []string) ([]byte, error)) ([]byte, error) {
	var askedAddresses []string
	for {
		reply, err := call(c.listAddresses(shardID))
		if err == nil {
			return reply, nil
		}
		askedAddresses = append(askedAddresses, c.listAddresses(shardID)...)
		if !c.findFurtherReplica(ctx, shardID, askedAddresses) {
			return nil, err
		}
	}
}

// findFurtherReplica replaces c.status, and reports whether the shard has a replica beyond askedAddresses.
func (c *replicaClient) findFurtherReplica(ctx context.Context, shardID statemachine.ShardID, askedAddresses []string) bool {
	var err error
	c.status, err = membership.NewClient(c.log).GetStatus(ctx)
	return err == nil && slices.ContainsFunc(c.listAddresses(shardID), func(address string) bool { return !slices.Contains(askedAddresses, address) })
}

// callListedReplicas returns the first successful reply of addresses, and cancels the other calls.
func (c replicaClient) callListedReplicas(
	ctx context.Context, shardID statemachine.ShardID, addresses []string, method rpc.Method, body []byte,
) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type callResult struct {
		address string
		reply   []byte
		err     error
	}
	results, err := make(chan callResult, len(addresses)), fmt.Errorf("every replica of shard=%d failed", shardID)
	for remainingCount := len(addresses); remainingCount > 0; {
		var address string
		if len(addresses) > 0 {
			address, addresses = addresses[0], addresses[1:]
			go func() {
				reply, err := c.Call(ctx, address, method, body)
				results <- callResult{address, reply, err}
			}()
		}
		select {
		case <-time.After(hedgeDelay):
			c.slowAddresses.Store(address, nil)
		case result := <-results:
			if result.err == nil {
				return result.reply, nil
			}
			remainingCount, err = remainingCount-1, errors.Join(err, fmt.Errorf("address=%s: %w", result.address, result.err))
		}
	}
	return nil, err
}

// listAddresses starts with the leader, because leaders are spread evenly over the working nodes. Slow nodes come last.
func (c replicaClient) listAddresses(shardID statemachine.ShardID) []string {
	var addresses []string
	status := c.status.Shards[shardID]
	names := slices.Concat([]string{status.Leader}, status.Target, status.Replicas)
	for index, name := range names {
		for _, node := range c.status.Nodes {
			if node.Role == membership.RoleLog && node.Name == name && slices.Index(names, name) == index {
				addresses = append(addresses, node.Address)
			}
		}
	}
	return c.moveSlowAddressesLast(addresses)
}

func (c replicaClient) moveSlowAddressesLast(addresses []string) []string {
	var fastAddresses, slowAddresses []string
	for _, address := range addresses {
		if _, isSlow := c.slowAddresses.Load(address); isSlow {
			slowAddresses = append(slowAddresses, address)
		} else {
			fastAddresses = append(fastAddresses, address)
		}
	}
	return append(fastAddresses, slowAddresses...)
}
