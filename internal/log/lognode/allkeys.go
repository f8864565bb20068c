package lognode

// MarkAllKeysChanged implements multiraft.Application.
func (r *replica) MarkAllKeysChanged() {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	r.results.markAllKeysChanged()
	for _, machine := range r.machines {
		if machine != nil {
			machine.MarkAllKeysChanged()
		}
	}
}

// markAllKeysChanged replaces the stored chunks of each bucket with one chunk.
func (t *deduplicationTable) markAllKeysChanged() {
	for number, bucket := range t.buckets {
		t.deleteChunks(number, bucket)
		bucket.chunkPositions, bucket.storedLength = nil, 0
	}
}
