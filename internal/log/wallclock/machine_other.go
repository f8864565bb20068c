//go:build !linux

package wallclock

// DetectMachine returns the zero Machine, because the boot ID is unknown.
func DetectMachine() Machine { return Machine{} }
