package index

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

const (
	// maxCandidateCount, plus 4 per requested result, bounds the rows whose bounds a search stores. It is
	// reached only if that many rows are within the 4-bit error of the last result. Further rows are deferred.
	maxCandidateCount = 1 << 15
	// maxPendingCount is the same bound for the rows that wait for their refinement.
	maxPendingCount = 1 << 17
	minPruneLength  = 1024
)

// boundedRow is a row whose distance is in [lower, upper].
type boundedRow struct {
	lower, upper float64
	row          uint32
}

// candidateSet collects the rows that may belong to the result, and maintains the threshold that all
// parts of a search share. At least min(count, rows added) rows are at or below the threshold.
type candidateSet struct {
	// threshold holds the bits of an upper bound on the distance of the last result. It only decreases.
	threshold atomic.Uint64
	// minDistance is the smallest distance that any row can have.
	minDistance float64
	// hasFixedThreshold keeps upper bounds from lowering the threshold.
	hasFixedThreshold bool
	// isCopyLookup rejects the rows that are nearer than minDistance, which is then that of a copy.
	isCopyLookup bool
	// Every worker reads the fields above for each tile, so writes to the others must not evict them.
	_ cpu.CacheLinePad

	// mutex guards the fields below while workers scan. A search without workers owns them.
	mutex       sync.Mutex
	upperBounds nearestRows
	// rows holds lower bounds.
	rows                     []scoredRow
	pruneLength, maxRowCount int
	// deferred is indexed by part. It is nil until a row is deferred.
	deferred []deferredRows
	_        cpu.CacheLinePad
}

// reset empties the set. exactThreshold is the distance of the count-th of some allowed rows, or +Inf.
func (c *candidateSet) reset(count, maxRowCount int, minDistance, exactThreshold float64) {
	c.upperBounds.reset(count)
	c.maxRowCount = maxRowCount + 4*count
	c.rows, c.pruneLength, c.minDistance = c.rows[:0], minPruneLength, minDistance
	c.threshold.Store(math.Float64bits(exactThreshold))
	c.deferred, c.hasFixedThreshold = nil, exactThreshold < infinity
}

func (c *candidateSet) getThreshold() float64 { return math.Float64frombits(c.threshold.Load()) }

func (c *candidateSet) lowerThresholdLocked(distance float64) {
	if distance < c.getThreshold() {
		c.threshold.Store(math.Float64bits(max(distance, c.minDistance)))
	}
}

func (c *candidateSet) addRows(partIndex int, rows []boundedRow) {
	if len(rows) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, row := range rows {
		if row.lower <= c.getThreshold() {
			c.addRowLocked(partIndex, row)
		}
	}
}

func (c *candidateSet) addRowLocked(partIndex int, row boundedRow) {
	if c.isCopyLookup && row.upper < c.minDistance {
		return
	}
	c.rows = append(c.rows, scoredRow{row.lower, int32(partIndex), row.row})
	c.upperBounds.addRow(scoredRow{row.upper, int32(partIndex), row.row})
	if !c.hasFixedThreshold {
		c.lowerThresholdLocked(c.upperBounds.limit)
	}
	if len(c.rows) >= c.pruneLength {
		c.pruneRowsLocked()
		c.pruneLength = max(2*len(c.rows), minPruneLength)
	}
}

// pruneRowsLocked removes the rows above the threshold, and defers those beyond the size bound.
func (c *candidateSet) pruneRowsLocked() {
	threshold := c.getThreshold()
	c.rows = slices.DeleteFunc(c.rows, func(row scoredRow) bool { return row.distance > threshold })
	if keptCount := c.maxRowCount; len(c.rows) > keptCount {
		selectNearestRows(c.rows, keptCount)
		for _, row := range c.rows[keptCount:] {
			c.deferRowLocked(row)
		}
		c.rows = c.rows[:keptCount]
	}
}
