package tenant

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// The rate quota is the generic cell rate algorithm. An admitted request adds 1 s / RequestsPerSecond to
// the tenant's debt, the debt decreases in real time, and a request that would raise it above requestBurst
// is refused. Each node decides from its own copy of the debt, and exchanges it with the system shard's
// leader every rateExchangeInterval. What the nodes admit in excess between two exchanges stays in the
// debt, so the long-term rate is exact. Without a leader, each node enforces the whole quota by itself.
const (
	// requestBurst is how much of its request rate an idle tenant may use at once.
	requestBurst         = time.Second
	rateExchangeInterval = 100 * time.Millisecond
	// ledgerPruneInterval is the time between removals of tenants without debt from the leader's ledger.
	ledgerPruneInterval = time.Minute
)

// charge is the debt that one node added for a tenant since its previous exchange.
type charge struct {
	_           struct{} `cbor:",toarray"`
	Incarnation uint64
	Debt        time.Duration
}

// AdmitRequest counts one request against the rate quota of a tenant that this Client returned.
func (c *Client) AdmitRequest(tenant *Tenant) error {
	requestsPerSecond, used := tenant.Quota.RequestsPerSecond, tenant.usage
	if requestsPerSecond == 0 {
		return nil
	}
	// A refused request also makes the tenant active, so that this node keeps learning of other nodes' charges.
	defer c.activeTenants.addTenant(tenant)
	now, cost := int64(time.Since(used.creationTime)), int64(time.Second)/requestsPerSecond
	for {
		previous := used.arrivalTime.Load()
		next := max(previous, now) + cost
		if excess := time.Duration(next-now) - requestBurst; excess > 0 {
			err := errcode.Errorf(errcode.Overloaded,
				"Quota exceeded: tenant [%s] is limited to requests_per_second=%d", tenant.Name, requestsPerSecond)
			err.RetryAfter = excess
			return err
		}
		if used.arrivalTime.CompareAndSwap(previous, next) {
			used.unreportedDebt.Add(cost)
			return nil
		}
	}
}

// tenantList holds each tenant that sent a request since the previous exchange once, so the tenant count bounds it.
type tenantList struct {
	mutex   sync.Mutex
	tenants []*Tenant
}

func (l *tenantList) addTenant(tenant *Tenant) {
	if !tenant.usage.isActive.Load() && !tenant.usage.isActive.Swap(true) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.tenants = append(l.tenants, tenant)
	}
}

func (l *tenantList) takeTenants() (tenants []*Tenant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tenants, l.tenants = l.tenants, nil
	for _, tenant := range tenants {
		tenant.usage.isActive.Store(false)
	}
	return tenants
}

func (c *Client) runRateExchanges(ctx context.Context) {
	clock.RunPeriodically(ctx, rateExchangeInterval, func(ctx context.Context) {
		// A paused leader would add all queued reports at once when it resumes, including debt that has been repaid.
		if tenants := c.activeTenants.takeTenants(); c.cache.getAge() >= requestBurst {
			c.deferCharges(tenants)
		} else if len(tenants) > 0 {
			c.exchangeDebts(ctx, tenants)
		}
	})
}

// deferCharges keeps for the next exchange only the part of each unreported debt that is still outstanding on this node.
func (c *Client) deferCharges(tenants []*Tenant) {
	for _, tenant := range tenants {
		used := tenant.usage
		if debt := min(used.unreportedDebt.Swap(0), used.arrivalTime.Load()-int64(time.Since(used.creationTime))); debt > 0 {
			used.unreportedDebt.Add(debt)
			c.activeTenants.addTenant(tenant)
		}
	}
}

// exchangeDebts reports this node's charges, and adopts the cluster's debts. After a failure the local debts stay in effect.
func (c *Client) exchangeDebts(ctx context.Context, tenants []*Tenant) {
	charges, earlierDebts := make([]charge, len(tenants)), make([]time.Duration, len(tenants))
	for index, tenant := range tenants {
		charges[index] = charge{Incarnation: tenant.Incarnation, Debt: time.Duration(tenant.usage.unreportedDebt.Swap(0))}
		earlierDebts[index] = time.Duration(tenant.usage.arrivalTime.Load()) - time.Since(tenant.usage.creationTime) - charges[index].Debt
	}
	ctx, cancel := context.WithTimeout(ctx, requestBurst)
	defer cancel()
	startTime := time.Now()
	body, err := c.config.Client.ReadHint(ctx, getAddress(readDebts), wire.Marshal(request{Charges: charges, EarlierDebts: earlierDebts}))
	var debts []time.Duration
	if err != nil || wire.Unmarshal(body, &debts) != nil || len(debts) != len(tenants) {
		return
	}
	for index, tenant := range tenants {
		used := tenant.usage
		shared := int64(startTime.Sub(used.creationTime)+debts[index]) + used.unreportedDebt.Load()
		// Losing this race to a request delays the adoption by one exchange.
		if local := used.arrivalTime.Load(); shared > local {
			used.arrivalTime.CompareAndSwap(local, shared)
		}
	}
}

// debtLedger is soft state of the system shard's leader. A new leader recovers the debts from the reports until recoveryEndTime.
type debtLedger struct {
	mutex sync.Mutex // guards the fields below; reads run concurrently
	// arrivalTimes holds, by incarnation, the time at which a tenant's debt reaches zero.
	arrivalTimes                   map[uint64]statemachine.Time
	nextPruneTime, recoveryEndTime statemachine.Time
}

// ResetLeaderTimes implements statemachine.LeaderTimeKeeper.
func (m *machine) ResetLeaderTimes() {
	m.ledger.mutex.Lock()
	defer m.ledger.mutex.Unlock()
	m.ledger.arrivalTimes, m.ledger.nextPruneTime = nil, 0
}

// addCharges returns the resulting debt of each charge's tenant.
func (l *debtLedger) addCharges(charges []charge, earlierDebts []time.Duration, now statemachine.Time) []time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.arrivalTimes == nil {
		l.arrivalTimes, l.recoveryEndTime = map[uint64]statemachine.Time{}, now+statemachine.Time(requestBurst)
	}
	if now >= l.nextPruneTime {
		l.nextPruneTime = now + statemachine.Time(ledgerPruneInterval)
		maps.DeleteFunc(l.arrivalTimes, func(_ uint64, arrivalTime statemachine.Time) bool { return arrivalTime <= now })
	}
	debts := make([]time.Duration, len(charges))
	for index, added := range charges {
		// A delayed report includes debt that has since been repaid. One interval cannot add more than this.
		debt := min(max(added.Debt, 0), requestBurst+rateExchangeInterval)
		// Later reports repeat this ledger's own debts, which their network delay would increase.
		if now < l.recoveryEndTime && index < len(earlierDebts) {
			l.arrivalTimes[added.Incarnation] = max(l.arrivalTimes[added.Incarnation], now+statemachine.Time(earlierDebts[index]))
		}
		// Repayment began when the requests arrived, up to one interval ago.
		arrivalTime := max(l.arrivalTimes[added.Incarnation], now-statemachine.Time(rateExchangeInterval)) + statemachine.Time(debt)
		l.arrivalTimes[added.Incarnation], debts[index] = arrivalTime, time.Duration(arrivalTime-now)
	}
	return debts
}
