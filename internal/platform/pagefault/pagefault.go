// Package pagefault turns the SIGBUS of an unreadable page in a mapped file, or a page's bad checksum, into an error.
//
// Every goroutine that reads such a file needs, in a function that releases its resources with defer:
//
//	defer pagefault.Recover(pagefault.Enable(), &err)
package pagefault

import (
	"runtime/debug"
	"sync"
	"unsafe"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/panics"
)

// ErrUnreadable means that the caller must close the file and open it again. State that it was changing is invalid.
var ErrUnreadable = errcode.Errorf(errcode.Unavailable, "a page of the disk cache is unreadable")

type region struct {
	start, length uintptr
	onFault       func()
}

// maxClosedRegionCount regions are still recognized after their removal, because the deferred calls that precede
// Recover may unmap the file.
const maxClosedRegionCount = 1024

// registry is global, as the address space is.
var registry = struct {
	mutex  sync.Mutex // guards the fields below
	open   map[*region]struct{}
	closed []region
}{open: map[*region]struct{}{}}

// RegisterRegion makes faults in data recoverable. onFault runs for each of them until unregister is called.
func RegisterRegion(data []byte, onFault func()) (unregister func()) {
	added := &region{uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), onFault}
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	registry.open[added] = struct{}{}
	return func() {
		registry.mutex.Lock()
		defer registry.mutex.Unlock()
		delete(registry.open, added)
		registry.closed = append(registry.closed[max(0, len(registry.closed)+1-maxClosedRegionCount):], region{added.start, added.length, func() {}})
	}
}

// findHandler returns nil if no region contains address.
func findHandler(address uintptr) (onFault func(), isOpen bool) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	for open := range registry.open {
		if address-open.start < open.length {
			return open.onFault, true
		}
	}
	for _, closed := range registry.closed {
		if address-closed.start < closed.length {
			return closed.onFault, false
		}
	}
	return nil, false
}

// IsRegistered reports whether data starts in a region that is still registered. Other memory may reuse the address of a closed one.
func IsRegistered(data []byte) bool {
	_, isOpen := findHandler(uintptr(unsafe.Pointer(unsafe.SliceData(data))))
	return isOpen
}

// raisedFault has the method of the runtime's error for a fault.
type raisedFault uintptr

func (f raisedFault) Addr() uintptr { return uintptr(f) }

// RaiseFault panics as if the first page of data were unreadable.
func RaiseFault(data []byte) { panic(raisedFault(unsafe.Pointer(unsafe.SliceData(data)))) }

// Enable makes a fault of the calling goroutine a panic, and returns the previous setting.
func Enable() (wasEnabled bool) { return debug.SetPanicOnFault(true) }

// Recover must be deferred directly. It sets *err to ErrUnreadable after a fault in a registered region, and is
// panics.Recover for any other panic.
func Recover(wasEnabled bool, err *error) {
	debug.SetPanicOnFault(wasEnabled)
	cause := recover()
	if cause == nil {
		return
	}
	if fault, isFault := cause.(interface{ Addr() uintptr }); isFault {
		if onFault, _ := findHandler(fault.Addr()); onFault != nil {
			onFault()
			*err = ErrUnreadable
			return
		}
	}
	*err = panics.ReportPanic(cause)
}
