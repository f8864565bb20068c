package index

import "sync"

const (
	// A trial whose sample needs minHopelessShare of the rows probed is near that of independent vectors, 0.76 to 0.81.
	minHopelessShare = 0.7
	// After minHopelessCount such trials in a row, one build in trialInterval runs a trial.
	minHopelessCount = 2
	trialInterval    = 16
)

// TrialHistory remembers that IVF lists did not prune the recent segments of one collection. The k-means trial is a fifth of
// the cost of compacting such vectors, and a skipped one costs only search time (journal/decisions/bulk-flushes.md). The zero value is
// empty, and nil remembers nothing. It is safe for concurrent use.
type TrialHistory struct {
	mutex sync.Mutex // guards the fields below
	// maxRowCount is the largest of the last hopelessCount trials. More rows may show more structure.
	hopelessCount, maxRowCount, skippedCount int
}

func (h *TrialHistory) shouldSkipTrial(rowCount int) bool {
	if h == nil {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hopelessCount < minHopelessCount || rowCount > 2*h.maxRowCount {
		return false
	}
	h.skippedCount++
	return h.skippedCount%trialInterval != 0
}

func (h *TrialHistory) recordTrial(rowCount int, probedShare float64) {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if probedShare < minHopelessShare {
		h.hopelessCount, h.maxRowCount = 0, 0
	} else {
		h.hopelessCount, h.maxRowCount = h.hopelessCount+1, max(h.maxRowCount, rowCount)
	}
}
