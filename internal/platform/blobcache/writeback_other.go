//go:build !linux

package blobcache

import "os"

func startWriteback(*os.File, int64, int64) {}
