//go:build !linux

package server

import "os"

func prefetchFileRange(*os.File, int64, int64) {}
