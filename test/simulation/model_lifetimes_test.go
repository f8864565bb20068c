package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	expiryKey, ttlKey = "logvec:expires_at", "logvec:ttl_seconds"
	expiryTolerance   = 2 * time.Second
	expiringIDPrefix  = "expiring-"
)

// lifetime bounds the expiry time of a record. The bounds differ after a TTL, and are zero after a write with an unknown effect.
type lifetime struct {
	earliest, latest time.Time
	wasAbsent        bool
}

// formatExpiringID takes an index of modelClient.lifetimes.
func formatExpiringID(index int) string { return fmt.Sprint(expiringIDPrefix, index) }

func isExpiringID(id string) bool { return strings.HasPrefix(id, expiringIDPrefix) }

// mayBePresent and mayBeAbsent describe a read from startTime until now.
func (l lifetime) mayBePresent(startTime time.Time, hasWrongClocks bool) bool {
	return l.earliest.IsZero() || !l.wasAbsent && (hasWrongClocks || startTime.Sub(l.latest) <= expiryTolerance)
}

func (l lifetime) mayBeAbsent() bool { return !time.Now().Before(l.earliest) }

// compareLifetimes takes all IDs of the collection, from a read that began at startTime.
func (m *modelClient) compareLifetimes(ids []string, startTime time.Time) {
	for index := range m.lifetimes {
		bounds, isPresent := &m.lifetimes[index], slices.Contains(ids, formatExpiringID(index))
		switch {
		case bounds.earliest.IsZero():
		case isPresent && !bounds.mayBePresent(startTime, m.cluster.HasWrongClocks), !isPresent && !bounds.mayBeAbsent():
			m.cluster.reportViolation("id=%s of %s has is_present=%t from %v to %v, with bounds %v and %v, was_absent=%t",
				formatExpiringID(index), m.path, isPresent, startTime, time.Now(), bounds.earliest, bounds.latest, bounds.wasAbsent)
		case !isPresent && !bounds.wasAbsent:
			bounds.wasAbsent = true
			m.cluster.counters.addCount("expired record", 1)
		}
	}
}

// countExpiringRecords bounds their number in a read from startTime until now.
func (m *modelClient) countExpiringRecords(startTime time.Time) (minCount, maxCount int) {
	for _, bounds := range m.lifetimes {
		if !bounds.mayBeAbsent() {
			minCount++
		}
		if bounds.mayBePresent(startTime, m.cluster.HasWrongClocks) {
			maxCount++
		}
	}
	return minCount, maxCount
}

// replaceLifetimes takes those of an earlier state. The records that were added since must stay absent.
func (m *modelClient) replaceLifetimes(earlier []lifetime) {
	absent := lifetime{earliest: time.Now(), latest: time.Now(), wasAbsent: true}
	m.lifetimes = slices.Concat(earlier, slices.Repeat([]lifetime{absent}, len(m.lifetimes)-len(earlier)))
}
