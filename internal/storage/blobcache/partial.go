package blobcache

import (
	"context"
	"slices"
)

// maxOmittedShareDivisor limits the omitted blocks that a partial file keeps after reads have fetched them. Erasing
// them at once would make each read of a failover fetch its blocks again.
const maxOmittedShareDivisor = 8

// Range is a part of a File.
type Range struct{ Position, Length int64 }

// SetPartialCondition makes Download omit ranges whenever isPartial returns true. Call it before any other method.
func (f *File) SetPartialCondition(isPartial func() bool) {
	f.partialCondition = isPartial
	f.updatePartial()
}

// updatePartial evaluates the condition. It also reports whether no reference needs the whole file.
func (f *File) updatePartial() (isPartial, isFilePartial bool) {
	if f.partialCondition == nil || f.file == nil {
		return false, false
	}
	isPartial = f.partialCondition()
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.setPartialLocked(isPartial)
	return isPartial, !f.shared.isNeededWhole()
}

func (f *File) setPartialLocked(isPartial bool) {
	if f.isPartial {
		f.shared.partialCount--
	}
	if f.isPartial = isPartial; isPartial {
		f.shared.partialCount++
	}
}

// Download is FetchAll, unless the partial condition holds. It then fetches all but the disjoint optional ranges,
// and frees their disk space unless another reference needs it. Reads still fetch them on demand.
func (f *File) Download(ctx context.Context, optional []Range) error {
	isPartial, isFilePartial := f.updatePartial()
	if !isPartial {
		return f.FetchAll(ctx)
	}
	var omitted []blockRange
	for _, r := range optional {
		if blocks := (blockRange{countBlocks(r.Position), (r.Position + r.Length) / blockBytes}); blocks.first < blocks.end {
			omitted = append(omitted, blocks)
		}
	}
	slices.SortFunc(omitted, func(left, right blockRange) int { return int(left.first - right.first) })
	var needed []span
	var first, omittedCount, presentCount int64
	for _, blocks := range omitted {
		needed, first = append(needed, f.getSpan(blockRange{first, blocks.first})), blocks.end
		omittedCount, presentCount = omittedCount+blocks.end-blocks.first, presentCount+f.presentBlocks.countRange(blocks)
	}
	if isFilePartial && presentCount*maxOmittedShareDivisor > omittedCount {
		for _, blocks := range omitted {
			for ; blocks.first < blocks.end; blocks.first += maxRunBlocks {
				f.eraseBlocks(blockRange{blocks.first, min(blocks.end, blocks.first+maxRunBlocks)})
			}
		}
	}
	return f.fetchSpans(ctx, append(needed, f.getSpan(blockRange{first, countBlocks(int64(len(f.data)))})), downloadConcurrency)
}

// eraseBlocks frees blocks, unless a request or the overflow memory has one. A concurrent reader finds a wrong checksum, and fetches its block again.
func (m *mapping) eraseBlocks(blocks blockRange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for block := blocks.first; block < blocks.end; block++ {
		if m.fetches[block] != nil || m.anonymousBlocks.hasBlock(block) {
			return
		}
	}
	var erasedCount int64
	for block := blocks.first; block < blocks.end; block++ {
		if m.presentBlocks.removeBlock(block) {
			erasedCount++
		}
	}
	if erasedCount == 0 {
		return
	}
	erased := m.getSpan(blocks)
	if err := eraseFileRange(m.file, erased.position, erased.length); err != nil {
		m.cache.config.Logger.Warn("cannot erase blocks of a cache file", "file", formatFileName(m.shared.key), "error", err)
	}
	m.releaseBytes(erasedCount * blockBytes)
}
