package mutation

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// The IDs of millions of records cannot be logged within a request's deadline, so a delete logs its filter if the
// removed records amortize the fold. For a cheap filter, whose fold is at most maxCheapTermCount linear scans, that is
// above maxListedMatchCount records. Any other filter has just been evaluated within one deadline, and is logged if
// its matches have more than maxListedBytes. A filter that depends on Unicode tables or has a large program is never logged,
// because folds could disagree.
const (
	maxCheapTermCount   = 16
	maxListedMatchCount = 1 << 16
	maxListedBytes      = 32 << 20
)

const minSpareMatchCount = 256

const noBound = collection.Offset(math.MaxUint64)

type match struct {
	id              []byte
	insertionOffset collection.Offset
}

// pendingDelete is one request between its first read and its commit.
//
// Invariant: a record that no operation at or after validOffset names is in matches if and only if it matches selector
// and was inserted at or before maxInsertionOffset. Reads may see any later state, so a read needs to report no offset.
type pendingDelete struct {
	ctx           context.Context
	reader        Reader
	reference     collection.Reference
	selector      Selector
	limit         int
	isFilterCheap bool
	// relaxedFilter, if not nil, is cheap and matches every record that the filter matches.
	relaxedFilter *filter.Filter
	// key is the idempotency key, or nil. A batch has at most one, so a keyed delete is a group of its own.
	key *shardproto.WriteKey
	// historyKey was read before the first offset. The members of a group and the subscribers of a feed have the same one.
	historyKey shardproto.HistoryKey

	// The delete uses the entries of feed after feedStart. feedEvaluationDuration is that of the last step of evaluateFeed.
	feed                   *changeFeed
	feedStart              *feedEntry
	feedEvaluationDuration time.Duration

	validOffset collection.Offset
	// matches is in insertion order, unless the filter is logged.
	matches            []match
	maxInsertionOffset collection.Offset
	// spareCount is the number of matches beyond limit that the last scan read, to replace those that later writes remove.
	spareCount int
	// isFilterLogged replaces matches with removedCount. countDuration is that of its latest scan.
	isFilterLogged, isEvaluated      bool
	countDuration, firstReadDuration time.Duration
	// areMatchesTracked is set if matches is valid although the filter is logged.
	areMatchesTracked bool
	// isCounted is false for a logged filter only if the head offset is past validOffset, so no append can succeed.
	isCounted bool
	// meanRowBytes describes the first read of a logged filter, and is 0 if its result was too large. listedRows is
	// that result if it has every match.
	meanRowBytes int
	listedRows   table.Rows

	// isDeferred excludes the delete from its group's current batch. It joins a later one.
	isDeferred bool
	// removedCount and err are final when isDone is closed. A delete with an error is left out of its group's batch.
	removedCount int
	err          error
	isDone       chan struct{}
}

func isFilterCheap(encodedFilter []byte) bool {
	termCount, hasRegex := filter.InspectEncoding(encodedFilter)
	return termCount <= maxCheapTermCount && !hasRegex
}

// isFilterPortable reports whether every release and build folds the filter alike.
func (p *pendingDelete) isFilterPortable() (isPortable bool) {
	if _, hasRegex := filter.InspectEncoding(p.selector.Filter); !hasRegex {
		return true
	}
	// An error means that the request has ended, which the following read reports.
	_ = overload.RunStep(p.ctx, filter.RegexCompilationCost, func() {
		isPortable = !filter.DependsOnUnicodeTables(p.selector.Filter) && !filter.HasLargeProgram(p.selector.Filter)
	})
	return isPortable
}

// discardMatches returns to offset 0, at which every history of the collection is empty, and stops using the feed.
func (p *pendingDelete) discardMatches() {
	p.validOffset, p.matches, p.maxInsertionOffset, p.feedStart = 0, nil, noBound, &feedEntry{}
	p.areMatchesTracked, p.listedRows, p.removedCount = false, nil, 0
}

// evaluateAll replaces matches. With a limit, it reads extraCount more.
func (p *pendingDelete) evaluateAll(extraCount int) {
	// After the first read the delete may have joined a group, which lists IDs.
	limit, canLogFilter := p.limit, !p.isEvaluated && p.limit == table.NoLimit && p.selector.IDs == nil && p.isFilterPortable()
	if p.matches, p.maxInsertionOffset, p.isEvaluated = nil, noBound, true; canLogFilter {
		p.listMatchesOrLogFilter()
		return
	}
	if limit != table.NoLimit {
		limit += extraCount
	}
	if p.readMatches(p.selector, limit); len(p.matches) == limit && limit > 0 {
		p.maxInsertionOffset = p.matches[limit-1].insertionOffset
	}
}

