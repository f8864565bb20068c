// Package accounting finds the tenants and collections with the most CPU time, slow requests and refusals. Each node
// keeps a summary of bounded size in memory, and reports it on demand.
//
// Invariants: a Recorder has no goroutine and no timer, and sends nothing by itself. It allocates only until its tables
// are full. See top-tenants.md in journal/decisions.
package accounting

import (
	"cmp"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// A report covers the current period and the previous one. Periods follow the wall clock, so nodes agree on them.
	periodSeconds = 30
	// A table has setCount sets, each with up to entriesPerSet entries per period.
	setCount, entriesPerSet = 256, 8
	// A request is always recorded if it is refused, or reaches slowDuration or expensiveCPUTime. So are the first
	// maxUnsampledCount others of a period. After those, one in samplingFactor is recorded, with that weight.
	slowDuration      = 100 * time.Millisecond
	expensiveCPUTime  = time.Millisecond
	samplingFactor    = 16
	maxUnsampledCount = 4096
)

// Cost is what one request took on one node.
type Cost struct {
	// Route is the name of the HTTP route. It is retained.
	Route             string
	Duration, CPUTime time.Duration
	IsRefused         bool
}

// Totals are the sums over the requests of a tenant or a collection.
type Totals struct {
	RequestCount int64         `json:"requests"`
	RefusalCount int64         `json:"refusals"`
	SlowCount    int64         `json:"slow_requests"`
	CPUTime      time.Duration `json:"cpu_ns"`
	Duration     time.Duration `json:"duration_ns"`
	SlowDuration time.Duration `json:"slow_duration_ns"`
}

func (t *Totals) addTotals(added Totals) {
	t.RequestCount += added.RequestCount
	t.RefusalCount += added.RefusalCount
	t.SlowCount += added.SlowCount
	t.CPUTime += added.CPUTime
	t.Duration += added.Duration
	t.SlowDuration += added.SlowDuration
}

// computeWeight gives a sample, a refusal, slowDuration and expensiveCPUTime about the same weight.
func (t *Totals) computeWeight() int64 {
	return t.RequestCount + samplingFactor*(t.RefusalCount+int64(t.SlowDuration/slowDuration+t.CPUTime/expensiveCPUTime))
}

// Recorder is the summary of one node. The zero value is empty, and safe for concurrent use.
type Recorder struct {
	// unsampledCount belongs to the period with latestPeriodIndex. A busy node only reads them for most of a period.
	unsampledCount, latestPeriodIndex atomic.Int64
	tenants, collections              table
	// routes has an entry per collection and route. Every tenant should find its own there, so it is larger.
	routes [4]table
}

// RecordRequest counts a client's request. A zero target.ID means no collection. The names of target are copied.
func (r *Recorder) RecordRequest(target collection.Reference, cost Cost) {
	added := Totals{RequestCount: 1, CPUTime: cost.CPUTime, Duration: cost.Duration}
	if cost.IsRefused {
		added.RefusalCount = 1
	}
	if cost.Duration >= slowDuration {
		added.SlowCount, added.SlowDuration = 1, cost.Duration
	}
	r.sampleTotals(target, cost.Route, added)
}

// RecordForwardedWork adds the CPU time of a part of a request that another node counts.
func (r *Recorder) RecordForwardedWork(target collection.Reference, cpuTime time.Duration) {
	if cpuTime > 0 {
		r.sampleTotals(target, "", Totals{CPUTime: cpuTime})
	}
}

