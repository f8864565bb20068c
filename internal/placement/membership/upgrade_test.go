package membership

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// changingLeader sends hint reads to successor once that is set.
type changingLeader struct {
	statemachine.Client
	successor atomic.Pointer[earlierLeader]
}

func (l *changingLeader) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if successor := l.successor.Load(); successor != nil {
		return successor.ReadHint(ctx, address, body)
	}
	return l.Client.ReadHint(ctx, address, body)
}

func TestMemberFollowsALowerMapVersionAfterNodeLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, successor := &changingLeader{Client: startService(t)}, &earlierLeader{Client: startService(t)}
		logNode := joinMember(t, leader, "log-00", RoleLog)
		joinMember(t, successor.Client, "log-00", RoleLog).Close()
		for index := range 20 {
			joinMember(t, leader.Client, fmt.Sprint("compactor-", index), RoleCompactor)
		}
		time.Sleep(HeartbeatInterval)
		leader.successor.Store(successor)
		time.Sleep(watchTimeout + 2*HeartbeatInterval)
		successor.isUpgraded.Store(true)
		joinMember(t, successor, "query-a", RoleQuery)
		time.Sleep(3 * HeartbeatInterval)
		checkQueryNodes(t, logNode, "query-a")
	})
}
