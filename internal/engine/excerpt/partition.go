package excerpt

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

// partition builds the table of one Source.
type partition struct {
	Source
	query             *Query
	maxCandidateCount int
	// inputs has the segments, the oldest first. covered has those that get an excerpt.
	inputs  []*input
	covered []*coveredSegment
	// pendingPrefixes are those of the IDs that all excerpts must add. addedPrefixes includes them.
	pendingPrefixes []segment.HashPrefix
	addedPrefixes   map[segment.HashPrefix]bool
	table           *table.Table
}

// input is one segment of a partition.
type input struct {
	entry collection.Segment
	// data is set for a small segment, and file and builder for a large one.
	data    []byte
	file    table.File
	builder *segment.ExcerptBuilder
	// covered is nil unless the covering index of the segment serves the filter.
	covered *coveredSegment
}

type coveredSegment struct {
	builder    *segment.ExcerptBuilder
	term       *filter.Filter
	candidates []segment.Candidate
	// These are the arguments of the next AddRows.
	pendingRows     []segment.RowLocator
	pendingPrefixes []segment.HashPrefix
}

func (p *partition) closeFiles() {
	if p.table != nil {
		p.table.Close()
	}
	for _, opened := range p.inputs {
		if opened.file != nil {
			_ = opened.file.Close() // The file is a read-only cache entry: a failure loses nothing.
		}
	}
}

// findCandidates opens all segments, in two rounds of requests.
func (p *partition) findCandidates(ctx context.Context) error {
	unindexedBytes := uint64(len(p.Batches))
	for _, entry := range p.Manifest.SelectSegments(p.Config.Hashes) {
		if p.inputs = append(p.inputs, &input{entry: entry}); entry.Kind == collection.SegmentDelta {
			unindexedBytes += entry.Length
		}
	}
	if unindexedBytes > MaxUnindexedBytes {
		return segment.ErrNoExcerpt
	}
	if err := runConcurrently(ctx, p.inputs, func(opened *input, ctx context.Context) error {
		return opened.openSegment(ctx, p.Config.Fetcher)
	}); err != nil {
		return err
	}
	if err := p.selectCoveredSegments(); err != nil {
		return err
	}
	if err := runConcurrently(ctx, p.inputs, func(opened *input, ctx context.Context) (err error) {
		if covered := opened.covered; covered != nil {
			covered.candidates, err = covered.builder.FindCandidates(ctx, covered.term.Values[0], p.query.Vector)
			covered.candidates = slices.DeleteFunc(covered.candidates, func(found segment.Candidate) bool {
				return !p.Config.Hashes.ContainsHash(uint64(found.GetHashPrefix()) << 32)
			})
		} else if opened.builder != nil {
			err = opened.builder.FetchLoadedSections(ctx, p.query.Filter)
		}
		return err
	}); err != nil {
		return err
	}
	return p.addUnindexedIDs()
}

func (i *input) openSegment(ctx context.Context, fetcher table.Fetcher) (err error) {
	entry := &i.entry
	if segment.IsSmall(entry) {
		i.data, err = table.ReadSmallSegment(ctx, fetcher, entry)
		return err
	}
	if i.file, err = fetcher.OpenFile(entry.Object, int64(entry.Position), int64(entry.Length)); err != nil {
		return err
	}
	i.builder, err = segment.OpenExcerptBuilder(ctx, entry, i.file)
	return err
}

// selectCoveredSegments sets p.covered.
func (p *partition) selectCoveredSegments() error {
	uncoveredBytes, candidateCount := uint64(0), 0
	for _, opened := range p.inputs {
		var term *filter.Filter
		if opened.builder != nil {
			term = opened.builder.FindCoveredTerm(p.query.Filter)
		}
		if term == nil || len(term.Values) > 1 {
			uncoveredBytes += opened.entry.Length
			continue
		}
		opened.covered = &coveredSegment{builder: opened.builder, term: term}
		p.covered, candidateCount = append(p.covered, opened.covered), candidateCount+opened.builder.EstimateCandidateCount(term.Values[0])
	}
	if uncoveredBytes > maxUncoveredBytes || candidateCount > p.maxCandidateCount {
		return segment.ErrNoExcerpt
	}
	return nil
}

// addUnindexedIDs establishes invariant 2. An ID can match if it has a candidate, or an operand has the value of a covered term.
func (p *partition) addUnindexedIDs() error {
	isCandidate := map[segment.HashPrefix]bool{}
	var terms []*filter.Filter
	for _, covered := range p.covered {
		if !slices.Contains(terms, covered.term) {
			terms = append(terms, covered.term)
		}
		for _, found := range covered.candidates {
			isCandidate[found.GetHashPrefix()] = true
		}
	}
	return p.visitUnindexedRecords(func(operand *record.Record) {
		matchesTerm := func(term *filter.Filter) bool { return term.MatchRecord(operand.Metadata, nil) }
		if isCandidate[segment.ComputeHashPrefix(operand.ID)] || slices.ContainsFunc(terms, matchesTerm) {
			p.addID(operand.ID)
		}
	})
}

