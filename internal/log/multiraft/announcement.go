package multiraft

// After a restart, a node knows only its seeds and the members of its own groups, at their stored addresses. Nodes
// therefore announce themselves to their seeds, which pass the addresses on. An announcement is only a hint where to ask.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// systemAnnouncementLifetime is several rounds of announcements.
const systemAnnouncementLifetime = 10 * discoveryInterval

// announcement is the request of methodAnnounce. The reply lists the announced addresses of AwaitedNames.
type announcement struct {
	Node             Node
	HasSystemReplica bool
	AwaitedNames     []string
	receiveTime      time.Time
}

// announcementTable holds the latest announcement of each node, by name.
type announcementTable struct{ announcements sync.Map }

func (t *announcementTable) handleAnnouncement(call *rpc.ServerCall) {
	var received announcement
	if err := wire.Unmarshal(call.Body, &received); err != nil {
		call.Reply(err)
		return
	}
	received.receiveTime = time.Now()
	t.announcements.Store(received.Node.Name, received)
	var addresses []string
	for _, name := range received.AwaitedNames {
		value, _ := t.announcements.Load(name)
		if stored, exists := value.(announcement); exists {
			addresses = append(addresses, stored.Node.Address)
		}
	}
	call.Reply(nil, wire.Marshal(addresses))
}

// ListAnnouncedSystemReplicas returns the addresses of the nodes that have recently announced a replica of the system shard.
func (h *Host) ListAnnouncedSystemReplicas() (addresses []string) {
	for _, value := range h.announced.announcements.Range {
		if stored, _ := value.(announcement); stored.HasSystemReplica && time.Since(stored.receiveTime) < systemAnnouncementLifetime {
			addresses = append(addresses, stored.Node.Address)
		}
	}
	return addresses
}

// announceNode announces this node to seeds, and returns the addresses that they have for awaitedNames. In a healthy
// cluster it sends nothing, because idle traffic stays within a cell.
func (h *Host) announceNode(ctx context.Context, seeds, awaitedNames []string, hasMap bool) []string {
	own, isHealthy := announcement{Node: h.config.Node, AwaitedNames: awaitedNames}, hasMap && len(awaitedNames) == 0
	for _, r := range h.GetReplicas() {
		if r.group == statemachine.SystemShard {
			own.HasSystemReplica, isHealthy = true, isHealthy && r.GetStatus().Leader.Name != ""
		}
	}
	if isHealthy {
		return nil
	}
	replies := callAddresses[[]string](ctx, h.client, seeds, methodAnnounce, wire.Marshal(own))
	return slices.Concat(slices.Collect(maps.Values(replies))...)
}

// AnnounceSystemReplica tells the nodes at addresses, on temporary connections, that this one has the system shard.
func (h *Host) AnnounceSystemReplica(ctx context.Context, addresses []string) {
	client := rpc.NewClient(h.config.Network, rpc.ClientOptions{})
	defer client.Close()
	callAddresses[[]string](ctx, client, addresses, methodAnnounce, wire.Marshal(announcement{Node: h.config.Node, HasSystemReplica: true}))
}
