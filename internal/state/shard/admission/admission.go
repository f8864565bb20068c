// Package admission delays, orders or refuses the commands of a shard on its leader. Its state is not replicated.
package admission

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/expiry"
	"github.com/nerola/logvec/internal/state/shard/idempotency"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/tracking"
	"github.com/nerola/logvec/internal/statemachine"
)

// The numbers are explained in journal/decisions/backpressure.md.
const (
	// pacingThreshold is the share of a limit above which appends are delayed.
	pacingThreshold = 0.8
	// pacedRecordDelay is the delay per record at the limit. It falls quadratically to zero at pacingThreshold.
	pacedRecordDelay = 200 * time.Microsecond
	// MaxPacingDelay leaves most of statemachine.RequestTimeout for the append itself.
	MaxPacingDelay = 3 * time.Second
	// deleteHeadroom lets deletes pass a collection or tenant limit that refuses other writes.
	deleteHeadroom = 1.1

	// At a limit, maxWaiters appends of a collection wait for room, for at most MaxWaitTime, which outlasts the
	// replacement of a failed compactor. Others are refused at once, and so are those beyond maxWaitingBytes.
	maxWaiters        = 32
	maxWaitingBytes   = 64 << 20
	MaxWaitTime       = statemachine.Time(7 * time.Second)
	WaitPollInterval  = 50 * time.Millisecond
	refusalRetryAfter = time.Second
	// maxBlockedWriters bounds the collections that are remembered as being at a limit.
	maxBlockedWriters = 1 << 14
)

// writerState exists while a collection has appends in flight or is at a limit.
type writerState struct {
	inFlight collection.LogSize
	// pacedBytes is the part of inFlight that is still paced. Those appends follow a reservation or an exclusive append.
	pacedBytes uint64
	// hasExclusiveAppend means that later and paced appends wait for one in flight.
	hasExclusiveAppend bool
	// The next five fields cover only the proposed appends, which are those in flight whose delay has ended.
	// firstExpiry is at most that of any of them, and lastStartTime at least its arrival time.
	firstExpiry   collection.ExpirySecond
	lastStartTime statemachine.Time
	proposedCount int
	// expiringCount counts those that have a first expiry. The others may never drain.
	expiringCount int
	// nonDeleteCount counts those whose effect can depend on an expiry.
	nonDeleteCount int

	isBlocked bool
	// Blocked appends wait until these times, which are zero until one is blocked. Deletes have higher limits, and so
	// their own.
	waitEndTime, deleteWaitEndTime statemachine.Time
	// blockedDeleteBytes is the size of the last blocked delete. A smaller one that passes does not end its wait.
	blockedDeleteBytes uint64
	// exceedsBacklog means that the limit is one of the collection's own.
	exceedsBacklog bool
	// A waiting append calls Admit once per WaitPollInterval, so the calls in one interval count the waiters.
	intervalStart statemachine.Time
	waiterCount   int
	waitingBytes  uint64
	roomWaiters   []roomWaiter
}

// Admitter implements statemachine.Admitter. It only reads replicated state, and its own is not replicated.
type Admitter struct {
	registry  *registry.Registry
	writeKeys *idempotency.Table
	writes    *tracking.Table
	expiry    *expiry.Table
	config    *policy.Config
	metrics   *Metrics

	mutex   sync.Mutex // guards the fields below
	writers map[collection.ID]writerState
	// blockedCount counts the writers with isBlocked.
	blockedCount int
	reservations reservationTable
	historyFence historyFence
	// expiredAppends has the oldest one of each collection.
	expiredAppends map[collection.ID]expiredAppend
	// writeTurnEndTimes is keyed by the source of a fork.
	writeTurnEndTimes map[collection.ID]statemachine.Time
	// proposalSequence is that of the latest proposed append. drainWaiters is keyed by the source of a fork.
	proposalSequence uint64
	drainWaiters     map[collection.ID][]*drainWaiter
}

// New returns an admitter for the members of collections.
func New(
	collections *registry.Registry, keys *idempotency.Table, writes *tracking.Table, expiries *expiry.Table,
	config *policy.Config, metrics *Metrics,
) *Admitter {
	return &Admitter{
		registry: collections, writeKeys: keys, writes: writes, expiry: expiries, config: config, metrics: metrics,
		writers: map[collection.ID]writerState{}, reservations: reservationTable{}, expiredAppends: map[collection.ID]expiredAppend{},
		writeTurnEndTimes: map[collection.ID]statemachine.Time{}, drainWaiters: map[collection.ID][]*drainWaiter{},
	}
}

// limitUsage is the share of one limit that an append would bring into use.
type limitUsage struct {
	name       string
	used, size float64
}

func (u limitUsage) getShare() float64 { return u.used / u.size }

