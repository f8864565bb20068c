package text

import (
	"context"
	"slices"
	"sort"
)

const (
	// maxRangedTermCount is the number of terms above which their ranges cost more than the whole block.
	maxRangedTermCount = 256
	// roundRangeCount is the number of ranges that a RemoteSource downloads concurrently.
	roundRangeCount = 32
)

// Range is a byte range of a block or of a RemoteSource.
type Range struct {
	Position, Length int
	// Data is nil until the range has been downloaded.
	Data []byte
}

// RemoteSource holds the bytes of blocks that are neither in memory nor in the disk cache.
type RemoteSource interface {
	// DownloadRanges sets Data of each of ranges, aligned to 8 bytes.
	DownloadRanges(ctx context.Context, ranges []Range) error
}

// rangeSource is a Source of ranges by ascending position. A read must lie within the last range that starts at or before it.
type rangeSource []Range

// ReadBytes implements Source.
func (s *rangeSource) ReadBytes(_ *[]byte, position, length int) []byte {
	if length == 0 {
		return nil
	}
	found := (*s)[sort.Search(len(*s), func(index int) bool { return (*s)[index].Position > position })-1]
	return found.Data[position-found.Position:][:length]
}

// GetDownloadBlockCount returns the number of blocks that one call of DownloadTerms should take.
func GetDownloadBlockCount(termCount int) int { return max(1, roundRangeCount/(termCount+1)) }

// DownloadTerms returns copies of blocks, which share one RemoteSource, with the bytes that a Scorer reads for terms. That
// takes three rounds of downloads: the bounds of their buckets, the entries, and the postings with the lengths.
func DownloadTerms(ctx context.Context, blocks []Block, terms []WeightedTerm) ([]Block, error) {
	blocks, sources := slices.Clone(blocks), make([]rangeSource, len(blocks))
	for index := range blocks {
		blocks[index].Source = &sources[index]
	}
	locateTerms := func(b *Block, locateTerm func(*Block, Term) Range) (ranges []Range) {
		for _, term := range terms {
			ranges = append(ranges, locateTerm(b, term.Term))
		}
		return ranges
	}
	rounds := []func(*Block) []Range{
		func(b *Block) []Range { return locateTerms(b, (*Block).locateBucketBounds) },
		func(b *Block) []Range {
			return locateTerms(b, func(b *Block, term Term) Range { return b.findEntries(nil, term) })
		},
		func(b *Block) []Range {
			return append(locateTerms(b, (*Block).locatePostings), Range{Position: b.PostingBytes, Length: b.LengthWidth * b.RowCount})
		},
	}
	if len(terms) > maxRangedTermCount {
		rounds = append(rounds[:0], func(b *Block) []Range { return []Range{{Length: b.GetSizeBytes()}} })
	}
	for _, locateRanges := range rounds {
		if err := downloadRound(ctx, blocks, sources, locateRanges); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// downloadRound adds the ranges that locateRanges returns for each of blocks to the parallel element of sources.
func downloadRound(ctx context.Context, blocks []Block, sources []rangeSource, locateRanges func(*Block) []Range) error {
	var ranges []Range
	var blockIndexes []int // It is parallel to ranges.
	for index := range blocks {
		for _, located := range locateRanges(&blocks[index]) {
			if located.Position += blocks[index].RemotePosition; located.Length != 0 {
				ranges, blockIndexes = append(ranges, located), append(blockIndexes, index)
			}
		}
	}
	if err := blocks[0].Remote.DownloadRanges(ctx, ranges); err != nil {
		return err
	}
	for rangeIndex, index := range blockIndexes {
		ranges[rangeIndex].Position -= blocks[index].RemotePosition
		sources[index] = append(sources[index], ranges[rangeIndex])
	}
	for _, source := range sources {
		slices.SortFunc(source, func(left, right Range) int { return left.Position - right.Position })
	}
	return nil
}

// locatePostings returns the range of the rows and the values of term.
func (b *Block) locatePostings(term Term) Range {
	list, _ := b.findPostings(nil, term)
	rowBytes, _ := b.measureRows(list.rowCount)
	return Range{Position: list.position, Length: rowBytes + list.valueWidth*b.countValues(list.rowCount)}
}
