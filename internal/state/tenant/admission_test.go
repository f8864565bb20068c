package tenant

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestEachTenantHasOneUpdateInFlight(t *testing.T) {
	var m machine
	admitUpdate := func(name string) statemachine.Admission {
		admission, err := m.Admit(&statemachine.Command{Kind: commandSetResourceName, Body: wire.Marshal(request{Name: name})}, statemachine.LogStatus{})
		if err != nil {
			t.Fatal(err)
		}
		return admission
	}
	first := admitUpdate("sender")
	if first.Retry || !admitUpdate("sender").Retry || admitUpdate("neighbor").Retry {
		t.Fatal("expected a delay only for the second update of one tenant")
	}
	if first.Release(); admitUpdate("sender").Retry {
		t.Error("an update was delayed after the first one was released")
	}
}
