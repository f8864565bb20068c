package catalog

// This file has every difference between Apply at version.Floor and Apply at an earlier version. Only the log of an earlier
// release has such commands, and each replica must compute the state that this release computed.

import (
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// applyRules is the shard's version at a command.
type applyRules struct{ active version.Version }

func getRules(command *statemachine.Command) applyRules { return applyRules{command.Version} }

func (r applyRules) defersForFreedNames() bool { return r.active >= version.RecycleBin }
func (r applyRules) defersForFreedQuota() bool { return r.active >= version.StateValidation }
func (r applyRules) copiesTTLToForks() bool    { return r.active >= version.StateValidation }
func (r applyRules) storesHistory() bool       { return r.active >= version.StateValidation }

// restrictRequest removes the fields that Apply ignored at the shard's version.
func (r applyRules) restrictRequest(arguments *request) {
	if r.active < version.RecycleBin {
		arguments.DeletedAt = 0
	}
	if r.active < version.QuotaCopies {
		arguments.IsQuotaCached = false
	}
	if r.active < version.CreationFences {
		arguments.Fence, arguments.RaisesEpoch = nil, false
	}
	if r.active < version.StateValidation {
		arguments.SourceAttributes, arguments.SwappedIDs = nil, nil
	}
}

// getCommandVersion returns the version that introduced kind.
func getCommandVersion(kind statemachine.Kind) version.Version {
	if kind == commandSkipIntents {
		return version.Histories
	}
	if kind == commandCopyQuota {
		return version.QuotaCopies
	}
	if kind >= commandRecycleTenant {
		return version.RecycleBin
	}
	return version.Base
}
