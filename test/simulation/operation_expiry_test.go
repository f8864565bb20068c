package simulation

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"
)

// The model's collection also has records with an expiry time, which updates change. A further model has a TTL instead.
var _ = registerOperation(operation{
	name: "expiry", percent: 60, effects: []string{"expired record"}, counters: []string{"extended record"},
	adjustScenario: func(s *scenario, random *rand.Rand) { s.HasTTLModel = random.IntN(3) > 0 },
	startOnModel: func(m *modelClient) workload {
		return workload{stepWeight: 6, runStep: func() error { return pickValue(m.random, m.addExpiringRecord, m.extendRecord)() }}
	},
})

func (m *modelClient) drawExpiryTime() time.Time {
	meanAge := cmp.Or(m.ttl, m.cluster.FaultPeriod/4*time.Duration(1+2*len(m.cluster.Recoveries)))
	return time.Now().Add(drawDuration(m.random, meanAge)).Truncate(time.Second / 4)
}

func encodeExpiryTime(expiryTime time.Time) float64 { return float64(expiryTime.UnixMilli()) / 1000 }

// addExpiringRecord uses each ID once, so no absent record may return. No filter of the model matches its group.
func (m *modelClient) addExpiringRecord() error {
	// The shard's clock may differ from the true time by less than a correction.
	const clockTolerance, coordinate = 100 * time.Millisecond, 1e6
	metadata, startTime, expiryTime := jsonObject{"group": -1}, time.Now(), m.drawExpiryTime()
	if m.ttl == 0 {
		metadata[expiryKey] = encodeExpiryTime(expiryTime)
	}
	body := jsonObject{"ids": []string{formatExpiringID(len(m.lifetimes))}, "embeddings": [][]float32{{coordinate, 0}}, "metadatas": []jsonObject{metadata}}
	err := m.sendRequest(http.MethodPost, "add", body, nil)
	added := lifetime{earliest: expiryTime, latest: expiryTime}
	if err != nil {
		added = lifetime{}
	} else if m.ttl > 0 {
		added = lifetime{earliest: startTime.Add(m.ttl - clockTolerance), latest: time.Now().Add(m.ttl + expiryTolerance)}
	}
	m.lifetimes = append(m.lifetimes, added)
	return err
}

func (m *modelClient) extendRecord() error {
	index := len(m.lifetimes) - 1 - m.random.IntN(3)
	if index < 0 || m.lifetimes[index].earliest.IsZero() {
		return nil
	}
	bounds, expiryTime := &m.lifetimes[index], m.drawExpiryTime()
	body := jsonObject{"ids": []string{formatExpiringID(index)}, "metadatas": []jsonObject{{expiryKey: encodeExpiryTime(expiryTime)}}}
	err := m.sendRequest(http.MethodPost, "update", body, nil)
	switch {
	case errors.Is(err, errNoEffect):
	case err != nil:
		*bounds = lifetime{} // The update may be applied at any later time.
	case time.Now().Before(bounds.earliest):
		m.cluster.counters.addCount("extended record", 1)
		bounds.earliest, bounds.latest = expiryTime, expiryTime
	case expiryTime.Before(bounds.earliest):
		bounds.earliest = expiryTime
	case expiryTime.After(bounds.latest):
		bounds.latest = expiryTime
	}
	return err
}
