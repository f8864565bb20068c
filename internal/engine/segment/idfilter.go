package segment

// idFilterBitsPerEntry gives about 1% of false positives.
const idFilterBitsPerEntry = 12

// idFilter is a blocked Bloom filter of the high 32 bits of ID hashes. With it the lookup of a new ID reads no page of
// a mapped idIndex, which can therefore leave the page cache. The zero value contains every hash.
type idFilter struct {
	words []uint64
	// The word of a hash ascends with the hash, so a join reads the filter sequentially.
	firstPrefix, wordsPerPrefix uint64
}

func newIDFilter(entryCount int, firstHash, lastHash uint64) idFilter {
	wordCount := uint64(entryCount*idFilterBitsPerEntry/64 + 1)
	return idFilter{make([]uint64, wordCount), firstHash >> 32, wordCount << 32 / (lastHash>>32 - firstHash>>32 + 1)}
}

func (f *idFilter) findWord(hash uint64) *uint64 {
	return &f.words[min((hash>>32-f.firstPrefix)*f.wordsPerPrefix>>32, uint64(len(f.words)-1))]
}

func computeFilterMask(hash uint64) uint64 {
	mixed := hash >> 32 * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>32) * 0xbf58476d1ce4e5b9
	return 1<<(mixed>>58) | 1<<(mixed>>52&63) | 1<<(mixed>>46&63) | 1<<(mixed>>40&63) | 1<<(mixed>>34&63)
}

func (f *idFilter) addHash(hash uint64) { *f.findWord(hash) |= computeFilterMask(hash) }

func (f *idFilter) mayContainHash(hash uint64) bool {
	return f.words == nil || computeFilterMask(hash)&^*f.findWord(hash) == 0
}
