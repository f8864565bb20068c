package index

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/pagefault"
)

const (
	minCycle = 3 * time.Millisecond
	// A search that finds fewer other searches in its passes is eager: one worker runs until it ends.
	minPacedMemberCount = 2
)

// selectCycle returns the time within which shared full scans of cost rows are due, beside other passes over otherCost rows.
// Each cycle reads all codes from memory, at about 4 ms of CPU per million rows, so these keep a node's busy passes below two
// cores up to 12 million rows.
func selectCycle(cost, otherCost int) time.Duration {
	switch {
	case cost < 3<<17:
		return minCycle
	case cost < 3<<18:
		return 2 * minCycle
	case cost+otherCost < 3<<20:
		return 12 * time.Millisecond
	case cost+otherCost < 8<<20:
		return 16 * time.Millisecond
	}
	return 24 * time.Millisecond
}

// passQueue orders the work units of each tenant's searches by due time. Every operation is logarithmic in the number
// of passes. Times are measured from an arbitrary origin. It is not safe for concurrent use.
//
// All full scans of one part form a shared pass, which visits the part's units cyclically. A scan joins at the
// current unit and leaves after one cycle, so concurrent queries read the codes from memory once and no query waits
// for a pass to start. The units of a scan are due at even intervals over the cycle of its search, so that a short
// part is shared as much as a long one. Other scans form unshared passes of one unit, which are due at once.
type passQueue struct {
	tenantQueue
	sharedPasses                        map[*quantizer]*pass
	unsharedPassCount, eagerSearchCount int
	// sharedCost sums the costs of sharedPasses.
	sharedCost int
}

// searchSchedule is the part of a search that belongs to the passQueue.
type searchSchedule struct {
	// scanErr is set if a unit was interrupted.
	scanErr          error
	pendingUnitCount int
	isEager          bool
	done             chan struct{}
	// workerTime sums the search's shares of the finished units.
	workerTime time.Duration
}

// scanSchedule is the part of a codeScan that belongs to the passQueue.
type scanSchedule struct {
	// pass is nil if the scan has no unit left to start.
	pass                  *pass
	remainingUnitCount    int
	dueTime, unitInterval time.Duration
}

// pass has at least one member.
type pass struct {
	// key identifies the part, or is nil if the pass is not shared.
	key      *quantizer
	owner    *tenantPasses
	members  []*codeScan
	nextUnit int
	// cost is that of the first member of a shared pass.
	cost int
	// dueTime is the earliest of the members.
	dueTime   time.Duration
	heapIndex int
}

type passHeap []*pass

func (h *passHeap) Len() int           { return len(*h) }
func (h *passHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }

func (h *passHeap) Swap(i, j int) {
	passes := *h
	passes[i], passes[j] = passes[j], passes[i]
	passes[i].heapIndex, passes[j].heapIndex = i, j
}

func (h *passHeap) Push(added any) {
	added.(*pass).heapIndex = len(*h)
	*h = append(*h, added.(*pass))
}

