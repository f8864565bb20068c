package process

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedLogOutputBlocksNoCallerAndReportsDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, droppedCount = 1024, 7
		const keptCount = 1 + maxQueuedLogBytes/lineBytes
		reader, output := io.Pipe()
		var writer *LogWriter
		writer = NewLogWriter(output, func(lineCount int) { _, _ = fmt.Fprint(writer, "dropped=", lineCount) })
		var expected strings.Builder
		for index := range keptCount + droppedCount {
			line := fmt.Sprintf("%*d", lineBytes, index)
			if _, _ = io.WriteString(writer, line); index < keptCount {
				expected.WriteString(line)
			}
			synctest.Wait()
		}
		startTime := time.Now()
		if writer.FlushLines(); time.Since(startTime) != logFlushTimeout {
			t.Errorf("FlushLines took %v, expected %v", time.Since(startTime), logFlushTimeout)
		}
		go func() {
			writer.FlushLines()
			_ = output.Close()
		}()
		if written, _ := io.ReadAll(reader); string(written) != fmt.Sprint(&expected, "dropped=", droppedCount) {
			t.Errorf("output has %d bytes, expected %d in order and the report", len(written), expected.Len())
		}
	})
}
