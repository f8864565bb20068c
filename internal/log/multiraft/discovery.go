package multiraft

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
)

// discoveryInterval separates two searches, and bounds each.
const discoveryInterval = time.Second

// RunAddressDiscovery announces this node, and searches Config.Seeds and their announcements for the nodes that restarted replicas
// wait for, until ctx ends. Frames and the placement map carry new addresses only once replicas are confirmed,
// and a confirmation needs those addresses. It also sends the notices of a rollback.
// hasMap reports whether the node has received a placement map.
func (h *Host) RunAddressDiscovery(ctx context.Context, hasMap func() bool) {
	seeds := h.config.Seeds
	for clock.SleepFor(ctx, discoveryInterval) {
		if h.isRollbackReported() {
			s := h.session.Load()
			s.runLocked(func() {
				if containsRollback(s.poller.listWaitingReplicas()) { // The published list may precede the current history.
					s.startRollbackNotices(s.ctx)
				}
			})
		}
		awaitedAddresses := map[string]string{}
		for _, replica := range *h.waitingReplicas.Load() {
			for _, node := range replica.AwaitedNodes {
				awaitedAddresses[node.Name] = node.Address
			}
		}
		announcedAddresses := h.announceNode(ctx, seeds, slices.Collect(maps.Keys(awaitedAddresses)), hasMap())
		if len(awaitedAddresses) == 0 {
			continue
		}
		names := h.fetchNodeNames(ctx, slices.AppendSeq(slices.Concat(seeds, announcedAddresses), maps.Values(awaitedAddresses)))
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
	names := map[string]string{}
	for address, reply := range callAddresses[pollReply](ctx, h.client, addresses, methodPoll, wire.Marshal(pollRequest{})) {
		names[address] = reply.Name
	}
	return names
}

// callAddresses calls each of addresses once, and returns the replies that arrive within discoveryInterval, by address.
func callAddresses[Reply any](ctx context.Context, client *rpc.Client, addresses []string, method rpc.Method, request []byte) map[string]Reply {
	ctx, cancel := context.WithTimeout(ctx, discoveryInterval)
	defer cancel()
	replies := map[string]Reply{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		calls.Go(func() {
			var reply Reply
			body, err := client.Call(ctx, address, method, request)
			if cmp.Or(err, wire.Unmarshal(body, &reply)) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[address] = reply
			}
		})
	}
	calls.Wait()
	return replies
}
