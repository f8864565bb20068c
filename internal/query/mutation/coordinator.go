// Package mutation runs the writes whose batch depends on a read: writes with expected versions, patches, transactions
// and deletes by filter. The log and the fold evaluate none of their conditions, filters or increments.
//
// One loop serves them all: read, compute a batch and the keys on which it depends, append it on the condition that
// none of these was written since the read, and repeat after a conflict. See journal/decisions/conditional-writes.md.
//
// Invariants:
//  1. A mutation takes effect at its batch's offset, exactly as if it had been evaluated there. A delete that finds no
//     match takes effect at that read.
//  2. Only the conditional append changes the collection, so every other failure is a rejection.
//  3. A read sees the offset of its round's condition or any later one. If the condition holds, they are equivalent.
//  4. A reservation affects only progress.
package mutation

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// Selector restricts a read to the records that match both IDs and Filter.
type Selector struct {
	// IDs is nil for no restriction.
	IDs [][]byte
	// Filter is the output of filter.AppendFilter.
	Filter []byte
	// Include has the fields of a list besides the IDs.
	Include table.Include
	// ExpectedBytes, if not 0, estimates the size of a list, so that the reader needs no scan to measure it.
	ExpectedBytes int
	// Token, if not 0, selects an earlier snapshot.
	Token ReadToken
}

// Reader runs linearizable reads of a collection.
type Reader interface {
	// ListMatches returns the first limit matches in insertion order. limit may be table.NoLimit.
	ListMatches(ctx context.Context, reference collection.Reference, selector Selector, limit int) (table.Rows, error)
	CountMatches(ctx context.Context, reference collection.Reference, selector Selector) (int, error)
	// NotifyWrite reports an applied delete, which the collection's views have yet to fold.
	NotifyWrite(reference collection.Reference, byteCount int)
}

// AppendFunc has the contract of shardclient.Client.AppendWithOptions.
type AppendFunc func(
	ctx context.Context, reference collection.Reference, batch []byte, options shardclient.AppendOptions,
) (collection.OffsetRange, error)

// Target says where and how a mutation appends its batch.
type Target struct {
	Collection collection.Reference
	// Key, if not nil, is stored atomically with the batch.
	Key    *shardproto.WriteKey
	Append AppendFunc
}

// Coordinator runs the mutations that one node receives. It is safe for concurrent use. The context of each method
// must have a deadline.
type Coordinator struct {
	shards *shardclient.Client
	reader Reader

	mutex sync.Mutex // guards the maps
	feeds map[feedKey]*changeFeed
	// queues has a key for each collection with a running group, and holds the deletes that wait for the next one.
	queues map[collection.Reference][]*pendingDelete
	// reservationQueues has a key for each collection that another mutation has reserved, or waits to reserve.
	reservationQueues map[collection.Reference]*reservationQueue
}

// NewCoordinator returns a Coordinator that reads through reader and appends through shards.
func NewCoordinator(shards *shardclient.Client, reader Reader) *Coordinator {
	return &Coordinator{
		shards: shards, reader: reader, feeds: map[feedKey]*changeFeed{},
		queues:            map[collection.Reference][]*pendingDelete{},
		reservationQueues: map[collection.Reference]*reservationQueue{},
	}
}