// listMatchesOrLogFilter decides whether the filter is logged. If so, its matches may not be counted yet.
func (p *pendingDelete) listMatchesOrLogFilter() {
	startTime, limit := time.Now(), table.NoLimit
	if p.isFilterCheap {
		limit = maxListedMatchCount + 1
	}
	switch rows, err := p.reader.ListMatches(p.ctx, p.reference, p.selector, limit); {
	case errcode.GetCode(err) == errcode.TooLarge:
	case rows.CountRows() == limit:
		p.meanRowBytes = len(rows) / limit
	case len(rows) > maxListedBytes:
		p.listedRows, p.removedCount, p.isCounted = rows, rows.CountRows(), true
		p.meanRowBytes = len(rows) / p.removedCount
	default:
		p.err = err
		p.addMatches(rows)
		return
	}
	p.firstReadDuration = time.Since(startTime)
	p.isFilterLogged, p.countDuration = true, p.firstReadDuration
}

// readMatches appends to matches those of selector that were inserted at or before maxInsertionOffset.
func (p *pendingDelete) readMatches(selector Selector, limit int) {
	var rows table.Rows
	if rows, p.err = p.reader.ListMatches(p.ctx, p.reference, selector, limit); errcode.GetCode(p.err) == errcode.TooLarge {
		p.err = errcode.Errorf(errcode.TooLarge, "the IDs of the matching records are too large for one delete; repeat it with a lower limit: %v", p.err)
	}
	p.addMatches(rows)
}

// readChangedMatches appends the matches among ids. The request holds each result's memory until its group ends, so a
// delete with a limit reads only the first ones, and lowers maxInsertionOffset if the result may be truncated below it.
// It then keeps more than previousCount matches, the number before the changes, so that updates force no further scan.
func (p *pendingDelete) readChangedMatches(ids [][]byte, previousCount int) {
	unchangedCount, limit := len(p.matches), table.NoLimit
	if p.limit != table.NoLimit {
		limit = max(p.limit, previousCount) + minSpareMatchCount
	}
	if p.readMatches(Selector{IDs: ids, Filter: p.selector.Filter}, limit); len(p.matches)-unchangedCount == limit {
		p.maxInsertionOffset = p.matches[len(p.matches)-1].insertionOffset
		p.matches = slices.DeleteFunc(p.matches, func(row match) bool { return row.insertionOffset > p.maxInsertionOffset })
	}
}

func (p *pendingDelete) addMatches(rows table.Rows) {
	for row := range rows.IterateRows() {
		if row.InsertionOffset <= p.maxInsertionOffset {
			p.matches = append(p.matches, match{row.ID, row.InsertionOffset})
		}
	}
}

// evaluateChanges advances validOffset to headOffset. changes covers the offsets between them, or is nil.
// candidates is nil, or has the written records of changes that may match.
func (p *pendingDelete) evaluateChanges(changes changeSet, candidates *candidateSet, headOffset collection.Offset) {
	p.validOffset = headOffset
	_, hasExpiry := changes[expiryMarker]
	if hasExpiry && p.estimateMatchBytes() > maxBatchMatchBytes {
		changes = nil
	}
	switch {
	case p.isFilterLogged && (changes == nil || !p.areMatchesTracked):
		p.matches, p.areMatchesTracked = nil, false
		p.countLoggedMatches()
	case changes == nil:
		p.evaluateAll(0)
	default:
		previousCount := len(p.matches)
		p.matches = slices.DeleteFunc(p.matches, func(row match) bool { return changes.containsID(row.id) })
		ids := p.listLookupIDs(changes, candidates)
		if hasExpiry {
			for _, row := range p.matches {
				ids = append(ids, row.id)
			}
			p.matches = nil
		}
		if len(ids) > 0 {
			p.readChangedMatches(ids, previousCount)
			if !p.isFilterLogged {
				slices.SortFunc(p.matches, func(left, right match) int { return cmp.Compare(left.insertionOffset, right.insertionOffset) })
			}
		}
		if p.isFilterLogged {
			p.removedCount, p.isCounted = len(p.matches), true
		}
	}
}

// selectMatches returns the records that the delete removes after earlier members of its group have removed removedIDs.
// It scans for further matches through runScan.
func (p *pendingDelete) selectMatches(removedIDs map[string]struct{}, runScan func(scan func())) []match {
	for p.err == nil {
		var selected []match
		for _, row := range p.matches {
			if _, isRemoved := removedIDs[string(row.id)]; !isRemoved && len(selected) != p.limit {
				selected = append(selected, row)
			}
		}
		if len(selected) == p.limit || p.maxInsertionOffset == noBound {
			return selected
		}
		p.spareCount = max(2*p.spareCount, minSpareMatchCount)
		runScan(func() {
			overload.GetRequest(p.ctx).RunWithMemoryPriority(func() { p.evaluateAll(len(removedIDs) + p.spareCount) })
		})
	}
	return nil
}

func (p *pendingDelete) sumIDBytes() (byteCount int) {
	for _, row := range p.matches {
		byteCount += len(row.id)
	}
	return byteCount
}

func (p *pendingDelete) estimateMatchBytes() int { return p.sumIDBytes() + matchBytes*len(p.matches) }
