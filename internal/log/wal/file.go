package wal

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// preallocationBatchCount is the number of batches in one file that shows that the log is busy
	// enough to zero a spare file.
	preallocationBatchCount = 64
	// maxPreallocationBatchBytes is the mean batch size above which zeroing a file costs more CPU than growing it, besides
	// doubling the bytes written (journal/decisions/wal-and-recovery.md).
	maxPreallocationBatchBytes = 256 << 10
	// MaxSpareCount bounds the files that wait for reuse. They are not listed by GetFiles.
	MaxSpareCount = 2
	// zeroingStepBytes is synced at once while zeroing, so that batch syncs do not queue behind more.
	zeroingStepBytes = 1 << 20
	// zeroingWriteBytes keeps the folios of the page cache small. ext4 visits every block of a folio for
	// each later write to it, and again for each sync.
	zeroingWriteBytes = 64 << 10
)

// file is a log file or a spare. The last group of fields is guarded by Log.mutex.
type file struct {
	path   string
	number FileNumber
	salt   uint32
	// lastBatchOffset is that of the last valid batch that Open has found.
	lastBatchOffset int

	handle vfs.File // nil for a spare

	handleMutex sync.Mutex // guards userCount and isClosed
	userCount   int
	isClosed    bool

	sizeBytes, usedBytes int
	batchCount           int
	creationTime         time.Time
	firstRecordTime      time.Time
	isPreallocated       bool
	// hasStaleTail is set while the bytes after usedBytes may hold records of a deleted file.
	hasStaleTail bool
}

// acquireHandle returns the handle, which stays open until releaseHandle, or nil after close.
func (f *file) acquireHandle() vfs.File {
	f.handleMutex.Lock()
	defer f.handleMutex.Unlock()
	if f.isClosed || f.handle == nil {
		return nil
	}
	f.userCount++
	return f.handle
}

func (f *file) releaseHandle() {
	f.handleMutex.Lock()
	defer f.handleMutex.Unlock()
	if f.userCount--; f.isClosed && f.userCount == 0 {
		_ = f.handle.Close() // everything that matters was synced
	}
}

// close closes the handle when its last user releases it.
func (f *file) close() {
	if f.acquireHandle() != nil {
		f.handleMutex.Lock()
		f.isClosed = true
		f.handleMutex.Unlock()
		f.releaseHandle()
	}
}

// FileInfo describes a log file.
type FileInfo struct {
	Number    FileNumber
	SizeBytes int64
	// FirstRecordTime is zero for a file without records, and the time of Open for a recovered file.
	FirstRecordTime time.Time
}

// GetFiles returns the files, oldest first.
func (l *Log) GetFiles() []FileInfo {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	infos := make([]FileInfo, len(l.files))
	for i, f := range l.files {
		infos[i] = FileInfo{Number: f.number, SizeBytes: int64(f.sizeBytes), FirstRecordTime: f.firstRecordTime}
	}
	return infos
}

// AppendRange appends bytes [start, start+length) of a synced record to destination. It returns
// errcode.Truncated if the file was deleted, and errcode.Corruption for a read error or a wrong checksum.
func (l *Log) AppendRange(destination []byte, location Location, start, length int) ([]byte, error) {
	if start < 0 || length < 0 || start+length > int(location.Length) {
		return destination, errcode.Errorf(errcode.InvalidArgument,
			"read WAL record: start=%d length=%d is outside record_length=%d", start, length, location.Length)
	}
	if length == 0 {
		return destination, nil
	}
	chunkStart := start / chunkDataBytes * chunkDataBytes
	chunkEnd := min((start+length+chunkDataBytes-1)/chunkDataBytes*chunkDataBytes, int(location.Length))
	offset, size := int(location.Offset)+getChunkedSize(chunkStart), getChunkedSize(chunkEnd-chunkStart)

	// The chunks are read into the spare capacity of destination, and their data moves down in place.
	result := slices.Grow(destination, size)
	chunks := result[len(result) : len(result)+size]
	f := l.findFile(location.File)
	if f == nil || f.acquireHandle() == nil {
		return destination, newTruncatedError(location.File)
	}
	defer f.releaseHandle()
	if _, err := f.handle.ReadAt(chunks, int64(offset)); err != nil {
		return destination, fmt.Errorf("%w: WAL record: file=%d offset=%d: %w", ErrUnreadable, f.number, offset, err)
	}
	skipCount := start - chunkStart
	for chunk := range slices.Chunk(chunks, chunkBytes) {
		if !verifyChunk(chunk, offset, f.salt) {
			if l.findFile(f.number) == nil { // recycled during the read
				return destination, newTruncatedError(f.number)
			}
			return destination, errcode.Errorf(errcode.Corruption,
				"read WAL record: checksum mismatch at file=%d offset=%d", location.File, offset)
		}
		data := chunk[skipCount:min(len(chunk)-checksumBytes, skipCount+length)]
		result = append(result, data...)
		offset, length, skipCount = offset+len(chunk), length-len(data), 0
	}
	return result, nil
}

