package multiraft

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
)

// discoveryInterval separates two searches, and bounds each.
const discoveryInterval = time.Second

// RunAddressDiscovery searches seeds for the nodes that restarted replicas wait for, until ctx ends. Frames and the
// placement map carry new addresses only once replicas are confirmed, and a confirmation needs those addresses.
func (h *Host) RunAddressDiscovery(ctx context.Context, seeds []string) {
	for clock.SleepFor(ctx, discoveryInterval) {
		awaitedAddresses := map[string]string{}
		for _, replica := range *h.waitingReplicas.Load() {
			for _, node := range replica.AwaitedNodes {
				awaitedAddresses[node.Name] = node.Address
			}
		}
		if len(awaitedAddresses) == 0 {
			continue
		}
		names := h.fetchNodeNames(ctx, slices.AppendSeq(slices.Clone(seeds), maps.Values(awaitedAddresses)))
		var movedNodes []Node
		for address, name := range names {
			if awaitedAddress, isAwaited := awaitedAddresses[name]; isAwaited && names[awaitedAddress] != name {
				movedNodes = append(movedNodes, Node{Name: name, Address: address})
			}
		}
		s := h.session.Load()
		s.runLocked(func() { s.transport.updateSilentAddresses(movedNodes) })
	}
}

// fetchNodeNames sends an empty poll to each of addresses, and returns the names of the nodes that answer, by address.
func (h *Host) fetchNodeNames(ctx context.Context, addresses []string) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, discoveryInterval)
	defer cancel()
	names := map[string]string{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		calls.Go(func() {
			var reply pollReply
			body, err := h.client.Call(ctx, address, methodPoll, wire.Marshal(pollRequest{}))
			if cmp.Or(err, wire.Unmarshal(body, &reply)) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				names[address] = reply.getSenderName()
			}
		})
	}
	calls.Wait()
	return names
}
