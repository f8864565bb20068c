package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	maxAddedLogNodes = 2
	addedLogNodeName = "added log node"
	// statusDelay is the time after which the cluster status reflects a change.
	statusDelay = 2 * membership.HeartbeatInterval
)

// fault is one injection. It ends by itself, at the latest when ctx ends.
type fault struct {
	*injector
	ctx      context.Context
	random   *rand.Rand
	name     string
	duration time.Duration
	// movePause, if not nil, has not ended while a slot move waits for the start of the fault. resumeMove ends it.
	movePause  context.Context
	resumeMove context.CancelFunc
}

type faultKind struct {
	name   string
	inject func(*fault)
	// isExclusive faults run alone.
	isExclusive bool
	// changesDisks faults damage, add or remove a log disk.
	changesDisks bool
	// enable, if not nil, changes a scenario so that inject has an effect.
	enable func(*scenario)
}

func (k *faultKind) String() string { return k.name }

var faultKinds = []faultKind{
	{name: "crash of a log node", inject: func(f *fault) { f.crashAtStep(f.pickHosts(membership.RoleLog, 1), 200) }},
	{name: "crash of a majority", inject: func(f *fault) { f.crashAtStep(f.pickHosts(membership.RoleLog, f.ReplicationFactor/2+1), 200) }},
	{name: "crash of all log nodes", inject: func(f *fault) { f.crashAtStep(f.pickHosts(membership.RoleLog, allHosts), 200) }},
	{name: "crash of every node", inject: func(f *fault) { f.crashAtStep(f.pickHosts("", allHosts), 20) }},
	{name: "crash of a query node", inject: func(f *fault) { f.crashAtStep(f.pickHosts(membership.RoleQuery, 1), 2) }},
	{name: "crash of a compactor", inject: func(f *fault) { f.crashAtStep(f.pickHosts(membership.RoleCompactor, 1), 20) }},
	{name: "crash during recovery", inject: (*fault).crashDuringRecovery},
	{name: "graceful restart", inject: (*fault).restartGracefully},
	{name: "writes during an absence", inject: (*fault).writeDuringAbsence},
	{name: "empty disk", inject: (*fault).eraseDisk, changesDisks: true},
	{name: "rolled-back disk", inject: (*fault).rollBackDisk, changesDisks: true},
	{name: "damaged last batch", inject: (*fault).damageLastBatch, changesDisks: true},
	{name: "damage in a minimal quorum", inject: (*fault).damageMinimalQuorum, changesDisks: true, isExclusive: true},
	{name: "corrupt disk", inject: (*fault).corruptDisk, changesDisks: true},
	{name: "full disk", inject: (*fault).fillDisks},
	{name: "slow disk", inject: (*fault).slowDownDisk},
	{name: "failed fsync", inject: (*fault).failSync},
	{name: "partition", inject: (*fault).partitionNetwork},
	{name: "isolated leader", inject: (*fault).isolateLeader},
	{name: "interrupted deletion", inject: (*fault).interruptDeletion},
	{name: "one-way partition", inject: (*fault).blockLinks},
	{name: "slow network", inject: (*fault).delayLinks},
	{name: "connection resets", inject: (*fault).resetConnections},
	{name: "misdirected connections", inject: (*fault).misdirectConnections},
	{name: "backlog overflow", inject: (*fault).overflowBacklog, enable: func(s *scenario) { s.Policy.MaxBacklogRecords = overflowBacklogRecords }},
	{name: "object store failures", inject: (*fault).failStoreRequests},
	{name: "compactor pause", inject: (*fault).pauseJobs},
	{name: addedLogNodeName, inject: func(f *fault) { f.addLogNode() }, changesDisks: true},
	{name: "drained log node", inject: (*fault).drainLogNode, changesDisks: true},
	{name: "destroyed log node", inject: (*fault).destroyLogNode, changesDisks: true, enable: func(s *scenario) { s.ReplacementDelay = shortReplacementDelay }},
}

