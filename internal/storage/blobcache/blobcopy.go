package blobcache

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/bufferpool"
)

const (
	// copyBatchBytes of small segments are written with one system call.
	copyBatchBytes = 1 << 20
	// partialFilePattern names a large segment whose length is not known yet. Open removes those of an earlier run.
	partialFilePattern = "*.partial"
)

// BlobCopy stores segments of a blob while the caller uploads it, so that the node never fetches them. A failure only
// leaves a segment uncached. The caller removes the segments if no manifest gets them. It is not safe for concurrent use.
type BlobCopy struct {
	cache  *Cache
	object collection.ObjectID
	// buffer starts at bufferPosition of the blob. It holds spans, and then the current segment unless that is in file.
	buffer         []byte
	pooled         bufferpool.Buffer
	bufferPosition int64
	spans          []span
	// current is the part of a segment that has been written, if isCopying is set.
	current   span
	isCopying bool
	file      *os.File
	// reservedBytes is the charge for file.
	reservedBytes int64
}

// NewBlobCopy returns a BlobCopy that the caller must close.
func (c *Cache) NewBlobCopy(object collection.ObjectID) *BlobCopy {
	return &BlobCopy{cache: c, object: object}
}

// BeginSegment starts copying at position of the blob. Bytes outside BeginSegment and EndSegment are ignored.
func (b *BlobCopy) BeginSegment(position int64) {
	if b.cache.directory == "" {
		return
	}
	if b.buffer == nil {
		b.buffer, b.pooled = bufferpool.AcquireBuffer(maxRunBytes)
		b.buffer = b.buffer[:0:maxRunBytes]
	}
	if len(b.buffer) >= copyBatchBytes || b.bufferPosition+int64(len(b.buffer)) != position {
		b.storeSpans()
		b.buffer, b.bufferPosition = b.buffer[:0], position
	}
	b.current, b.isCopying = span{position: position}, true
}

// AppendBytes adds data to the current segment.
func (b *BlobCopy) AppendBytes(data []byte) {
	if !b.isCopying {
		return
	}
	if b.file == nil && len(b.buffer)+len(data) > cap(b.buffer) {
		b.storeEarlierSegments()
	}
	if b.current.length += int64(len(data)); len(b.buffer)+len(data) <= cap(b.buffer) {
		b.buffer = append(b.buffer, data...)
	} else if b.appendToFile(data) != nil {
		b.DiscardSegment()
	}
}

// storeEarlierSegments leaves only the current segment in the buffer.
func (b *BlobCopy) storeEarlierSegments() {
	b.storeSpans()
	if b.current.position > b.bufferPosition {
		b.buffer, b.bufferPosition = append(b.buffer[:0], b.buffer[b.current.position-b.bufferPosition:]...), b.current.position
	}
}

// appendToFile moves the buffer and data to the file of a large segment.
func (b *BlobCopy) appendToFile(data []byte) (err error) {
	b.storeEarlierSegments()
	byteCount := int64(len(b.buffer) + len(data))
	if err := b.cache.reserveBytes(byteCount); err != nil {
		return err
	}
	if b.reservedBytes += byteCount; b.file == nil {
		if b.file, err = os.CreateTemp(b.cache.directory, partialFilePattern); err != nil {
			return err
		}
	}
	if _, err = b.file.Write(b.buffer); err == nil {
		_, err = b.file.Write(data)
	}
	b.buffer = b.buffer[:0]
	return err
}

// EndSegment stores the current segment, for ReadRange if isSmall is set and otherwise for OpenFile.
func (b *BlobCopy) EndSegment(isSmall bool) {
	switch {
	case !b.isCopying:
	case isSmall && b.file == nil:
		b.spans = append(b.spans, b.current)
	case !isSmall && b.appendToFile(nil) == nil:
		b.publishFile()
	}
	b.DiscardSegment()
}

func (b *BlobCopy) publishFile() {
	c, key := b.cache, rangeKey{b.object, b.current.position, b.current.length}
	path := filepath.Join(c.directory, formatFileName(key))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files[key] == nil && os.Rename(b.file.Name(), path) == nil {
		c.files[key], b.reservedBytes = &sharedFile{key: key, storedBytes: key.length, closedAt: time.Now()}, 0
		c.queueWriteback(path, span{0, key.length})
	}
}

// DiscardSegment ends the current segment without storing it.
func (b *BlobCopy) DiscardSegment() {
	if b.file != nil {
		if err := errors.Join(b.file.Close(), os.RemoveAll(b.file.Name())); err != nil {
			b.cache.config.Logger.Warn("cannot remove cache file", "error", err)
		}
		b.buffer = b.buffer[:0]
	}
	if b.reservedBytes > 0 {
		b.cache.mutex.Lock()
		b.cache.usedBytes -= b.reservedBytes
		b.cache.mutex.Unlock()
	}
	b.file, b.reservedBytes, b.isCopying = nil, 0, false
}

func (b *BlobCopy) storeSpans() {
	b.cache.storeRanges(b.object, b.spans, b.bufferPosition, b.buffer)
	b.spans = b.spans[:0]
}

// Close stores the remaining segments.
func (b *BlobCopy) Close() {
	if b.DiscardSegment(); b.buffer != nil {
		b.storeSpans()
		b.pooled.Release()
		b.buffer = nil
	}
}
