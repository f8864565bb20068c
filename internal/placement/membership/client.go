package membership

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Client inspects and administers a cluster. There is no call to add a node: a node adds itself when it starts.
type Client struct{ client statemachine.Client }

// NewClient returns a Client that sends its requests through client.
func NewClient(client statemachine.Client) *Client { return &Client{client: client} }

// GetStatus returns the nodes and shards.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	body, err := c.client.Read(ctx, getAddress(readStatus), nil)
	if err != nil {
		return nil, err
	}
	status := &Status{}
	if err := wire.Unmarshal(body, status); err != nil {
		return nil, err
	}
	return status, nil
}

// FetchMap returns the whole placement map of the presumed leader.
func (c *Client) FetchMap(ctx context.Context) (placement.State, error) {
	var update mapUpdate
	body, err := c.client.ReadHint(ctx, getAddress(readMap), wire.Marshal(mapRequest{}))
	if err == nil {
		err = wire.Unmarshal(body, &update)
	}
	return new(placement.State).ApplyDelta(&update.Delta), err
}

// DrainNode starts moving every replica off a log node, which is then reported as StateDraining and
// finally StateDrained. It fails if fewer running, active log nodes than the replication factor would remain.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return proposeCommand(ctx, c.client, commandSetDraining, drainCommand{Name: name, IsDraining: true})
}

// ResumeNode undoes DrainNode.
func (c *Client) ResumeNode(ctx context.Context, name string) error {
	return proposeCommand(ctx, c.client, commandSetDraining, drainCommand{Name: name})
}

// waitForReports returns the status once every shard's leader has reported, and the node with name is known to be live or
// down. A new leader of the system shard knows neither. After 2*LivenessTimeout it returns the incomplete status.
func (c *Client) waitForReports(ctx context.Context, name string) (*Status, error) {
	lacksLeader := func(shard ShardStatus) bool { return shard.Leader == "" }
	isUndecided := func(node NodeStatus) bool {
		return node.Name == name && !node.IsLive && node.HeartbeatAge < LivenessTimeout
	}
	for deadline := time.Now().Add(2 * LivenessTimeout); ; {
		status, err := c.GetStatus(ctx)
		if err != nil || time.Now().After(deadline) || (!slices.ContainsFunc(status.Shards, lacksLeader) && !slices.ContainsFunc(status.Nodes, isUndecided)) {
			return status, err
		}
		if !clock.SleepFor(ctx, layoutInterval) {
			return nil, errcode.Errorf(errcode.Unavailable, "wait for heartbeats before removing node=%q: %v", name, ctx.Err())
		}
	}
}

// RemoveNode forgets a drained or replaced log node whose process has stopped, and returns once its name is retired.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	status, err := c.waitForReports(ctx, name)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		switch {
		case node.Name != name || node.Role != RoleLog:
		case status.mayUseNode(name):
			return errcode.Errorf(errcode.InvalidArgument, "node=%q with state=%s may still hold replicas; drain it and wait for state=%s", name, node.State, StateDrained)
		case node.IsLive:
			return errcode.Errorf(errcode.InvalidArgument, "node=%q sent a heartbeat %s ago; stop it and wait %s", name, node.HeartbeatAge, LivenessTimeout)
		}
	}
	if err := proposeCommand(ctx, c.client, commandRemove, name); err != nil {
		return err
	}
	for clock.SleepFor(ctx, layoutInterval) {
		if status, err := c.GetStatus(ctx); err == nil && slices.Contains(status.RetiredNames, name) {
			return nil
		}
	}
	return errcode.Errorf(errcode.UnknownOutcome, "node=%q is removed, but its retired name is not in the object store yet: %v", name, ctx.Err())
}
