package attempt

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/routing"
)

const hedgeDelay, readTimeout = 150 * time.Millisecond, 10 * time.Second

// testNode answers with code after duration.
type testNode struct {
	duration time.Duration
	code     errcode.Code
	// A silent node answers no probe.
	isSilent, refusesHedges bool
}

var (
	pausedNode = testNode{duration: time.Hour, isSilent: true}
	router     = routing.NewRouter(routing.Config{LocalAddress: "local", IsReachable: func(string) bool { return true }})
	killedNode = testNode{code: errcode.Unavailable}
)

// testCaller has the route a, b, c, d, and then the node "local". A response is the address of its node.
type testCaller struct {
	nodes                               map[string]testNode
	fullCount, hedgeCount, runningCount atomic.Int64
}

func (c *testCaller) SendAttempt(ctx context.Context, sent Attempt) (string, error) {
	c.runningCount.Add(1)
	defer c.runningCount.Add(-1)
	node := c.nodes[sent.Node.Address]
	if !sent.IsHedge {
		c.fullCount.Add(1)
	} else if c.hedgeCount.Add(1); node.refusesHedges {
		node = testNode{code: errcode.Overloaded}
	}
	if !clock.SleepFor(ctx, node.duration) {
		return "", ctx.Err()
	}
	if node.code != errcode.OK {
		return "", errcode.Errorf(node.code, "injected error")
	}
	return sent.Node.Address, nil
}

func (c *testCaller) ProbeNode(ctx context.Context, node *routing.Node) bool {
	c.runningCount.Add(1)
	defer c.runningCount.Add(-1)
	return !c.nodes[node.Address].isSilent || clock.SleepFor(ctx, time.Hour)
}

func (c *testCaller) runRead(ctx context.Context, policy *Policy, round *Round) (string, error) {
	var owners []*placement.Member
	for _, address := range []string{"a", "b", "c", "d"} {
		owners = append(owners, &placement.Member{Node: placement.Node{Address: address}})
	}
	route := router.CreateRoute(owners)
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return RunUntilResponse(ctx, policy, Request{Route: route, First: Attempt{Node: route.Owner}, Round: round}, c)
}

func TestTimeAndSourceOfTheResponse(t *testing.T) {
	type nodes = map[string]testNode
	cold, stallDuration := testNode{refusesHedges: true}, probeBackoff.Initial+ProbeTimeout
	for name, test := range map[string]struct {
		nodes            nodes
		expectedNode     string
		expectedCode     errcode.Code
		expectedDuration time.Duration
	}{
		"healthy":                 {nil, "a", errcode.OK, 0},
		"killed":                  {nodes{"a": killedNode}, "b", errcode.OK, 0},
		"three killed":            {nodes{"a": killedNode, "b": killedNode, "c": killedNode}, "local", errcode.OK, 0},
		"refused":                 {nodes{"a": {code: errcode.Overloaded}}, "", errcode.Overloaded, 0},
		"paused":                  {nodes{"a": pausedNode}, "b", errcode.OK, hedgeDelay},
		"killed, then paused":     {nodes{"a": killedNode, "b": pausedNode}, "c", errcode.OK, hedgeDelay},
		"paused, standby is cold": {nodes{"a": pausedNode, "b": cold}, "b", errcode.OK, stallDuration},
		"paused, then killed":     {nodes{"a": pausedNode, "b": killedNode}, "c", errcode.OK, stallDuration},
		"expensive read":          {nodes{"a": {duration: 5 * time.Second}, "b": cold}, "a", errcode.OK, 5 * time.Second},
		"failure does not restart the second attempt": {
			nodes{
				"a": {duration: time.Second, code: errcode.Unavailable, isSilent: true},
				"b": {duration: time.Second, refusesHedges: true}, "c": cold,
			}, "b", errcode.OK, stallDuration + time.Second,
		},
		"refusal does not end the first attempt": {
			nodes{"a": {duration: time.Second, isSilent: true}, "b": {code: errcode.Overloaded}, "c": cold},
			"a", errcode.OK, time.Second,
		},
		"hedge finds a large result": {
			nodes{"a": pausedNode, "b": {code: errcode.ReservationRequired}}, "", errcode.ReservationRequired, hedgeDelay,
		},
		"hedge finds an invalid argument": {
			nodes{"a": pausedNode, "b": {code: errcode.InvalidArgument}}, "", errcode.InvalidArgument, hedgeDelay,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			node, err := (&testCaller{nodes: test.nodes}).runRead(t.Context(), &Policy{HedgeDelay: hedgeDelay}, nil)
			duration := time.Since(startTime)
			if node != test.expectedNode || errcode.GetCode(err) != test.expectedCode || duration != test.expectedDuration {
				t.Errorf("%s: node=%q error=%v duration=%s, expected %q, code=%v and %s",
					name, node, err, duration, test.expectedNode, test.expectedCode, test.expectedDuration)
			}
		})
	}
}

