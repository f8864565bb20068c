package table

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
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
	s := acquireScratch()
	defer s.releaseScratch()
	var mutex sync.Mutex // guards sum
	sum := &text.Statistics{TermRowCounts: make([]int, len(query.Terms))}
	return sum, g.visitTermBlocks(ctx, v, s, selector, query, func(_ context.Context, scorer *text.Scorer, block termBlock, mask []uint64) error {
		statistics := text.Statistics{TermRowCounts: make([]int, len(query.Terms))}
		err := scorer.AddStatistics(&statistics, block.Block, mask)
		mutex.Lock()
		defer mutex.Unlock()
		sum.AddStatistics(&statistics)
		return err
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
	rows, err := g.findLowestScores(ctx, v, s, request, query)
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

// lowestScores collects a result from several goroutines.
type lowestScores struct {
	mutex sync.Mutex // guards rows
	rows  topK[scoredRow]
	// maxScoreBits is the float32 above which no score is in the result.
	maxScoreBits atomic.Uint32
}

func (l *lowestScores) getMaxScore() float32 { return math.Float32frombits(l.maxScoreBits.Load()) }

func (l *lowestScores) offerRow(row scoredRow) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.rows.isFull && l.rows.compare(row, *l.rows.getThreshold()) > 0 {
		return
	}
	if l.rows.addValue(row); l.rows.isFull {
		l.maxScoreBits.Store(math.Float32bits(l.rows.getThreshold().score))
	}
}

func (g Group) findLowestScores(ctx context.Context, v *version, s *scratch, request *SearchRequest, query *text.Query) ([]scoredRow, error) {
	const rowBytes, sortCost = 128, 200 * time.Nanosecond
	err := overload.GetMeter(ctx).ReserveMemory(rowBytes * min(request.ResultCount, v.getRowCount()))
	if err != nil || request.ResultCount == 0 || len(query.Terms) == 0 {
		return nil, err
	}
	lowest := lowestScores{rows: topK[scoredRow]{limit: request.ResultCount, compare: func(left, right scoredRow) int {
		return cmp.Or(cmp.Compare(left.score, right.score), cmp.Compare(left.insertionOffset, right.insertionOffset))
	}}}
	lowest.maxScoreBits.Store(math.Float32bits(float32(math.Inf(1))))
	err = g.visitTermBlocks(ctx, v, s, &request.Selector, query, func(ctx context.Context, scorer *text.Scorer, block termBlock, mask []uint64) error {
		meter := overload.GetMeter(ctx)
		return scorer.ScoreBlock(block.Block, mask, lowest.getMaxScore(), func(blockRow int, score float32) {
			// ScoreBlock returns the error of the Meter.
			if row := block.row + uint32(blockRow); score <= lowest.getMaxScore() && meter.Charge(sortCost) == nil {
				lowest.offerRow(scoredRow{score, rowLocation{block.partIndex, row}, v.parts[block.partIndex].getInsertionOffset(row)})
			}
		})
	})
	return lowest.rows.sortValues(), err
}

// termBlock is a block and the location of its first row.
type termBlock struct {
	*text.Block
	rowLocation
}

// visitTermBlocks passes each block that has a selected row to visit, with those rows. The calls may be concurrent.
func (g Group) visitTermBlocks(
	ctx context.Context, v *version, outer *scratch, selector *Selector, query *text.Query,
	visit func(ctx context.Context, scorer *text.Scorer, block termBlock, mask []uint64) error,
) error {
	selections, err := v.selectRows(ctx, outer, selector)
	if err != nil {
		return err
	}
	for partIndex := range selections {
		selections[partIndex].convertToBitmap(outer)
	}
	partQueries := make([]*text.Query, len(selections))
	// visitBlocks takes consecutive blocks, and the location of the first row.
	visitBlocks := func(ctx context.Context, s *scratch, blocks []text.Block, location rowLocation) (err error) {
		query := partQueries[location.partIndex]
		scorer := text.AcquireScorer(query, s.meter)
		defer scorer.ReleaseScorer()
		for index := 0; index < len(blocks) && err == nil; index++ {
			mask, hasRows := extractBits(s, selections[location.partIndex].bitmap, int(location.row), blocks[index].RowCount)
			if hasRows && blocks[index].Source == nil {
				if blocks, err = text.DownloadTerms(ctx, blocks, query.Terms); err != nil {
					return err
				}
			}
			if hasRows {
				err = visit(ctx, scorer, termBlock{&blocks[index], location}, mask)
			}
			location.row += uint32(blocks[index].RowCount)
		}
		return err
	}
	type blockTask struct {
		blocks   []text.Block
		location rowLocation
	}
	tasksByPart, reservation := make([][]blockTask, len(selections)), &indexReservation{tables: g, version: v}
	defer reservation.releaseBlocks()
	err = v.runTasks(ctx, len(selections), func(ctx context.Context, s *scratch, partIndex int) error {
		if selections[partIndex].countRows() == 0 {
			return nil
		}
		partQueries[partIndex] = v.parts[partIndex].selectTermQuery(query)
		build := termIndexBuild{part: &v.parts[partIndex], query: partQueries[partIndex], reader: &s.reader, reservation: reservation}
		build.visitUnretained = func(block text.Block, firstRow int) error {
			return visitBlocks(ctx, s, []text.Block{block}, rowLocation{uint32(partIndex), uint32(firstRow)})
		}
		blocks, err := build.getTermBlocks(ctx)
		location, taskBlockCount := rowLocation{partIndex: uint32(partIndex)}, 1
		if len(blocks) > 0 && blocks[0].Remote != nil {
			taskBlockCount = text.GetDownloadBlockCount(len(query.Terms))
		}
		for chunk := range slices.Chunk(blocks, taskBlockCount) {
			tasksByPart[partIndex] = append(tasksByPart[partIndex], blockTask{chunk, location})
			location.row += uint32(sumBlockRows(chunk))
		}
		return err
	})
	if err != nil {
		return err
	}
	tasks := slices.Concat(tasksByPart...)
	return v.runTasks(ctx, len(tasks), func(ctx context.Context, s *scratch, index int) error {
		return visitBlocks(ctx, s, tasks[index].blocks, tasks[index].location)
	})
}

// extractBits returns bitCount bits from start on. Those beyond bitmap are zero.
func extractBits(s *scratch, bitmap []uint64, start, bitCount int) (extracted []uint64, hasSetBit bool) {
	extracted, bitmap = makeBitmap(s, bitCount), bitmap[min(start/64, len(bitmap)):]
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
