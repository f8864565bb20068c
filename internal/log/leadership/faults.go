package leadership

// Faults is what a node knows about its own ability to lead. It is equal for all its groups.
type Faults struct {
	// IsStopping is set once the node has asked the planner to move its leaderships. It precedes IsDraining.
	IsStopping bool
	// IsDraining is set during a shutdown.
	IsDraining bool
	IsDiskFull bool
	// IsWALStalled is set while no sync finishes, and IsWALBlocked while the WAL accepts no entry.
	IsWALStalled, IsWALBlocked bool
	// IsCheckpointDamaged is set while snapshots and reads can fail.
	IsCheckpointDamaged bool
	// IsSlow and IsSeverelySlow are the verdict of Health. The second implies the first.
	IsSlow, IsSeverelySlow bool
}

// CanStoreVote reports whether the node can take part in an election.
func (f Faults) CanStoreVote() bool { return !f.IsDiskFull && !f.IsWALStalled }

// RefusesLeadership reports whether other leaders must not transfer to the node.
func (f Faults) RefusesLeadership() bool {
	return !f.CanStoreVote() || f.IsDraining || f.IsCheckpointDamaged
}
