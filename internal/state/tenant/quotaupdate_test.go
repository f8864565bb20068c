package tenant

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestUpdateQuotaKeepsOtherLimits(t *testing.T) {
	for _, active := range []version.Version{version.Floor, version.Binary} {
		cluster := statemachinetest.NewClusterAtVersion(active, 1, NewService(DataOperations{}, time.Hour))
		t.Cleanup(cluster.Close)
		client := NewClient(Config{Client: cluster})
		t.Cleanup(client.Close)
		target, changes := &Tenant{Name: DefaultName, Incarnation: DefaultIncarnation}, NewQuotaChanges()
		requireCode(t, client.SetQuota(t.Context(), target, Quota{RequestsPerSecond: 9, MaxCollections: 5}), errcode.OK)
		changes.RequestsPerSecond, changes.MaxStoredBytes = 0, 7
		updated, err := client.UpdateQuota(t.Context(), target, changes)
		requireCode(t, err, errcode.OK)
		stored, err := client.ReadTenant(t.Context(), DefaultName)
		requireCode(t, err, errcode.OK)
		if expected := (Quota{MaxCollections: 5, MaxStoredBytes: 7}); updated != expected || stored.Quota != expected {
			t.Errorf("version=%d: updated=%+v stored=%+v, expected %+v", active, updated, stored.Quota, expected)
		}
	}
}
