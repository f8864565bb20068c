package payload

const (
	// maxPooledElementCount bounds a pooled Parser. A body of 400 KB can fill 12 MB of records.
	maxPooledElementCount = 8192
	// maxRetainedScratchBytes bounds Parser.valueArena after a parse, because GetDecodedBytes omits it.
	maxRetainedScratchBytes = 1 << 20

	// elementBytes is the memory of one record, selector ID or list value: its struct, the arrays that it
	// outgrew, and for an ID the copies that the query service makes.
	elementBytes = 256
	// minElementTextBytes is the text of the shortest element: a digit and a comma.
	minElementTextBytes = 2
	// maxExpansionFactor is the largest ratio of binary form to text: ten bytes for a digit in a metadata array.
	maxExpansionFactor = 5
)

// CanPool reports whether the buffers are small enough to keep between requests.
func (p *Parser) CanPool() bool {
	return max(cap(p.records), cap(p.ids), cap(p.values)) <= maxPooledElementCount
}

// GetMaxDecodedBytes bounds GetDecodedBytes for any body of bodyBytes.
func GetMaxDecodedBytes(bodyBytes int) int {
	// The binary form exists twice: in the arenas, and in the batch or filter.
	return elementBytes*min(bodyBytes/minElementTextBytes, maxRecordCount+maxFilterValueCount) + 2*maxExpansionFactor*bodyBytes
}

// GetDecodedBytes returns the memory that the last result holds besides the body.
func (p *Parser) GetDecodedBytes() int {
	return elementBytes*(len(p.records)+len(p.ids)+len(p.values)) + p.arenaBytes + len(p.batch) + len(p.encodedFilter)
}
