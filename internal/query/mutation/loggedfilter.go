package mutation

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// A delete that logs its filter must still report the number of its matches at its offset. After a conflict it tracks
// the matches, so that its reservation evaluates only the changed records. Otherwise it counts under the reservation.
const (
	// maxTrackedBytes bounds the rows of the tracked matches, plus matchBytes for each.
	maxTrackedBytes = 256 << 20
	matchBytes      = 32
	// These estimate the time to list one match, and to compare it with the changes.
	matchListCost    = 2 * time.Microsecond
	matchCompareCost = 20 * time.Nanosecond
	// ampleScanCount is the time, in scans, for a count, a list, and a count after a failed list.
	ampleScanCount = 4
	// commitMargin is the time that a list leaves for the reservation and the append.
	commitMargin = 750 * time.Millisecond
)

func (p *pendingDelete) getDeadline() time.Time {
	deadline, _ := p.ctx.Deadline()
	return deadline
}

func (p *pendingDelete) getRemainingTime() time.Duration { return time.Until(p.getDeadline()) }

func (p *pendingDelete) countLoggedMatches() {
	startTime := time.Now()
	p.removedCount, p.err = p.reader.CountMatches(p.ctx, p.reference, p.selector)
	p.isCounted, p.countDuration = true, time.Since(startTime)
}

// canSkipFirstCount reports whether time is short and a write has already invalidated the count. A count that
// will probably miss the deadline is not skipped, because it would then fail under the reservation.
func (c *Coordinator) canSkipFirstCount(pending *pendingDelete) bool {
	if remainingTime := pending.getRemainingTime(); remainingTime > ampleScanCount*pending.countDuration || remainingTime < pending.countDuration {
		return false
	}
	tail, err := c.shards.ReadTail(pending.ctx, shardproto.TailRequest{Reference: pending.reference, OmitManifest: true, OmitBatches: true})
	return err == nil && tail.HeadOffset > pending.validOffset
}

// trackLoggedMatches sets areMatchesTracked if the filter is logged, its count is slow, and memory and time suffice.
func (p *pendingDelete) trackLoggedMatches() {
	if !p.isFilterLogged || p.meanRowBytes == 0 {
		return
	}
	maxMatchCount := p.removedCount
	if !p.isCounted {
		var err error
		if maxMatchCount, err = p.reader.CountMatches(p.ctx, p.reference, Selector{}); err != nil {
			return
		}
	}
	if maxMatchCount*(p.meanRowBytes+matchBytes) > maxTrackedBytes || p.countDuration <= maxReservedScanDuration+time.Duration(maxMatchCount)*matchCompareCost {
		return
	}
	rows, isListed := p.listedRows, p.listedRows != nil
	if !isListed {
		rows, isListed = p.listAllMatches(maxMatchCount)
	}
	if isListed {
		p.matches, p.areMatchesTracked = make([]match, 0, rows.CountRows()), true
		p.addMatches(rows)
	}
}

// listAllMatches leaves time for a count after a failure. Only a list that replaces a skipped count may use that time.
func (p *pendingDelete) listAllMatches(maxMatchCount int) (rows table.Rows, isListed bool) {
	listDuration, timeout := p.countDuration*5/4+time.Duration(maxMatchCount)*matchListCost, p.getRemainingTime()-commitMargin
	if shortTimeout := timeout - 2*p.countDuration; p.isCounted || shortTimeout >= listDuration {
		timeout = shortTimeout
	}
	if timeout < listDuration {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	defer cancel()
	rows, err := p.reader.ListMatches(ctx, p.reference, Selector{Filter: p.selector.Filter, ExpectedBytes: maxMatchCount * p.meanRowBytes}, table.NoLimit)
	return rows, err == nil
}
