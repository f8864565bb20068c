package routing

import (
	"sync/atomic"
	"time"
)

const (
	rateSlotCount = 1 << 14
	countBits     = 24
	countMask     = 1<<countBits - 1
)

// rateSketch estimates events per second by key in fixed memory. Keys that share a slot share an estimate,
// and concurrent updates may be lost. A slot holds, from its highest bits: the second (16 bits), the count
// of the previous second, and the count of that second.
type rateSketch struct{ slots [rateSlotCount]atomic.Uint64 }

// countEvent records an event, and returns the key's rate and the event's number within its second.
func (s *rateSketch) countEvent(key uint64, now time.Time) (rate, sequence int) {
	slot := &s.slots[key%rateSlotCount]
	value, second := slot.Load(), uint16(now.Unix())
	previousCount, count := value>>countBits&countMask, value&countMask
	switch second - uint16(value>>(2*countBits)) {
	case 0:
	case 1:
		previousCount, count = count, 0
	default:
		previousCount, count = 0, 0
	}
	count = min(count+1, countMask)
	slot.Store(uint64(second)<<(2*countBits) | previousCount<<countBits | count)
	return int(max(previousCount, count)), int(count)
}
