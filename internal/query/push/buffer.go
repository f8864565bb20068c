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
	// maxEntryCount bounds the indexes of one collection's batches.
	maxEntryCount = 4096
	// MaxUnawaitedOffsetCount is the length of a gap that a view reads from the log at once. No gateway sends an expiry
	// or a delete by filter, each of which has one offset.
	MaxUnawaitedOffsetCount = 16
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

type entryKey struct {
	token  uint64
	hashes collection.HashRange
}

// stream holds the recent batches of one collection, by arrival time.
type stream struct {
	entries        []*entry
	entriesByToken map[entryKey]*entry
	// entriesByOffset holds the entries that have offsets, by their start.
	entriesByOffset map[collection.Offset][]*entry
	// changed is closed by the next message.
	changed         chan struct{}
	lastMessageTime time.Time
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
		received = &stream{
			changed: make(chan struct{}), entriesByToken: map[entryKey]*entry{}, entriesByOffset: map[collection.Offset][]*entry{},
		}
		b.streams[message.Collection] = received
	}
	key := entryKey{message.Token, message.Hashes}
	switch paired := received.entriesByToken[key]; {
	case paired == nil:
		if len(received.entries) == maxEntryCount {
			b.removeOldestLocked(received)
		}
		added := &entry{message, time.Now()}
		received.entries, received.entriesByToken[key] = append(received.entries, added), added
		received.setOffsets(added, message.Offsets)
	case len(message.Batch) == 0:
		received.setOffsets(paired, message.Offsets)
	default:
		b.sizeBytes.Add(-int64(len(paired.Batch)))
		paired.Batch = message.Batch
	}
	b.sizeBytes.Add(int64(len(message.Batch)))
	received.lastMessageTime = time.Now()
	close(received.changed)
	received.changed = make(chan struct{})
}

// setOffsets keeps entriesByOffset consistent. Empty offsets remove e from it.
func (s *stream) setOffsets(e *entry, offsets collection.OffsetRange) {
	start := e.Offsets.Start
	if others := slices.DeleteFunc(s.entriesByOffset[start], func(other *entry) bool { return other == e }); len(others) > 0 {
		s.entriesByOffset[start] = others
	} else {
		delete(s.entriesByOffset, start)
	}
	if e.Offsets = offsets; offsets.End != offsets.Start {
		s.entriesByOffset[offsets.Start] = append(s.entriesByOffset[offsets.Start], e)
	}
}

func (b *Buffer) removeOldestLocked(received *stream) {
	oldest := received.entries[0]
	b.sizeBytes.Add(-int64(len(oldest.Batch)))
	received.setOffsets(oldest, collection.OffsetRange{})
	delete(received.entriesByToken, entryKey{oldest.Token, oldest.Hashes})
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

// GetLastMessageTime returns the arrival time of a collection's newest message, or the zero time if it has none.
func (b *Buffer) GetLastMessageTime(reference collection.Reference) time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if received := b.streams[reference]; received != nil {
		return received.lastMessageTime
	}
	return time.Time{}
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
// nil once ctx ends or FindGapEnd would succeed, or at once if the node has no earlier batch and so does not expect that one.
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
	var newest *entry
	for _, e := range received.entriesByOffset[offset] {
		if e.Hashes.ContainsRange(hashes) && len(e.Batch) > 0 && (newest == nil || !e.arrivalTime.Before(newest.arrivalTime)) {
			newest = e
		}
	}
	if newest != nil {
		return newest.Batch, nil
	}
	if _, isFound := received.findGapEnd(hashes, offset); isFound {
		return nil, nil
	}
	for _, e := range received.entries {
		if e.Offsets.End != e.Offsets.Start && e.Offsets.Start <= offset && e.Hashes.ContainsRange(hashes) {
			return nil, received.changed
		}
	}
	return nil, nil
}

// FindGapEnd returns the start of the next buffered batch of hashes, if that is within MaxUnawaitedOffsetCount after offset.
func (b *Buffer) FindGapEnd(reference collection.Reference, hashes collection.HashRange, offset collection.Offset) (collection.Offset, bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if received := b.streams[reference]; received != nil {
		return received.findGapEnd(hashes, offset)
	}
	return 0, false
}

func (s *stream) findGapEnd(hashes collection.HashRange, offset collection.Offset) (collection.Offset, bool) {
	for endOffset := offset + 1; endOffset <= offset+MaxUnawaitedOffsetCount; endOffset++ {
		if slices.ContainsFunc(s.entriesByOffset[endOffset], func(e *entry) bool { return e.Hashes.ContainsRange(hashes) }) {
			return endOffset, true
		}
	}
	return 0, false
}
