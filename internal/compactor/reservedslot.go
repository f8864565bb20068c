package compactor

import (
	"sync"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

// reservedSlot is one flush slot beside Compactor.slots. Those serve shards in order, so that no flush starves. This one serves the
// smallest waiting flush, whose wait therefore does not depend on the number of larger ones.
type reservedSlot struct {
	mutex  sync.Mutex // guards the fields below
	holder chan struct{}
	// waiters maps the channel of each request to the bytes of its flush.
	waiters map[chan struct{}]uint64
}

// requestSlot returns a channel that is closed when the slot is granted. The caller must pass it to releaseRequest.
func (s *reservedSlot) requestSlot(flushBytes uint64) chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := make(chan struct{})
	if flushBytes > 0 {
		s.waiters[request] = flushBytes
		s.grantSlotLocked()
	}
	return request
}

// releaseRequest frees the slot, or withdraws a request that is still waiting.
func (s *reservedSlot) releaseRequest(request chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.waiters, request); s.holder == request {
		s.holder = nil
		s.grantSlotLocked()
	}
}

// grantSlotLocked leaves flushes of similar sizes in their order.
func (s *reservedSlot) grantSlotLocked() {
	if s.holder != nil || len(s.waiters) == 0 {
		return
	}
	var smallest chan struct{}
	var maxBytes uint64
	for request, flushBytes := range s.waiters {
		if maxBytes = max(maxBytes, flushBytes); smallest == nil || flushBytes < s.waiters[smallest] {
			smallest = request
		}
	}
	if s.waiters[smallest] <= min(maxBytes/exemptSizeRatio, objectstore.PartBytes/exemptSizeRatio) {
		s.holder = smallest
		delete(s.waiters, smallest)
		close(smallest)
	}
}
