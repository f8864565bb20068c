package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/membership"
	"github.com/nerola/logvec/internal/wal/waltest"
)

// rollBackDuringOutage takes a disk image, makes the store unreachable and stops a minority, in any order. After
// more writes the other log nodes crash too. The store, the minority and the node with the image return first,
// and form a majority that lacks those writes. The fault runs to its end, also after the fault period.
func (f *fault) rollBackDuringOutage() {
	// stepInterval exceeds both the rollback that may go undetected, and the time in which a node records a failure.
	const stepInterval, writePeriod, majorityOutage = 1500 * time.Millisecond, 2 * time.Second, 4 * time.Second
	f.damageDisk(func(rolledBack *host) bool {
		hosts := slices.DeleteFunc(f.pickHosts(membership.RoleLog, allHosts), func(h *host) bool { return h == rolledBack })
		minority, others := hosts[:f.ReplicationFactor/2], hosts[f.ReplicationFactor/2:]
		var image *waltest.Disk
		crashTime := time.Now().Add(3*stepInterval + writePeriod)
		steps := []func(){
			func() { image = rolledBack.process.Load().disk.CloneAfterPowerLoss(f.random, 0) },
			func() { f.store.isUnreachable.Store(true) },
			func() {
				for _, h := range minority {
					h.stopProcess(outage{duration: time.Until(crashTime) + drawDuration(f.random, 200*time.Millisecond)})
				}
			},
		}
		order := f.random.Perm(len(steps))
		f.logger.Info("SIMULATION start of a "+f.name, "node", rolledBack, "minority", minority, "order", order)
		for _, index := range order {
			time.Sleep(stepInterval)
			steps[index]()
		}
		time.Sleep(writePeriod)
		for _, h := range others {
			h.stopProcess(outage{duration: majorityOutage})
		}
		isRolledBack := f.replaceDisk(rolledBack, func(*waltest.Disk) *waltest.Disk { return image })
		f.store.isUnreachable.Store(false)
		time.Sleep(majorityOutage)
		return isRolledBack
	})
}

// replaceDestroyedWitnesses is the operator's step in docs/guarantees.md. A replica whose witness was destroyed
// cannot exclude that it was rolled back, until a node with that name answers from an empty disk.
// Only a node that a replica reports as its awaited witness is replaced, so any other wait fails the seed.
func (c *cluster) replaceDestroyedWitnesses() {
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
	awaitedNames := c.listAwaitedWitnesses()
	c.hostMutex.Lock()
	defer c.hostMutex.Unlock()
	logIndex := 0
	for index, h := range c.hosts {
		if h.role != membership.RoleLog {
			continue
		}
		if h.lifetime.Err() != nil && slices.Contains(awaitedNames, h.name) {
			c.recordEvent("replaced destroyed witness", "node", h)
			c.hosts[index] = newHost(c, h.role, logIndex)
			c.supervisors.Go(c.hosts[index].superviseProcesses)
		}
		logIndex++
	}
}

// listAwaitedWitnesses reads the labels that the alert LogvecReplicasUnconfirmed shows.
func (c *cluster) listAwaitedWitnesses() (names []string) {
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
