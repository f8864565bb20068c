// Package rawsocket reads and writes non-blocking TCP sockets without notifying the Go scheduler.
//
// The net package declares every read and write as a call that may block. That wakes the runtime's monitor
// thread, which moves the processor to another thread if the call takes 20 µs, as a write that wakes its
// receiver often does. These calls never block, so both wake-ups are wasted (journal/decisions/hot-path.md). Waiting,
// deadlines and Close still go through the runtime's poller.
package rawsocket
