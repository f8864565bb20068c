// Package statemachine is the contract between replicated services and the log that hosts them.
//
// A shard is one Raft group. It hosts one Machine per Service, and gives each of them ordered commands,
// at-most-once retries, linearizable reads, checkpoints and snapshots. A Machine does no I/O and reads
// no clock, so every replica computes the same state.
package statemachine

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/version"
)

// ShardID identifies a Raft group: SystemShard, or a data shard from 1 to the shard count.
type ShardID uint32

// SystemShard holds membership, placement, tenants and keys.
const SystemShard ShardID = 0

// MaxShardID bounds the Raft groups of a cluster, each of which costs heartbeats. It leaves every shard two hash slots.
const MaxShardID ShardID = 4096

// SelectShard returns the founding data shard whose hash range contains hash.
func SelectShard(hash uint64, shardCount int) ShardID {
	index, _ := bits.Mul64(hash, uint64(shardCount))
	return ShardID(index) + 1
}

// ServiceID identifies a Machine within a shard. The values are stored.
type ServiceID uint8

const (
	// ServiceCollections holds collection logs, manifests and jobs, on data shards.
	ServiceCollections ServiceID = iota + 1
	// ServiceCatalog holds database and collection names, on data shards.
	ServiceCatalog
	// ServiceMembership holds nodes and shard placement, on the system shard.
	ServiceMembership
	// ServiceTenants holds tenants, API keys and quotas, on the system shard.
	ServiceTenants
	// ServiceBackups holds the list of backups and exports, on the system shard.
	ServiceBackups
	// ServiceUplink forwards periodic reads to the system shard. It runs on every shard, and has no state.
	ServiceUplink
	// ServiceVersion holds the shard's version, on every shard.
	ServiceVersion
	// ServiceUsage holds the tenants' usage per day, on data shards.
	ServiceUsage
)

// Kind selects a command or a read within a service. Command kinds are stored.
type Kind uint8

// RaftIndex is the index of an entry in a shard's Raft log.
type RaftIndex uint64

// Time is a shard's replicated clock. Leaders stamp it on entries from their monotonic clocks. It never
// decreases and never runs faster than real time, but it loses the time between a leader's last entry
// and the start of the next leader.
type Time time.Duration

// PayloadLocation is a byte range of a Raft entry. It is the same on every replica.
type PayloadLocation struct {
	Index            RaftIndex
	Position, Length uint32
}

// Command is a state change. Body is valid only during the call that receives it.
type Command struct {
	Kind Kind
	Body []byte
	Time Time
	// ArrivalTime is when this leader received the command, and so follows the start of its request. It is set only for Admit.
	ArrivalTime Time
	// Version is the shard's version. Below the version of a change, Apply must behave exactly as it did before that
	// change. The value in Apply may be higher than it was in Admit.
	Version version.Version
	// Location is where Body can be read again while GetRetainedIndex <= Location.Index. It is set only for Apply.
	Location PayloadLocation
}

// LogStatus describes the local replica's log. It differs between replicas, so only reads and admission receive it.
type LogStatus struct {
	// FirstIndex is the oldest entry that a PayloadReader can still read.
	FirstIndex RaftIndex
	// ReclaimIndex asks the machine to stop retaining entries below it soon, because a replica needs the disk space.
	ReclaimIndex RaftIndex
	// IsReclaimPaced is set while no replica that asks for that space is near its budget, so that no write will wait for it soon.
	IsReclaimPaced bool
	// DiskUsage is the share of the WAL budget, from 0 to 1, that cannot be deleted yet, on the fullest replica needed for a quorum.
	DiskUsage float64
	// BudgetBytes is the local WAL budget, which Shares divides. A host without a WAL has neither.
	BudgetBytes int64
	Shares      *WALShares
	// HasRollback is set while a rollback stops a replica of any shard on any node. The operator may then return to
	// other disks, whose state references the objects that this shard has replaced since. It is also set until the node
	// has compared its replicas with the commit records, which may show a rollback.
	HasRollback bool
	// History is the latest that the node knows. A machine that has not started it may have lost state, so it must
	// neither issue the keys of objects nor delete objects.
	History HistoryNumber
	// RestartTerm is the term that followed the last restart of a majority, or 0. It changes with every rollback, also
	// with one that no commit record reveals.
	RestartTerm uint64
	// HasJoinedRestart is set if the replica has entered such a term since its start. A rolling restart does not set it.
	HasJoinedRestart bool
}

// HistoryNumber counts the losses of committed entries that the operator has accepted (docs/operations/rollback.md).
type HistoryNumber uint32

