package table

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
)

// shouldUseSignatures reports whether signatures cost less than a scan of selectedCount documents. Their first use fetches a
// third of the size of all documents.
func (p *part) shouldUseSignatures(selectedCount int, node *filter.Filter) bool {
	const minSelectedCount = 256
	return selectedCount >= minSelectedCount && p.canUseSignatures(node) &&
		(selectedCount*columnFetchRatio > p.rowCount || p.segment.HasLoadedSignatures())
}

// canUseSignatures reports whether applySignatures can exclude a row of the part.
func (p *part) canUseSignatures(node *filter.Filter) bool {
	switch {
	case p.segment == nil || !node.NeedsDocument():
		return false
	case node.Kind == filter.KindAnd:
		return slices.ContainsFunc(node.Children, p.canUseSignatures)
	case node.Kind == filter.KindOr:
		return !slices.ContainsFunc(node.Children, func(child *filter.Filter) bool { return !p.canUseSignatures(child) })
	default:
		return slices.ContainsFunc(node.GetRequiredLiterals(), p.segment.CanExcludeRows)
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
		if !p.segment.CanExcludeRows(literal) {
			continue
		}
		if err := p.segment.ExcludeRowsWithout(ctx, bitmap, literal); err != nil {
			return err
		}
	}
	return nil
}

func (p *part) applySignaturesToDisjunction(ctx context.Context, s *scratch, bitmap []uint64, node *filter.Filter) error {
	if !p.canUseSignatures(node) {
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
