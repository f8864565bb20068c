package tenant

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// blockReads lets every request wait until its deadline, as during an election.
func blockReads(ctx context.Context, _ statemachine.Address, _ bool, _ func() ([]byte, error)) ([]byte, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	<-ctx.Done()
	return nil, errcode.Errorf(errcode.Unavailable, "no leader")
}

// newPausedClient returns a client without periodic work, as in a process that has not run since its last refresh.
func newPausedClient(t *testing.T, f *fixture) *Client {
	paused := &Client{config: f.local.config, cache: newCache(f.cluster, f.local.config.Logger)}
	paused.goroutines.Go(func() { paused.cache.runRefreshes(t.Context()) })
	t.Cleanup(paused.goroutines.Wait)
	synctest.Wait()
	paused.cache.gapTimer.Stop()
	return paused
}

func TestResumedNodeRefreshesBeforeItAcceptsAKey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key, secret := f.createTenantWithKey(t, "acme", false)
		paused := newPausedClient(t, f)
		requireAuthentication(t, paused, secret, errcode.OK)
		requireCode(t, f.local.RevokeKey(t.Context(), &Tenant{Name: "acme"}, key.ID), errcode.OK)
		time.Sleep(3 * time.Second)
		requireAuthentication(t, paused, secret, errcode.Unauthenticated)
	})
}

func TestOnlyTheFirstRequestAfterAPauseWaitsForAnUnreachableSystemShard(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, secret := f.createTenantWithKey(t, "acme", false)
		requireAuthentication(t, f.remote, secret, errcode.OK)
		f.cluster.SetInterceptor(blockReads)
		time.Sleep(3 * time.Second)
		for index, expectedDelay := range []time.Duration{0, electionTimeout + outageTimeout, 0} {
			startTime := time.Now()
			if index == 1 {
				f.remote.cache.pauses.lastTick.Store(new(startTime.Add(-time.Second)))
			}
			if requireAuthentication(t, f.remote, secret, errcode.OK); time.Since(startTime) != expectedDelay {
				t.Errorf("request=%d took %s, expected %s", index, time.Since(startTime), expectedDelay)
			}
		}
	})
}

// skewedVoters has one clock per offset, relative to that of the query node.
type skewedVoters struct {
	statemachine.Client
	offsets []time.Duration
}

func (v skewedVoters) ReadClocks(context.Context, statemachine.ShardID) (readings []statemachine.ClockReading, voterCount int) {
	for _, offset := range v.offsets {
		unixTime := time.Duration(time.Now().Add(offset).UnixNano())
		readings = append(readings, statemachine.ClockReading{Earliest: unixTime, Latest: unixTime})
	}
	return readings, len(v.offsets)
}

func TestKeyExpiresByAMajorityOfTheSystemShardsClocks(t *testing.T) {
	for expected, offsets := range map[errcode.Code][]time.Duration{
		errcode.Unauthenticated: {time.Hour, 0, time.Hour},
		errcode.OK:              {0, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := NewService(DataOperations{}, time.Hour)
			runLeader := service.RunLeader
			service.RunLeader = func(ctx context.Context, shardID statemachine.ShardID, client statemachine.Client) {
				runLeader(ctx, shardID, skewedVoters{client, offsets})
			}
			cluster := statemachinetest.NewCluster(1, service)
			defer cluster.Close()
			client := NewClient(Config{Client: cluster})
			defer client.Close()
			synctest.Wait()
			options := KeyOptions{Restrictions: Restrictions{ExpiresAt: time.Now().Add(time.Minute).Unix()}}
			_, secret, err := client.CreateKey(t.Context(), &Tenant{Name: DefaultName}, options)
			requireCode(t, err, errcode.OK)
			requireAuthentication(t, client, secret, expected)
		})
	}
}
