package handover

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

// testLeader is the log node "a". It leads a shard until Raft prefers another node.
type testLeader struct {
	*Gate
	t *testing.T

	mutex          sync.Mutex
	preferredNames map[statemachine.ShardID]string
}

func runLeaderTest(t *testing.T, warmUpDuration time.Duration, test func(*testLeader)) {
	synctest.Test(t, func(t *testing.T) {
		l := &testLeader{t: t, preferredNames: map[statemachine.ShardID]string{}}
		l.Gate = NewGate(Config{
			Name: "a",
			IsLeader: func(shard statemachine.ShardID) bool {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				return l.preferredNames[shard] == "a"
			},
			WarmSuccessor: func(ctx context.Context, _ statemachine.ShardID, _ string) {
				select {
				case <-time.After(warmUpDuration):
				case <-ctx.Done():
				}
			},
			SetDesiredReplicas: func(shard statemachine.ShardID, replicas []*placement.Member) {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				if l.preferredNames[shard] = replicas[0].Name; len(replicas) != 3 {
					t.Errorf("shard=%d has replica_count=%d, expected 3", shard, len(replicas))
				}
			},
		})
		l.planLeaders(false, "a", "a", "a", "a", "a")
		test(l)
		l.WaitForWarmUps()
	})
}

// planLeaders takes the preferred leader of each shard, starting with the system shard.
func (l *testLeader) planLeaders(isSlow bool, preferredNames ...string) {
	names := []string{"a", "b", "c"}
	state := placement.State{Members: map[string]placement.Member{}, Assignments: map[statemachine.ShardID]placement.Assignment{}}
	for _, name := range names {
		state.Members[name] = placement.Member{Node: placement.Node{Name: name, Role: placement.RoleLog}, IsSlow: isSlow && name == "a"}
	}
	for shard, name := range preferredNames {
		index := slices.Index(names, name)
		state.Assignments[statemachine.ShardID(shard)] = placement.Assignment{Replicas: slices.Concat(names[index:], names[:index])}
	}
	l.ApplyMap(l.t.Context(), placement.NewMap(state, nil))
}

func (l *testLeader) requireLeadersAfter(delay time.Duration, expectedSortedNames ...string) {
	l.t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if names := slices.Sorted(maps.Values(l.preferredNames)); !slices.Equal(names, expectedSortedNames) {
		l.t.Errorf("leaders=%v, expected %v", names, expectedSortedNames)
	}
}

func TestEachSuccessorWarmsUpForOneShardAtATime(t *testing.T) {
	runLeaderTest(t, time.Second, func(l *testLeader) {
		l.planLeaders(false, "b", "b", "b", "c", "c")
		l.requireLeadersAfter(0, "a", "a", "a", "a", "b") // The system shard has no views.
		l.requireLeadersAfter(time.Second, "a", "a", "b", "b", "c")
		l.requireLeadersAfter(time.Second, "b", "b", "b", "c", "c")
	})
}

func TestUnresponsiveSuccessorGetsTheShardAfterTheTimeout(t *testing.T) {
	runLeaderTest(t, time.Hour, func(l *testLeader) {
		l.planLeaders(false, "a", "b", "a", "a", "a")
		l.requireLeadersAfter(warmUpTimeout-time.Millisecond, "a", "a", "a", "a", "a")
		l.requireLeadersAfter(time.Millisecond, "a", "a", "a", "a", "b")
	})
}

func TestAnotherSuccessorWarmsUpFromTheStart(t *testing.T) {
	runLeaderTest(t, 2*time.Second, func(l *testLeader) {
		l.planLeaders(false, "a", "b", "a", "a", "a")
		time.Sleep(time.Second)
		l.planLeaders(false, "a", "c", "a", "a", "a")
		l.requireLeadersAfter(time.Second, "a", "a", "a", "a", "a")
		l.requireLeadersAfter(time.Second, "a", "a", "a", "a", "c")
	})
}

func TestSlowLeaderEndsItsWarmUps(t *testing.T) {
	runLeaderTest(t, time.Hour, func(l *testLeader) {
		l.planLeaders(false, "a", "b", "b", "c", "c")
		l.planLeaders(true, "a", "b", "b", "c", "c")
		l.requireLeadersAfter(0, "a", "b", "b", "c", "c")
	})
}
