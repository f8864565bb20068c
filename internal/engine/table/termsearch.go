package table

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// CountTerms returns the exact statistics of the selected rows for the terms of query.
func (g Group) CountTerms(ctx context.Context, selector *Selector, query *text.Query) (_ *text.Statistics, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := g.acquireVersion(selector)
	if err != nil {
		return nil, err
	}
	defer g.releaseVersion(v)
	s, scorer := acquireScratch(), text.AcquireScorer(query, overload.GetMeter(ctx))
	defer s.releaseScratch()
	defer scorer.ReleaseScorer()
	statistics := &text.Statistics{TermRowCounts: make([]int, len(query.Terms))}
	return statistics, v.visitTermBlocks(ctx, s, selector, query.SparseKey, func(_ rowLocation, block *text.Block, mask []uint64) error {
		return scorer.AddStatistics(statistics, block, mask)
	})
}

type scoredRow struct {
	score           float32
	location        rowLocation
	insertionOffset collection.Offset
}

// SearchTerms is Search for one list, with query in place of the vectors of request. The result is exact, and its
// distances are the scores.
func (g Group) SearchTerms(ctx context.Context, request *SearchRequest, query *text.Query) (_ Rows, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := g.acquireVersion(&request.Selector)
	if err != nil {
		return nil, err
	}
	defer g.releaseVersion(v)
	s := acquireScratch()
	defer s.releaseScratch()
	rows, err := v.findLowestScores(ctx, s, request, query)
	if err != nil {
		return nil, err
	}
	partIndexes := s.rows.allocateSlice(len(v.parts))
	for _, row := range rows {
		partIndexes[row.location.partIndex] = row.location.partIndex
		s.results = append(s.results, index.Result{
			PartIndex: int(row.location.partIndex), Row: row.location.row, Distance: row.score, RankingDistance: float64(row.score),
		})
	}
	encoder := request.makeEncoder()
	if err := encoder.addSearchLists(ctx, v, s, partIndexes, s.results); err != nil {
		return nil, err
	}
	var lists [1]Rows
	err = encoder.encodeLists(ctx, v, s, lists[:])
	return lists[0], err
}

func (v *version) findLowestScores(ctx context.Context, s *scratch, request *SearchRequest, query *text.Query) ([]scoredRow, error) {
	const rowBytes, sortCost = 128, 200 * time.Nanosecond
	meter := overload.GetMeter(ctx)
	if err := meter.ReserveMemory(rowBytes * min(request.ResultCount, v.getRowCount())); err != nil || request.ResultCount == 0 || len(query.Terms) == 0 {
		return nil, err
	}
	scorer := text.AcquireScorer(query, meter)
	defer scorer.ReleaseScorer()
	lowest := topK[scoredRow]{limit: request.ResultCount, compare: func(left, right scoredRow) int {
		return cmp.Or(cmp.Compare(left.score, right.score), cmp.Compare(left.insertionOffset, right.insertionOffset))
	}}
	maxScore := float32(math.Inf(1))
	err := v.visitTermBlocks(ctx, s, &request.Selector, query.SparseKey, func(first rowLocation, block *text.Block, mask []uint64) error {
		return scorer.ScoreBlock(block, mask, maxScore, func(blockRow int, score float32) {
			if score > maxScore {
				return
			}
			row := first.row + uint32(blockRow)
			scored := scoredRow{score, rowLocation{first.partIndex, row}, v.parts[first.partIndex].getInsertionOffset(row)}
			if _ = meter.Charge(sortCost); lowest.isFull && lowest.compare(scored, *lowest.getThreshold()) > 0 { // ScoreBlock returns the error.
				return
			}
			if lowest.addValue(scored); lowest.isFull {
				maxScore = lowest.getThreshold().score
			}
		})
	})
	return lowest.sortValues(), err
}

// visitTermBlocks passes to visit each block that has a selected row, the location of its first row, and its selected rows.
func (v *version) visitTermBlocks(
	ctx context.Context, s *scratch, selector *Selector, sparseKey string, visit func(first rowLocation, block *text.Block, mask []uint64) error,
) error {
	selections, err := v.selectRows(ctx, s, selector)
	if err != nil {
		return err
	}
	maskBuffer := s.words.allocateSlice(text.MaxBlockRowCount / 64)
	for partIndex := range selections {
		selection, first := &selections[partIndex], rowLocation{partIndex: uint32(partIndex)}
		if selection.countRows() == 0 {
			continue
		}
		blocks, err := v.parts[partIndex].getTermBlocks(ctx, &s.reader, sparseKey)
		selection.convertToBitmap(s)
		for blockIndex := 0; blockIndex < len(blocks) && err == nil; blockIndex++ {
			block := &blocks[blockIndex]
			if mask, hasRows := extractBits(maskBuffer, selection.bitmap, int(first.row), block.RowCount); hasRows {
				err = visit(first, block, mask)
			}
			first.row += uint32(block.RowCount)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// extractBits copies bitCount bits from start on into buffer. Those beyond bitmap are zero.
func extractBits(buffer, bitmap []uint64, start, bitCount int) (extracted []uint64, hasSetBit bool) {
	extracted, bitmap = buffer[:(bitCount+63)/64], bitmap[min(start/64, len(bitmap)):]
	clear(extracted)
	for index := range min(len(extracted), len(bitmap)) {
		word := bitmap[index] >> (start % 64)
		if index+1 < len(bitmap) {
			word |= bitmap[index+1] << (64 - start%64)
		}
		extracted[index] = word & (1<<(bitCount-64*index) - 1)
		hasSetBit = hasSetBit || extracted[index] != 0
	}
	return extracted, hasSetBit
}
