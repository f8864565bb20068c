package segment

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A loaded section has been fetched whole, so its reads neither wait for the object store nor return an error. Later
// damage in a mapped file is raised like an unreadable page, so their callers need pagefault.Recover.

// copyBufferPool keeps the buffers of callers off the heap: the argument of a checksum function escapes.
var copyBufferPool = sync.Pool{New: func() any { return new([blockSize]byte) }}

// verifySections fetches sections, and passes a verified copy of each of their blocks to visit, if that is not nil.
//
// It verifies on one goroutine that yields. In parallel it would take every core for as long as 100 ms per segment,
// and delay all queries of the node.
func (f *blockFile) verifySections(ctx context.Context, visit func(block int, data []byte), sections ...extent) error {
	if f.source == nil {
		return nil
	}
	if err := f.fetchExtents(ctx, sections...); err != nil {
		return err
	}
	buffer := copyBufferPool.Get().(*[blockSize]byte)
	defer copyBufferPool.Put(buffer)
	var step blockRange
	verifyStep := func() error {
		for block := step.start; block < step.end; block++ {
			data := buffer[:copy(buffer[:], f.body[block*blockSize:])]
			if err := verifyBlock(&f.entry, data, f.trailer, block); err != nil {
				return err
			}
			if visit != nil {
				visit(block, data)
			}
		}
		return nil
	}
	for _, section := range sections {
		blocks := f.findBlocks(section)
		for start := blocks.start; start < blocks.end && section.length > 0; start = step.end {
			step = blockRange{f, start, min(blocks.end, start+maxVerifyBlockCount)}
			if err := f.fetchVerified(ctx, step.getExtent(), verifyStep); err != nil {
				return err
			}
			runtime.Gosched()
		}
	}
	return nil
}

// loadSections makes sections readable with readLoaded.
func (f *blockFile) loadSections(ctx context.Context, sections ...extent) error {
	return f.verifySections(ctx, func(block int, data []byte) {
		if f.isMapped && f.derivedChecksums[block].Load() == nil {
			checksums := new(chunkChecksums)
			checksums.computeChecksums(data)
			if f.derivedChecksums[block].CompareAndSwap(nil, checksums) {
				f.derivedBlockCount.Add(1)
			}
		}
	}, sections...)
}

// requireIntact raises a fault unless data equals the loaded bytes at position.
func (f *blockFile) requireIntact(position int, data []byte) {
	if f.isMapped && !f.verifyCopy(position, data) {
		pagefault.RaiseFault(f.body[position:])
	}
}

// copyLoaded fills destination with the loaded bytes at position.
func (f *blockFile) copyLoaded(destination []byte, position int) {
	buffer := copyBufferPool.Get().(*[blockSize]byte)
	for len(destination) > 0 {
		data := buffer[:min(len(destination), blockSize-position%blockSize)]
		copy(data, f.body[position:])
		f.requireIntact(position, data)
		destination, position = destination[copy(destination, data):], position+len(data)
	}
	copyBufferPool.Put(buffer)
}

// readLoaded returns the loaded bytes of e, read-only. Those of a mapped file are copied, into buffer if they fit.
func (f *blockFile) readLoaded(buffer []byte, e extent) []byte {
	if !f.isMapped {
		return f.getUnverifiedBytes(e)
	}
	buffer = slices.Grow(buffer[:0], e.length)[:e.length]
	f.copyLoaded(buffer, e.position)
	return buffer
}

// numberArray is an array in a loaded section.
type numberArray[T wire.Number] struct {
	// unverified may be read directly only if mappedFile is nil.
	unverified []T
	mappedFile *blockFile
	position   int
}

func openNumberArray[T wire.Number](f *blockFile, e extent) numberArray[T] {
	array := numberArray[T]{unverified: wire.CastFromBytes[T](f.getUnverifiedBytes(e)), position: e.position}
	if f.isMapped {
		array.mappedFile = f
	}
	return array
}

func (a *numberArray[T]) getLength() int { return len(a.unverified) }

// readRange is readLoaded for the elements [start, end).
func (a *numberArray[T]) readRange(buffer []T, start, end int) []T {
	values := a.unverified[start:end]
	if a.mappedFile == nil || start == end {
		return values
	}
	buffer = slices.Grow(buffer[:0], len(values))[:len(values)]
	a.mappedFile.copyLoaded(wire.CastToBytes(buffer), a.position+start*int(unsafe.Sizeof(buffer[0])))
	return buffer
}

func (a *numberArray[T]) readValue(index int) T {
	var buffer [1]T
	return a.readRange(buffer[:], index, index+1)[0]
}

// iterateRanges yields the elements [start, end) in consecutive slices, each with the index of its first element.
// A slice is valid until the next one.
func (a *numberArray[T]) iterateRanges(start, end int) iter.Seq2[int, []T] {
	return func(yield func(int, []T) bool) {
		if a.mappedFile == nil || start == end {
			yield(start, a.unverified[start:end])
			return
		}
		buffer := copyBufferPool.Get().(*[blockSize]byte)
		for index, valueSize := start, int(unsafe.Sizeof(a.unverified[0])); index < end; {
			position := a.position + index*valueSize
			data := buffer[:valueSize*min(end-index, max(1, (blockSize-position%blockSize)/valueSize))]
			copy(data, a.mappedFile.body[position:])
			a.mappedFile.requireIntact(position, data)
			if !yield(index, wire.CastFromBytes[T](data)) {
				break
			}
			index += len(data) / valueSize
		}
		copyBufferPool.Put(buffer)
	}
}
