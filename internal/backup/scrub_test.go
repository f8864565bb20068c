package backup_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
)

func TestScheduledBackupWithADamagedSegmentIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 10 * time.Second
		registries := map[string]*prometheus.Registry{}
		for _, name := range logNodeNames {
			registries[name] = prometheus.NewRegistry()
		}
		c := startCluster(t, nil, backup.Policy{Interval: interval}, func(config *node.LogConfig) {
			config.Registerer = registries[config.Name]
		})
		requireDamageCount := func(expected float64) {
			t.Helper()
			time.Sleep(2 * interval)
			damageCount := 0.0
			for _, registry := range registries {
				families, err := registry.Gather()
				requireNoError(t, err)
				for _, family := range families {
					if family.GetName() == "logvec_backup_damages" {
						damageCount += family.GetMetric()[0].GetGauge().GetValue()
					}
				}
			}
			if damageCount != expected {
				t.Errorf("damage_count=%v, expected %v", damageCount, expected)
			}
		}
		c.writeRecords("notes", 0, 10, "first")
		requireDamageCount(0)
		c.ShutDownNode("compactor-0")
		key := c.listKeys(collection.SegmentKeyPrefix)[0]
		original := c.flipByte(key)
		requireDamageCount(1)
		requireNoError(t, c.Store.PutObject(t.Context(), key, original))
		requireDamageCount(0)
	})
}
