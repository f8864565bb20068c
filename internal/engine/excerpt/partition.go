package excerpt

import (
	"cmp"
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
	// inputs has the segments, the oldest first. excerpts has the large ones.
	inputs   []*input
	excerpts []*largeSegment
	// term is the equality that selects the candidates. It is nil without a large segment.
	term *filter.Filter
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
}

type largeSegment struct {
	builder *segment.ExcerptBuilder
	// isCovered is set if the covering index serves the term.
	isCovered  bool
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
	if err := p.selectTerm(); err != nil {
		return err
	}
	if err := runConcurrently(ctx, p.excerpts, func(large *largeSegment, ctx context.Context) (err error) {
		if large.isCovered {
			large.candidates, err = large.builder.FindCandidates(ctx, p.term.Values[0], p.query.Vector)
		} else {
			large.candidates, err = large.builder.FindPostedCandidates(ctx, p.term)
		}
		large.candidates = slices.DeleteFunc(large.candidates, func(found segment.Candidate) bool {
			return !p.Config.Hashes.ContainsHash(uint64(found.GetHashPrefix()) << 32)
		})
		return err
	}); err != nil || p.term == nil {
		return err
	}
	return cmp.Or(p.addUnindexedIDs(), p.addSmallSegmentIDs())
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

// selectTerm sets p.term and p.excerpts.
func (p *partition) selectTerm() error {
	for _, opened := range p.inputs {
		if p.term == nil && opened.builder != nil {
			p.term = opened.builder.FindCoveredTerm(p.query.Filter)
		}
	}
	uncoveredRowCount, candidateCount := 0, 0
	for _, opened := range p.inputs {
		if opened.builder == nil {
			continue
		}
		if p.term == nil || len(p.term.Values) > 1 {
			return segment.ErrNoExcerpt
		}
		large := &largeSegment{builder: opened.builder, isCovered: opened.builder.FindCoveredTerm(p.term) != nil}
		if p.excerpts = append(p.excerpts, large); large.isCovered {
			candidateCount += large.builder.EstimateCandidateCount(p.term.Values[0])
		} else {
			uncoveredRowCount += int(opened.entry.RowCount)
		}
	}
	if uncoveredRowCount > maxUncoveredRowCount || candidateCount > p.maxCandidateCount {
		return segment.ErrNoExcerpt
	}
	return nil
}

// addUnindexedIDs establishes invariant 2. An ID can match if it has a candidate, or if an operand matches p.term.
func (p *partition) addUnindexedIDs() error {
	isCandidate := map[segment.HashPrefix]bool{}
	for _, large := range p.excerpts {
		for _, found := range large.candidates {
			isCandidate[found.GetHashPrefix()] = true
		}
	}
	return p.visitUnindexedRecords(func(operand *record.Record) {
		if isCandidate[segment.ComputeHashPrefix(operand.ID)] || p.term.MatchRecord(operand.Metadata, nil) {
			p.addID(operand.ID)
		}
	})
}

// addSmallSegmentIDs establishes invariant 1 for the matches in small segments.
func (p *partition) addSmallSegmentIDs() error {
	for index, opened := range p.inputs {
		if opened.builder != nil || !slices.ContainsFunc(p.inputs[index:], func(newer *input) bool { return newer.builder != nil }) {
			continue
		}
		small, err := segment.OpenBytes(&opened.entry, opened.data)
		if err != nil {
			return err
		}
		for row := range uint32(small.GetRowCount()) {
			if p.term.MatchRecord(small.GetValue(row, segment.ColumnMetadata), nil) {
				p.addID(small.GetValue(row, segment.ColumnID))
			}
		}
	}
	return nil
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
	if p.table != nil && !slices.ContainsFunc(p.excerpts, func(large *largeSegment) bool { return len(large.pendingRows) > 0 }) {
		return nil
	}
	prefixes := p.pendingPrefixes
	if p.pendingPrefixes = nil; len(prefixes) > maxAddedRowCount {
		return segment.ErrNoExcerpt
	}
	for _, large := range p.excerpts {
		large.pendingPrefixes = prefixes
		for _, locator := range large.pendingRows {
			prefixes = append(prefixes, locator.GetHashPrefix())
		}
	}
	if err := runConcurrently(ctx, p.excerpts, func(large *largeSegment, ctx context.Context) error {
		defer func() { large.pendingRows = nil }()
		return large.builder.AddRows(ctx, large.pendingRows, large.pendingPrefixes)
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
		if opened.builder != nil {
			if entry, data, err = opened.builder.EncodeExcerpt(ctx); err != nil {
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