// findTightestLimit returns the limit of the collection or tenant that is closest to being exceeded.
func (a *Admitter) findTightestLimit(
	c *registry.Collection,
	pending collection.LogSize,
	requestBytes uint64,
	isDelete bool,
	diskUsage float64,
) limitUsage {
	headroom := 1.0
	if isDelete {
		headroom = deleteHeadroom
	}
	backlog, tenant := c.GetBacklog().AddSize(pending), c.GetDatabase().Tenant
	tenantBytes := tenant.LogBytes + uint64(tenant.InFlightBytes.Load()) + requestBytes
	tightest := limitUsage{"backlog_records", float64(backlog.Records), headroom * float64(a.config.MaxBacklogRecords)}
	disk := limitUsage{"wal_usage", diskUsage, statemachine.MaxWriteDiskUsage}
	switch {
	case isDelete:
		disk.size = statemachine.MaxDeleteDiskUsage
	case 4*tenant.LogBytes >= a.registry.GetLogBytes() && tenant.LogBytes >= uint64(a.config.LargeBytes):
		disk.size = statemachine.ReservedDiskUsage // A tenant with a quarter of the shard's tail is the offender.
	}
	if disk.size != statemachine.ReservedDiskUsage && disk.used <= disk.size {
		disk.used = 0 // Only the offender is paced.
	}
	for _, usage := range [...]limitUsage{
		{"backlog_bytes", float64(backlog.Bytes), headroom * float64(a.config.MaxBacklogBytes)},
		{"tenant_log_bytes", float64(tenantBytes), headroom * float64(a.config.MaxTenantLogBytes)},
		disk,
	} {
		if usage.getShare() > tightest.getShare() {
			tightest = usage
		}
	}
	return tightest
}

// checkLocks stops a write to a collection whose deletion may be committed. c may be nil.
func (a *Admitter) checkLocks(c *registry.Collection, command *statemachine.Command) (statemachine.Admission, error) {
	if a.registry.Locks.IsEmpty() || c == nil {
		return statemachine.Admission{}, nil
	}
	database := c.GetDatabase()
	admission, err := a.registry.Locks.AdmitWrite(
		command.Time,
		deletelock.Target{ID: c.ID},
		deletelock.Target{ID: database.ID},
		deletelock.Target{Tenant: database.Tenant.Name},
	)
	if admission.Tenant = database.Tenant.Name; admission.Retry {
		a.recordDelayedWrite(c.ID, command)
	}
	return admission, err
}

// admitLock charges a tenant for the whole deletion, because the commands that end a lock must not wait.
func (a *Admitter) admitLock(command *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	const laterCommandCount = 2 // The deletion itself, or an abort and an unlock.
	var lock deletelock.Lock
	// Only the admin key deletes a tenant.
	if err := shardproto.DecodeRequest(command.Body, &lock); err != nil || lock.Target.Tenant != "" {
		return statemachine.Admission{}, err
	}
	if a.isWriteTurn(lock.ForkSource, command.Time) {
		return statemachine.Admission{Delay: forkPollInterval, Retry: true, Tenant: lock.Tenant}, nil
	}
	sizeBytes := len(command.Body) + laterCommandCount*(len(command.Body)+statemachine.CommandOverheadBytes)
	return log.AdmitTenantWrite(lock.Tenant, sizeBytes, statemachine.MaxCatalogDeletionDiskUsage), nil
}

// Admit implements statemachine.Admitter. Only appends and deletion locks are limited.
func (a *Admitter) Admit(command *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	switch kind := command.Kind; {
	case shardproto.IsAppend(kind):
		return a.admitAppend(command, nil, log)
	case kind == shardproto.CommandAppendIf:
		return a.admitConditionalAppend(command, log)
	case kind == shardproto.CommandAcquireJob || kind == shardproto.CommandRenewJob || kind == shardproto.CommandCommitJob:
		// Behind the queued appends, leases would expire while the log most needs their jobs.
		return statemachine.Admission{IsUrgent: true}, nil
	case kind == shardproto.CommandStoreKey:
		return a.admitKeyRequest(command, log)
	case kind == shardproto.CommandPostponeExpiry:
		return statemachine.Admission{}, a.expiry.AdmitPostponement(command.Body)
	case kind == deletelock.CommandLock:
		return a.admitLock(command, log)
	case kind == shardproto.CommandPrepareAppend:
		return a.admitPreparation(command, log)
	case kind == shardproto.CommandNoOperation && len(command.Body) == len(collection.ID{}):
		return a.checkLocks(a.registry.FindVisible(collection.ID(command.Body)), command)
	default:
		return statemachine.Admission{}, nil
	}
}

