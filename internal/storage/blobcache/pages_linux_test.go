package blobcache

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAreResidentTestsEveryPage(t *testing.T) {
	pageBytes := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(pages) }()
	if pages[0] = 1; !areResident(pages[:pageBytes]) || areResident(pages[:pageBytes+1]) {
		t.Error("expected only the written page to be resident")
	}
}
