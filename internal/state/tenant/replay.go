package tenant

// This file has every difference between Apply at version.Floor and Apply at an earlier version. Only the log of an earlier
// release has such commands, and each replica must compute the state that this release computed.

import (
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// applyRules is the shard's version at a command.
type applyRules struct{ active version.Version }

func getRules(command *statemachine.Command) applyRules { return applyRules{command.Version} }

func (r applyRules) tracksRevocations() bool       { return r.active >= version.StateValidation }
func (r applyRules) hasLineages() bool             { return r.active >= version.StateValidation }
func (r applyRules) resetsFutureDeleteTimes() bool { return r.active >= version.StateValidation }
func (r applyRules) keepsUndeletedKeys() bool      { return r.active >= version.RecoveryEvidence }

// restrictRequest removes the fields that Apply ignored at the shard's version.
func (r applyRules) restrictRequest(arguments *request) {
	if r.active < version.RecycleBin {
		arguments.DeletedAt = 0
	}
	if r.active < version.CreationFences {
		arguments.KeepsQuota = false
	}
}

// restrictSeed returns zero if incarnations are not random yet.
func (r applyRules) restrictSeed(seed [16]byte) [16]byte {
	if r.active < version.StateValidation {
		return [16]byte{}
	}
	return seed
}
