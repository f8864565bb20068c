package process

import "golang.org/x/sys/unix"

// reservedDescriptorCount exceeds a node's connections and files. Its table takes 512 KiB of kernel memory.
const reservedDescriptorCount = 1 << 16

// growDescriptorTable gives the table of file descriptors its final size. Linux doubles it on demand, which blocks every
// accept and open of the process for tens of milliseconds (journal/decisions/overload-tail.md).
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	lastDescriptor := int(min(limit.Cur, reservedDescriptorCount)) - 1
	duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, lastDescriptor)
	if err == nil { // A refusal costs only speed.
		_ = unix.Close(duplicate)
	}
}
