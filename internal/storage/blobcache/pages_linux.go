package blobcache

import "golang.org/x/sys/unix"

// populatePages waits until pages are mapped. Before Linux 5.14 it fails, and page faults map them instead.
func populatePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_READ) }

func adviseHugePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_HUGEPAGE) }

// deactivatePages makes pages the first to leave the page cache.
func deactivatePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_COLD) }
