package poolagent

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	// IdleTimeout is the time after its last query at which a collection leaves memory.
	IdleTimeout = 15 * time.Minute
	// Rates follow an increase within riseDuration, and a decrease within decayDuration, so that a pause moves no data.
	riseDuration, decayDuration = 3 * time.Second, time.Minute
	// These estimate the CPU time of a read, and of each byte of Demand.MemoryBytes that it scans
	// (docs/operations/large-collections.md).
	readSeconds, scannedByteSeconds = 1e-3, 27e-12
	existenceCheckInterval          = time.Minute
	// manifestTimeout keeps a shard without a leader from delaying the collections of other shards.
	manifestTimeout = time.Second
)

// observation is what the barriers of a collection's root view have shown.
type observation struct {
	headOffset           collection.Offset
	version              collection.ManifestVersion
	residentRowCount     int
	readCount, scanCount int
	time, lastReadTime   time.Time
}

// activity is a large collection that this node has recently coordinated.
type activity struct {
	reference collection.Reference
	latest    observation
	// The fields below belong to the meter.
	measured                           observation
	measureTime                        time.Time
	demand                             pool.Demand
	sizedVersion                       collection.ManifestVersion
	hasSharedSegments                  bool
	averageCoreCount, averageWriteRate float64
}

// ObserveBarrier records a barrier of a root view, for readCount reads that scan the whole collection scanCount times.
func (a *Agent) ObserveBarrier(root *view.View, state *view.State, readCount, scanCount int) {
	if state.PartitionBits == 0 && state.HeadOffset < pool.MinRowCount {
		return
	}
	reference, rowCount := root.GetKey().Collection, 0
	if state.Table != nil {
		rowCount = state.Table.GetRowCount()
	}
	table, _ := a.config.GetAssignments()
	assignment := table[reference.ID]
	if state.PartitionBits == 0 && rowCount < pool.MinRowCount && assignment == nil {
		return
	}
	now := time.Now()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	observed := a.activities[reference.ID]
	if observed == nil {
		observed = &activity{reference: reference, measured: observation{headOffset: state.HeadOffset}, measureTime: now}
		if a.activities[reference.ID] = observed; assignment != nil {
			// A new coordinator continues the measurements of the previous one.
			if observed.demand = assignment.Demand; assignment.Demand.IsQueried {
				observed.latest.lastReadTime = now
			}
		}
	}
	latest := &observed.latest
	latest.headOffset, latest.version = max(latest.headOffset, state.HeadOffset), max(latest.version, state.Version)
	latest.residentRowCount, latest.time = rowCount, now
	if latest.readCount, latest.scanCount = latest.readCount+readCount, latest.scanCount+scanCount; readCount > 0 {
		latest.lastReadTime = now
	}
}

// IsQueried reports whether this node has coordinated a read of a large collection within IdleTimeout.
func (a *Agent) IsQueried(id collection.ID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	observed := a.activities[id]
	return observed != nil && time.Since(observed.latest.lastReadTime) < IdleTimeout
}

// meter turns observations into the changes of a report.
type meter struct {
	*Agent
	existenceCheckTime time.Time
	// idleChanges holds the changes of coordinated collections that are deleted or have no activity.
	idleChanges []pool.Change
}

func (m *meter) measureCollections(ctx context.Context) {
	table, localName := m.config.GetAssignments()
	if time.Since(m.existenceCheckTime) >= existenceCheckInterval {
		m.checkIdleCollections(ctx, table, localName)
	}
	m.mutex.Lock()
	maps.DeleteFunc(m.activities, func(_ collection.ID, observed *activity) bool { return time.Since(observed.latest.time) > IdleTimeout })
	activities := slices.Collect(maps.Values(m.activities))
	m.idleChanges = slices.DeleteFunc(m.idleChanges, func(change pool.Change) bool {
		assignment := table[change.Collection.ID]
		return assignment == nil || m.activities[change.Collection.ID] != nil || (!change.IsDeleted && !change.Demand.DiffersFrom(assignment.Demand))
	})
	m.mutex.Unlock()

	changes := slices.Clone(m.idleChanges)
	for _, observed := range activities {
		assignment := table[observed.reference.ID]
		if assignment != nil && assignment.Slices[0].Owner != localName {
			m.forgetCollection(observed.reference.ID)
		} else if m.updateDemand(ctx, observed) && (assignment == nil || observed.demand.DiffersFrom(assignment.Demand)) {
			changes = append(changes, pool.Change{Collection: observed.reference, Demand: observed.demand})
		}
	}
	m.changes.Store(&changes)
}

func (m *meter) forgetCollection(id collection.ID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.activities, id)
}

