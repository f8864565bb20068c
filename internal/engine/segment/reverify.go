package segment

import (
	"time"
	"unsafe"

	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/wire"
)

// verificationLifetime is how long a block of a mapped file counts as verified. The kernel may drop a page and read
// it from the disk again, so only the accesses of one scan or one result share a verification.
const verificationLifetime = time.Millisecond

// reverifyBytes verifies the blocks that data aliases again, unless it is not in a mapped file. They must have been
// fetched. A damaged block is raised like an unreadable page, so the caller needs pagefault.Recover.
func (f *blockFile) reverifyBytes(data []byte) {
	if f.verificationTimes == nil || len(data) == 0 {
		return
	}
	position := uintptr(unsafe.Pointer(&data[0])) - uintptr(unsafe.Pointer(&f.body[0]))
	if position >= uintptr(len(f.body)) {
		return
	}
	now := time.Since(f.openTime)
	for block := int(position) / blockSize; block*blockSize < int(position)+len(data); block++ {
		if now-time.Duration(f.verificationTimes[block].Load()) < verificationLifetime {
			continue
		}
		if verifyBlocks(&f.entry, f.body, f.trailer, block, block+1) != nil {
			pagefault.RaiseFault(data)
		}
		f.verificationTimes[block].Store(int64(now))
	}
}

// reverifyValues is reverifyBytes that returns values.
func reverifyValues[T wire.Number](file *blockFile, values []T) []T {
	file.reverifyBytes(wire.CastToBytes(values))
	return values
}

// ReverifyValue must precede each later use of a result of GetValue that the caller has kept.
func (s *Indexed) ReverifyValue(value []byte) { s.file.reverifyBytes(value) }
