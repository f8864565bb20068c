package admission

import (
	"maps"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// Each fork locks its source, so overlapping forks could delay its writes without limit. New fork locks therefore wait
// while a write has waited for maxForkWait.
const (
	maxForkWait = statemachine.Time(100 * time.Millisecond)
	// writeTurnDuration exceeds the interval at which a waiting write asks for admission.
	writeTurnDuration = statemachine.Time(60 * time.Millisecond)
	forkPollInterval  = 20 * time.Millisecond
)

// recordDelayedWrite takes a command that a lock has delayed.
func (a *Admitter) recordDelayedWrite(id collection.ID, command *statemachine.Command) {
	if command.Time-command.ArrivalTime < maxForkWait || !a.registry.Locks.IsForkSource(id) {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, exists := a.writeTurnEndTimes[id]; !exists {
		maps.DeleteFunc(a.writeTurnEndTimes, func(_ collection.ID, endTime statemachine.Time) bool { return endTime <= command.Time })
	}
	a.writeTurnEndTimes[id] = command.Time + writeTurnDuration
}

func (a *Admitter) isWriteTurn(source collection.ID, now statemachine.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return now < a.writeTurnEndTimes[source]
}
