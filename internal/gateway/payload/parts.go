package payload

import (
	"bytes"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/query"
)

const (
	// MinPartedBytes is below the size of every response that is rendered in parts.
	MinPartedBytes = 4 * floatsPerPart
	// bytesPerFloat is a little above the mean length of a normalized vector's element, with its comma.
	bytesPerFloat = 14
	floatsPerPart = 1 << 16
	// PartCost estimates the time to render one part.
	PartCost = floatsPerPart * 20 * time.Nanosecond
)

// PartRunner calls renderPart, possibly concurrently, with each index below partCount, and waits for the calls. If it
// omits one, the response must be discarded. A nil PartRunner renders a response in one step.
type PartRunner func(partCount int, renderPart func(index int))

// appendEmbeddingsInParts is appendElements for embeddings, whose decimal text dominates the time of a large
// response. Each part is rendered into its own range of destination's spare capacity, and then moved into position.
func appendEmbeddingsInParts(destination []byte, rows []query.Row, runParts PartRunner) []byte {
	rowBytes := bytesPerFloat * len(rows[0].Vector)
	partRows := slices.Collect(slices.Chunk(rows, floatsPerPart/len(rows[0].Vector)))
	destination = slices.Grow(destination, len(rows)*rowBytes)
	spare, partBytes, texts := destination[len(destination):], len(partRows[0])*rowBytes, make([][]byte, len(partRows))
	runParts(len(texts), func(index int) {
		start := index * partBytes
		texts[index] = appendElements(spare[start:start:start+len(partRows[index])*rowBytes], partRows[index], includeEmbeddings, nil)
	})
	if slices.ContainsFunc(texts, func(text []byte) bool { return len(text) > partBytes }) {
		return append(destination, bytes.Join(texts, nil)...) // Moving a longer part would overwrite the next one.
	}
	for _, text := range texts {
		destination = append(destination, text...)
	}
	return destination
}
