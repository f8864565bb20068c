package wal

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reserveFileCount divides the reserve, because another program can take whatever a write leaves of a released file.
const reserveFileCount = 16

// reserve is allocated disk space with which the writer continues after another program has filled the disk.
// It holds no data. Its files are open and unlinked, so closing one frees its space, and so does the exit of the process.
type reserve struct {
	files     chan vfs.File
	fileBytes atomic.Int64
	isInUse   atomic.Bool
	// isUnsupported belongs to the caller of RefillReserve.
	isUnsupported bool
}

// IsUsingReserve reports whether a write has found the disk full since the last successful RefillReserve.
// The caller should then append only small records.
func (l *Log) IsUsingReserve() bool { return l.reserve.isInUse.Load() }

// GetReserveBytes returns the remaining size of the reserve.
func (l *Log) GetReserveBytes() int64 {
	return int64(len(l.reserve.files)) * l.reserve.fileBytes.Load()
}

// RefillReserve grows the reserve toward targetBytes, by at most maxGrowthBytes. Calls must not overlap each other or Close.
func (l *Log) RefillReserve(targetBytes, maxGrowthBytes int64) {
	r, fileBytes := &l.reserve, targetBytes/reserveFileCount
	r.fileBytes.Store(fileBytes)
	var err error
	for ; err == nil && !r.isUnsupported && fileBytes > 0 && fileBytes <= maxGrowthBytes && len(r.files) < reserveFileCount; maxGrowthBytes -= fileBytes {
		err = l.addReserveFile(fileBytes)
		r.isUnsupported = errors.Is(err, errors.ErrUnsupported)
	}
	if !isFullDiskError(err) {
		r.isInUse.Store(false)
	}
}

func (l *Log) addReserveFile(sizeBytes int64) error {
	// Open removes a file with spareSuffix, if a crash precedes its removal here.
	path := l.config.FS.PathJoin(l.config.Directory, "reserve"+spareSuffix)
	handle, err := l.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = l.config.FS.Remove(path); err == nil {
		err = handle.Preallocate(0, sizeBytes)
	}
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	l.reserve.files <- handle
	return nil
}

// releaseFile frees the space of one file. It returns false if the reserve is empty.
func (r *reserve) releaseFile() bool {
	select {
	case handle := <-r.files:
		r.isInUse.Store(true)
		_ = handle.Close() // nothing was written
		return true
	default:
		return false
	}
}
