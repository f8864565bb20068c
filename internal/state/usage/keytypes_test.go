package usage

import (
	"testing"

	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// restoreEffectsByKeyType needs an entry for every stored key type. A ledger stays in its shard, and takes no part in a slot
// move, a fork or the start of a history.
var restoreEffectsByKeyType = map[byte]statemachinetest.KeyEffect{
	recordKeyPrefix:   statemachinetest.Unchanged,
	reporterKeyPrefix: statemachinetest.Unchanged,
}

func TestRestoreFollowsTheRuleOfEachKeyType(t *testing.T) {
	sample, service := NewLedger(), NewService()
	service.RunLeader, service.NewMachine = nil, func(statemachine.ShardID) statemachine.Machine { return sample }
	log := statemachinetest.NewCluster(1, service)
	defer log.Close()
	meter := NewMeter(log)
	meter.AddCounts(&tenant.Tenant{Name: "acme"}, Counts{ReadCount: 1})
	meter.ReportCounts(t.Context())
	before := statemachinetest.ReadAllKeys(sample)
	statemachinetest.RequireKeyRules(t, NewLedger(), restoreEffectsByKeyType, before)
	restored := NewLedger()
	statemachinetest.EditKeys(t, restored, before, func() {})
	statemachinetest.RequireKeyEffects(t, restoreEffectsByKeyType, before, statemachinetest.ReadAllKeys(restored),
		func(effect statemachinetest.KeyEffect) statemachinetest.KeyEffect { return effect })
}