func (h *passHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// workUnit is one unit of the members of a shared pass, or all of the members of an unshared one.
type workUnit struct {
	owner    *tenantPasses
	scans    []*codeScan
	index    int
	isShared bool
	duration time.Duration
}

func (u *workUnit) runScans(scratch *scanScratch) (err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	if u.isShared {
		scanUnit(u.scans, u.index, scratch)
		return nil
	}
	for index := range u.scans {
		runWholeScan(u.scans[index:index+1], scratch)
	}
	return nil
}

// addSearch schedules at least one scan of state. The shared ones are full scans.
func (q *passQueue) addSearch(state *search, shared, unshared []*codeScan, now time.Duration) {
	memberCount, otherCost := 0, q.sharedCost
	for _, scan := range shared {
		if current := q.sharedPasses[scan.quantizer]; current != nil {
			memberCount, otherCost = max(memberCount, len(current.members)), otherCost-current.cost
		}
	}
	cycle := selectCycle(sumCosts(shared), max(0, otherCost))
	if memberCount == 0 {
		cycle /= 2
	}
	state.searchSchedule = searchSchedule{done: make(chan struct{}), isEager: len(shared) > 0 && memberCount < minPacedMemberCount}
	if state.isEager {
		q.eagerSearchCount++
	}
	for index, scan := range shared {
		current := q.sharedPasses[scan.quantizer]
		if current == nil {
			current = q.addPass(state, scan.quantizer)
			current.cost, q.sharedCost = scan.cost, q.sharedCost+scan.cost
		}
		// The due times of a part are the same for every search, and those of different parts interleave evenly.
		interval := cycle / time.Duration(scan.getUnitCount())
		phase := time.Duration(float64(index) * math.Phi * float64(interval))
		q.addMember(scan, scanSchedule{current, scan.getUnitCount(), now + interval - (now+phase)%interval, interval})
	}
	var current *pass
	cost := 0
	for _, scan := range unshared {
		if cost += scan.cost; current == nil || cost > maxUnsharedCost {
			current, cost = q.addPass(state, nil), scan.cost
		}
		q.addMember(scan, scanSchedule{pass: current, remainingUnitCount: 1, dueTime: now})
	}
}

func (q *passQueue) addPass(state *search, key *quantizer) *pass {
	added := &pass{key: key, owner: q.openTenant(state.meter.GetTenant()), dueTime: math.MaxInt64}
	if heap.Push(&added.owner.passes, added); key != nil {
		q.sharedPasses[key] = added
	} else {
		q.unsharedPassCount++
	}
	return added
}

func (q *passQueue) addMember(scan *codeScan, schedule scanSchedule) {
	current := schedule.pass
	scan.scanSchedule = schedule
	scan.search.pendingUnitCount += schedule.remainingUnitCount
	current.members, current.dueTime = append(current.members, scan), min(current.dueTime, schedule.dueTime)
	heap.Fix(&current.owner.passes, current.heapIndex)
	q.updateTenant(current.owner)
}

// updatePass removes the members that have no unit left, and the pass if it becomes empty.
func (q *passQueue) updatePass(current *pass) {
	defer q.updateTenant(current.owner)
	current.dueTime = math.MaxInt64
	for _, scan := range current.members {
		if scan.remainingUnitCount == 0 {
			scan.pass = nil
		} else {
			current.dueTime = min(current.dueTime, scan.dueTime)
		}
	}
	if current.members = slices.DeleteFunc(current.members, func(scan *codeScan) bool { return scan.pass == nil }); len(current.members) > 0 {
		heap.Fix(&current.owner.passes, current.heapIndex)
		return
	}
	if heap.Remove(&current.owner.passes, current.heapIndex); current.key != nil {
		delete(q.sharedPasses, current.key)
		q.sharedCost -= current.cost
	} else {
		q.unsharedPassCount--
	}
}

// takeUnit sets unit to the earliest of the tenant that selectTenant returns.
func (q *passQueue) takeUnit(unit *workUnit, now time.Duration) {
	current := q.selectTenant(now).passes[0]
	current.owner.runningUnitCount++
	// Snapshots of a growing Set differ in length. The cycle is as long as the longest member, so each
	// member sees each of its units once before any repeats.
	if !slices.ContainsFunc(current.members, func(scan *codeScan) bool { return current.nextUnit < scan.getUnitCount() }) {
		current.nextUnit = 0
	}
	*unit = workUnit{owner: current.owner, scans: unit.scans[:0], index: current.nextUnit, isShared: current.key != nil}
	current.nextUnit++
	for _, scan := range current.members {
		if unit.index < scan.getUnitCount() {
			scan.remainingUnitCount--
			scan.dueTime += scan.unitInterval
			unit.scans = append(unit.scans, scan)
		}
	}
	q.updatePass(current)
}

// finishUnit reports whether unit was the last of a search.
func (q *passQueue) finishUnit(unit *workUnit) (hasFinishedSearch bool) {
	for _, scan := range unit.scans {
		scan.search.workerTime += unit.duration / time.Duration(len(unit.scans))
		hasFinishedSearch = q.reducePendingUnits(scan.search, 1) || hasFinishedSearch
	}
	clear(unit.scans)
	unit.owner.runningUnitCount--
	q.removeTenantIfIdle(unit.owner)
	return hasFinishedSearch
}

// withdrawSearch removes the units of state that have not started.
func (q *passQueue) withdrawSearch(state *search) {
	unitCount := 0
	for _, scan := range state.scans {
		unitCount, scan.remainingUnitCount = unitCount+scan.remainingUnitCount, 0
	}
	for _, scan := range state.scans {
		if scan.pass != nil {
			q.updatePass(scan.pass)
		}
	}
	if unitCount > 0 {
		q.reducePendingUnits(state, unitCount)
	}
}

func (q *passQueue) reducePendingUnits(state *search, unitCount int) (isFinished bool) {
	if state.pendingUnitCount -= unitCount; state.pendingUnitCount > 0 {
		return false
	}
	if state.isEager {
		q.eagerSearchCount--
	}
	close(state.done)
	return true
}
