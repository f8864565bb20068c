package multiraft

// AbortApply stops the host with err, and does not return. Only Application.Apply may call it. No checkpoint covers
// the entry, so the next process applies it again.
func (r *Replica) AbortApply(err error) { panic(storageFailure{err}) }
