package query

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/query/poolagent"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxHintShareBits makes a write of 1 MiB urgent for every partition, however many there are.
const maxHintShareBits = 2

// recentBarrierAge is the age up to which the last barrier of a partitioned collection serves a write hint. It exceeds
// the duration of a slow barrier.
const recentBarrierAge = 250 * time.Millisecond

// prefetcher sends hints to the nodes that should hold a view, and refreshes the views that hints name.
type prefetcher struct {
	router    *routing.Router
	views     *view.Cache
	poolAgent *poolagent.Agent
	peers     *rpc.Client
	metrics   *metrics
	hints     *prefetch.Sender
	refreshes *prefetch.Scheduler
}

// startTasks runs until p.views is closed. The limits are those of prefetch.SchedulerConfig.
func (p *prefetcher) startTasks(loadRate, maxLoadCount int) {
	p.hints = prefetch.NewSender(p.sendHints)
	p.refreshes = prefetch.NewScheduler(prefetch.SchedulerConfig{
		RefreshView: p.refreshView, GetBarrierTime: p.views.GetBarrierTime, StartTask: p.views.StartTask, LoadRate: loadRate, MaxLoadCount: maxLoadCount,
	})
	p.views.StartTask(p.hints.RunSender)
	p.views.StartTask(p.refreshes.RunScheduler)
}

func (p *prefetcher) notifyOwner(hint prefetch.Hint) {
	if p.hints.AdmitHint(&hint) {
		p.sendHint(p.router.RouteCollection(hint.Key.Collection.ID).SelectNode(), hint)
	}
}

// sendPartitionHints sends a root view's hint to the owner of every partition, with a share of its bytes.
func (p *prefetcher) sendPartitionHints(hint prefetch.Hint, partitionBits uint8) {
	id := hint.Key.Collection.ID
	if !p.router.IsAssigned(id) || (hint.Kind == prefetch.HintWrite && !p.poolAgent.IsQueried(id)) {
		return
	}
	for prefix, route := range p.router.RoutePartitions(id, partitionBits) {
		partitionHint := hint
		partitionHint.Key.Hashes = collection.HashRange{Prefix: uint32(prefix), Bits: partitionBits}
		// A partition follows a bulk load as promptly as a whole collection, so that it is never far behind.
		partitionHint.ByteCount >>= min(partitionBits, maxHintShareBits)
		if p.hints.AdmitHint(&partitionHint) {
			p.sendHint(route.SelectNode(), partitionHint)
		}
	}
}

// sendHint does nothing if node is nil.
func (p *prefetcher) sendHint(node *routing.Node, hint prefetch.Hint) {
	switch {
	case node == nil:
	case node.IsLocal:
		p.handleHint(hint)
	default:
		p.hints.EnqueueHint(node.Address, &hint)
	}
}

// sendHints ignores a failure, because a lost hint only makes a later query slower.
func (p *prefetcher) sendHints(address string, message []byte, isUrgent bool) {
	if isUrgent {
		_ = p.peers.Send(address, methodHints, message)
	} else {
		_ = p.peers.SendDeferred(address, methodHints, message)
	}
}

func (p *prefetcher) handleHint(hint prefetch.Hint) {
	if hint.Key.Hashes.Bits > 0 {
		hint.Key = p.views.FindServingKey(hint.Key, 1)
	}
	p.refreshes.AddHint(hint)
}

// refreshView acts on a hint. The root view of a partitioned collection passes it on.
func (p *prefetcher) refreshView(ctx context.Context, hint prefetch.Hint) {
	ctx, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
	defer cancel()
	cached := p.views.AcquireView(hint.Key)
	defer cached.Release()
	// A barrier here would take records from the next query's snapshot, and make every partition read the log.
	if last := cached.GetLastState(); last.PartitionBits > 0 && last.Table == nil && hint.Key.Hashes.Bits == 0 && hint.Kind == prefetch.HintWrite {
		if barrierTime, _ := p.views.GetBarrierTime(hint.Key); time.Since(barrierTime) < recentBarrierAge {
			p.sendPartitionHints(hint, last.PartitionBits)
			return
		}
	}
	p.metrics.refreshCount.Inc()
	state, err := cached.Refresh(ctx)
	if err != nil || hint.Key.Hashes.Bits > 0 || hint.Kind == prefetch.HintStandby {
		return
	}
	if p.poolAgent.ObserveBarrier(cached, &state, 0, 0); state.Table == nil {
		p.sendPartitionHints(hint, state.PartitionBits)
	}
}
