// Package push carries the batches of a bulk load from the gateways directly to the nodes that search them. Otherwise those
// nodes read every batch from the shard's replicas, whose links the load already fills (journal/decisions/large-collection-pool.md).
//
// A gateway sends a batch before it appends it, and its offsets once the append is acknowledged. Only a batch with offsets
// is used. Either message may be lost: the receiver then reads the log.
package push

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// retention covers an append that admission delays. A view that is further behind reads the log.
	retention = statemachine.RequestTimeout
	// maxBufferBytes holds retention of a quarter of 30,000 records per second.
	maxBufferBytes = 192 << 20
	// maxEntryCount bounds the search of one collection's batches.
	maxEntryCount = 4096
)

// Message is a batch or its offsets, for one hash range of a collection.
type Message struct {
	Collection collection.Reference
	Hashes     collection.HashRange
	// Token is random, and pairs the two messages of an append.
	Token uint64
	// Batch holds the records of Hashes. It is empty if Offsets is set.
	Batch   []byte
	Offsets collection.OffsetRange
}

type entry struct {
	Message
	arrivalTime time.Time
}

// stream holds the recent batches of one collection, by arrival time.
type stream struct {
	entries []*entry
	// changed is closed by the next message.
	changed chan struct{}
}

// Buffer holds the batches that a node has received. The zero value is ready, and safe for concurrent use.
type Buffer struct {
	sizeBytes atomic.Int64

	mutex   sync.Mutex // guards streams
	streams map[collection.Reference]*stream
}

// AddMessage retains message.Batch. It never blocks.
func (b *Buffer) AddMessage(message Message) {
	b.RemoveExpired()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	received := b.streams[message.Collection]
	// Views have folded the oldest batches, and would wait for this one.
	for b.sizeBytes.Load()+int64(len(message.Batch)) > maxBufferBytes {
		if received == nil || len(received.entries) == 0 {
			return
		}
		b.removeOldestLocked(received)
	}
	if received == nil {
		if b.streams == nil {
			b.streams = map[collection.Reference]*stream{}
		}
		received = &stream{changed: make(chan struct{})}
		b.streams[message.Collection] = received
	}
	switch index := slices.IndexFunc(received.entries, func(e *entry) bool { return e.Token == message.Token && e.Hashes == message.Hashes }); {
	case index < 0:
		if len(received.entries) == maxEntryCount {
			b.removeOldestLocked(received)
		}
		received.entries = append(received.entries, &entry{message, time.Now()})
	case len(message.Batch) == 0:
		received.entries[index].Offsets = message.Offsets
	default:
		b.sizeBytes.Add(-int64(len(received.entries[index].Batch)))
		received.entries[index].Batch = message.Batch
	}
	b.sizeBytes.Add(int64(len(message.Batch)))
	close(received.changed)
	received.changed = make(chan struct{})
}

func (b *Buffer) removeOldestLocked(received *stream) {
	b.sizeBytes.Add(-int64(len(received.entries[0].Batch)))
	received.entries[0], received.entries = nil, received.entries[1:]
}

// RemoveExpired frees old batches. Call it periodically.
func (b *Buffer) RemoveExpired() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for reference, received := range b.streams {
		for len(received.entries) > 0 && time.Since(received.entries[0].arrivalTime) > retention {
			b.removeOldestLocked(received)
		}
		if len(received.entries) == 0 {
			delete(b.streams, reference)
		}
	}
}

// IsReceiving reports whether the node has recently received batches of a collection.
func (b *Buffer) IsReceiving(reference collection.Reference) bool {
	if b.sizeBytes.Load() == 0 {
		return false
	}
	b.RemoveExpired()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.streams[reference] != nil
}

// RemoveBefore frees the batches of a collection that arrived before endTime.
func (b *Buffer) RemoveBefore(reference collection.Reference, endTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for received := b.streams[reference]; received != nil && len(received.entries) > 0 && received.entries[0].arrivalTime.Before(endTime); {
		b.removeOldestLocked(received)
	}
}

// WaitForBatch returns the logged batch that starts at offset, with at least the records of hashes. It returns
// nil once ctx ends, or at once if the node has no earlier batch and so does not expect that one.
func (b *Buffer) WaitForBatch(ctx context.Context, reference collection.Reference, hashes collection.HashRange, offset collection.Offset) []byte {
	for {
		batch, changed := b.findBatch(reference, hashes, offset)
		if changed == nil {
			return batch
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// findBatch returns changed only for a missing batch that may still arrive.
func (b *Buffer) findBatch(reference collection.Reference, hashes collection.HashRange, offset collection.Offset) (batch []byte, changed <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	received := b.streams[reference]
	if received == nil {
		return nil, nil
	}
	for _, e := range slices.Backward(received.entries) {
		switch {
		case e.Offsets.End == e.Offsets.Start || !e.Hashes.ContainsRange(hashes) || e.Offsets.Start > offset:
		case e.Offsets.Start == offset && len(e.Batch) > 0:
			return e.Batch, nil
		default:
			changed = received.changed
		}
	}
	return nil, changed
}
