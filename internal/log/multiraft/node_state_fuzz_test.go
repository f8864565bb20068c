package multiraft

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func FuzzDecodeNodeState(f *testing.F) {
	f.Add(wire.Marshal(nodeState{Version: nodeStateVersion, History: 2, Replicas: map[statemachine.ShardID]replicaState{1: {Term: 3}}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		state, err := decodeNodeState(value)
		if err != nil {
			return
		}
		decoded, err := decodeNodeState(wire.Marshal(state))
		if err != nil || state.Version != nodeStateVersion || decoded.History != state.History || len(decoded.Replicas) != len(state.Replicas) {
			t.Errorf("state=%+v became %+v, err=%v", state, decoded, err)
		}
	})
}