// injector keeps the faults within the fault model: any number of nodes may be down or unreachable, but a
// disk is lost only while every shard has all its replicas.
type injector struct {
	*cluster
	// isDiskDamaged is set from the loss of a disk until its replicas have been replaced.
	isDiskDamaged  atomic.Bool
	addedNodeCount atomic.Int64
	hasOverflowed  atomic.Bool
}

// injectFaults starts overlapping faults until ctx ends, and returns when all have ended. A seed uses only a
// few kinds, so that each is frequent and is not masked by the others.
func (c *cluster) injectFaults(ctx context.Context, random *rand.Rand, allowedKinds []faultKind) {
	var kinds []faultKind
	for range pickValue(random, 2, 4, 8, 16) {
		kinds = append(kinds, pickValue(random, allowedKinds...))
	}
	meanInterval := pickValue(random, c.FaultPeriod/18, c.FaultPeriod/7)
	shared := &injector{cluster: c}
	var running sync.WaitGroup
	for _, h := range c.listHosts(membership.RoleLog) {
		h.saveImage()
	}
	if c.AssignedFault != nil && c.isLastPeriod() {
		assigned := fault{injector: shared, ctx: ctx, random: deriveRandom(c.noise), name: c.AssignedFault.name}
		if c.AssignedFault.isExclusive {
			assigned.injectDuringMove(*c.AssignedFault)
		} else {
			running.Go(func() { assigned.injectDuringMove(*c.AssignedFault) })
		}
		<-c.faultPeriodStart
	}
	for clock.SleepFor(ctx, drawDuration(random, meanInterval)) {
		kind := pickValue(random, kinds...)
		next := &fault{injector: shared, ctx: ctx, random: deriveRandom(random), name: kind.name, duration: drawDuration(random, c.FaultDuration)}
		if kind.isExclusive {
			running.Wait()
			next.injectKind(kind)
		} else {
			running.Go(func() { next.injectKind(kind) })
		}
	}
	running.Wait()
	c.recordEvent("end of faults")
}

func (f *fault) injectKind(kind faultKind) {
	f.pauseNextMove()
	if kind.inject(f); f.isMovePaused() {
		f.resumeMove()
	}
}

// crashDuringCreation interrupts the first start of some log nodes, before the cluster exists.
func (c *cluster) crashDuringCreation(random *rand.Rand) {
	f := &fault{injector: &injector{cluster: c}, ctx: c.t.Context(), random: random, name: "crash during creation", duration: time.Second}
	f.crashAtStep(f.pickHosts(membership.RoleLog, pickValue(random, 1, allHosts)), 100)
}

func (f *fault) recordFault(attributes ...any) {
	f.recordEvent(f.name, append(attributes, "duration", f.duration)...)
	f.recordPausedMove()
}

const allHosts = 100

// pickHosts returns at most count hosts of role, in random order.
func (f *fault) pickHosts(role membership.Role, count int) []*host {
	hosts := f.listHosts(role)
	f.random.Shuffle(len(hosts), func(left, right int) { hosts[left], hosts[right] = hosts[right], hosts[left] })
	return hosts[:min(count, len(hosts))]
}

func (f *fault) pickLogHost() *host { return f.pickHosts(membership.RoleLog, 1)[0] }

func (f *fault) drawCrash() outage {
	return outage{isKill: f.random.IntN(3) == 0, unsyncedPercent: pickValue(f.random, 0, 0, 50, 50, 100), duration: drawDuration(f.random, f.duration/2)}
}

// crashAtStep kills the processes of hosts, or cuts their power, at one of the next maxStepCount
// durable steps of the first, or after a second without that step.
func (f *fault) crashAtStep(hosts []*host, maxStepCount int64) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var once sync.Once
	trigger := &stepTrigger{run: func(step string) {
		once.Do(func() {
			f.recordFault("nodes", hosts, "step", step)
			for _, h := range hosts {
				h.stopProcess(f.drawCrash())
			}
			cancel()
		})
	}}
	trigger.remainingCount.Store(1 + f.random.Int64N(maxStepCount))
	hosts[0].stepTrigger.Store(trigger)
	defer hosts[0].stepTrigger.CompareAndSwap(trigger, nil)
	if clock.SleepFor(ctx, time.Second) {
		trigger.run("none")
	}
}