func newTruncatedError(number FileNumber) error {
	return errcode.Errorf(errcode.Truncated, "read WAL record: file=%d was deleted", number)
}

func (l *Log) findFile(number FileNumber) *file {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	i, found := slices.BinarySearchFunc(l.files, number, func(f *file, number FileNumber) int {
		return cmp.Compare(f.number, number)
	})
	if !found {
		return nil
	}
	return l.files[i]
}

func generateSalt() uint32 {
	var salt [4]byte
	_, _ = rand.Read(salt[:]) // never fails
	return binary.LittleEndian.Uint32(salt[:])
}

// activateFile durably gives a spare, or else a new file, the name of file number.
func (l *Log) activateFile(number FileNumber) (*file, error) {
	f := &file{number: number, salt: generateSalt(), creationTime: time.Now()}
	f.path = l.config.FS.PathJoin(l.config.Directory, formatFileName(number, f.salt))
	spare := l.takeSpare()
	if spare != nil {
		if err := l.retryWhileFull(func() error { return l.config.FS.Rename(spare.path, f.path) }); err != nil {
			return nil, err
		}
		f.isPreallocated, f.sizeBytes, f.hasStaleTail = true, spare.sizeBytes, spare.hasStaleTail
	}
	if err := l.retryWhileFull(func() (err error) {
		f.handle, err = l.config.FS.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
		return err
	}); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	l.files = append(l.files, f)
	l.mutex.Unlock()
	sendSignal(l.spareSignal)
	return f, l.directory.Sync()
}

// DeleteFilesBefore deletes the files below limit, except the file of the last synced batch. It may
// recycle a file instead, whose contents are then overwritten or deleted within two spareLifetimes.
// Calls must not overlap.
func (l *Log) DeleteFilesBefore(limit FileNumber) error {
	limit = min(limit, l.GetSyncedFile())
	for {
		l.mutex.Lock()
		if len(l.files) == 0 || l.files[0].number >= limit {
			l.mutex.Unlock()
			return nil
		}
		f := l.files[0]
		l.files = slices.Delete(l.files, 0, 1)
		// Only a well-filled file shows a write rate that overwrites a spare soon.
		isRecycled := len(l.spares) < MaxSpareCount && !f.hasStaleTail && l.canKeepSpares() &&
			f.usedBytes > l.config.FileBytes/2 && f.sizeBytes <= l.config.FileBytes
		l.mutex.Unlock()

		f.close()
		spare := &file{path: f.path + spareSuffix, sizeBytes: f.sizeBytes, hasStaleTail: true, creationTime: time.Now()}
		var err error
		if isRecycled = isRecycled && l.config.FS.Rename(f.path, spare.path) == nil; !isRecycled {
			err = l.config.FS.Remove(f.path)
		}
		// One sync per file, so that a crash cannot restore a file without its successors.
		if err = cmp.Or(err, l.directory.Sync()); err != nil {
			return fmt.Errorf("delete WAL file: path=%q: %w", f.path, err)
		}
		if isRecycled {
			l.addSpare(spare)
		}
	}
}