// admitAppend gets a nil condition for an unconditional append.
func (a *Admitter) admitAppend(
	command *statemachine.Command,
	condition *shardproto.AppendCondition,
	log statemachine.LogStatus,
) (result statemachine.Admission, _ error) {
	decoded, err := a.decodeAppend(command, condition)
	if err != nil {
		if condition != nil && errcode.GetCode(err) == errcode.Conflict && decoded.Batch.GetOffsetCount() == 0 {
			a.releaseReservation(&decoded, condition, command.Time)
		}
		return statemachine.Admission{}, err
	}
	defer func() { result.Tenant = decoded.Target.GetDatabase().Tenant.Name }()
	if admission, err := a.checkLocks(decoded.Target, command); admission.Retry || err != nil {
		return admission, err
	}
	// The first chunk of an upload is checked like the whole batch, so that a refused write uses no log space.
	if !decoded.IsFinal() && decoded.Chunk.Position > 0 && log.DiskUsage <= statemachine.MaxWriteDiskUsage &&
		condition == nil {
		return log.AdmitTenantWrite(
			decoded.Target.GetDatabase().Tenant.Name,
			len(command.Body),
			statemachine.MaxWriteDiskUsage,
		), nil
	}
	size := collection.LogSize{Records: uint64(decoded.Batch.GetOffsetCount()), Bytes: uint64(decoded.BatchLength)}
	maxBytes := min(
		a.config.MaxBacklogBytes,
		a.config.MaxTenantLogBytes,
	)
	if size.Records > uint64(a.config.MaxBacklogRecords) ||
		size.Bytes > uint64(maxBytes) {
		return statemachine.Admission{}, errcode.Errorf(errcode.TooLarge,
			"a write of %d records and %d bytes exceeds the backlog limit of %d records and %d bytes",
			size.Records, size.Bytes, a.config.MaxBacklogRecords, maxBytes)
	}
	if err := requireChecks(&decoded); err != nil {
		return statemachine.Admission{}, err
	}
	isDelete := decoded.Batch.Operation.IsDelete()
	id, tenant := decoded.Target.ID, decoded.Target.GetDatabase().Tenant

	a.mutex.Lock()
	defer a.mutex.Unlock()
	writer := a.writers[id]
	isPacedAlone := true
	if !a.reservations.needsExclusiveAccess(id, condition) {
		condition, isPacedAlone = nil, condition != nil && size.Records <= maxPacedAloneRecords
	}
	admission, err := a.reservations.checkAppend(id, &writer, condition, command.Time)
	if !admission.Retry && err == nil {
		admission, err = a.checkExpiryLocked(&decoded, &writer, condition, command)
	}
	if admission.Retry || err != nil {
		return admission, err
	}
	precedingSize := a.sumPrecedingSize(decoded.Target, &writer, command, log.DiskUsage)
	limit := a.findTightestLimit(decoded.Target, precedingSize.AddSize(size), size.Bytes, isDelete, log.DiskUsage)
	if limit.getShare() > 1 {
		return a.blockAppendLocked(id, limit, size, isDelete, command)
	}
	maxDiskUsage := statemachine.MaxWriteDiskUsage
	if isDelete {
		maxDiskUsage = statemachine.MaxDeleteDiskUsage
	}
	if usedBytes, limitBytes := log.ChargeTenant(tenant.Name, len(command.Body), maxDiskUsage); usedBytes > limitBytes {
		return a.blockAppendLocked(
			id,
			limitUsage{"tenant_wal_bytes", float64(usedBytes), float64(limitBytes)},
			size,
			isDelete,
			command,
		)
	}
	if size.Bytes >= writer.blockedDeleteBytes {
		writer.deleteWaitEndTime = 0
	}
	if writer.isBlocked && !isDelete {
		writer.isBlocked = false
		a.blockedCount--
	}
	writer.removeRoomWaiter(command)
	writer.inFlight = writer.inFlight.AddSize(size)
	tenant.InFlightBytes.Add(int64(size.Bytes))
	var delay time.Duration
	switch {
	case !decoded.IsFinal():
	case isPacedAlone:
		delay = a.getPacingDelay(size.Records, limit.getShare())
	default:
		delay = a.getPacingDelay(writer.inFlight.Records, limit.getShare())
	}
	// After a long wait for room, the whole delay would exceed the deadline.
	if delay = max(0, min(delay, time.Duration(command.ArrivalTime+MaxWaitTime-command.Time))); delay > 0 {
		a.metrics.pacingSeconds.Add(delay.Seconds())
	}
	admitted := admittedAppend{
		admitter: a, id: id, tenant: tenant, size: size, firstExpiry: decoded.Batch.FirstExpiry, arrivalTime: command.ArrivalTime,
		isDelete: isDelete, isExclusive: condition != nil,
	}
	if writer.hasExclusiveAppend = admitted.isExclusive; delay == 0 {
		admitted.recordProposalLocked(&writer)
	} else if admitted.isPaced() {
		writer.pacedBytes += size.Bytes
	}
	if condition != nil {
		a.reservations.recordAdmission(&decoded, condition, command.Time)
	}
	a.storeWriterLocked(id, writer)
	return admitted.createAdmission(delay), nil
}

