package segment

import (
	"time"
	"unsafe"

	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/wire"
)

// The kernel may drop a page of a mapped file and read it from the disk again, so each read verifies the blocks that it
// uses. A verification counts from sharedVerificationAge before the start of the latest read, and for verificationLifetime.
const sharedVerificationAge, verificationLifetime = time.Millisecond, time.Second

// BeginRead makes the following accesses verify their blocks again.
func (s *Indexed) BeginRead() {
	if s.file.verificationTimes != nil {
		s.file.readStartTime.Store(int64(time.Since(s.file.openTime)))
	}
}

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
	expiredTime := max(time.Duration(f.readStartTime.Load())-sharedVerificationAge, now-verificationLifetime)
	for block := int(position) / blockSize; block*blockSize < int(position)+len(data); block++ {
		f.recordAccess(block)
		if time.Duration(f.verificationTimes[block].Load()) > expiredTime {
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
