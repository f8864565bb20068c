package table

import "slices"

// deadPageWordCount makes a page 2 KiB. With 4 million rows, the first change after a publication copies
// 6 KiB of page headers and one page instead of a 512 KiB bitmap.
const deadPageWordCount = 256

// deadSet is a copy-on-write bitmap of dead rows. Missing pages and words are zero.
type deadSet struct {
	pages [][]uint64
	// sharedPages is the value of pages that readers may hold.
	sharedPages [][]uint64
	rowCount    int
}

// markShared makes the next change copy what it modifies.
func (d *deadSet) markShared() { d.sharedPages = d.pages }

func (d *deadSet) getWord(row uint32) uint64 {
	if pageIndex, wordIndex := int(row/64/deadPageWordCount), int(row/64%deadPageWordCount); pageIndex < len(d.pages) && wordIndex < len(d.pages[pageIndex]) {
		return d.pages[pageIndex][wordIndex]
	}
	return 0
}

func (d *deadSet) containsRow(row uint32) bool { return d.getWord(row)&(1<<(row%64)) != 0 }

func hasSameArray[T any](left, right []T) bool {
	return len(left) > 0 && len(right) > 0 && &left[0] == &right[0]
}

// addRow reports whether row was absent.
func (d *deadSet) addRow(row uint32) bool {
	if d.containsRow(row) {
		return false
	}
	pageIndex, wordIndex := int(row/64/deadPageWordCount), int(row/64%deadPageWordCount)
	if pageIndex >= len(d.pages) || hasSameArray(d.pages, d.sharedPages) {
		d.pages = copyAndExtend(d.pages, pageIndex+1)
	}
	page := d.pages[pageIndex]
	if pageIndex < len(d.sharedPages) && hasSameArray(page, d.sharedPages[pageIndex]) {
		page = copyAndExtend(page, wordIndex+1)
	} else if wordIndex >= len(page) {
		page = slices.Grow(page, wordIndex+1-len(page))[:wordIndex+1]
	}
	page[wordIndex] |= 1 << (row % 64)
	d.pages[pageIndex] = page
	d.rowCount++
	return true
}

func copyAndExtend[T any](values []T, minLength int) []T {
	extended := make([]T, max(len(values), minLength))
	copy(extended, values)
	return extended
}

// clearRows clears the bits of the dead rows in bitmap.
func (d *deadSet) clearRows(bitmap []uint64) {
	for pageIndex, page := range d.pages {
		words := bitmap[min(pageIndex*deadPageWordCount, len(bitmap)):]
		for wordIndex, word := range page[:min(len(page), len(words))] {
			words[wordIndex] &^= word
		}
	}
}

// removeFromList removes the dead rows in place. No branch depends on a word of the set, so their cache misses overlap.
func (d *deadSet) removeFromList(rows []uint32) []uint32 {
	keptCount := 0
	for _, row := range rows {
		rows[keptCount] = row
		keptCount += int(^d.getWord(row) >> (row % 64) & 1)
	}
	return rows[:keptCount]
}
