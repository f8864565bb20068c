//go:build !linux

package blobcache

// populatePages leaves the mapping of pages to page faults.
func populatePages([]byte) {}

func adviseHugePages([]byte) {}

func deactivatePages([]byte) {}

func areResident([]byte) bool { return false }
