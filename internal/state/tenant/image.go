package tenant

import (
	"context"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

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

// ReadVersion returns a positive number that only the incarnations of tenants created after this linearizable read exceed.
func ReadVersion(ctx context.Context, client statemachine.Client) (uint64, error) {
	var changes changeSet
	body, err := client.ReadBulk(ctx, getAddress(readChanges), wire.Marshal(request{IsVersionOnly: true}))
	if err == nil {
		err = wire.Unmarshal(body, &changes)
	}
	return changes.Version, err
}