func (f *fault) crashDuringRecovery() {
	h := f.pickLogHost()
	h.stopProcess(outage{unsyncedPercent: 50})
	for range 1 + f.random.IntN(3) {
		f.duration = 0
		f.crashAtStep([]*host{h}, 60)
	}
}

func (f *fault) restartGracefully() {
	if h := f.pickHosts("", 1)[0]; h.stopProcess(outage{isGraceful: true, duration: f.duration / 2}) {
		f.recordFault("node", h)
	}
}

func (f *fault) fillDisks() {
	hosts := f.pickHosts(membership.RoleLog, pickValue(f.random, 1, 2, allHosts))
	f.recordFault("nodes", hosts)
	for _, h := range hosts {
		disk := h.process.Load().disk
		disk.IsFull.Store(true)
		defer disk.IsFull.Store(false)
	}
	clock.SleepFor(f.ctx, f.duration)
}

func (f *fault) slowDownDisk() {
	h, delay := f.pickLogHost(), drawDuration(f.random, 400*time.Millisecond)
	f.recordFault("node", h, "delay", delay)
	disk := h.process.Load().disk
	disk.SyncDelay.Store(int64(delay))
	clock.SleepFor(f.ctx, f.duration)
	disk.SyncDelay.Store(int64(f.SyncLatency))
}

func (f *fault) failSync() {
	h := f.pickLogHost()
	p := h.process.Load()
	f.recordFault("node", h)
	p.disk.FailsSync.Store(true)
	// An idle node has not noticed. The failing disk must not outlast the faults.
	if clock.SleepFor(p.ctx, time.Second) {
		h.stopProcess(f.drawCrash())
	}
}

// blockPairs holds what each host of senders sends to each of receivers, and then heals the whole network.
func (f *fault) blockPairs(senders, receivers []*host, isSymmetric bool) {
	f.recordFault("senders", senders, "receivers", receivers)
	for _, sender := range senders {
		for _, receiver := range receivers {
			if f.network.Block(sender.name, receiver.name); isSymmetric {
				f.network.Block(receiver.name, sender.name)
			}
		}
	}
	clock.SleepFor(f.ctx, 2*f.duration)
	f.recordEvent("healed network")
	f.network.Heal()
}

func (f *fault) partitionNetwork() {
	hosts := f.pickHosts("", allHosts)
	count := 1 + f.random.IntN(len(hosts)/2)
	f.blockPairs(hosts[:count], hosts[count:], true)
}

// isolateLeader leaves a leader with one query node, while the other side elects its successor.
func (f *fault) isolateLeader() {
	status, err := f.membership.GetStatus(f.ctx)
	if err != nil {
		return
	}
	leader, queryHost := pickValue(f.random, status.Shards[1:]...).Leader, f.pickHosts(membership.RoleQuery, 1)[0]
	var minority, majority []*host
	for _, h := range f.listHosts("") {
		if h.name == leader || h == queryHost {
			minority = append(minority, h)
		} else {
			majority = append(majority, h)
		}
	}
	f.duration += time.Second / 2
	f.blockPairs(minority, majority, true)
}

func (f *fault) blockLinks() {
	hosts := f.pickHosts("", allHosts)
	one, others := hosts[:1], hosts[1:2+f.random.IntN(len(hosts)-1)]
	if f.random.IntN(2) == 0 {
		one, others = others, one
	}
	f.blockPairs(one, others, false)
}

func (f *fault) delayLinks() {
	delays := map[string]time.Duration{}
	for _, h := range f.pickHosts("", 1+f.random.IntN(3)) {
		delays[h.name] = drawDuration(f.random, 200*time.Millisecond)
	}
	f.recordFault("delays", delays)
	f.slowLinks.Store(&delays)
	clock.SleepFor(f.ctx, 2*f.duration)
	f.slowLinks.CompareAndSwap(&delays, nil)
}

