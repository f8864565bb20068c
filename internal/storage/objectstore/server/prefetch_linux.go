package server

import (
	"os"

	"golang.org/x/sys/unix"
)

// prefetchFileRange starts reading a range, so that the disk works during the modelled latency. It also prevents the
// readahead that a miss in the page cache would cause, which can be many times the range.
func prefetchFileRange(file *os.File, position, length int64) {
	_ = unix.Fadvise(int(file.Fd()), position, length, unix.FADV_WILLNEED) // It is only a hint.
}
