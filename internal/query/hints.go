package query

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
)

// maxHintShareBits makes a write of 1 MiB urgent for every partition, however many there are.
const maxHintShareBits = 2

// recentBarrierAge is the age up to which the last barrier of a partitioned collection serves a write hint.
const recentBarrierAge = 50 * time.Millisecond

// NotifyWrite tells the collection's owner about an acknowledged append of byteCount bytes. It never blocks.
func (s *Service) NotifyWrite(reference collection.Reference, byteCount int) {
	s.notifyOwner(prefetch.Hint{Kind: prefetch.HintWrite, Key: view.Key{Collection: reference}, ByteCount: byteCount})
}

// NotifyLookup tells the collection's owner about a lookup by name. It never blocks.
func (s *Service) NotifyLookup(reference collection.Reference) {
	s.notifyOwner(prefetch.Hint{Kind: prefetch.HintLookup, Key: view.Key{Collection: reference}})
}

func (s *Service) notifyOwner(hint prefetch.Hint) {
	if s.hints.AdmitHint(&hint) {
		s.sendHint(s.router.RouteCollection(hint.Key.Collection.ID).SelectNode(), hint)
	}
}

// sendPartitionHints sends a root view's hint to the owner of every partition, with a share of its bytes.
func (s *Service) sendPartitionHints(hint prefetch.Hint, partitionBits uint8) {
	id := hint.Key.Collection.ID
	if !s.router.IsAssigned(id) || (hint.Kind == prefetch.HintWrite && !s.poolAgent.IsQueried(id)) {
		return
	}
	for prefix, route := range s.router.RoutePartitions(id, partitionBits) {
		partitionHint := hint
		partitionHint.Key.Hashes = collection.HashRange{Prefix: uint32(prefix), Bits: partitionBits}
		// A partition follows a bulk load as promptly as a whole collection, so that it is never far behind.
		partitionHint.ByteCount >>= min(partitionBits, maxHintShareBits)
		if s.hints.AdmitHint(&partitionHint) {
			s.sendHint(route.SelectNode(), partitionHint)
		}
	}
}

// sendHint does nothing if node is nil.
func (s *Service) sendHint(node *routing.Node, hint prefetch.Hint) {
	switch {
	case node == nil:
	case node.IsLocal:
		s.handleHint(hint)
	default:
		s.hints.EnqueueHint(node.Address, &hint)
	}
}

// sendHints ignores a failure, because a lost hint only makes a later query slower.
func (s *Service) sendHints(address string, message []byte, isUrgent bool) {
	if isUrgent {
		_ = s.config.Peers.Send(address, methodHints, message)
	} else {
		_ = s.config.Peers.SendDeferred(address, methodHints, message)
	}
}

func (s *Service) handleHint(hint prefetch.Hint) {
	if hint.Key.Hashes.Bits > 0 {
		hint.Key = s.views.FindServingKey(hint.Key, 1)
	}
	s.refreshes.AddHint(hint)
}

// refreshView acts on a hint. The root view of a partitioned collection passes it on.
func (s *Service) refreshView(ctx context.Context, hint prefetch.Hint) {
	ctx, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
	defer cancel()
	cached := s.views.AcquireView(hint.Key)
	defer cached.Release()
	// A barrier here would take records from the next query's snapshot, and make every partition read the log.
	if last := cached.GetLastState(); last.PartitionBits > 0 && last.Table == nil && hint.Key.Hashes.Bits == 0 && hint.Kind == prefetch.HintWrite {
		if barrierTime, _ := s.views.GetBarrierTime(hint.Key); time.Since(barrierTime) < recentBarrierAge {
			s.sendPartitionHints(hint, last.PartitionBits)
			return
		}
	}
	s.metrics.refreshCount.Inc()
	state, err := cached.Refresh(ctx)
	if err != nil || hint.Key.Hashes.Bits > 0 || hint.Kind == prefetch.HintStandby {
		return
	}
	if s.poolAgent.ObserveBarrier(cached, &state, 0, 0); state.Table == nil {
		s.sendPartitionHints(hint, state.PartitionBits)
	}
}