func (r *Recorder) sampleTotals(target collection.Reference, route string, added Totals) {
	switch {
	case added.RefusalCount > 0 || added.SlowCount > 0 || added.CPUTime >= expensiveCPUTime:
	case r.unsampledCount.Load() < maxUnsampledCount:
		r.unsampledCount.Add(1)
	case rand.Uint32()%samplingFactor != 0:
		return
	default:
		added = Totals{RequestCount: samplingFactor * added.RequestCount, CPUTime: samplingFactor * added.CPUTime, Duration: samplingFactor * added.Duration}
	}
	periodIndex := getPeriodIndex()
	if r.latestPeriodIndex.Load() != periodIndex && r.latestPeriodIndex.Swap(periodIndex) != periodIndex {
		r.unsampledCount.Store(0)
	}
	r.tenants.addTotals(collection.Reference{Tenant: target.Tenant}, "", periodIndex, added)
	if target.ID == (collection.ID{}) {
		return
	}
	r.collections.addTotals(target, "", periodIndex, added)
	if route != "" {
		r.routes[maphash.Comparable(hashSeed, target.ID)%uint64(len(r.routes))].addTotals(target, route, periodIndex, added)
	}
}

func getPeriodIndex() int64 { return time.Now().Unix() / periodSeconds }

var hashSeed = maphash.MakeSeed()

// table runs the Space-Saving algorithm in each set: a new target replaces the entry of least weight, and inherits that
// weight. So a target with more than 1/entriesPerSet of its set's weight is present. Its totals start at zero.
type table [setCount]struct {
	mutex   sync.Mutex // guards periods
	periods [2]period
}

type period struct {
	index   int64
	entries []entry
}

type entry struct {
	hash   uint64
	weight int64
	totals Totals
	// A replacement reuses the capacity of tenant and database.
	tenant, database []byte
	collectionID     collection.ID
	// route and latencies are set only in Recorder.routes.
	route     string
	latencies Histogram
}

func (t *table) addTotals(target collection.Reference, route string, periodIndex int64, added Totals) {
	hash := maphash.Comparable(hashSeed, target) ^ maphash.String(hashSeed, route)
	set := &t[hash%setCount]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	current := &set.periods[periodIndex&1]
	if current.index != periodIndex {
		current.index, current.entries = periodIndex, current.entries[:0]
	}
	selected, isNew := current.selectEntry(hash)
	if isNew {
		selected.hash, selected.totals, selected.collectionID = hash, Totals{}, target.ID
		selected.route, selected.latencies = route, Histogram{}
		selected.tenant, selected.database = append(selected.tenant[:0], target.Tenant...), append(selected.database[:0], target.Database...)
	}
	selected.weight += added.computeWeight()
	selected.totals.addTotals(added)
	if route != "" {
		selected.latencies.addRequests(added.Duration/time.Duration(added.RequestCount), added.RequestCount)
	}
}

// selectEntry returns the entry with hash, or else the one to overwrite.
func (p *period) selectEntry(hash uint64) (selected *entry, isNew bool) {
	for index := range p.entries {
		candidate := &p.entries[index]
		if candidate.hash == hash {
			return candidate, false
		}
		if candidate.weight <= cmp.Or(selected, candidate).weight {
			selected = candidate
		}
	}
	if entryCount := len(p.entries); entryCount < entriesPerSet {
		p.entries = slices.Grow(p.entries, 1)[:entryCount+1]
		selected = &p.entries[entryCount]
		selected.weight = 0
	}
	return selected, true
}

// collectRows returns a row for each entry of the last two periods.
func (t *table) collectRows() (rows []Row) {
	t.visitEntries(func(visited *entry) { rows = append(rows, visited.convertToRow()) })
	return rows
}

// visitEntries calls visit, which must not retain its argument, for each entry of the last two periods.
func (t *table) visitEntries(visit func(*entry)) {
	periodIndex := getPeriodIndex()
	for setIndex := range t {
		set := &t[setIndex]
		set.mutex.Lock()
		for _, stored := range set.periods {
			if stored.index == periodIndex || stored.index == periodIndex-1 {
				for index := range stored.entries {
					visit(&stored.entries[index])
				}
			}
		}
		set.mutex.Unlock()
	}
}

func (e *entry) convertToRow() Row {
	row := Row{Target{Tenant: string(e.tenant), Database: string(e.database)}, e.totals}
	if e.collectionID != (collection.ID{}) {
		row.CollectionID = e.collectionID.String()
	}
	return row
}
