package tenant

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestOnlyAPastIncarnationWithoutATenantIsUnowned(t *testing.T) {
	const live, deleting, recycled, successor, unowned, future = 1, 2, 3, 4, 5, 6
	m := newMachine()
	m.storeTenant(&Tenant{Name: "live", Incarnation: live})
	m.deleting["deleting"] = &Tenant{Name: "deleting", Incarnation: deleting}
	m.storeBinEntry(BinEntry{Tenant: &Tenant{Incarnation: recycled}, Successor: &Tenant{Incarnation: successor}})
	m.version = unowned
	reply, err := m.readIncarnations(&statemachine.Query{})
	if err != nil {
		t.Fatal(err)
	}
	var incarnations IncarnationSet
	if body, err := reply.Complete(nil, nil); err != nil || wire.Unmarshal(body, &incarnations) != nil {
		t.Fatalf("body=%x error=%v, expected an IncarnationSet", body, err)
	}
	for incarnation := uint64(live); incarnation <= future; incarnation++ {
		if isUnowned := incarnations.IsUnowned(incarnation); isUnowned != (incarnation == unowned) {
			t.Errorf("incarnation=%d has is_unowned=%t", incarnation, isUnowned)
		}
	}
}
