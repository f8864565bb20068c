package process

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDescriptorTableHasItsFinalSize(t *testing.T) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	growDescriptorTable()
	size, _ := readNumber(os.DirFS("/"), "proc/self/status", "FDSize:")
	if expected := int64(min(limit.Cur, reservedDescriptorCount)); size < expected {
		t.Errorf("table_size=%d, expected at least %d", size, expected)
	}
}
