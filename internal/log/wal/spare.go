package wal

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spareLifetime bounds how long a recycled file keeps the records of its previous use, once as a spare
// and once more as the active file.
const spareLifetime = time.Minute

// GetSpareCount returns the number of files that wait for reuse.
func (l *Log) GetSpareCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.spares)
}

// SetLowOnSpace deletes the spares and prevents new ones while isLow is true.
func (l *Log) SetLowOnSpace(isLow bool) {
	if l.isLowOnSpace.Store(isLow); isLow {
		l.deleteSpares()
	}
}

func (l *Log) canKeepSpares() bool {
	return !l.IsFull() && !l.IsUsingReserve() && !l.isLowOnSpace.Load()
}

func (l *Log) addSpare(spare *file) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spares = append(l.spares, spare)
}

func (l *Log) takeSpare() *file {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spares) == 0 {
		return nil
	}
	spare := l.spares[0]
	l.spares = slices.Delete(l.spares, 0, 1)
	return spare
}

func (l *Log) deleteSpares() {
	for spare := l.takeSpare(); spare != nil; spare = l.takeSpare() {
		_ = l.config.FS.Remove(spare.path) // Open removes what remains
	}
}

// runSpareMaintenance keeps a spare ready for a busy log, and erases the stale contents of recycled
// files. Its failures cost only speed or delay erasure, so it retries at the next signal.
func (l *Log) runSpareMaintenance() {
	ticker := time.NewTicker(spareLifetime / 8)
	defer ticker.Stop()
	for {
		select {
		case <-l.spareSignal:
		case <-ticker.C:
		case <-l.ctx.Done():
			return
		}
		hasExpiredSpare, needsSpare, staleFiles := l.planSpareMaintenance()
		if hasExpiredSpare {
			l.deleteSpares()
		}
		for _, f := range staleFiles {
			l.eraseStaleTail(f)
		}
		if needsSpare {
			l.createSpare()
		}
	}
}

func (l *Log) planSpareMaintenance() (hasExpiredSpare, needsSpare bool, staleFiles []*file) {
	isExpired := func(f *file) bool { return f.hasStaleTail && time.Since(f.creationTime) > spareLifetime }
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, f := range l.files {
		switch {
		case f.number == l.appendFile && isExpired(f):
			l.rotateLocked()
			l.Flush()
		case f.number == l.appendFile:
			// A preallocated file needs its successor only later, by when one is usually recycled.
			needsSpare = f.batchCount >= preallocationBatchCount && f.usedBytes/f.batchCount <= maxPreallocationBatchBytes &&
				(!f.isPreallocated || f.usedBytes > f.sizeBytes/2)
		case f.hasStaleTail && f != l.files[len(l.files)-1]:
			staleFiles = append(staleFiles, f)
		}
	}
	return slices.ContainsFunc(l.spares, isExpired), needsSpare && len(l.spares) == 0 && l.canKeepSpares(), staleFiles
}

// eraseStaleTail zeroes the unused end of a file that is no longer written.
func (l *Log) eraseStaleTail(f *file) {
	if l.writeZeros(f, f.usedBytes, f.sizeBytes) == nil {
		l.mutex.Lock()
		f.hasStaleTail = false
		l.mutex.Unlock()
	}
}

// createSpare writes a file of zeros. Reserving blocks with fallocate is not enough: the first write to
// such a block still changes metadata, which fdatasync must commit to the file system's journal.
func (l *Log) createSpare() {
	name := fmt.Sprintf("%08x%s", generateSalt(), spareSuffix)
	spare := &file{path: l.config.FS.PathJoin(l.config.Directory, name), sizeBytes: l.config.FileBytes}
	var err error
	if spare.handle, err = l.config.FS.Create(spare.path, vfs.WriteCategoryUnspecified); err != nil {
		return
	}
	err = l.writeZeros(spare, 0, spare.sizeBytes)
	spare.close()
	if err != nil {
		_ = l.config.FS.Remove(spare.path) // Open removes what remains
		return
	}
	l.addSpare(spare)
}

func (l *Log) writeZeros(f *file, offset, end int) error {
	handle := f.acquireHandle()
	if handle == nil {
		return errClosed
	}
	defer f.releaseHandle()
	zeros := make([]byte, zeroingWriteBytes)
	for offset < end {
		for stepEnd := min(offset+zeroingStepBytes, end); offset < stepEnd; offset += len(zeros) {
			if _, err := handle.WriteAt(zeros[:min(len(zeros), end-offset)], int64(offset)); err != nil {
				return err
			}
		}
		if err := cmp.Or(handle.SyncData(), l.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
