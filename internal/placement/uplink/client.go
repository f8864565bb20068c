package uplink

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

// bypassPeriod is how long a node reads the system shard directly after a failure in the tree.
const bypassPeriod = 10 * time.Second

// Client sends one node's periodic reads of the system shard. It is safe for concurrent use.
type Client struct {
	log    statemachine.Client
	node   placement.Node
	getMap func() *placement.Map

	mutex         sync.Mutex // guards the fields below
	tree          tree
	aggregator    statemachine.ShardID
	bypassEndTime time.Time
	// cancelWatch ends the latest Watch that went to an aggregator.
	cancelWatch context.CancelFunc
}

// NewClient returns the client of node. getMap must not return nil.
func NewClient(log statemachine.Client, node placement.Node, getMap func() *placement.Map) *Client {
	return &Client{log: log, node: node, getMap: getMap, cancelWatch: func() {}}
}

// Read is statemachine.Client.Read that may wait for a batch.
func (c *Client) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRequest(ctx, modeLinearizable, address, body)
}

// ReadHint is statemachine.Client.ReadHint that may wait for a batch.
func (c *Client) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRequest(ctx, modeHint, address, body)
}

// Watch is statemachine.Client.ReadHint for a long poll. It may share an equal request that has already been sent.
func (c *Client) Watch(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRequest(ctx, modeWatch, address, body)
}

func (c *Client) sendRequest(ctx context.Context, mode readMode, address statemachine.Address, body []byte) ([]byte, error) {
	sent, timeout := request{Mode: mode, Service: address.Service, Kind: address.Kind, Body: body}, batchTimeout
	if mode == modeWatch {
		timeout = statemachine.RequestTimeout
	}
	treeContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if shard := c.selectShard(mode, cancel); shard != statemachine.SystemShard {
		if replies, err := forwardRequests(treeContext, c.log, shard, sent); err == nil {
			return replies[0], nil
		} else if ctx.Err() != nil {
			return nil, err
		}
		c.startBypass()
	}
	return sent.readDirectly(ctx, c.log)
}

func (c *Client) selectShard(mode readMode, cancel context.CancelFunc) statemachine.ShardID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.bypassEndTime) {
		return statemachine.SystemShard
	}
	if current := c.getMap(); current != c.tree.source {
		c.tree.followMap(current)
		c.aggregator = c.tree.findAggregator(c.node)
	}
	if mode == modeWatch {
		c.cancelWatch = cancel
	}
	return c.aggregator
}

// startBypass keeps a node registered, and its map current, while its cell or a parent cell has no quorum.
func (c *Client) startBypass() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bypassEndTime = time.Now().Add(bypassPeriod)
	c.cancelWatch()
}
