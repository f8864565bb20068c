package uplink

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// BatchInterval separates the batches that a cell sends to the root. Each level has one batch in flight, so the lower ones
	// follow that rate. A read that is repeated within MaxRepeatInterval of its previous start joins every batch.
	BatchInterval     = 180 * time.Millisecond
	MaxRepeatInterval = BatchInterval - 2*lingerDuration
	// lingerDuration lets the senders of one batch join the next.
	lingerDuration = 10 * time.Millisecond
	// rootLingerDuration lets the linearizable reads of one phase share a read of the system shard.
	rootLingerDuration = time.Millisecond
)

var errBatchFailed = errors.New("a batch of reads of the system shard has failed")

// batch holds distinct requests. It is sent after the last one has joined, so equal linearizable reads can share a reply.
type batch struct {
	requests []request
	// indexes is keyed by the encoded request.
	indexes map[string]int
	// replies is valid once done is closed, and nil after a failure.
	replies [][]byte
	done    chan struct{}
}

// aggregator serves one leadership of a shard.
type aggregator struct {
	shard   statemachine.ShardID
	log     statemachine.Client
	getMap  func() *placement.Map
	wake    chan struct{}
	watches singleflight.Group

	mutex   sync.Mutex // guards the fields below
	tree    tree
	pending *batch
}

func (a *aggregator) findParent() statemachine.ShardID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tree.followMap(a.getMap())
	return a.tree.findParent(a.shard)
}

// handleRequests returns one reply per request, or nil after a failure.
func (a *aggregator) handleRequests(ctx context.Context, requests []request) [][]byte {
	if a.shard == statemachine.SystemShard {
		return executeRequests(requests, func(executed request) ([]byte, error) {
			if executed.Mode != modeLinearizable {
				return executed.readDirectly(ctx, a.log)
			}
			if replies := a.sendInBatch(ctx, executed); replies != nil {
				return replies[0], nil
			}
			return nil, errBatchFailed
		})
	}
	if len(requests) == 1 && requests[0].Mode == modeWatch {
		shared, _, _ := a.watches.Do(string(wire.Marshal(requests)), func() (any, error) { return a.sendRequests(ctx, a.findParent(), requests), nil })
		replies, _ := shared.([][]byte)
		return replies
	}
	return a.sendInBatch(ctx, requests...)
}

// sendInBatch has the result of handleRequests.
func (a *aggregator) sendInBatch(ctx context.Context, requests ...request) [][]byte {
	joined, indexes := a.joinBatch(requests)
	select {
	case <-joined.done:
	case <-ctx.Done():
		return nil
	}
	if joined.replies == nil {
		return nil
	}
	replies := make([][]byte, len(requests))
	for index := range replies {
		replies[index] = joined.replies[indexes[index]]
	}
	return replies
}

// sendRequests forwards requests to parent, or executes them if this is the root. It returns nil after a failure. Each
// sender then repeats its read directly, and gets its own error.
func (a *aggregator) sendRequests(ctx context.Context, parent statemachine.ShardID, requests []request) [][]byte {
	if parent == a.shard || a.shard == statemachine.SystemShard {
		return executeRequests(requests, func(executed request) ([]byte, error) { return executed.readDirectly(ctx, a.log) })
	}
	replies, err := forwardRequests(ctx, a.log, parent, requests...)
	if err != nil {
		return nil
	}
	return replies
}

// executeRequests runs requests concurrently, and returns nil if one fails.
func executeRequests(requests []request, execute func(request) ([]byte, error)) [][]byte {
	var reads errgroup.Group
	replies := make([][]byte, len(requests))
	for index := range requests {
		reads.Go(func() (err error) {
			replies[index], err = execute(requests[index])
			return err
		})
	}
	if reads.Wait() != nil {
		return nil
	}
	return replies
}

func (a *aggregator) joinBatch(requests []request) (joined *batch, indexes []int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pending == nil {
		a.pending = &batch{indexes: map[string]int{}, done: make(chan struct{})}
		a.wake <- struct{}{}
	}
	for _, added := range requests {
		key := string(wire.Marshal(added))
		if _, exists := a.pending.indexes[key]; !exists {
			a.pending.indexes[key], a.pending.requests = len(a.pending.requests), append(a.pending.requests, added)
		}
		indexes = append(indexes, a.pending.indexes[key])
	}
	return a.pending, indexes
}

func (a *aggregator) takeBatch() (taken *batch) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	taken, a.pending = a.pending, nil
	return taken
}

func (a *aggregator) runBatches(ctx context.Context) {
	for sendTime := (time.Time{}); ; {
		select {
		case <-a.wake:
		case <-ctx.Done():
			return
		}
		parent, delay := a.findParent(), lingerDuration
		if a.shard == statemachine.SystemShard {
			delay = rootLingerDuration
		} else if parent == statemachine.SystemShard {
			// Cells with synchronized clocks share one phase, and so one confirmation of the system shard's leadership.
			delay = time.Until(sendTime.Add(BatchInterval - time.Duration(sendTime.UnixNano())%BatchInterval))
		}
		clock.SleepFor(ctx, delay)
		sent := a.takeBatch()
		sendTime = time.Now()
		batchContext, cancel := context.WithTimeout(ctx, batchTimeout)
		sent.replies = a.sendRequests(batchContext, parent, sent.requests)
		cancel()
		close(sent.done)
	}
}
