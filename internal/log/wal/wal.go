// Package wal is a segmented, checksummed write-ahead log with group commit.
//
// Records are collected into batches. One goroutine writes a batch, calls fdatasync and only then
// starts the next, so a crash can tear only the last batch. Invariants:
//
//   - Batches have consecutive sequence numbers, across files and restarts.
//   - Files are deleted oldest first, and never the file of the last synced batch, so the sequence
//     number never decreases on an intact disk.
//   - A file is written by one process only: after Open the log continues in a new file.
//   - A failed sync is never retried, because the kernel may have discarded the dirty pages.
//     Open writes a last batch without a seal again, so every recovered batch is on the disk.
package wal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
)

// Sequence numbers batches, from 1.
type Sequence uint64

// FileNumber numbers files in the order of their creation, from 1.
type FileNumber uint32

// Location addresses a record. Length excludes checksums.
type Location struct {
	File           FileNumber
	Offset, Length uint32
}

// MaxPrefixBytes is the largest prefix that Append accepts, and how much of a record Open presents.
const MaxPrefixBytes = chunkDataBytes

// maxBatchBytes ends a batch, which bounds the write buffer and the duration of one sync.
const maxBatchBytes = 4 << 20

var errClosed = errors.New("write-ahead log is closed")

// Config describes a Log.
type Config struct {
	FS        vfs.FS
	Directory string
	// FileBytes is the size of a file. A larger record gets a file of its own.
	FileBytes int
	// OnSync, if not nil, runs on the writer goroutine after the synced sequence has advanced.
	OnSync func()
	// OnFailure runs once, on the writer goroutine, when the log stops for an I/O error other than a full disk.
	OnFailure func(error)
	// SyncSeconds, if not nil, observes the duration of each write and sync.
	SyncSeconds prometheus.Observer
}

type pendingRecord struct {
	prefixLength int
	body         []byte
}

// batch is the unit of writing. It occupies [offset, end) of its file.
type batch struct {
	sequence    Sequence
	file        FileNumber
	offset, end int
	prefixes    []byte
	records     []pendingRecord
}

// Log is an open write-ahead log. Its methods are safe for concurrent use.
type Log struct {
	config        Config
	directory     vfs.File
	firstSequence Sequence

	ctx                       context.Context
	cancel                    context.CancelCauseFunc
	goroutines                sync.WaitGroup
	writeSignal, spareSignal  chan struct{}
	syncedSequence, syncedEnd atomic.Uint64 // syncedEnd is the file number << 32 | offset
	pendingBytes              atomic.Int64
	isFull, isLowOnSpace      atomic.Bool
	reserve                   reserve

	mutex        sync.Mutex // guards the fields below
	lastSequence Sequence
	appendFile   FileNumber
	appendOffset int      // end of the last batch in appendFile
	queue        []*batch // not yet taken by the writer; the last one accepts records
	freeBatch    *batch
	syncWaiters  chan struct{} // if not nil, closed at the next sync
	files        []*file       // ascending; the writer appends
	spares       []*file
}

// Append adds the record prefix + body to the next batch, and returns without I/O. It copies prefix, which
// has 1 to MaxPrefixBytes bytes, and references body until the returned sequence is synced. The caller
// bounds memory with GetPendingBytes, and calls Flush after a group of appends.
func (l *Log) Append(prefix, body []byte) (Location, Sequence) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	b := l.selectBatchLocked(getRecordSize(len(prefix) + len(body)))
	return l.addRecordLocked(b, prefix, body), b.sequence
}

// Record holds the arguments of one Append.
type Record struct{ Prefix, Body []byte }

func getRecordSize(length int) int { return recordHeaderBytes + getChunkedSize(length) }

