package expiry

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// RequestQueue passes the collections whose commands wait for an expiry or for the clock from Admit, which cannot propose,
// to the leader's task. A waiting command repeats its request at each admission, so a full or nil queue may drop one.
type RequestQueue chan collection.ID

const requestQueueLength = 64

// NewRequestQueue returns the queue of one shard on one node.
func NewRequestQueue() RequestQueue { return make(RequestQueue, requestQueueLength) }

// RequestExpiry does not block.
func (q RequestQueue) RequestExpiry(id collection.ID) {
	select {
	case q <- id:
	default:
	}
}

// ServeRequests calls startClock for each request, and keeps one proposal per requested collection in flight until ctx ends.
func (q RequestQueue) ServeRequests(ctx context.Context, shardID statemachine.ShardID, client statemachine.Client, startClock func()) {
	var proposals sync.WaitGroup
	defer proposals.Wait()
	var runningIDs sync.Map
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-q:
			startClock()
			if _, isRunning := runningIDs.LoadOrStore(id, struct{}{}); !isRunning {
				proposals.Go(func() {
					defer runningIDs.Delete(id)
					proposeExpiry(ctx, shardID, client, id)
				})
			}
		}
	}
}

// proposeExpiry ignores a failure, after which the next request or status names the collection again.
func proposeExpiry(ctx context.Context, shardID statemachine.ShardID, client statemachine.Client, id collection.ID) {
	_, _ = client.Propose(ctx, shardproto.GetAddress(shardID, shardproto.CommandExpireRecords), id[:])
}
