package membership

import "math/rand/v2"

// The stored states of the replicas can differ after a rolling upgrade from 49a45f1 to e462288, because the former drops
// the fields that it does not know. So each leader at version.Floor, which such a cluster reaches first, copies its state
// to all replicas once. That takes two
// plans: the first stores a token, which every command clears, and the second replaces the state where the token is
// still stored. Replicas therefore agree on whether the copy is stale, even if their states differ.

func (o *observations) scheduleStateCopyLocked() { o.copyToken = rand.Uint64() | 1 }

// planStateCopyLocked adds the next step of a scheduled copy to an empty plan.
func (m *machine) planStateCopyLocked(plan *plan) {
	switch m.observations.copyToken {
	case 0:
	case m.state.CopyToken:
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
