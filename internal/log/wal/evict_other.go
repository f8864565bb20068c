//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictCachedPages has an effect only on Linux.
func EvictCachedPages(vfs.File, int64, int64) {}
