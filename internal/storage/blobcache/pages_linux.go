package blobcache

import (
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/platform/seccomp"
)

// populatePages waits until pages are mapped. Before Linux 5.14 it fails, and page faults map them instead.
func populatePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_READ) }

func adviseHugePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_HUGEPAGE) }

// deactivatePages makes pages the first to leave the page cache.
func deactivatePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_COLD) }

var canCallMincore = sync.OnceValue(func() bool { return seccomp.IsCallSafe(unix.SYS_MINCORE) })

// areResident reports whether pages are in the page cache. It tests at most the first 64.
func areResident(pages []byte) bool {
	if !canCallMincore() {
		return false
	}
	var states [64]byte
	pageBytes := os.Getpagesize()
	length := min(len(pages), len(states)*pageBytes)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(unsafe.SliceData(pages))), uintptr(length), uintptr(unsafe.Pointer(&states)))
	return errno == 0 && !slices.ContainsFunc(states[:(length+pageBytes-1)/pageBytes], func(state byte) bool { return state&1 == 0 })
}
