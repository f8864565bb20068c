package filter

import (
	"runtime"
	"strings"
	"testing"
)

func TestOversizedPatternIsRejectedBeforeItIsCompiled(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := compileRegex("(" + strings.Repeat("a.", 1000) + "){1000}")
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > 8<<20 {
		t.Errorf("err=%v allocated_bytes=%d, expected a rejection within 8 MiB", err, allocatedBytes)
	}
}