// Query is a read. Body is valid until its Reply is complete.
type Query struct {
	Kind Kind
	Body []byte
	Time Time
	// Version is the shard's version.
	Version version.Version
	// UnloggedDuration is the part of Time since the last entry, which the next leader would lose.
	UnloggedDuration time.Duration
	Log              LogStatus
}

// IsClockEntryDue reports whether the leader should log an entry, so that an election postpones a timer of timeout by
// at most a 256th of it, or a second.
func (q *Query) IsClockEntryDue(timeout time.Duration) bool {
	return q.UnloggedDuration >= max(timeout/256, time.Second)
}

// PayloadReader reads byte ranges of retained Raft entries.
type PayloadReader interface {
	// AppendPayload appends the range to destination, or returns errcode.Truncated or errcode.Corruption.
	AppendPayload(destination []byte, location PayloadLocation) ([]byte, error)
}

// Reply is the answer to a Query.
type Reply struct {
	Body []byte
	// Complete, if not nil, receives Body after the machine's lock is released and returns the final body.
	// It must not touch the machine's mutable state. It may append to body, which the host reuses afterwards.
	Complete func(body []byte, payloads PayloadReader) ([]byte, error)
	// IsSizeExact says that Complete appends about PayloadBytes, and not only a part of them.
	IsSizeExact bool
	// Await, if not nil, makes the read a long poll, and replaces the other fields. The host calls it on a goroutine of its
	// own without the machine's lock, and does not modify the body that it returns. It must return when ctx ends.
	Await func(ctx context.Context) []byte
	// PayloadBytes estimates what Complete reads, so that the host runs large reads on another goroutine.
	PayloadBytes int
	// IsBackground lets a busy host delay a large read, for which no client request waits.
	IsBackground bool
}

// ChangeWriter receives the keys of a checkpoint. It copies its arguments.
type ChangeWriter interface {
	SetKey(key, value []byte)
	DeleteKey(key []byte)
}

// Machine is the in-memory state of one service on one replica. Read may run concurrently with Read and
// Admit; every other method has exclusive access.
type Machine interface {
	// getRegistry is provided by the Registry that every machine embeds.
	getRegistry() *Registry
	// Apply executes a committed command. An error must leave the state unchanged. The host records the
	// result or error, and returns it to every retry of the request. errcode.NewerFormat stops the node instead.
	// The result is valid until the next Apply.
	Apply(command *Command) ([]byte, error)
	// Read answers a query without changing replicated state.
	Read(query *Query) (Reply, error)
	// WriteChanges writes the keys changed since its previous call. The host stores them atomically with
	// the applied index. All stored keys together are the snapshot.
	WriteChanges(writer ChangeWriter)
	// MarkAllKeysChanged makes the next WriteChanges write every key, from which the host rebuilds a damaged checkpoint.
	MarkAllKeysChanged()
	// LoadKey restores one stored key into a new machine. Keys arrive in ascending order, and the
	// arguments are valid only during the call. An unknown key or format is errcode.NewerFormat.
	LoadKey(key, value []byte) error
	// FinishLoad is called once on every new machine, after its last LoadKey.
	FinishLoad() error
}

// Retainer is a Machine that keeps PayloadLocations.
type Retainer interface {
	// GetRetainedIndex returns the oldest Raft index whose payload the state needs, and false if it needs
	// none. The host keeps the entries from that index on, and includes them in snapshots.
	GetRetainedIndex() (RaftIndex, bool)
}

// ShardCountUser is a Machine that needs the result of Client.GetShardCount.
type ShardCountUser interface {
	// SetFoundingShardCount precedes the first command.
	SetFoundingShardCount(shardCount int)
}

// LeaderTimeKeeper is a Machine whose Admit or Read keeps values of Time, which can be ahead of a later leadership's clock.
type LeaderTimeKeeper interface {
	// ResetLeaderTimes is called before each leadership of this replica.
	ResetLeaderTimes()
}

// Admission is the decision to accept a command.
type Admission struct {
	// IsUrgent lets the command pass the queued commands that are not urgent.
	IsUrgent bool
	// Delay paces the client: the host waits this long and then proposes the command.
	Delay time.Duration
	// Retry makes the host call Admit again after Delay, instead of proposing. At the command's deadline
	// the host returns errcode.Overloaded.
	Retry bool
	// ExtendDelay, if not nil, is called after Delay, and again after each delay that it returns. The host proposes the
	// command once it returns 0. It may read the machine like Admit. It does not run concurrently with Release, or after it.
	ExtendDelay func(now Time) time.Duration
	// Tenant is charged for the memory of a delayed command.
	Tenant string
	// Release, if not nil, is called exactly once when the command was applied or abandoned, possibly
	// concurrently with any method of the machine.
	Release func()
}

