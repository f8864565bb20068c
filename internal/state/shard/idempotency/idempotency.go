// Package idempotency stores a shard's recent idempotency keys, so that a keyed write is applied at most once, and
// not after its cancellation. See journal/decisions/idempotency-keys.md.
//
// Invariants:
//
//  1. A key is stored by the command that applies its write, or by a cancellation, and never changes.
//  2. The keys of a collection expire in the order in which they were stored.
//  3. An issue time names a stored key of the collection, and is valid only while that key is stored. So a write with a
//     valid issue time is compared with every key that was stored since then, and no clock decides its safety.
//  4. An issue time depends on nothing but its collection's keys, so it stays valid if those move to another shard.
package idempotency

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxExpiredKeys bounds the time for which one maintenance command holds the machine's lock.
	maxExpiredKeys = 4096
	// A key expires at most 1/expiryDelayDivisor of its age late, so that one command removes many.
	expiryDelayDivisor = 32
	// An election loses the shard time since the last entry, so the leader logs one every 1/clockDivisor of the age.
	clockDivisor = 8
)

// entry is one stored key. It has no pointers, so the garbage collector does not scan the queue.
type entry struct {
	hash         shardproto.KeyHash
	collectionID collection.ID
	result       shardproto.WriteResult
	// sequence is the collection's logical time.
	sequence   uint64
	storeTime  statemachine.Time
	isCanceled bool
	// previousPosition is that of the collection's previous key. It is derived.
	previousPosition uint64
}

// collectionClock is derived from the entries of one collection, and exists while there are any.
type collectionClock struct {
	generation, firstSequence, nextSequence uint64
	lastPosition                            uint64
	// tenantName is charged for the entries. Only admission uses it, and it may differ for a deleted collection.
	tenantName string
}

func (c *collectionClock) isValid(issueTime shardproto.IssueTime) bool {
	return c != nil && issueTime.Generation == c.generation &&
		c.firstSequence <= issueTime.Sequence && issueTime.Sequence < c.nextSequence
}

// Table holds the keys of one shard.
type Table struct {
	config   *policy.Config
	registry *registry.Registry

	// queue is in the order of storing, and is all that is stored. queue[0] has the position firstPosition.
	queue         []entry
	firstPosition uint64
	changedPages  map[uint64]struct{}

	// These are derived from queue.
	positions      map[shardproto.KeyHash]uint64
	clocks         map[collection.ID]*collectionClock
	countsByTenant map[string]int
}

// NewTable returns an empty table for the members of collections.
func NewTable(config *policy.Config, collections *registry.Registry) *Table {
	t := &Table{config: config, registry: collections, changedPages: map[uint64]struct{}{}}
	t.resetQueue()
	return t
}

// resetQueue returns the memory of a burst. An empty queue stores no position, so it must start at 0 on every replica.
func (t *Table) resetQueue() {
	t.queue, t.firstPosition, t.positions = nil, 0, map[shardproto.KeyHash]uint64{}
	t.clocks, t.countsByTenant = map[collection.ID]*collectionClock{}, map[string]int{}
}

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	table.AddCommand(shardproto.CommandStoreKey, version.IdempotencyKeys, statemachine.HandleControl(t.storeKey))
	dispatch.AddRead(table, shardproto.ReadKeyStatus, t.readKeyStatus)
	table.AddLoader(checkpoint.KeyIdempotencyPage, version.IdempotencyKeys, 8, t.loadPage)
}

// CheckKey returns an error unless a write to c with key may be applied.
func (t *Table) CheckKey(c *registry.Collection, key *shardproto.WriteKey) error {
	if _, isStored := t.positions[key.Hash]; isStored {
		return errcode.Errorf(errcode.AlreadyExists, "Collection [%s] already has the idempotency key", c.ID)
	}
	if t.hasInvalidIssueTime(c.ID, key) {
		return errcode.Errorf(errcode.Expired,
			"issue_time=%s has expired or is not from Collection [%s]; request a new one", key.IssueTime, c.ID)
	}
	return nil
}

func (t *Table) hasInvalidIssueTime(id collection.ID, key *shardproto.WriteKey) bool {
	return key.IssueTime != (shardproto.IssueTime{}) && !t.clocks[id].isValid(key.IssueTime)
}

// AdmitKey is CheckKey on the leader, where it also applies the limit of the tenant.
func (t *Table) AdmitKey(c *registry.Collection, key *shardproto.WriteKey) error {
	if err := t.CheckKey(c, key); err != nil {
		return err
	}
	return t.checkLimit(c, t.config.MaxTenantIdempotencyKeys)
}

// AdmitCancellation has a tenth more room than AdmitKey, so that a tenant at its limit can still cancel a write.
func (t *Table) AdmitCancellation(c *registry.Collection, hash shardproto.KeyHash) error {
	if _, isStored := t.positions[hash]; isStored {
		return nil
	}
	return t.checkLimit(c, t.config.MaxTenantIdempotencyKeys+t.config.MaxTenantIdempotencyKeys/10)
}

func (t *Table) checkLimit(c *registry.Collection, maxKeyCount int) error {
	tenantName := c.GetDatabase().Tenant.Name
	if keyCount := t.countsByTenant[tenantName]; keyCount >= maxKeyCount {
		return errcode.Errorf(errcode.Overloaded,
			"tenant [%s] has used %d idempotency keys within %s in the shard of Collection [%s]; the limit is %d",
			tenantName, keyCount, t.config.IdempotencyAge, c.ID, maxKeyCount)
	}
	return nil
}

