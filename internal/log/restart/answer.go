package restart

import (
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
)

// Answer is a node's answer for one group, as CBOR. Without a replica only NewestConfig can be set.
type Answer struct {
	ReplicaID, Term uint64
	// LastEntry may not be synced yet.
	LastEntry raftgroup.Position
	// Config is as of the replica's commit index.
	Config raftgroup.Config
	// NewestConfig is a committed configuration that the node has learned from a poll.
	NewestConfig        raftgroup.Config `cbor:",omitzero"`
	StoredConfigVersion raftgroup.ConfigVersion
	// Release is that of the stored checkpoint.
	Release          raftgroup.ReleasePoint `cbor:",omitzero"`
	Receipt          rollback.Receipt       `cbor:",omitzero"`
	IsUnconfirmed    bool                   `cbor:",omitempty"`
	IsBelowVoteFloor bool                   `cbor:",omitempty"`
	// LacksLeader is set if the replica neither leads nor hears a leader.
	LacksLeader bool `cbor:",omitempty"`
	// Gap is where the log has skipped the entry in pollRequest.LastEntries.
	Gap rollback.Gap `cbor:",omitzero"`
	// SkipRecords accompanies Gap.
	SkipRecords rollback.SkipRecords `cbor:",omitempty"`
	// HasUnstoredRestarts is set while the replica's node has some of pollRequest.UncheckedRestarts only in memory.
	HasUnstoredRestarts bool `cbor:",omitempty"`
}

// GetNewestConfig returns the zero Config for an empty disk.
func (a Answer) GetNewestConfig() raftgroup.Config {
	return raftgroup.SelectNewerConfig(a.Config, a.NewestConfig)
}

// hasRestarted is also true for the zero Answer, which stands for the polling replica.
func (a Answer) hasRestarted(m raftgroup.Member) bool {
	return a.IsUnconfirmed || a.ReplicaID != m.ReplicaID
}

// IsMajorityRecovering reports whether the logs of a majority of the voters may lack acknowledged entries.
func IsMajorityRecovering(config raftgroup.Config, answers map[string]Answer) bool {
	return config.HasMajority(func(m raftgroup.Member) bool {
		return answers[m.Name].hasRestarted(m) || answers[m.Name].IsBelowVoteFloor
	})
}
