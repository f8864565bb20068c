package blobcache

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/platform/seccomp/seccomptest"
)

func requireResidencyOfWrittenPage(t *testing.T, expected bool) {
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	if page[0] = 1; areResident(page) != expected {
		t.Errorf("is_resident=%t, expected %t", !expected, expected)
	}
}

func TestNoPageIsResidentUnderAFilterThatKillsForMincore(t *testing.T) {
	seccomptest.RunWithFatalCall(t, unix.SYS_MINCORE, func() { requireResidencyOfWrittenPage(t, false) })
}

func TestResidencyIsReportedUnderAFilterOfOtherCalls(t *testing.T) {
	seccomptest.RunWithFatalCall(t, unix.SYS_ADJTIMEX, func() { requireResidencyOfWrittenPage(t, true) })
}
