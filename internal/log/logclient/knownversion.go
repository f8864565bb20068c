package logclient

import "github.com/nerola/logvec/internal/statemachine"

// recordKnownVersion takes the result of statemachine.ReadVersion. Each probe carries the highest one, and a leader
// below it gives no route. So a version that a caller has cached stays valid after a rollback (I14).
func (r *shardRouting) recordKnownVersion(result []byte) {
	active, err := statemachine.DecodeVersion(result)
	for known := r.knownVersion.Load(); err == nil && known < uint32(active); known = r.knownVersion.Load() {
		r.knownVersion.CompareAndSwap(known, uint32(active))
	}
}
