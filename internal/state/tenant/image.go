package tenant

import (
	"context"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Image is a checkpoint of the tenants, loaded outside a cluster by a restore.
type Image struct {
	// Machine loads the keys, and writes the edits.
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

// IsRecycled reports whether the recycle bin lists incarnation.
func (i *Image) IsRecycled(incarnation uint64) bool {
	recycled := i.machine.bin[incarnation]
	return recycled != nil && !recycled.IsPurging
}

// AbortRestores leaves the tenants with an unfinished restore in the bin. Their successors then count as deleted.
func (i *Image) AbortRestores() {
	for _, recycled := range i.machine.bin {
		aborted := *recycled
		aborted.Successor, aborted.Seed = nil, [16]byte{}
		i.machine.storeBinEntry(aborted)
	}
	clear(i.machine.reservedNames)
}

// ReadVersion returns a positive number that only the incarnations of tenants created after this linearizable read exceed.
func ReadVersion(ctx context.Context, client statemachine.Client) (uint64, error) {
	var changes changeSet
	body, err := client.ReadBulk(ctx, getAddress(readChanges), wire.Marshal(request{IsVersionOnly: true}))
	if err == nil {
		err = wire.Unmarshal(body, &changes)
	}
	return changes.Version, err
}
