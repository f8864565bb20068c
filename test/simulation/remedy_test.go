package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
)

func (c *cluster) restoreAfterDestroyedNodes() {
	if c.counters.getCount("destroyed log node") > 0 {
		c.replaceAwaitedNodes()
	}
}

// replaceAwaitedNodes is the operator's step in docs/guide/guarantees.md. A replica that restarts while a destroyed node
// is still a member cannot exclude that it was rolled back, until a node with that name answers from an empty disk.
// Only a node that a replica reports as awaited is replaced, so any other wait fails the seed.
func (c *cluster) replaceAwaitedNodes() {
	const confirmationTimeout = 10 * time.Second
	c.waitUntil(func() error {
		for _, h := range c.listHosts(membership.RoleLog) {
			if p := h.process.Load(); p.node.Load() == nil || p.ctx.Err() != nil {
				return fmt.Errorf("node=%s is not running", h)
			}
		}
		return nil
	})
	time.Sleep(confirmationTimeout)
	awaitedNames := c.listAwaitedNodes()
	// A finalization awaits every registered node.
	awaitsFinalization := c.HasUpgrade && c.finalizeUpgrade() != nil
	c.hostMutex.Lock()
	defer c.hostMutex.Unlock()
	logIndex := 0
	for index, h := range c.hosts {
		if h.role != membership.RoleLog {
			continue
		}
		if h.lifetime.Err() != nil && (slices.Contains(awaitedNames, h.name) || awaitsFinalization) {
			c.recordEvent("replaced awaited node", "node", h)
			c.hosts[index] = newHost(c, h.role, logIndex)
			c.supervisors.Go(c.hosts[index].superviseProcesses)
		}
		logIndex++
	}
}

// listAwaitedNodes reads the labels that the alert LogvecReplicasUnconfirmed shows.
func (c *cluster) listAwaitedNodes() (names []string) {
	for _, h := range c.listHosts(membership.RoleLog) {
		families, err := h.process.Load().registry.Gather()
		requireNoError(c.t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				labels := map[string]string{}
				for _, label := range metric.GetLabel() {
					labels[label.GetName()] = label.GetValue()
				}
				if family.GetName() == "logvec_raft_unconfirmed_replicas" {
					names = append(names, strings.Split(labels["awaited_nodes"], ",")...)
				}
			}
		}
	}
	return names
}
