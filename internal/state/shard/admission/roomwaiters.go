package admission

import (
	"cmp"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/statemachine"
)

// Appends at a limit poll for room, so one could lose it to later ones until its deadline. An append therefore leaves
// the room for the earlier waiters that fit now. It does not wait for one that is still too large.

// roomWaiterLifetime lets a waiter miss a few polls, as it does during a reservation.
const roomWaiterLifetime = statemachine.Time(4 * WaitPollInterval)

// roomWaiter is an append, other than a delete, that waits at a limit. Its arrivalTime identifies it.
type roomWaiter struct {
	arrivalTime, endTime statemachine.Time
	size                 collection.LogSize
}

// removeRoomWaiter also removes the expired waiters.
func (w *writerState) removeRoomWaiter(command *statemachine.Command) {
	w.roomWaiters = slices.DeleteFunc(w.roomWaiters, func(waiter roomWaiter) bool {
		return waiter.arrivalTime == command.ArrivalTime || waiter.endTime <= command.Time
	})
}

// renewRoomWaiter keeps roomWaiters sorted by arrivalTime.
func (w *writerState) renewRoomWaiter(command *statemachine.Command, size collection.LogSize) {
	w.removeRoomWaiter(command)
	w.roomWaiters = append(w.roomWaiters, roomWaiter{arrivalTime: command.ArrivalTime, endTime: command.Time + roomWaiterLifetime, size: size})
	slices.SortFunc(w.roomWaiters, func(left, right roomWaiter) int { return cmp.Compare(left.arrivalTime, right.arrivalTime) })
}

// sumPrecedingSize returns the size of the appends in flight, and of the waiters that precede command and fit.
func (a *Admitter) sumPrecedingSize(c *registry.Collection, writer *writerState, command *statemachine.Command, diskUsage float64) collection.LogSize {
	size := writer.inFlight
	for _, waiter := range writer.roomWaiters {
		if waiter.arrivalTime >= command.ArrivalTime {
			break
		}
		if sum := size.AddSize(waiter.size); command.Time < waiter.endTime && a.findTightestLimit(c, sum, waiter.size.Bytes, false, diskUsage).getShare() <= 1 {
			size = sum
		}
	}
	return size
}
