//go:build !linux

package overload

import "time"

func readIdleTime() (idleTime time.Duration, isAvailable bool) { return 0, false }