// AddKey stores the key of the write that command applies. CheckKey has accepted it.
func (t *Table) AddKey(c *registry.Collection, key *shardproto.WriteKey, command *statemachine.Command) {
	t.addEntry(entry{hash: key.Hash, collectionID: c.ID, result: key.WriteResult}, command)
}

func (t *Table) addEntry(added entry, command *statemachine.Command) {
	clock := t.clocks[added.collectionID]
	if clock == nil {
		clock = t.startClock(added.collectionID, computeGeneration(added.hash, command), 0)
	}
	added.sequence, added.storeTime = clock.nextSequence, command.Time
	t.markPosition(t.getEndPosition())
	t.appendEntry(added, clock)
}

// computeGeneration is equal on all replicas. It differs between collections, shards and histories of the log.
func computeGeneration(hash shardproto.KeyHash, command *statemachine.Command) uint64 {
	seed := wire.AppendUint64(wire.AppendUint64(hash[:], uint64(command.Location.Index)), uint64(command.Time))
	return xxhash.Sum64(seed) | 1
}

func (t *Table) startClock(id collection.ID, generation, sequence uint64) *collectionClock {
	clock := &collectionClock{generation: generation, firstSequence: sequence, nextSequence: sequence}
	if c := t.registry.FindCollection(id); c != nil {
		clock.tenantName = c.GetDatabase().Tenant.Name
	}
	t.clocks[id] = clock
	return clock
}

func (t *Table) getEndPosition() uint64 { return t.firstPosition + uint64(len(t.queue)) }

func (t *Table) appendEntry(added entry, clock *collectionClock) {
	t.positions[added.hash] = t.getEndPosition()
	added.previousPosition, clock.lastPosition = clock.lastPosition, t.getEndPosition()
	t.queue = append(t.queue, added)
	clock.nextSequence++
	t.countsByTenant[clock.tenantName]++
}

// storeKey stores a cancellation, or the key of a write that changes no record.
func (t *Table) storeKey(request shardproto.KeyRequest, command *statemachine.Command) (shardproto.KeyStatus, error) {
	c, err := t.registry.RequireCollection(request.Reference)
	if err != nil {
		return shardproto.KeyStatus{}, err
	}
	switch _, isStored := t.positions[request.Key.Hash]; {
	case !request.IsCancellation:
		if err := t.CheckKey(c, &request.Key); err != nil {
			return shardproto.KeyStatus{}, err
		}
		t.AddKey(c, &request.Key, command)
	case !isStored:
		t.addEntry(entry{hash: request.Key.Hash, collectionID: c.ID, isCanceled: true}, command)
	}
	return t.getStatus(request.Key.Hash), nil
}

func (t *Table) readKeyStatus(request shardproto.KeyRequest, _ *statemachine.Query) (shardproto.KeyStatus, error) {
	if _, err := t.registry.RequireCollection(request.Reference); err != nil {
		return shardproto.KeyStatus{}, err
	}
	status := t.getStatus(request.Key.Hash)
	status.IsIssueTimeInvalid = t.hasInvalidIssueTime(request.Reference.ID, &request.Key)
	return status, nil
}

func (t *Table) getStatus(hash shardproto.KeyHash) shardproto.KeyStatus {
	position, isStored := t.positions[hash]
	if !isStored {
		return shardproto.KeyStatus{}
	}
	stored := &t.queue[position-t.firstPosition]
	clock := t.clocks[stored.collectionID]
	return shardproto.KeyStatus{
		IsStored: true, IsCanceled: stored.isCanceled, WriteResult: stored.result,
		IssueTime: shardproto.IssueTime{Generation: clock.generation, Sequence: clock.nextSequence - 1},
	}
}

// PlanExpiry returns the argument of ExpireKeys, which is 0 without keys, and whether it needs a log entry now.
func (t *Table) PlanExpiry(query *statemachine.Query) (cutoffTime statemachine.Time, isDue bool) {
	if len(t.queue) == 0 {
		return 0, false
	}
	age := t.config.IdempotencyAge
	cutoffTime = query.Time - statemachine.Time(age)
	isOverdue := time.Duration(cutoffTime-t.queue[0].storeTime) > age/expiryDelayDivisor
	return cutoffTime, isOverdue || query.UnloggedDuration >= max(age/clockDivisor, time.Second)
}

// ExpireKeys removes up to maxExpiredKeys of the keys that were stored before cutoffTime.
func (t *Table) ExpireKeys(cutoffTime statemachine.Time) {
	for range min(len(t.queue), maxExpiredKeys) {
		if t.queue[0].storeTime >= cutoffTime {
			return
		}
		t.removeOldestEntry()
	}
}

// forgetEntry removes the oldest key of a collection from the derived state.
func (t *Table) forgetEntry(oldest *entry) {
	delete(t.positions, oldest.hash)
	clock := t.clocks[oldest.collectionID]
	clock.firstSequence++
	if clock.firstSequence == clock.nextSequence {
		delete(t.clocks, oldest.collectionID)
	}
	t.countsByTenant[clock.tenantName]--
	if t.countsByTenant[clock.tenantName] == 0 {
		delete(t.countsByTenant, clock.tenantName)
	}
}

func (t *Table) removeOldestEntry() {
	if oldest := &t.queue[0]; !oldest.isVacant() {
		t.forgetEntry(oldest)
	}
	t.markPosition(t.firstPosition)
	t.queue, t.firstPosition = t.queue[1:], t.firstPosition+1
	if len(t.queue) == 0 {
		t.resetQueue()
	}
}
