package tenant

import "github.com/nerola/logvec/internal/log/statemachine"

// Image is a checkpoint of the tenants, loaded outside a cluster by a restore.
type Image struct {
	// Machine loads the keys.
	statemachine.Machine
	machine *machine
}

// NewImage returns an empty Image.
func NewImage() *Image {
	m := newMachine()
	return &Image{Machine: m, machine: m}
}

// ListTenants returns the tenants that are not being deleted.
func (i *Image) ListTenants() []*Tenant { return i.machine.live.Values() }
