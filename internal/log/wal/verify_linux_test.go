package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func measureDiskReadBytes(t *testing.T, read func() error) int64 {
	var before, after unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &before) // It fails only for invalid arguments.
	if err := read(); err != nil {
		t.Fatal(err)
	}
	_ = unix.Getrusage(unix.RUSAGE_SELF, &after)
	return 512 * (after.Inblock - before.Inblock)
}

func TestInterruptedVerificationLeavesTheRestOfTheFileCached(t *testing.T) {
	const recordBytes, recordCount = 1 << 20, 32
	l, err := Open(Config{FS: vfs.Default, Directory: t.TempDir(), FileBytes: 64 << 20, OnFailure: func(err error) { t.Error(err) }},
		func(Location, []byte) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var last Location
	for range recordCount {
		last, _ = l.Append([]byte{1}, make([]byte, recordBytes))
	}
	mustSync(t, l)
	verifyFile := func(isComplete bool) int64 {
		return measureDiskReadBytes(t, func() error { return l.VerifyFile(last.File, func(int) bool { return isComplete }) })
	}
	readLastRecord := func() int64 {
		return measureDiskReadBytes(t, func() error { _, err := l.AppendRange(nil, last, 0, recordBytes); return err })
	}
	if EvictCachedPages(l.findFile(last.File).handle, 0, 0); readLastRecord() == 0 {
		t.Skip("the file system of the temporary directory has no block device")
	}
	verifyFile(true)
	if readBytes := verifyFile(true); readBytes < recordCount*recordBytes {
		t.Errorf("the verification of a cached file has disk_read_bytes=%d, expected at least %d", readBytes, recordCount*recordBytes)
	}
	verifyFile(false)
	if readBytes := readLastRecord(); readBytes >= recordBytes/2 {
		t.Errorf("the last record has disk_read_bytes=%d after the verification of the first batch, expected none", readBytes)
	}
}
