package catalog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

type keyEffect = statemachinetest.KeyEffect

const unchanged, changed, removed = statemachinetest.Unchanged, statemachinetest.Changed, statemachinetest.Removed

// keyRules has the effects on the sample of runWithKeyTypeSample. A catalog stays in its shard, so no slot move affects it.
type keyRules struct{ fork, restore, history keyEffect }

// Every stored key type needs an entry here, and a key in the sample.
var rulesByKeyType = map[byte]keyRules{
	keyHeader:        {changed, changed, changed},
	keyConfiguration: {unchanged, unchanged, unchanged},
	keyDatabase:      {unchanged, unchanged, unchanged},
	keyEntry:         {changed, unchanged, unchanged},
	keyIntent:        {removed, removed, unchanged},
	keyDeletedTenant: {unchanged, unchanged, unchanged},
	keyDeletionEpoch: {unchanged, unchanged, unchanged},
	keyLocks:         {unchanged, removed, unchanged},
	keyBinEntry:      {unchanged, unchanged, unchanged},
	keyForkTree:      {changed, unchanged, unchanged},
	keyLineage:       {changed, unchanged, unchanged},
	keyQuotaCopy:     {unchanged, unchanged, unchanged},
	keyHistory:       {unchanged, removed, changed},
}

// keyTypeSample has one catalog with a key of every type.
type keyTypeSample struct {
	*fixture
	machine statemachine.Machine
	source  Collection
}

func runWithKeyTypeSample(t *testing.T, test func(s *keyTypeSample, keys map[string][]byte)) {
	synctest.Test(t, func(t *testing.T) {
		s, service, ctx := &keyTypeSample{machine: newMachine()}, NewService(recycleAge), t.Context()
		service.RunLeader, service.NewMachine = nil, func(statemachine.ShardID) statemachine.Machine { return s.machine }
		cluster := statemachinetest.NewCluster(1, shard.NewService(shard.Config{}), service, NewTenantService(recycleAge))
		defer cluster.Close()
		tenants := tenant.NewClient(tenant.Config{Client: cluster})
		defer tenants.Close()
		s.fixture = &fixture{Client: NewClient(cluster), t: t, cluster: cluster, tenants: tenants}

		s.source = s.createCollection(defaultTenant, "source", errcode.OK)
		s.forkSource("first-fork")
		s.createCollection(defaultTenant, "recycled", errcode.OK)
		requireCode(t, s.RecycleCollection(ctx, defaultTenant, DefaultDatabaseName, "recycled"), errcode.OK)
		requireCode(t, s.DeleteTenant(ctx, tenants, s.createTenant("deleted")), errcode.OK)
		locked := s.createTenant("locked")
		requireCode(t, s.PublishQuota(ctx, tenants, locked), errcode.OK)
		_, err := s.proposeCommand(ctx, commandAbortDeletions, newRequest(locked, ""))
		requireCode(t, err, errcode.OK)
		s.startHistory(1)
		address := statemachine.Address{Shard: 1, Service: statemachine.ServiceCatalog, Kind: deletelock.CommandLock}
		_, err = cluster.Propose(ctx, address, wire.Marshal(locked.CreateLock(time.Hour)))
		requireCode(t, err, errcode.OK)
		// Its intent stays until a later command reports it as finished.
		s.createCollection(defaultTenant, "last", errcode.OK)
		test(s, statemachinetest.ReadAllKeys(s.machine))
	})
}

func (s *keyTypeSample) forkSource(name string) {
	_, err := s.ForkCollection(s.t.Context(), defaultTenant, DefaultDatabaseName, s.source.ID, name)
	requireCode(s.t, err, errcode.OK)
}

func (s *keyTypeSample) startHistory(history statemachine.HistoryNumber) {
	arguments := &request{StartIntent: intentSequence(history) * intentsPerTerm, History: &history}
	requireCode(s.t, s.skipSequences(s.t.Context(), 1, arguments), errcode.OK)
}

// laterCheckpoints is a Deletions whose data shards have deleted nothing, and have finished later intents.
type laterCheckpoints struct{}

func (laterCheckpoints) IsTenantDeleted(uint64) bool                         { return false }
func (laterCheckpoints) IsTenantRecycled(uint64) bool                        { return false }
func (laterCheckpoints) IsDatabaseDeleted(collection.DatabaseID) bool        { return false }
func (laterCheckpoints) IsCollectionDeleted(*shardproto.CollectionSpec) bool { return false }
func (laterCheckpoints) IsDatabaseHidden(collection.DatabaseID) bool         { return false }
func (laterCheckpoints) IsCollectionHidden(collection.ID) bool               { return false }
func (laterCheckpoints) HasCollection(collection.ID) bool                    { return true }
func (laterCheckpoints) FollowsAcceptedLoss() bool                           { return true }
func (laterCheckpoints) GetFinishedBefore(statemachine.ShardID) uint64       { return 1 << 40 }

func TestEveryKeyTypeHasRulesAndASample(t *testing.T) {
	runWithKeyTypeSample(t, func(s *keyTypeSample, keys map[string][]byte) {
		statemachinetest.RequireKeyRules(s.t, newMachine(), rulesByKeyType, keys)
	})
}

func TestForkFollowsTheRuleOfEachKeyType(t *testing.T) {
	runWithKeyTypeSample(t, func(s *keyTypeSample, before map[string][]byte) {
		s.forkSource("second-fork")
		after := statemachinetest.ReadAllKeys(s.machine)
		statemachinetest.RequireKeyEffects(s.t, rulesByKeyType, before, after, func(rules keyRules) keyEffect { return rules.fork })
	})
}

func TestRestoreFollowsTheRuleOfEachKeyType(t *testing.T) {
	runWithKeyTypeSample(t, func(s *keyTypeSample, before map[string][]byte) {
		image := NewImage(statemachine.Time(time.Hour), time.Now())
		after := statemachinetest.EditKeys(s.t, image, before, func() { image.ApplyDeletions(1, laterCheckpoints{}) })
		statemachinetest.RequireKeyEffects(s.t, rulesByKeyType, before, after, func(rules keyRules) keyEffect { return rules.restore })
	})
}

func TestNewHistoryFollowsTheRuleOfEachKeyType(t *testing.T) {
	runWithKeyTypeSample(t, func(s *keyTypeSample, before map[string][]byte) {
		s.startHistory(2)
		after := statemachinetest.ReadAllKeys(s.machine)
		statemachinetest.RequireKeyEffects(s.t, rulesByKeyType, before, after, func(rules keyRules) keyEffect { return rules.history })
	})
}
