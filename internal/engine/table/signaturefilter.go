package table

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/segment"
)

// shouldUseSignatures reports whether signatures cost less than a scan of selectedCount documents. Their first use fetches a
// third of the size of all documents. It records the need for signatures that the segment lacks.
func (p *part) shouldUseSignatures(selectedCount int, node *filter.Filter) bool {
	const minSelectedCount = 256
	if p.segment == nil || selectedCount < minSelectedCount || !canUseSignatures(node) {
		return false
	}
	if selectedCount*columnFetchRatio <= p.rowCount {
		return p.segment.HasLoadedSignatures()
	}
	p.segment.recordTextSearch()
	return p.segment.HasSignatures()
}

// canUseSignatures reports whether applySignatures can exclude a row.
func canUseSignatures(node *filter.Filter) bool {
	switch {
	case !node.NeedsDocument():
		return false
	case node.Kind == filter.KindAnd:
		return slices.ContainsFunc(node.Children, canUseSignatures)
	case node.Kind == filter.KindOr:
		return !slices.ContainsFunc(node.Children, func(child *filter.Filter) bool { return !canUseSignatures(child) })
	default:
		return slices.ContainsFunc(node.GetRequiredLiterals(), segment.HasGram)
	}
}

// applySignatures clears the bits of rows whose document cannot match node. It reads no document.
func (p *part) applySignatures(ctx context.Context, s *scratch, bitmap []uint64, node *filter.Filter) error {
	if node.Kind == filter.KindOr {
		return p.applySignaturesToDisjunction(ctx, s, bitmap, node)
	}
	for _, child := range node.Children {
		if err := p.applySignatures(ctx, s, bitmap, child); err != nil {
			return err
		}
	}
	for _, literal := range node.GetRequiredLiterals() {
		if !segment.HasGram(literal) {
			continue
		}
		if err := p.segment.ExcludeRowsWithout(ctx, bitmap, literal); err != nil {
			return err
		}
	}
	return nil
}

func (p *part) applySignaturesToDisjunction(ctx context.Context, s *scratch, bitmap []uint64, node *filter.Filter) error {
	if !canUseSignatures(node) {
		return nil
	}
	defer s.freeAllocations(s.markAllocations())
	// remaining holds the rows that every child so far has excluded.
	remaining, candidates := s.words.allocateSlice(len(bitmap)), s.words.allocateSlice(len(bitmap))
	copy(remaining, bitmap)
	clear(bitmap)
	for _, child := range node.Children {
		copy(candidates, remaining)
		if err := p.applySignatures(ctx, s, candidates, child); err != nil {
			return err
		}
		for index, word := range candidates {
			bitmap[index], remaining[index] = bitmap[index]|word, remaining[index]&^word
		}
		if err := s.meter.Charge(time.Duration(len(bitmap)) * stepCost); err != nil {
			return err
		}
	}
	return nil
}

// narrowBySignatures removes from selections most rows whose document cannot match node.
func (v *version) narrowBySignatures(ctx context.Context, outer *scratch, selections []rowSet, node *filter.Filter) error {
	var partIndexes []int
	for partIndex := range v.segmentCount {
		if selection := &selections[partIndex]; v.parts[partIndex].shouldUseSignatures(selection.countRows(), node) {
			selection.convertToBitmap(outer)
			partIndexes = append(partIndexes, partIndex)
		}
	}
	return v.runTasks(ctx, len(partIndexes), func(ctx context.Context, s *scratch, index int) error {
		return v.parts[partIndexes[index]].applySignatures(ctx, s, selections[partIndexes[index]].bitmap, node)
	})
}
