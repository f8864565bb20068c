package feed

import (
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestPositionOfALostHistoryHasAGap(t *testing.T) {
	lost, current := New(&policy.Config{}), New(&policy.Config{})
	lost.PublishDeletedBlob(collection.ObjectID{Epoch: 1})
	current.PublishDeletedBlob(collection.ObjectID{Epoch: 2})
	for _, lostTerm := range []uint64{0, 1_800_000_000_000} {
		query := &statemachine.Query{Log: statemachine.LogStatus{RestartTerm: lostTerm}}
		reply, _ := lost.readFeed(0, query)
		query.Log.RestartTerm = 1_800_000_005_000
		if reply, _ = current.readFeed(reply.EndPosition, query); !reply.HasGap {
			t.Errorf("lost_term=%d: reply=%+v, expected a gap", lostTerm, reply)
		}
		if reply, _ = current.readFeed(reply.EndPosition, query); reply.HasGap {
			t.Errorf("lost_term=%d: the position of the last reply has a gap", lostTerm)
		}
	}
}