func (p *partition) visitUnindexedRecords(visit func(*record.Record)) error {
	batchLists := [][]byte{p.Batches}
	for _, opened := range p.inputs {
		if opened.entry.Kind == collection.SegmentDelta {
			batches, err := segment.ReadDelta(&opened.entry, opened.data)
			if err != nil {
				return err
			}
			batchLists = append(batchLists, batches)
		}
	}
	for _, batches := range batchLists {
		for len(batches) > 0 {
			batch, remaining, err := record.ReadBatch(batches)
			if err != nil {
				return err
			}
			for _, operand := range batch.IterateRecords() {
				visit(&operand)
			}
			batches = remaining
		}
	}
	return nil
}

// addID makes all excerpts add the rows and tombstones of id.
func (p *partition) addID(id []byte) {
	if prefix := segment.ComputeHashPrefix(id); !p.addedPrefixes[prefix] && p.Config.Hashes.ContainsHash(uint64(prefix)<<32) {
		p.addedPrefixes[prefix], p.pendingPrefixes = true, append(p.pendingPrefixes, prefix)
	}
}

// reloadTable adds the pending rows and IDs to the excerpts, and sets p.table.
func (p *partition) reloadTable(ctx context.Context) error {
	if p.table != nil && !slices.ContainsFunc(p.covered, func(covered *coveredSegment) bool { return len(covered.pendingRows) > 0 }) {
		return nil
	}
	isFirstLoad := p.table == nil
	if err := p.extendExcerpts(ctx); err != nil || !isFirstLoad || !p.hasUncoveredBase() {
		return err
	}
	// A row of an excerpt may replace a match in an older segment that has no excerpt.
	matches, err := p.table.Get(ctx, &table.GetRequest{Selector: table.Selector{Filter: p.query.Filter}, Limit: maxAddedRowCount + 1})
	if err != nil {
		return err
	}
	if matches.CountRows() > maxAddedRowCount {
		return segment.ErrNoExcerpt
	}
	for row := range matches.IterateRows() {
		p.addID(row.ID)
	}
	return p.extendExcerpts(ctx)
}

// hasUncoveredBase reports whether a segment without an excerpt has rows, and precedes one with an excerpt.
func (p *partition) hasUncoveredBase() bool {
	first := slices.IndexFunc(p.inputs, func(opened *input) bool { return opened.covered == nil && opened.entry.RowCount > 0 })
	return first >= 0 && slices.ContainsFunc(p.inputs[first:], func(opened *input) bool { return opened.covered != nil })
}

func (p *partition) extendExcerpts(ctx context.Context) error {
	prefixes := p.pendingPrefixes
	if p.pendingPrefixes = nil; len(prefixes) > maxAddedRowCount {
		return segment.ErrNoExcerpt
	}
	for _, covered := range p.covered {
		covered.pendingPrefixes = prefixes
		for _, locator := range covered.pendingRows {
			prefixes = append(prefixes, locator.GetHashPrefix())
		}
	}
	if err := runConcurrently(ctx, p.covered, func(covered *coveredSegment, ctx context.Context) error {
		defer func() { covered.pendingRows = nil }()
		return covered.builder.AddRows(ctx, covered.pendingRows, covered.pendingPrefixes)
	}); err != nil {
		return err
	}
	return p.replaceTable(ctx)
}

func (p *partition) replaceTable(ctx context.Context) (err error) {
	config, manifest, fetcher := p.Config, *p.Manifest, memoryFetcher{p.Config.Fetcher, map[location][]byte{}}
	config.Fetcher, manifest.Segments = fetcher, nil
	for _, opened := range p.inputs {
		entry, data := opened.entry, opened.data
		if opened.covered != nil {
			if entry, data, err = opened.covered.builder.EncodeExcerpt(ctx); err != nil {
				return err
			}
		}
		manifest.Segments, fetcher.segments[location{entry.Object, int64(entry.Position)}] = append(manifest.Segments, entry), data
	}
	if p.table != nil {
		defer p.table.Close() // Until then it keeps the codes of the segments without an excerpt in memory.
	}
	if p.table, err = table.Load(ctx, config, &manifest); err != nil {
		return err
	}
	return p.table.ApplyBatches(ctx, manifest.CompactedOffset, p.Batches)
}

type location struct {
	object   collection.ObjectID
	position int64
}

// memoryFetcher holds the excerpts and the verified small segments.
type memoryFetcher struct {
	table.Fetcher
	segments map[location][]byte
}

func (f memoryFetcher) ReadRange(_ context.Context, object collection.ObjectID, position, _ int64, _ func([]byte) error) ([]byte, error) {
	return f.segments[location{object, position}], nil
}
