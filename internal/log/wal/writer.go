package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// fullDiskRetryInterval is the delay between attempts to write to a full disk.
const fullDiskRetryInterval = 100 * time.Millisecond

// RetryWhileFull calls operation until it returns anything but a full-disk error, or ctx ends. It calls
// onFull before each delay.
func RetryWhileFull(ctx context.Context, operation func() error, onFull func()) error {
	for {
		err := operation()
		if !isFullDiskError(err) {
			return err
		}
		onFull()
		if !clock.SleepFor(ctx, fullDiskRetryInterval) {
			return err
		}
	}
}

func isFullDiskError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (l *Log) runWriter() {
	var active *file
	var buffer []byte
	for l.ctx.Err() == nil {
		b := l.takeBatch()
		if b == nil {
			select {
			case <-l.writeSignal:
			case <-l.ctx.Done():
			}
			continue
		}
		var err error
		if active == nil || active.number != b.file {
			active, err = l.activateFile(b.file)
		}
		if err == nil {
			buffer = encodeBatch(buffer, b, active.salt)
			err = l.writeBatch(active, buffer, b.offset)
		}
		if err == nil {
			seal, offset := encodeSeal(buffer, b, active.salt)
			err = l.writeData(active, seal, offset)
		}
		if err != nil {
			l.fail(fmt.Errorf("write WAL batch: sequence=%d file=%d offset=%d: %w", b.sequence, b.file, b.offset, err))
			return
		}
		if cap(buffer) > 2*maxBatchBytes {
			buffer = nil
		}
		l.finishBatch(active, b)
		if l.config.OnSync != nil {
			l.config.OnSync()
		}
	}
}

func (l *Log) fail(err error) {
	if l.ctx.Err() == nil {
		l.cancel(err)
		l.config.OnFailure(err)
	}
}

func (l *Log) takeBatch() *batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) == 0 {
		return nil
	}
	b := l.queue[0]
	l.queue = slices.Delete(l.queue, 0, 1)
	return b
}

func (l *Log) retryWhileFull(operation func() error) error {
	defer l.isFull.Store(false)
	return RetryWhileFull(l.ctx, func() error {
		err := operation()
		for isFullDiskError(err) && l.reserve.releaseFile() {
			l.deleteSpares()
			err = operation()
		}
		return err
	}, func() {
		l.isFull.Store(true)
		l.deleteSpares()
	})
}

func (l *Log) writeData(f *file, data []byte, offset int) error {
	return l.retryWhileFull(func() error {
		if l.IsUsingReserve() {
			// This keeps the released space for the next batches. WriteAt reports a lack of space.
			_ = f.handle.Preallocate(int64(offset), l.reserve.fileBytes.Load())
		}
		_, err := f.handle.WriteAt(data, int64(offset))
		return err
	})
}

func (l *Log) writeBatch(f *file, data []byte, offset int) error {
	start := time.Now()
	err := l.writeData(f, data, offset)
	if err == nil {
		err = f.handle.SyncData()
	}
	if l.config.SyncSeconds != nil {
		l.config.SyncSeconds.Observe(time.Since(start).Seconds())
	}
	return err
}

func (l *Log) finishBatch(f *file, b *batch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingBytes.Add(-int64(b.end - b.offset - batchHeaderBytes))
	l.syncedEnd.Store(uint64(b.file)<<32 | uint64(b.end))
	l.syncedSequence.Store(uint64(b.sequence))
	if l.syncWaiters != nil {
		close(l.syncWaiters)
		l.syncWaiters = nil
	}
	f.usedBytes = alignOffset(b.end)
	f.sizeBytes = max(f.sizeBytes, f.usedBytes)
	if f.firstRecordTime.IsZero() && len(b.records) > 0 {
		f.firstRecordTime = time.Now()
	}
	if f.batchCount++; f.batchCount%preallocationBatchCount == 0 && len(l.spares) == 0 {
		sendSignal(l.spareSignal)
	}
	// An overwrite syncs faster than an append, so leave a growing file as soon as possible.
	if !f.isPreallocated && len(l.spares) > 0 && l.appendFile == f.number {
		l.rotateLocked()
	}
	clear(b.records)
	b.records, b.prefixes = b.records[:0], b.prefixes[:0]
	l.freeBatch = b
}
