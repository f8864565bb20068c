package jsoncodec

import "unsafe"

const (
	// An arena grows by append up to minChunkBytes. Its chunks then double, so that a pooled one soon holds a whole batch.
	minChunkBytes, maxChunkBytes = 1 << 20, 8 << 20
	// minFreeBytes holds the largest vector. A larger value may still outgrow its chunk.
	minFreeBytes = 65 << 10
)

// ContinueArena returns the slice to append the next value to: arena, or a new chunk once arena is full.
// Earlier values keep each outgrown array alive, so growth by append alone would hold five times the data.
func ContinueArena[T any](arena []T) []T {
	elementBytes := int(unsafe.Sizeof(*new(T)))
	if len(arena)*elementBytes < minChunkBytes || (cap(arena)-len(arena))*elementBytes >= minFreeBytes {
		return arena
	}
	return make([]T, 0, min(2*cap(arena), maxChunkBytes/elementBytes))
}