// resetConnections resets them right after an fdatasync, when replies are most likely to be lost.
func (f *fault) resetConnections() {
	h := f.pickLogHost()
	f.recordFault("node", h)
	for endTime := time.Now().Add(f.duration); time.Now().Before(endTime); {
		trigger := &stepTrigger{run: func(string) { f.network.ResetConnections(h.name) }}
		trigger.remainingCount.Store(3)
		h.stepTrigger.CompareAndSwap(nil, trigger)
		isRunning := clock.SleepFor(f.ctx, drawDuration(f.random, 200*time.Millisecond))
		if h.stepTrigger.CompareAndSwap(trigger, nil); !isRunning {
			return
		}
	}
}

// misdirectConnections lets the addresses of some nodes reach other nodes, as reused IP addresses do.
func (f *fault) misdirectConnections() {
	hosts := f.pickHosts(pickValue(f.random, membership.RoleLog, membership.RoleLog, membership.RoleQuery, ""), 3)
	count := 1 + f.random.IntN(len(hosts))
	f.recordFault("nodes", hosts, "count", count)
	for index, h := range hosts[:count] {
		defer f.redirectAddress(h, hosts[(index+1)%len(hosts)])()
	}
	clock.SleepFor(f.ctx, 2*f.duration)
}

// redirectAddress sends new connections for owner to holder. They stay open after restore, as they do when a name is resolved anew.
func (c *cluster) redirectAddress(owner, holder *host) (restore func()) {
	ports := []string{rpcPort, serverQueryPort}
	for _, port := range ports {
		c.redirections.Store(owner.name+port, holder.name+port)
	}
	c.network.ResetConnections(owner.name)
	return func() {
		for _, port := range ports {
			c.redirections.Delete(owner.name + port)
		}
	}
}

func (f *fault) failStoreRequests() {
	percent := pickValue[int64](f.random, 20, 50, 100)
	f.recordFault("percent", percent)
	f.store.failurePercent.Store(percent)
	clock.SleepFor(f.ctx, 2*f.duration)
	f.store.failurePercent.Store(0)
}

func (f *fault) pauseJobs() {
	f.recordFault()
	for range 3 {
		pause := &jobPause{compactor.Step(f.random.IntN(int(compactor.StepCommitted) + 1)), f.Policy.LeaseDuration + drawDuration(f.random, f.FaultDuration)}
		f.jobPause.Store(pause)
		isRunning := clock.SleepFor(f.ctx, 400*time.Millisecond)
		if f.jobPause.CompareAndSwap(pause, nil); !isRunning {
			return
		}
	}
}

func (f *fault) addLogNode() bool {
	if f.addedNodeCount.Add(1) > maxAddedLogNodes {
		return false
	}
	addition := *f
	addition.name = addedLogNodeName
	addition.recordFault("node", f.addHost(membership.RoleLog))
	return true
}

// drainLogNode ends the drain after a while in half of the cases, often in the middle of a move.
func (f *fault) drainLogNode() {
	h := f.pickLogHost()
	if len(f.listHosts(membership.RoleLog)) == f.ReplicationFactor && f.addLogNode() {
		clock.SleepFor(f.ctx, time.Second)
	}
	if f.membership.DrainNode(f.ctx, h.name) != nil {
		return
	}
	if f.recordFault("node", h); f.random.IntN(2) == 0 && clock.SleepFor(f.ctx, f.duration) {
		_ = f.membership.ResumeNode(f.ctx, h.name) // The checks accept either state.
	}
}

func (f *fault) destroyLogNode() {
	if f.ReplacementDelay > convergenceTimeout {
		return
	}
	f.damageDisk(func(h *host) bool {
		if !f.addLogNode() {
			return false
		}
		h.stopProcess(outage{duration: time.Hour})
		h.remove()
		return true
	})
}
