//go:build !linux

package blobcache

import "os"

func writeBackRange(*os.File, int64, int64) {}
