package process

import (
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes holds about 20,000 lines.
	maxQueuedLogBytes = 4 << 20
	// logFlushTimeout keeps a stalled output from delaying the exit of the process.
	logFlushTimeout = 2 * time.Second
)

// LogWriter writes log lines in order on a goroutine of its own, so that a stalled disk or pipe blocks no caller.
type LogWriter struct {
	output        io.Writer
	reportDropped func(lineCount int)

	mutex        sync.Mutex // guards the fields below
	lines        []string
	queuedBytes  int
	droppedCount int
	// drained is closed when the writing goroutine ends, and is nil if none runs.
	drained chan struct{}
}

// NewLogWriter returns a writer that calls reportDropped once output accepts lines again after some were dropped.
// reportDropped may call Write.
func NewLogWriter(output io.Writer, reportDropped func(lineCount int)) *LogWriter {
	return &LogWriter{output: output, reportDropped: reportDropped}
}

// Write queues line, or drops it above maxQueuedLogBytes. It neither blocks nor fails.
func (w *LogWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedLogBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.lines, w.queuedBytes = append(w.lines, string(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
	return len(line), nil
}

func (w *LogWriter) writeLines() {
	for lines, droppedCount := w.takeLines(); len(lines) > 0; lines, droppedCount = w.takeLines() {
		if droppedCount > 0 {
			w.reportDropped(droppedCount)
		}
		// One write per line keeps lines whole in a pipe that processes share.
		for _, line := range lines {
			_, _ = io.WriteString(w.output, line) // There is no other output for the error.
		}
	}
}

func (w *LogWriter) takeLines() (lines []string, droppedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines, droppedCount = w.lines, w.droppedCount
	w.lines, w.queuedBytes, w.droppedCount = nil, 0, 0
	if len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines, droppedCount
}

// FlushLines waits until the queued lines are written, for at most logFlushTimeout.
func (w *LogWriter) FlushLines() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}