// AppendAtomically is Append for records of which recovery must find all or none.
func (l *Log) AppendAtomically(records []Record) ([]Location, Sequence) {
	size := 0
	for _, record := range records {
		size += getRecordSize(len(record.Prefix) + len(record.Body))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	b, locations := l.selectBatchLocked(size), make([]Location, len(records))
	for i, record := range records {
		locations[i] = l.addRecordLocked(b, record.Prefix, record.Body)
	}
	return locations, b.sequence
}

// selectBatchLocked returns the batch that takes the next size bytes.
func (l *Log) selectBatchLocked(size int) *batch {
	if l.appendOffset > batchHeaderBytes && alignOffset(l.appendOffset)+batchHeaderBytes+size > l.config.FileBytes {
		l.rotateLocked()
	}
	if count := len(l.queue); count == 0 || l.appendOffset-l.queue[count-1].offset >= maxBatchBytes {
		l.startBatchLocked()
	}
	return l.queue[len(l.queue)-1]
}

func (l *Log) addRecordLocked(b *batch, prefix, body []byte) Location {
	length := len(prefix) + len(body)
	size := getRecordSize(length)
	location := Location{File: b.file, Offset: uint32(b.end + recordHeaderBytes), Length: uint32(length)}
	b.prefixes = append(b.prefixes, prefix...)
	b.records = append(b.records, pendingRecord{prefixLength: len(prefix), body: body})
	b.end += size
	l.appendOffset = b.end
	l.pendingBytes.Add(int64(size))
	return location
}

func (l *Log) startBatchLocked() {
	b := l.freeBatch
	if l.freeBatch = nil; b == nil {
		b = &batch{}
	}
	l.lastSequence++
	b.sequence, b.file, b.offset = l.lastSequence, l.appendFile, alignOffset(l.appendOffset)
	b.end = b.offset + batchHeaderBytes
	l.appendOffset = b.end
	l.queue = append(l.queue, b)
}

func (l *Log) rotateLocked() {
	if l.appendOffset > 0 {
		l.appendFile++
		l.appendOffset = 0
	}
	l.startBatchLocked()
}

// Rotate writes an empty batch to a new file, after which all current files can be deleted.
func (l *Log) Rotate() {
	l.mutex.Lock()
	if l.appendOffset != batchHeaderBytes { // else the previous rotation is all that the file holds
		l.rotateLocked()
	}
	l.mutex.Unlock()
	l.Flush()
}

// Flush wakes the writer. Records appended while it is busy share its next sync.
func (l *Log) Flush() { sendSignal(l.writeSignal) }

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Sync waits until every record appended so far is durable, and returns a sequence that covers them.
func (l *Log) Sync(ctx context.Context) (Sequence, error) {
	l.Flush()
	l.mutex.Lock()
	sequence := l.lastSequence
	for l.GetSyncedSequence() < sequence {
		if l.syncWaiters == nil {
			l.syncWaiters = make(chan struct{})
		}
		synced := l.syncWaiters
		l.mutex.Unlock()
		l.Flush()
		select {
		case <-synced:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-l.ctx.Done():
			return 0, context.Cause(l.ctx)
		}
		l.mutex.Lock()
	}
	l.mutex.Unlock()
	return sequence, nil
}

// GetSyncedSequence returns the sequence of the last durable batch, or 0.
func (l *Log) GetSyncedSequence() Sequence { return Sequence(l.syncedSequence.Load()) }

// GetSyncedFile returns the file of the last durable batch. No later record is in an earlier file.
func (l *Log) GetSyncedFile() FileNumber { return FileNumber(l.syncedEnd.Load() >> 32) }

// IsSynced reports whether the record at location is durable, and therefore readable.
func (l *Log) IsSynced(location Location) bool {
	return uint64(location.File)<<32|uint64(location.Offset) < l.syncedEnd.Load()
}

// GetPendingBytes returns the size of the records that are not durable yet.
func (l *Log) GetPendingBytes() int64 { return l.pendingBytes.Load() }

// IsFull reports whether the writer is waiting for disk space. It resumes by itself.
func (l *Log) IsFull() bool { return l.isFull.Load() }

// Close stops the log. Records that are not synced may be lost.
func (l *Log) Close() {
	l.cancel(errClosed)
	l.goroutines.Wait()
	l.mutex.Lock()
	files := slices.Concat(l.spares, l.files)
	l.files, l.spares = nil, nil
	l.mutex.Unlock()
	for _, f := range files {
		f.close()
	}
	for len(l.reserve.files) > 0 {
		l.reserve.releaseFile()
	}
	_ = l.directory.Close() // nothing is buffered
}
