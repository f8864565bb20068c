package overload

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// pollProbe is a pipe whose read end is registered with the runtime's network poller.
type pollProbe struct{ reader, writer *os.File }

// pollProbes holds idle probes. The garbage collector closes those that it drops.
var pollProbes sync.Pool

// waitForNetworkPoll makes a pipe readable, and returns when the runtime has reported that, as it does for a message
// that arrives now. The lateness of a timer would miss most of that delay, because a busy Go process runs its timers
// but polls rarely. Without a free file descriptor it only yields.
func waitForNetworkPoll() {
	probe, isFound := pollProbes.Get().(*pollProbe)
	if !isFound {
		reader, writer, err := os.Pipe()
		if err != nil {
			runtime.Gosched()
			return
		}
		probe = &pollProbe{reader, writer}
	}
	defer pollProbes.Put(probe)
	// These calls fail only for a closed file.
	connection, _ := probe.reader.SyscallConn()
	var buffer [1]byte
	isWritten := false
	_ = connection.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), buffer[:])
			return true
		}
		_, err := probe.writer.Write(buffer[:])
		isWritten = true
		return err != nil
	})
}
