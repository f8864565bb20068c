package membership

import (
	"math/rand/v2"

	"github.com/nerola/logvec/internal/statemachine"
)

// A replica of an earlier release drops the fields that it does not know, and lacks them after its upgrade. So the leader
// copies its state to all replicas after the first heartbeat of each log node process. That takes two plans: the first
// stores a token, which every command clears, and the second replaces the state where the token is still stored. Replicas
// therefore agree on whether the copy is stale, even if their versions differ.

// maxSequenceGap bounds the difference between the heartbeat.Sequence values of one process.
const maxSequenceGap = 1 << 20

// scheduleStateCopyLocked waits for one HeartbeatInterval, so that the first heartbeats after an election share one copy.
func (o *observations) scheduleStateCopyLocked(now statemachine.Time) {
	o.copyToken, o.copyTime = rand.Uint64()|1, now+statemachine.Time(HeartbeatInterval)
}

// isNewProcessLocked reports whether this replica has recorded no heartbeat from the process that sent message.
func (o *observations) isNewProcessLocked(message *heartbeat) bool {
	previous, hasHeartbeat := o.heartbeats[message.Node.Name]
	return !hasHeartbeat || min(message.Sequence-previous.Sequence, previous.Sequence-message.Sequence) > maxSequenceGap
}

// planStateCopyLocked adds the next step of a scheduled copy to an empty plan.
func (m *machine) planStateCopyLocked(plan *plan, now statemachine.Time) {
	switch {
	case m.observations.copyToken == 0 || now < m.observations.copyTime:
	case m.observations.copyToken == m.state.CopyToken:
		plan.State = &m.state
	default:
		plan.CopyToken = m.observations.copyToken
	}
}

// applyStateCopyLocked replaces the state with copied, unless a command has followed the plan that stored its token.
func (m *machine) applyStateCopyLocked(copied *replicatedState) {
	if copied.CopyToken == m.state.CopyToken {
		m.state = *copied
		if m.observations.copyToken == copied.CopyToken {
			m.observations.copyToken = 0
		}
	}
	m.state.CopyToken = 0
}
