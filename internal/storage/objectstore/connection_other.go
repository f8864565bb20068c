//go:build !linux

package objectstore

import "syscall"

func limitUnsentBytes(_, _ string, _ syscall.RawConn) error { return nil }
