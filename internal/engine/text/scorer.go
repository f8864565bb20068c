package text

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
)

// These estimate the time to find a term in a block, and to read one of its postings or entries.
const lookupCost, postingCost = 200 * time.Nanosecond, 2 * time.Nanosecond

// Scorer evaluates one Query on any number of blocks. A mask has a bit for each row of its block, and no further bit.
type Scorer struct {
	query           *Query
	meter           *overload.Meter
	buffer          []byte
	values, lengths arrayReader
	lists           []scoredList
	matches         []match
	// sums is valid for the rows in candidates.
	candidates [MaxBlockRowCount / 64]uint64
	sums       []float64
}

type scoredList struct {
	postingList
	weight float64
	// remainingBound is the most that this list and the following ones add to the sum of a row.
	remainingBound float64
}

var scorerPool = sync.Pool{New: func() any { return new(Scorer) }}

// AcquireScorer returns a Scorer that charges meter, which may be nil.
func AcquireScorer(query *Query, meter *overload.Meter) *Scorer {
	s := scorerPool.Get().(*Scorer)
	s.query, s.meter = query, meter
	return s
}

// ReleaseScorer ends the use of the Scorer.
func (s *Scorer) ReleaseScorer() {
	s.query, s.meter = nil, nil
	s.values, s.lengths = arrayReader{buffer: s.values.buffer}, arrayReader{buffer: s.lengths.buffer}
	scorerPool.Put(s)
}

func (s *Scorer) findPostings(block *Block, term Term) (postingList, error) {
	list, entryCount := block.findPostings(&s.buffer, term)
	return list, s.meter.Charge(lookupCost + time.Duration(entryCount+min(list.rowCount, block.RowCount/16))*postingCost)
}

// AddStatistics adds the rows in mask to statistics.
func (s *Scorer) AddStatistics(statistics *Statistics, block *Block, mask []uint64) error {
	excludedCount := block.RowCount
	for _, word := range mask {
		excludedCount -= bits.OnesCount64(word)
	}
	statistics.RowCount += block.RowCount - excludedCount
	if statistics.TokenCount += block.TokenCount; excludedCount > 0 && block.TokenCount > 0 {
		s.lengths.openLengths(block)
		s.lengths.prepareReads(excludedCount)
		for wordIndex, word := range mask {
			for word = ^word; word != 0 && 64*wordIndex+bits.TrailingZeros64(word) < block.RowCount; word &= word - 1 {
				statistics.TokenCount -= int(s.lengths.readNumber(64*wordIndex + bits.TrailingZeros64(word)))
			}
		}
	}
	for index, term := range s.query.Terms {
		list, err := s.findPostings(block, term.Term)
		if err != nil {
			return err
		}
		if excludedCount > 0 {
			list.rowCount = s.countMatches(block, list, mask)
		}
		statistics.TermRowCounts[index] += list.rowCount
	}
	return s.meter.Charge(time.Duration(len(mask)+excludedCount) * postingCost)
}

func (s *Scorer) countMatches(block *Block, list postingList, mask []uint64) (matchCount int) {
	rows, bitmap := block.readRows(&s.buffer, list)
	for _, row := range rows {
		matchCount += int(mask[row/64] >> (row % 64) & 1)
	}
	for wordIndex, word := range bitmap {
		matchCount += bits.OnesCount64(word & mask[wordIndex])
	}
	return matchCount
}

// ScoreBlock passes to visit each row in mask that has a term of the query. It may omit those that score above maxScore.
//
// It adds one term at a time. Once the remaining terms cannot take a new row to maxScore, it adds them only to the rows
// that still can reach it.
func (s *Scorer) ScoreBlock(block *Block, mask []uint64, maxScore float32, visit func(row int, score float32)) error {
	if err := s.findLists(block); err != nil || len(s.lists) == 0 {
		return err
	}
	baseScore, candidates := s.query.getBaseScore(), s.candidates[:len(mask)]
	// The margins cover the rounding of a score to float32, and that of the sums.
	minSum := baseScore - float64(math.Nextafter32(maxScore, float32(math.Inf(1)))) - 1e-9*(baseScore+s.lists[0].remainingBound)
	clear(candidates)
	s.lengths.openLengths(block)
	s.sums = slices.Grow(s.sums[:0], block.RowCount)[:block.RowCount]
	for _, list := range s.lists {
		if list.remainingBound < minSum {
			if mask = candidates; s.removeCandidatesBelow(candidates, minSum-list.remainingBound) == 0 {
				return s.meter.GetError()
			}
		}
		s.matches = block.findMatches(s.matches, &s.buffer, list.postingList, mask)
		s.addMatches(block, list)
		if err := s.meter.Charge(time.Duration(2*len(s.matches)) * postingCost); err != nil {
			return err
		}
	}
	s.removeCandidatesBelow(candidates, minSum)
	for wordIndex, word := range candidates {
		for ; word != 0; word &= word - 1 {
			row := 64*wordIndex + bits.TrailingZeros64(word)
			visit(row, float32(baseScore-s.sums[row]))
		}
	}
	return s.meter.GetError()
}

