package tenant

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestBinEntryFromTheFutureExpiresAfterTheRecycleAge(t *testing.T) {
	for clusterVersion, expectsPurge := range map[version.Version]bool{version.CreationFences: false, version.StateValidation: true} {
		m := newMachine()
		m.recycleAge = time.Hour
		m.storeBinEntry(BinEntry{Tenant: &Tenant{Name: "deleted", Incarnation: 7}, DeleteTime: statemachine.Time(1000 * time.Hour)})
		for _, elapsed := range []time.Duration{time.Minute, time.Hour, time.Hour + time.Minute} {
			if m.bin[7].IsPurging {
				t.Fatalf("cluster_version=%d: the purge has started before %s", clusterVersion, elapsed)
			}
			now := statemachine.Time(elapsed)
			if !m.collectBinWork(&statemachine.Query{Time: now, Version: clusterVersion}).IsCommandDue {
				continue
			}
			body := wire.Marshal(request{RecycleAge: m.recycleAge})
			if _, err := m.Apply(&statemachine.Command{Kind: commandExpireBinEntries, Body: body, Time: now, Version: clusterVersion}); err != nil {
				t.Fatal(err)
			}
		}
		if m.bin[7].IsPurging != expectsPurge {
			t.Errorf("cluster_version=%d: is_purging=%t, expected %t", clusterVersion, m.bin[7].IsPurging, expectsPurge)
		}
	}
}
