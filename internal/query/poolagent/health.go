package poolagent

import (
	"sync"
	"time"
)

const (
	// A node is slow if in each of slowWindowCount consecutive windows, over a quarter of at least minScanCount scans
	// take slowScanDuration. That is four times the longest cycle of a shared pass.
	healthWindow, slowWindowCount = 10 * time.Second, 3
	minScanCount                  = 100
	slowScanDuration              = 100 * time.Millisecond
	// A node without slices looks healthy, so it stays slow for slowHoldDown.
	slowHoldDown = 15 * time.Minute
)

// health decides whether this node delays the queries of its slices. It is safe for concurrent use.
type health struct {
	mutex                      sync.Mutex // guards the fields below
	windowEndTime, slowEndTime time.Time
	scanCount, slowScanCount   int
	// slowWindows counts the consecutive ones before the current window.
	slowWindows int
}

// recordScan takes a scan that has ended at now.
func (h *health) recordScan(duration time.Duration, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.After(h.windowEndTime) {
		h.slowWindows++
		if h.scanCount < minScanCount || 4*h.slowScanCount <= h.scanCount || now.Sub(h.windowEndTime) > healthWindow {
			h.slowWindows = 0
		}
		if h.slowWindows >= slowWindowCount {
			h.slowEndTime = now.Add(slowHoldDown)
		}
		h.windowEndTime, h.scanCount, h.slowScanCount = now.Add(healthWindow), 0, 0
	}
	if h.scanCount++; duration >= slowScanDuration {
		h.slowScanCount++
	}
}

func (h *health) isSlow(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Before(h.slowEndTime)
}

// ObserveScan records how long this node took for its part of an unfiltered search for one vector. A scan that may
// have read the object store says nothing about the node.
func (a *Agent) ObserveScan(duration time.Duration) {
	if !a.isDownloading.Load() {
		a.health.recordScan(duration, time.Now())
	}
}