// getPacingDelay is a proportional controller: a writer settles at the share where it matches the drain rate.
// recordCount includes the other appends in flight, so the resulting rate does not depend on the number of writers.
func (a *Admitter) getPacingDelay(recordCount uint64, share float64) time.Duration {
	if share <= pacingThreshold {
		return 0
	}
	pressure := (share - pacingThreshold) / (1 - pacingThreshold)
	delayAtLimit := max(
		time.Duration(recordCount)*pacedRecordDelay,
		2*time.Duration(a.config.GetIndexingTime(recordCount)),
	)
	return min(time.Duration(pressure*pressure*float64(delayAtLimit)), MaxPacingDelay)
}

func (a *Admitter) blockAppendLocked(
	id collection.ID,
	limit limitUsage,
	size collection.LogSize,
	isDelete bool,
	command *statemachine.Command,
) (statemachine.Admission, error) {
	byteCount, now := size.Bytes, command.Time
	if a.blockedCount >= maxBlockedWriters {
		a.forgetBlockedWritersLocked()
	}
	writer := a.writers[id]
	if !writer.isBlocked || now-writer.intervalStart >= MaxWaitTime {
		writer.waitEndTime, writer.deleteWaitEndTime = 0, 0
	}
	if !writer.isBlocked {
		writer.isBlocked = true
		a.blockedCount++
	}
	waitEndTime := &writer.waitEndTime
	if isDelete {
		waitEndTime, writer.blockedDeleteBytes = &writer.deleteWaitEndTime, byteCount
	}
	*waitEndTime = cmp.Or(*waitEndTime, now+MaxWaitTime)
	writer.exceedsBacklog = limit.name == "backlog_records" || limit.name == "backlog_bytes"
	if now-writer.intervalStart >= statemachine.Time(WaitPollInterval) {
		writer.intervalStart, writer.waiterCount, writer.waitingBytes = now, 0, 0
	}
	hasRoom := writer.waiterCount < maxWaiters && writer.waitingBytes < maxWaitingBytes
	writer.waiterCount, writer.waitingBytes = writer.waiterCount+1, writer.waitingBytes+byteCount
	isWaiting := hasRoom && now < *waitEndTime
	if isWaiting && !isDelete && writer.exceedsBacklog {
		writer.renewRoomWaiter(command, size)
	}
	if a.writers[id] = writer; isWaiting {
		return statemachine.Admission{Delay: WaitPollInterval, Retry: true}, nil
	}
	a.metrics.refusedAppends.WithLabelValues(limit.name).Inc()
	return statemachine.Admission{}, &errcode.Error{
		Code:       errcode.Overloaded,
		RetryAfter: refusalRetryAfter,
		Message: fmt.Sprintf(
			"Collection [%s] is waiting for compaction: this write would bring %s to %.10g, above the limit of %.10g",
			id,
			limit.name,
			limit.used,
			limit.size,
		),
	}
}

func (a *Admitter) forgetBlockedWritersLocked() {
	for id, writer := range a.writers {
		writer.isBlocked = false
		a.storeWriterLocked(id, writer)
	}
	a.blockedCount = 0
}

func (a *Admitter) storeWriterLocked(id collection.ID, writer writerState) {
	if writer.isBlocked || writer.inFlight.Bytes > 0 {
		a.writers[id] = writer
	} else {
		delete(a.writers, id)
	}
}

// ListBacklogBlocked returns the collections in which a recent write did not fit below the backlog limit.
func (a *Admitter) ListBacklogBlocked(now statemachine.Time) (ids []collection.ID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for id, writer := range a.writers {
		if writer.isBlocked && writer.exceedsBacklog && now-writer.intervalStart < MaxWaitTime {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(left, right collection.ID) int { return bytes.Compare(left[:], right[:]) })
	return ids
}

// ResetLeaderTimes implements statemachine.LeaderTimeKeeper.
func (a *Admitter) ResetLeaderTimes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.reservations)
	clear(a.writeTurnEndTimes)
	a.historyFence = historyFence{}
	clear(a.expiredAppends)
	for id, writer := range a.writers {
		a.storeWriterLocked(id, writerState{
			inFlight: writer.inFlight, pacedBytes: writer.pacedBytes, hasExclusiveAppend: writer.hasExclusiveAppend,
			firstExpiry: writer.firstExpiry, expiringCount: writer.expiringCount, nonDeleteCount: writer.nonDeleteCount,
			proposedCount: writer.proposedCount,
		})
	}
	a.blockedCount = 0
}
