//go:build !linux

package process

// SetThreadTimerSlack does nothing: only Linux has the setting.
func SetThreadTimerSlack() {}

func setProcessTimerSlack() {}
