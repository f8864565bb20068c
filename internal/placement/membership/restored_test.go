package membership

import (
	"testing"
	"time"
)

// loadingWriter loads each key into a machine.
type loadingWriter struct{ *grownCluster }

func (w loadingWriter) SetKey(key, value []byte) {
	if err := w.LoadKey(key, value); err != nil {
		w.t.Fatal(err)
	}
}

func (loadingWriter) DeleteKey([]byte) {}

func TestRestoredClusterGetsTheShardCountThatSuitsItsSourceAndItsNodes(t *testing.T) {
	const foundingShardCount = 30
	for _, test := range []struct {
		source                        ShardTarget
		nodeCount, expectedShardCount int
	}{
		{ShardTarget{ShardCount: 96}, 24, 96}, {ShardTarget{ShardCount: 96}, 12, 48}, {ShardTarget{ShardCount: 96}, 3, foundingShardCount},
		{ShardTarget{ShardCount: 50, IsManual: true}, 24, 50}, {ShardTarget{ShardCount: 7, IsManual: true}, 3, 7},
		{ShardTarget{ShardCount: 2000, IsManual: true}, 3, 3 * maxManualShardsPerNode},
	} {
		initial, err := InitialCluster{LogNodes: createLogNodes(test.nodeCount, 3), ShardCount: foundingShardCount}.ApplyDefaults()
		if err != nil {
			t.Fatal(err)
		}
		c := &grownCluster{machine: newMachine(time.Hour), t: t}
		WriteRestoredTarget(loadingWriter{c}, foundingShardCount, test.source)
		c.applyCommand(commandCreate, createCommand{ReplicationFactor: 3, Placement: *initial.computePlacement()})
		c.runSeconds(60)
		if target := c.state.Growth.Target; target.ShardCount != test.expectedShardCount || target.IsManual != test.source.IsManual ||
			len(c.state.Targets)-1 != max(test.expectedShardCount, foundingShardCount) {
			t.Errorf("%+v: target=%+v shard_count=%d", test, target, len(c.state.Targets)-1)
		}
	}
}
