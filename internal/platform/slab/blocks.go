package slab

import "strings"

// Blocks allocates values 64 at a time, so that the garbage collector marks one object for all of them. A block is
// freed with its last value. The zero value is ready.
type Blocks[T any] struct{ unused []T }

// AllocateValue returns a new zero value.
func (b *Blocks[T]) AllocateValue() *T {
	if len(b.unused) == 0 {
		b.unused = make([]T, 64)
	}
	value := &b.unused[0]
	b.unused = b.unused[1:]
	return value
}

// StringBlocks is Blocks for strings. It must not be copied.
type StringBlocks struct {
	block    strings.Builder
	previous string
}

// CopyString returns a copy of text, which consecutive calls with equal text share.
func (b *StringBlocks) CopyString(text string) string {
	const blockBytes = 2048
	if text != b.previous {
		if b.block.Len()+len(text) > b.block.Cap() {
			b.block.Reset()
			b.block.Grow(max(blockBytes, len(text)))
		}
		b.block.WriteString(text)
		b.previous = b.block.String()[b.block.Len()-len(text):]
	}
	return b.previous
}
