//go:build !race

package process

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const hugePageModePath = "/sys/kernel/mm/transparent_hugepage/enabled"

// adviseHugePages makes the first heapBytes of the Go heap use transparent huge pages, on a kernel that
// gives them only on request. The runtime never requests them, and maps new arenas without the flag, so
// this maps the address range once, without touching it, and frees it. The allocator prefers low
// addresses, and releasing memory keeps the flag. See journal/decisions/hot-path.md.
func adviseHugePages(heapBytes int64) {
	mode, _ := os.ReadFile(hugePageModePath) // An unreadable file selects no mode.
	if !strings.Contains(string(mode), "[madvise]") || !canMapBytes(heapBytes+heapBytes/4) {
		return
	}
	// The runtime zeroes a whole allocation if any of its pages was used before, so the range is allocated in parts.
	const partBytes = 64 << 20
	parts := make([][]byte, heapBytes/partBytes)
	previousPercent := debug.SetGCPercent(-1)
	for index := range parts {
		parts[index] = make([]byte, partBytes)
		_ = unix.Madvise(parts[index], unix.MADV_HUGEPAGE) // A refusal costs only speed.
	}
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
}

// canMapBytes reports whether the kernel grants a mapping of sizeBytes. The runtime exits if it does not.
func canMapBytes(sizeBytes int64) bool {
	mapping, err := unix.Mmap(-1, 0, int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return err == nil && unix.Munmap(mapping) == nil
}

// allowHugePages decides whether page faults and khugepaged create huge pages in this process. Existing ones stay.
func allowHugePages(isAllowed bool) {
	isDisabled := uintptr(1)
	if isAllowed {
		isDisabled = 0
	}
	_ = unix.Prctl(unix.PR_SET_THP_DISABLE, isDisabled, 0, 0, 0) // A refusal costs only memory.
}
