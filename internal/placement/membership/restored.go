package membership

import (
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// WriteRestoredTarget writes the initial keys of a restored cluster whose source had target, which needs
// version.SlotMoves. A manual count is kept. An automatic one follows the new cluster's nodes, as if all had just joined.
func WriteRestoredTarget(writer statemachine.ChangeWriter, foundingShardCount int, target ShardTarget) {
	state := newReplicatedState()
	if state.Growth.Target.ShardCount = foundingShardCount; target.IsManual {
		state.Growth = growthState{Target: target, Slots: slottable.NewFoundingTable(foundingShardCount)}
	}
	writer.SetKey([]byte(stateKey), wire.Marshal(&state))
}