// Admitter is a Machine with admission control. The leader calls Admit, after deduplication and before
// it proposes a command. An error rejects the command without a log entry.
//
// Expiry relies on the host for this: if an admitted command is
// applied, then every command before it in the log was either applied when Admit ran, or admitted by the same machine and
// not released when Admit ran.
// Urgent commands are the exception, so their admission must neither read nor change any state.
type Admitter interface {
	// Admit may run concurrently with Admit and Read, so it guards its in-flight counters itself. When it accepts
	// a command, it may change its Kind, and shorten its Body or replace it with a short one, and
	// the host logs the result.
	Admit(command *Command, log LogStatus) (Admission, error)
}

// Service describes a kind of Machine to a log node.
type Service struct {
	ID ServiceID
	// IsSystem places the service on SystemShard instead of on every data shard.
	IsSystem   bool
	NewMachine func(shard ShardID) Machine
	// RepeatableKinds are commands that reads wait for, and that a shard repeats by itself if a rollback loses them. Their
	// results do not wait for a commit record, so those reads continue in an outage of the object store.
	RepeatableKinds []Kind
	// NeedsCommitRecord, if not nil, selects the commands after which their sender deletes or publishes objects. Their results
	// wait for a commit record, so that no undetected rollback returns to before them.
	NeedsCommitRecord func(kind Kind, body []byte) bool
	// RunLeader, if not nil, runs while this node leads shard, and must return when ctx is canceled. A
	// deposed leader's call may overlap with its successor's, so it changes state only through client.
	RunLeader func(ctx context.Context, shard ShardID, client Client)
}

// Address selects the machine and the operation of a request.
type Address struct {
	Shard   ShardID
	Service ServiceID
	Kind    Kind
	// OrderKey is set for the commands that decide the position of a user's write.
	OrderKey OrderKey
	// ReplyBuffer, if not nil, may be released by a read, and become the owner of its result. One read at a time may use it.
	ReplyBuffer *bufferpool.Buffer
	// IsRoundPending, if not nil, is true only while the quorum round of a read has yet to start. The result is then also
	// linearizable for whoever loads it. A leader in another process leaves it false. One read at a time may use it.
	IsRoundPending *atomic.Bool
}

// Client reaches the machines of a cluster. It finds leaders and retries until the deadline of ctx, or
// for RequestTimeout if that is sooner. It does not retain a body after returning, and the caller owns the result.
type Client interface {
	// Propose applies a command at most once. It returns the result of Apply or the error of Admit;
	// errcode.Unavailable if the command was not applied and never will be; or errcode.UnknownOutcome if
	// it may have been, in which case it is never ordered after a command that starts later.
	Propose(ctx context.Context, address Address, body []byte) ([]byte, error)
	// Read is linearizable: it reflects every command that completed before the call. Without a quorum it
	// returns errcode.Unavailable.
	Read(ctx context.Context, address Address, body []byte) ([]byte, error)
	// ReadBulk is Read for large replies, on a connection that does not delay small requests.
	ReadBulk(ctx context.Context, address Address, body []byte) ([]byte, error)
	// ReadHint asks the presumed leader without a quorum round. The result may be stale, so it may only
	// decide when to do work.
	ReadHint(ctx context.Context, address Address, body []byte) ([]byte, error)
	// ReadBulkHint is ReadHint on the connection of ReadBulk. It suits logged records, which never change.
	ReadBulkHint(ctx context.Context, address Address, body []byte) ([]byte, error)
	// GetShardCount returns the number of data shards with which the cluster was founded. They hold the catalogs.
	// Shards that were added later have higher IDs.
	GetShardCount() int
}

// ReadFunc is one of the read methods of a Client.
type ReadFunc func(ctx context.Context, address Address, body []byte) ([]byte, error)

// FollowerReader is a Client that can take the transfer of logged records off a shard's leader.
type FollowerReader interface {
	// ReadFollower makes one attempt on a follower, whose state may be arbitrarily stale.
	// After any error, the caller repeats the read on the leader.
	ReadFollower(ctx context.Context, address Address, body []byte, options FollowerOptions) ([]byte, error)
}

// FollowerOptions describes one read of a FollowerReader.
type FollowerOptions struct {
	// Reads with different values of Selector use different followers.
	Selector int
	// IsBackground says that no query waits, so that a slow follower is better than more load on the leader.
	IsBackground bool
}

// RequestTimeout bounds a client request, including all internal retries.
const RequestTimeout = 10 * time.Second

// LimitDeadline returns a context that ends within RequestTimeout. It creates no timer if ctx already does.
func LimitDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) <= RequestTimeout {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, RequestTimeout)
}
