package jsoncodec

import "unsafe"

const (
	arenaChunkBytes = 1 << 20
	// arenaSlackBytes holds the value that crosses arenaChunkBytes, unless it is larger than any vector.
	arenaSlackBytes = 128 << 10
)

// ContinueArena returns the slice to append the next value to: arena, or a new chunk once arena is full.
// Earlier values keep each outgrown array alive, so growth by append alone would hold five times the data.
func ContinueArena[T any](arena []T) []T {
	elementBytes := int(unsafe.Sizeof(*new(T)))
	if len(arena)*elementBytes < arenaChunkBytes {
		return arena
	}
	return make([]T, 0, (arenaChunkBytes+arenaSlackBytes)/elementBytes)
}
