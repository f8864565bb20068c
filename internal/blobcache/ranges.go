package blobcache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/wire"
)

// A range file is named by its creation time in hexadecimal nanoseconds. NAME.ranges holds the bytes,
// and NAME.index one record per range: epoch, shard, sequence, position, length and the position in
// NAME.ranges, each as a uint64.
const (
	rangeDataSuffix   = ".ranges"
	rangeIndexSuffix  = ".index"
	indexRecordBytes  = 48
	maxRangeFileBytes = 256 << 20
	minRangeFileCount = 16
	// sharedFetchTimeout bounds a fetch, which outlives a canceled caller because others may have joined it.
	sharedFetchTimeout = 30 * time.Second
)

type rangeFile struct {
	data, index *os.File
	createdAt   time.Time
	// Cache.mutex guards the fields below.
	size      int64
	keys      []rangeKey
	isRemoved bool
}

type rangeLocation struct {
	file     *rangeFile
	position int64
}

// ReadRange returns a range that passed verify, from the disk or else the object store. Concurrent callers
// share one fetch and its result, which must not be modified.
func (c *Cache) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	key := rangeKey{object, position, length}
	if data := c.readCachedRange(key, verify); data != nil {
		c.reads.WithLabelValues("disk").Inc()
		return data, nil
	}
	results := c.rangeFetches.DoChan(formatFileName(key), func() (any, error) {
		c.reads.WithLabelValues("object_store").Inc()
		fetchContext, cancel := context.WithTimeout(c.ctx, sharedFetchTimeout)
		defer cancel()
		data, err := c.fetcher.fetchRange(fetchContext, key)
		if err == nil {
			err = verify(data)
		}
		if err == nil {
			c.StoreRange(object, position, data)
		}
		return data, err
	})
	select {
	case result := <-results:
		if result.Err != nil {
			return nil, result.Err
		}
		data, _ := result.Val.([]byte)
		return data, nil
	case <-ctx.Done():
		return nil, createCanceledError(ctx, key)
	}
}

func createCanceledError(ctx context.Context, key rangeKey) error {
	return fmt.Errorf("%w: %w", errcode.Errorf(errcode.Unavailable, "read of key=%s did not finish", key.object.FormatKey()), ctx.Err())
}

func (c *Cache) readCachedRange(key rangeKey, verify func([]byte) error) []byte {
	c.mutex.Lock()
	location, isPresent := c.ranges[key]
	// A range that is read shortly before its eviction is copied forward, which approximates LRU order.
	isNearEviction := isPresent && (time.Since(location.file.createdAt) > c.config.MaxAge*3/4 ||
		c.usedBytes > c.config.CapacityBytes*9/10 && !location.file.createdAt.After(c.rangeFiles[len(c.rangeFiles)/4].createdAt))
	c.mutex.Unlock()
	if !isPresent {
		return nil
	}
	data := make([]byte, key.length)
	if _, err := location.file.data.ReadAt(data, location.position); err != nil || verify(data) != nil {
		return nil
	}
	if isNearEviction {
		c.StoreRange(key.object, key.position, data)
	}
	return data
}

// StoreRange caches a range that the caller fetched itself. A failure only leaves it uncached.
func (c *Cache) StoreRange(object collection.ObjectID, position int64, data []byte) {
	if c.directory == "" {
		return
	}
	key := rangeKey{object, position, int64(len(data))}
	location, err := c.allocateRange(key.length)
	if err != nil {
		return
	}
	indexRecord := []uint64{
		uint64(object.Epoch), uint64(object.Shard), uint64(object.Sequence), uint64(position), uint64(key.length), uint64(location.position),
	}
	if _, err := location.file.data.WriteAt(data, location.position); err != nil {
		return
	}
	if _, err := location.file.index.Write(wire.CastToBytes(indexRecord)); err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addRangeLocked(key, location)
}

func (c *Cache) addRangeLocked(key rangeKey, location rangeLocation) {
	if !location.file.isRemoved {
		c.ranges[key] = location
		location.file.keys = append(location.file.keys, key)
	}
}

func (c *Cache) allocateRange(length int64) (rangeLocation, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.ctx.Err(); err != nil {
		return rangeLocation{}, err
	}
	if err := c.reserveBytesLocked(length); err != nil {
		return rangeLocation{}, err
	}
	if fileCount := len(c.rangeFiles); fileCount == 0 ||
		c.rangeFiles[fileCount-1].size >= min(maxRangeFileBytes, c.config.CapacityBytes/minRangeFileCount) ||
		time.Since(c.rangeFiles[fileCount-1].createdAt) > c.config.MaxAge/expiryChecksPerMaxAge {
		if _, err := c.openRangeFileLocked(max(time.Now().UnixNano(), c.lastFileSequence+1)); err != nil {
			c.usedBytes -= length
			c.config.Logger.Warn("cannot create cache file", "error", err)
			return rangeLocation{}, err
		}
	}
	file := c.rangeFiles[len(c.rangeFiles)-1]
	file.size += length
	return rangeLocation{file, file.size - length}, nil
}

func (c *Cache) openRangeFileLocked(sequence int64) (*rangeFile, error) {
	path := filepath.Join(c.directory, fmt.Sprintf("%016x", sequence))
	data, err := os.OpenFile(path+rangeDataSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	index, err := os.OpenFile(path+rangeIndexSuffix, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, errors.Join(err, data.Close())
	}
	file := &rangeFile{data: data, index: index, createdAt: time.Unix(0, sequence)}
	c.rangeFiles, c.lastFileSequence = append(c.rangeFiles, file), sequence
	return file, nil
}

func (c *Cache) removeOldestRangeFileLocked() {
	file := c.rangeFiles[0]
	c.rangeFiles, file.isRemoved = c.rangeFiles[1:], true
	c.usedBytes -= file.size
	for _, key := range file.keys {
		if c.ranges[key].file == file {
			delete(c.ranges, key)
		}
	}
	_, _ = file.data.Close(), file.index.Close()
	c.removePathsLocked(file.index.Name(), file.data.Name())
}

// loadRangeFiles runs before the cache is shared.
func (c *Cache) loadRangeFiles() error {
	entries, err := os.ReadDir(c.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		var sequence int64
		if _, err := fmt.Sscanf(entry.Name(), "%x", &sequence); err != nil || !strings.HasSuffix(entry.Name(), rangeDataSuffix) {
			continue
		}
		file, err := c.openRangeFileLocked(sequence)
		if err != nil {
			return err
		}
		info, statErr := file.data.Stat()
		index, readErr := os.ReadFile(file.index.Name())
		// A partial last record would misalign the records that follow it.
		truncateErr := file.index.Truncate(int64(len(index) - len(index)%indexRecordBytes))
		if err := errors.Join(statErr, readErr, truncateErr); err != nil {
			return err
		}
		file.size = info.Size()
		c.usedBytes += file.size
		for ; len(index) >= indexRecordBytes; index = index[indexRecordBytes:] {
			fields := wire.CastFromBytes[uint64](index[:indexRecordBytes])
			object := collection.ObjectID{Epoch: collection.FencingEpoch(fields[0]), Shard: uint32(fields[1]), Sequence: uint32(fields[2])}
			c.addRangeLocked(rangeKey{object, int64(fields[3]), int64(fields[4])}, rangeLocation{file, int64(fields[5])})
		}
	}
	return nil
}