// checkIdleCollections finds the coordinated collections that were deleted, and clears the rates of those without activity.
func (m *meter) checkIdleCollections(ctx context.Context, table pool.Table, localName string) {
	isFirstCheck := m.existenceCheckTime.IsZero()
	m.existenceCheckTime = time.Now()
	var references []collection.Reference
	for _, assignment := range table {
		if assignment.Slices[0].Owner == localName {
			references = append(references, assignment.Collection)
		}
	}
	if isFirstCheck || len(references) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	descriptions, err := m.config.Shards.DescribeCollections(ctx, references)
	if err != nil {
		return // The next check repeats it.
	}
	m.idleChanges = nil
	for index, reference := range references {
		change := pool.Change{Collection: reference, Demand: table[reference.ID].Demand, IsDeleted: !descriptions[index].Exists}
		change.Demand.CoreCount, change.Demand.WriteRate, change.Demand.IsQueried = 0, 0, false
		if m.idleChanges = append(m.idleChanges, change); change.IsDeleted {
			m.forgetCollection(reference.ID)
		}
	}
}

// updateDemand reports whether observed.demand is known.
func (m *meter) updateDemand(ctx context.Context, observed *activity) bool {
	m.mutex.Lock()
	latest, now := observed.latest, time.Now()
	m.mutex.Unlock()
	if observed.measured.time.IsZero() && latest.residentRowCount > 0 && now.Sub(observed.measureTime) < updateInterval {
		return false // The first rate needs a whole interval. Without resident rows, a query may be waiting for the assignment.
	}
	if latest.version != observed.sizedVersion {
		ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
		defer cancel()
		tail, err := m.config.Shards.ReadTail(ctx, shardproto.TailRequest{Reference: observed.reference, OmitBatches: true, IsHint: true, IsBulk: true})
		if err != nil {
			return false
		}
		observed.sizedVersion = min(latest.version, tail.Version)
		observed.hasSharedSegments = len(segment.FindSharedObjects(tail.Manifest.Segments)) > 0
		setSizes(&observed.demand, &tail, latest.residentRowCount)
	}
	demand, previous, elapsed := &observed.demand, observed.measured, max(now.Sub(observed.measureTime), updateInterval)
	cpuSeconds := readSeconds*float64(latest.readCount-previous.readCount) +
		scannedByteSeconds*float64(demand.MemoryBytes)*float64(latest.scanCount-previous.scanCount)
	writtenBytes := float64(latest.headOffset-previous.headOffset) * float64(demand.DiskBytes) / float64(max(1, demand.RowCount))
	if previous.time.IsZero() {
		observed.averageWriteRate = writtenBytes / elapsed.Seconds() // The first report must show a bulk load.
	}
	demand.CoreCount = updateRate(&observed.averageCoreCount, demand.CoreCount, cpuSeconds, elapsed)
	demand.WriteRate = updateRate(&observed.averageWriteRate, demand.WriteRate, writtenBytes, elapsed)
	demand.IsSplitting = observed.hasSharedSegments || m.config.Views.IsSplitting(observed.reference.ID)
	demand.IsQueried = now.Sub(latest.lastReadTime) < IdleTimeout
	observed.measured, observed.measureTime = latest, now
	return true
}

// updateRate updates the moving average of a rate after amount was used in elapsed. It returns the decaying peak that follows peak.
func updateRate(average *float64, peak, amount float64, elapsed time.Duration) float64 {
	*average += (amount/elapsed.Seconds() - *average) * min(1, elapsed.Seconds()/riseDuration.Seconds())
	return max(*average, peak*math.Exp(-elapsed.Seconds()/decayDuration.Seconds()))
}

// setSizes derives the sizes of demand from a manifest. They include dead rows, which take the same space.
func setSizes(demand *pool.Demand, tail *shardproto.Tail, residentRowCount int) {
	type location struct {
		object   collection.ObjectID
		position uint64
	}
	isCounted := map[location]bool{}
	var rowCount, diskBytes int64
	for _, entry := range tail.Manifest.Segments {
		if key := (location{entry.Object, entry.Position}); !isCounted[key] {
			isCounted[key], rowCount, diskBytes = true, rowCount+int64(entry.RowCount), diskBytes+int64(entry.Length)
		}
	}
	// A row has at most two bits per dimension in memory, and 32 other bytes.
	rowMemoryBytes := int64(tail.Dimension/4 + 32)
	demand.RowCount = max(rowCount, int64(residentRowCount))
	rowDiskBytes := max(int64(4*tail.Dimension), diskBytes/max(1, rowCount))
	demand.MemoryBytes, demand.DiskBytes = demand.RowCount*rowMemoryBytes, diskBytes+(demand.RowCount-rowCount)*rowDiskBytes
	demand.PartitionBits = tail.PartitionBits
}
