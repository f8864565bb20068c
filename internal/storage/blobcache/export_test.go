package blobcache

import "testing"

// SetSystemPageBytes lasts until the end of t, which must not be parallel.
func SetSystemPageBytes(t *testing.T, pageBytes int) {
	previous := systemPageBytes
	systemPageBytes = pageBytes
	t.Cleanup(func() { systemPageBytes = previous })
}
