package lognode

// MarkAllKeysChanged implements multiraft.Application.
func (r *replica) MarkAllKeysChanged() {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	r.results.rewritesChunks = true
	for _, machine := range r.machines {
		if machine != nil {
			machine.MarkAllKeysChanged()
		}
	}
}
