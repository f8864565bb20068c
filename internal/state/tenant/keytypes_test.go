package tenant

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

type keyEffect = statemachinetest.KeyEffect

const unchanged, changed = statemachinetest.Unchanged, statemachinetest.Changed

// keyRules has the effects on the result of createKeyTypeSample. No slot move or fork reaches the system shard.
type keyRules struct{ restore, history keyEffect }

// Every stored key type needs an entry here, and a key in the sample.
var rulesByKeyType = map[byte]keyRules{
	headerKey[0]:      {unchanged, changed},
	tenantKeyPrefix:   {unchanged, unchanged},
	binKeyPrefix:      {changed, changed},
	revocationsKey[0]: {changed, changed},
}

func applySampleCommand(t *testing.T, m *machine, kind statemachine.Kind, arguments request) {
	t.Helper()
	_, err := m.Apply(&statemachine.Command{Kind: kind, Body: wire.Marshal(arguments), Time: statemachine.Time(time.Minute), Version: version.Binary})
	requireCode(t, err, errcode.OK)
}

// createKeyTypeSample returns a machine with a checked revocation list, a live tenant, and an unfinished undelete.
func createKeyTypeSample(t *testing.T) *machine {
	const recycledIncarnation = MinRandomIncarnation
	m := newMachine()
	applySampleCommand(t, m, commandCreate, request{Name: DefaultName})
	applySampleCommand(t, m, commandApplyRevocations, request{RestartTerm: 1, Seed: [16]byte{1}})
	applySampleCommand(t, m, commandRecycleLostTenant, request{Name: "recycled", DeletedIncarnation: recycledIncarnation, DeletedAt: 1})
	applySampleCommand(t, m, commandStartRestore, request{Name: "undeleted", DeletedIncarnation: recycledIncarnation, Seed: [16]byte{2}})
	return m
}

func TestEveryKeyTypeHasRulesAndASample(t *testing.T) {
	statemachinetest.RequireKeyRules(t, newMachine(), rulesByKeyType, statemachinetest.ReadAllKeys(createKeyTypeSample(t)))
}

func TestRestoreFollowsTheRuleOfEachKeyType(t *testing.T) {
	before, image := statemachinetest.ReadAllKeys(createKeyTypeSample(t)), NewImage()
	after := statemachinetest.EditKeys(t, image, before, func() {
		image.AbortRestores()
		image.ResetDeleteTimes(statemachine.Time(time.Hour))
		image.ForgetRevocationList()
	})
	statemachinetest.RequireKeyEffects(t, rulesByKeyType, before, after, func(rules keyRules) keyEffect { return rules.restore })
}

func TestNewHistoryFollowsTheRuleOfEachKeyType(t *testing.T) {
	const restartTerm = 2
	m := createKeyTypeSample(t)
	before := statemachinetest.ReadAllKeys(m)
	applySampleCommand(t, m, commandSkipVersions, request{Version: restartTerm * versionsPerTerm})
	applySampleCommand(t, m, commandApplyRevocations, request{RestartTerm: restartTerm, ListID: [16]byte{3}})
	applySampleCommand(t, m, commandAbortRestores, request{})
	after := statemachinetest.ReadAllKeys(m)
	statemachinetest.RequireKeyEffects(t, rulesByKeyType, before, after, func(rules keyRules) keyEffect { return rules.history })
}