// findLists sets lists to those of the terms that block has.
func (s *Scorer) findLists(block *Block) error {
	s.lists = s.lists[:0]
	bound := 0.0
	for _, term := range slices.Backward(s.query.Terms) {
		list, err := s.findPostings(block, term.Term)
		if err != nil {
			return err
		}
		if list.rowCount > 0 {
			bound += math.Abs(term.Weight) * s.findMaxValue(block, list)
			s.lists = append(s.lists, scoredList{list, term.Weight, bound})
		}
	}
	slices.Reverse(s.lists)
	return nil
}

// findMaxValue bounds the magnitude of the values by which the weight of list is multiplied.
func (s *Scorer) findMaxValue(block *Block, list postingList) float64 {
	if s.query.SparseKey == "" {
		return bm25K1 + 1
	}
	s.values.openValues(block, list)
	return float64(math.Float32frombits(s.values.readNumber(list.rowCount)))
}

// addMatches adds the values of matches to their rows, which become candidates.
func (s *Scorer) addMatches(block *Block, list scoredList) {
	s.values.openValues(block, list.postingList)
	values, lengths := s.values.prepareReads(len(s.matches)), s.lengths.prepareReads(len(s.matches))
	isText, lengthFactor := s.query.SparseKey == "", bm25K1*bm25B/s.query.MeanLength
	switch hasArrays := isText && values != nil && lengths != nil && list.valueWidth == 1; {
	case hasArrays && block.LengthWidth == 1:
		addTextMatches(s, values, lengths, list.weight, lengthFactor)
	case hasArrays && block.LengthWidth == 2:
		addTextMatches(s, values, wire.CastFromBytes[uint16](lengths), list.weight, lengthFactor)
	default:
		for _, current := range s.matches {
			stored := s.values.readNumber(int(current.valueIndex))
			value := float64(math.Float32frombits(stored))
			if isText {
				value = computeTextValue(float64(stored), float64(s.lengths.readNumber(int(current.row))), lengthFactor)
			}
			addToRow(&s.candidates, s.sums, current.row, list.weight, value)
		}
	}
}

// addTextMatches is the loop of addMatches without calls.
func addTextMatches[Length uint8 | uint16](s *Scorer, frequencies []byte, lengths []Length, weight, lengthFactor float64) {
	candidates, sums := &s.candidates, s.sums
	for _, current := range s.matches {
		addToRow(candidates, sums, current.row, weight, computeTextValue(float64(frequencies[current.valueIndex]), float64(lengths[current.row]), lengthFactor))
	}
}

// The conversions here and in addToRow forbid fused multiply-adds, so that every CPU gives the same sums.
func computeTextValue(frequency, length, lengthFactor float64) float64 {
	return frequency * (bm25K1 + 1) / (frequency + bm25K1*(1-bm25B) + float64(lengthFactor*length))
}

func addToRow(candidates *[MaxBlockRowCount / 64]uint64, sums []float64, row uint16, weight, value float64) {
	// The product clears the sum of a new candidate without a branch.
	word := &candidates[row/64]
	sums[row] = math.Float64frombits(math.Float64bits(sums[row])*(*word>>(row%64)&1)) + float64(weight*value)
	*word |= 1 << (row % 64)
}

func (s *Scorer) removeCandidatesBelow(candidates []uint64, minSum float64) (remainingCount int) {
	sums := s.sums
	for wordIndex, word := range candidates {
		var kept uint64
		for ; word != 0; word &= word - 1 {
			lowestBit := word & -word
			if sums[64*wordIndex+bits.TrailingZeros64(word)] < minSum {
				lowestBit = 0
			}
			kept |= lowestBit
		}
		candidates[wordIndex], remainingCount = kept, remainingCount+bits.OnesCount64(kept)
	}
	_ = s.meter.Charge(time.Duration(len(candidates)+remainingCount) * postingCost) // The caller returns the error.
	return remainingCount
}
