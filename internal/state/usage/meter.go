package usage

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// ReportInterval bounds the counts that a node loses in a crash, while the ledger is available.
	ReportInterval = 10 * time.Second
	// reportTimeout exceeds an election, and ends a round before the next one is due.
	reportTimeout = ReportInterval / 2
	// stripeCount is prime, because incarnations can have a constant stride.
	stripeCount = 61
)

// Meter counts the requests of one node, and reports them to the ledger. It keeps what it cannot report, which is at
// most one entry per tenant and day.
type Meter struct {
	log     statemachine.Client
	stripes [stripeCount]stripe

	// The following fields belong to ReportCounts. queues is indexed by shard ID - 1.
	reporterID uint64
	queues     [maxLedgerShardCount]reportQueue
}

type stripe struct {
	mutex sync.Mutex // guards tenants
	// tenants is keyed by incarnation.
	tenants map[uint64]*tenantCounts
	_       [48]byte // Each stripe has its own cache line.
}

type tenantCounts struct {
	Counts
	owner *tenant.Tenant
}

// reportQueue has what one shard has not acknowledged.
type reportQueue struct {
	// command, if not nil, may have been applied. It is repeated unchanged, and the ledger recognizes its sequence.
	command  []byte
	sequence uint64
	backlog  map[Key]Counts
}

// NewMeter returns a Meter without counts.
func NewMeter(log statemachine.Client) *Meter {
	return &Meter{log: log, reporterID: rand.Uint64()}
}

// AddCounts is safe for concurrent use. It allocates only for a tenant's first request after a report.
func (m *Meter) AddCounts(owner *tenant.Tenant, added Counts) {
	selected := &m.stripes[owner.Incarnation%stripeCount]
	selected.mutex.Lock()
	defer selected.mutex.Unlock()
	counts := selected.tenants[owner.Incarnation]
	if counts == nil {
		if selected.tenants == nil {
			selected.tenants = map[uint64]*tenantCounts{}
		}
		counts = &tenantCounts{owner: owner}
		selected.tenants[owner.Incarnation] = counts
	}
	counts.addCounts(added)
}

// RunReports calls ReportCounts every ReportInterval, until ctx ends.
func (m *Meter) RunReports(ctx context.Context) {
	clock.RunPeriodically(ctx, ReportInterval, m.ReportCounts)
}

// ReportCounts sends all counts, and keeps those that fail for its next call. Its calls must not overlap.
func (m *Meter) ReportCounts(ctx context.Context) {
	m.queueCounts()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var senders sync.WaitGroup
	for index := range m.queues {
		if queue := &m.queues[index]; queue.prepareCommand(m.reporterID) {
			senders.Go(func() {
				for ctx.Err() == nil && queue.prepareCommand(m.reporterID) {
					if _, err := m.log.Propose(ctx, getAddress(statemachine.ShardID(index+1), commandAddCounts), queue.command); err != nil {
						return
					}
					queue.command = nil
				}
			})
		}
	}
	senders.Wait()
}

func (m *Meter) queueCounts() {
	day := ConvertToDay(time.Now())
	for index := range m.stripes {
		selected := &m.stripes[index]
		selected.mutex.Lock()
		tenants := selected.tenants
		selected.tenants = nil
		selected.mutex.Unlock()
		for _, counts := range tenants {
			key := createKey(counts.owner, day)
			queue := &m.queues[selectShard(m.log, key.NameHash)-1]
			if queue.backlog == nil {
				queue.backlog = map[Key]Counts{}
			}
			counts.addCounts(queue.backlog[key])
			queue.backlog[key] = counts.Counts
		}
	}
}

// prepareCommand reports whether q has a command to send.
func (q *reportQueue) prepareCommand(reporterID uint64) bool {
	if q.command != nil || len(q.backlog) == 0 {
		return q.command != nil
	}
	q.sequence++
	q.command = wire.AppendUvarint(wire.AppendUint64(nil, reporterID), q.sequence)
	entryCount := 0
	for key, counts := range q.backlog {
		q.command = appendCounts(AppendKey(q.command, key), counts)
		delete(q.backlog, key)
		if entryCount++; entryCount == maxCommandEntryCount {
			break
		}
	}
	return true
}
