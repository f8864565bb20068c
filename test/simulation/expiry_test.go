package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

const expiryTolerance = 2 * time.Second

var expiryCounters = []string{"expired record", "extended record", "rewritten expired ID", "step of all clocks", "wrong clock of a minority"}

// lifetime bounds the expiry time of a record. The bounds differ after a TTL or a write with an unknown effect.
type lifetime struct {
	earliest, latest time.Time
	wasAbsent        bool
}

// expiringClient is the only client of a collection with a TTL. It adds each ID once, so no absent record may return.
type expiringClient struct {
	*modelClient
	ttl       time.Duration
	lifetimes []lifetime
	// hasWrongClocks allows late expiry.
	hasWrongClocks bool
}

func (c *cluster) createExpiringClient(random *rand.Rand) *expiringClient {
	return &expiringClient{
		modelClient: c.createModelClient(random, "expiring", 0), ttl: 1 + drawDuration(random, c.FaultPeriod/4),
		hasWrongClocks: random.IntN(2) == 0,
	}
}

func (e *expiringClient) sendRequests(ctx context.Context) {
	var steps sync.WaitGroup
	defer steps.Wait()
	if e.hasWrongClocks {
		random := deriveRandom(e.random)
		steps.Go(func() { e.stepClocks(ctx, random) })
	}
	for isEnabled := false; clock.SleepFor(ctx, drawDuration(e.random, 2*e.cluster.ThinkTime)); {
		if !isEnabled {
			body := jsonObject{"new_metadata": jsonObject{"logvec:ttl_seconds": e.ttl.Seconds()}}
			_, err := e.cluster.getAPI(e.random).SendRequest(ctx, http.MethodPut, e.path, body, nil)
			isEnabled = err == nil // It fails during faults, and before an upgrade is finalized.
			continue
		}
		_ = pickValue(e.random, e.addRecord, e.extendRecord, e.compareRecords)() // Requests may fail during faults.
	}
}

// stepClocks makes the clocks of a minority wrong, and steps all clocks briefly.
func (e *expiringClient) stepClocks(ctx context.Context, random *rand.Rand) {
	c := e.cluster
	drawStep := func() int64 {
		return int64(pickValue(random, time.Minute, -time.Minute, time.Hour, -time.Hour, 1000*time.Hour))
	}
	if hosts := c.listHosts(membership.RoleLog); random.IntN(2) == 0 {
		c.recordEvent("wrong clock of a minority")
		for _, index := range random.Perm(len(hosts))[:c.ReplicationFactor/2] {
			hosts[index].clockError.Store(drawStep())
		}
		return
	}
	defer c.clockStep.Store(0)
	for clock.SleepFor(ctx, drawDuration(random, c.FaultDuration)) {
		c.recordEvent("step of all clocks")
		c.clockStep.Store(drawStep())
		clock.SleepFor(ctx, drawDuration(random, c.FaultDuration))
		c.clockStep.Store(0)
	}
}

func (e *expiringClient) addRecord() error {
	body, startTime := jsonObject{"ids": []string{fmt.Sprint(len(e.lifetimes))}, "embeddings": [][]int{{1}}}, time.Now()
	err := e.sendRequest(http.MethodPost, "add", body, nil)
	// The shard's clock may differ from the true time by less than a correction.
	const clockTolerance = 100 * time.Millisecond
	added := lifetime{earliest: startTime.Add(e.ttl - clockTolerance), latest: time.Now().Add(e.ttl + expiryTolerance)}
	if err != nil {
		added = lifetime{}
	}
	e.lifetimes = append(e.lifetimes, added)
	return err
}

func (e *expiringClient) extendRecord() error {
	index := len(e.lifetimes) - 1 - e.random.IntN(3)
	if index < 0 || e.lifetimes[index].earliest.IsZero() {
		return nil
	}
	bounds, expiryTime := &e.lifetimes[index], time.Now().Add(drawDuration(e.random, e.ttl)).Truncate(time.Second/4)
	metadata := jsonObject{"logvec:expires_at": float64(expiryTime.UnixMilli()) / 1000}
	body := jsonObject{"ids": []string{fmt.Sprint(index)}, "metadatas": []jsonObject{metadata}}
	err := e.sendRequest(http.MethodPost, "update", body, nil)
	switch {
	case errors.Is(err, errNoEffect):
	case err != nil:
		*bounds = lifetime{} // The update may be applied at any later time.
	case time.Now().Before(bounds.earliest):
		e.cluster.counters.addCount("extended record", 1)
		bounds.earliest, bounds.latest = expiryTime, expiryTime
	case expiryTime.Before(bounds.earliest):
		bounds.earliest = expiryTime
	case expiryTime.After(bounds.latest):
		bounds.latest = expiryTime
	}
	return err
}

func (e *expiringClient) compareRecords() error {
	var answer struct{ IDs []string }
	startTime := time.Now()
	if err := e.sendRequest(http.MethodPost, "get", jsonObject{}, &answer); err != nil {
		return err
	}
	for index := range e.lifetimes {
		bounds, isPresent := &e.lifetimes[index], slices.Contains(answer.IDs, fmt.Sprint(index))
		isLate := startTime.Sub(bounds.latest) > expiryTolerance && !e.hasWrongClocks
		switch {
		case bounds.earliest.IsZero():
		case isPresent && (bounds.wasAbsent || isLate), !isPresent && time.Now().Before(bounds.earliest):
			e.cluster.reportViolation("record %d has is_present=%t from %v to %v, with bounds %v and %v, was_absent=%t",
				index, isPresent, startTime, time.Now(), bounds.earliest, bounds.latest, bounds.wasAbsent)
		case !isPresent && !bounds.wasAbsent:
			bounds.wasAbsent = true
			e.cluster.counters.addCount("expired record", 1)
		}
	}
	return nil
}
