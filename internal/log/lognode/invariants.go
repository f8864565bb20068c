package lognode

import (
	"fmt"

	"github.com/nerola/logvec/internal/statemachine"
)

// checkInvariantsLocked follows r.command.
func (r *replica) checkInvariantsLocked(machine statemachine.Machine, service statemachine.ServiceID) {
	statemachine.RequireValidChange(machine, service, &r.command)
	if r.onInvariantViolation == nil {
		return
	}
	if err := statemachine.CheckInvariants(machine); err != nil {
		r.onInvariantViolation(fmt.Errorf("shard=%d service=%d after a command of kind=%d: %w", r.handle.GetGroup(), service, r.command.Kind, err))
	}
}