// When every node is slow, a hedge starts later than its call and cannot win.
func TestOnlyLostHedgesAreLimited(t *testing.T) {
	const callCount = 5000
	for _, hasRound := range []bool{false, true} {
		for hedgeDuration, expectedCounts := range map[time.Duration][2]int64{
			0: {callCount, callCount}, 2 * hedgeDelay: {callCount / callsPerLostHedge, hedgeBurst + callCount/callsPerLostHedge},
		} {
			synctest.Test(t, func(t *testing.T) {
				caller := &testCaller{nodes: map[string]testNode{"a": {duration: 2 * hedgeDelay}, "b": {duration: hedgeDuration}}}
				policy := &Policy{HedgeDelay: hedgeDelay}
				var calls sync.WaitGroup
				for range callCount {
					var round *Round
					if hasRound {
						round = policy.StartRound(2)
						round.RecordAnswer()
					}
					calls.Go(func() {
						if _, err := caller.runRead(t.Context(), policy, round); err != nil {
							t.Error(err)
						}
					})
					time.Sleep(2 * time.Millisecond)
				}
				calls.Wait()
				if count := caller.hedgeCount.Load(); count < expectedCounts[0] || count > expectedCounts[1] {
					t.Errorf("hedge_duration=%v: hedge_count=%d, expected within %v", hedgeDuration, count, expectedCounts)
				}
			})
		}
	}
}

func TestAttemptsAreBoundedUnderRandomFaults(t *testing.T) {
	codes := []errcode.Code{errcode.OK, errcode.Unavailable, errcode.Internal, errcode.Overloaded}
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(1000) {
			random, caller := rand.New(rand.NewPCG(seed, 0)), &testCaller{nodes: map[string]testNode{}}
			for _, address := range []string{"a", "b", "c", "d", "local"} {
				caller.nodes[address] = testNode{
					duration: time.Millisecond << random.IntN(16), code: codes[random.IntN(len(codes))],
					isSilent: random.IntN(2) == 0, refusesHedges: random.IntN(2) == 0,
				}
			}
			startTime, description := time.Now(), fmt.Sprintf("seed=%d nodes=%+v", seed, caller.nodes)
			node, err := caller.runRead(t.Context(), &Policy{HedgeDelay: hedgeDelay}, nil)
			if (node == "") == (err == nil) || time.Since(startTime) > readTimeout || caller.runningCount.Load() != 0 {
				t.Fatalf("%s: node=%q error=%v duration=%s running_count=%d",
					description, node, err, time.Since(startTime), caller.runningCount.Load())
			}
			if fullCount := caller.fullCount.Load(); fullCount > routing.MaxAttemptCount || caller.hedgeCount.Load() > fullCount {
				t.Fatalf("%s: full_count=%d hedge_count=%d", description, fullCount, caller.hedgeCount.Load())
			}
		}
	})
}
