package simulation

import (
	"net/http"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/statemachine"
)

// deletionTransport reports the next deletion of a collection, database or tenant to a waiting fault.
type deletionTransport struct{ *cluster }

func (t deletionTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodDelete {
		if started := t.deletionSignal.Swap(nil); started != nil {
			close(*started)
		}
	}
	return t.transport.RoundTrip(request)
}

// interruptDeletion separates the log nodes from each other, or from the query nodes, between two steps of the next
// deletion. It outlasts that request's deadline, also past the end of the other faults.
func (f *fault) interruptDeletion() {
	const maxRoundCount = 8
	started := make(chan struct{})
	if !f.deletionSignal.CompareAndSwap(nil, &started) {
		return
	}
	select {
	case <-started:
	case <-f.ctx.Done():
		return
	}
	time.Sleep(time.Duration(f.random.Float64() * float64(maxRoundCount*(4*f.NetworkLatency+f.SyncLatency))))
	f.ctx, f.duration = f.t.Context(), (statemachine.RequestTimeout+drawDuration(f.random, 300*time.Millisecond))/2
	f.blockPairs(f.listHosts(membership.RoleLog), f.listHosts(pickValue(f.random, membership.RoleLog, membership.RoleQuery)), true)
}
