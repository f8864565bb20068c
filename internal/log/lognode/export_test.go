package lognode

// SetPacedBytesLimit lowers the limit of an idle node, so that a test reaches it with small commands.
func (n *Node) SetPacedBytesLimit(limit int64) { n.pacedBytes.limit = limit }

// GetBytesInFlight returns the sum of all request budgets in use.
func (n *Node) GetBytesInFlight() int64 {
	return n.commandBytes.used.Load() + n.pacedBytes.used.Load() + n.readBytes.used.Load()
}

// GetStagedBytes returns the size of the staged bodies.
func (n *Node) GetStagedBytes() int { return n.stagedBodies.GetSizeBytes() }
