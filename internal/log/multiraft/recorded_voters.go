package multiraft

import "github.com/nerola/logvec/internal/statemachine"

// RecordedMembership is what the commit records said about a group when the node read them.
type RecordedMembership struct {
	// Voters has the node names of the newest recorded configuration.
	Voters []string
	// WasHosted is set if the node's own record has the group, which no rollback of its disk changes.
	WasHosted bool
}

// GetRecordedMembership returns no voters, and WasHosted, until the node has read its own record.
func (h *Host) GetRecordedMembership(group statemachine.ShardID) RecordedMembership {
	s, recorded := h.session.Load(), RecordedMembership{WasHosted: true}
	s.runLocked(func() {
		var config groupConfig
		config, recorded.WasHosted = s.getDetector().GetRecordedConfig(group)
		for _, m := range config.Members {
			if !m.IsLearner {
				recorded.Voters = append(recorded.Voters, m.Name)
			}
		}
	})
	return recorded
}
