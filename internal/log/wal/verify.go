package wal

import (
	"bufio"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	verificationReadBytes = 128 << 10
	// evictionBytes is the largest folio of the page cache, which evicts only whole folios.
	evictionBytes = 2 << 20
)

// verificationBuffers are reused, so that the scrubs of an idle node leave no garbage.
type verificationBuffers struct {
	reader    *bufio.Reader
	data      []byte
	locations []Location
}

var verificationBufferPool = sync.Pool{New: func() any {
	return &verificationBuffers{reader: bufio.NewReaderSize(nil, verificationReadBytes)}
}}

// evictingReader reads a file from the disk. It evicts only the part that it is about to read back, because flushes read the
// rest long before a paced verification does, and a write to an evicted page of a recycled file may have to read it first.
type evictingReader struct {
	file                  vfs.File
	offset, evictedOffset int64
}

func (r *evictingReader) Read(destination []byte) (int, error) {
	for ; r.evictedOffset < r.offset+int64(len(destination)); r.evictedOffset += evictionBytes {
		EvictCachedPages(r.file, r.evictedOffset, evictionBytes)
	}
	count, err := r.file.ReadAt(destination, r.offset)
	r.offset += int64(count)
	return count, err
}

// VerifyFile reads the synced batches of a file from the disk, and returns errcode.Corruption if one is damaged. After each batch
// it passes the batch's size to pace, and stops if that returns false. A file that is deleted meanwhile is not an error.
func (l *Log) VerifyFile(number FileNumber, pace func(sizeBytes int) bool) error {
	f := l.findFile(number)
	if f == nil || f.acquireHandle() == nil {
		return nil
	}
	defer f.releaseHandle()
	l.mutex.Lock()
	end := f.usedBytes
	l.mutex.Unlock()
	buffers := verificationBufferPool.Get().(*verificationBuffers)
	reader, data, locations := buffers.reader, buffers.data, buffers.locations
	reader.Reset(io.LimitReader(&evictingReader{file: f.handle}, int64(end)))
	defer func() {
		reader.Reset(nil)
		buffers.data, buffers.locations = data, locations
		verificationBufferPool.Put(buffers)
	}()
	for offset := 0; offset < end; offset += len(data) {
		prefix, err := reader.Peek(batchHeaderBytes)
		header, isValid := decodeBatchHeader(prefix, offset, f.salt)
		length := batchHeaderBytes + header.bodyLength
		if isValid = isValid && offset+length <= end; isValid {
			size := min(alignOffset(length), end-offset)
			data = slices.Grow(data[:0], size)[:size]
			_, err = io.ReadFull(reader, data)
			locations, isValid = decodeRecords(locations[:0], data, offset, length, f.salt)
		}
		switch {
		case l.findFile(number) == nil: // The open handle retains its disk space, and a recycled file has other contents.
			return nil
		case err != nil || !isValid:
			return errcode.Errorf(errcode.Corruption, "verify WAL: file=%d has an invalid batch at offset=%d, read_error=%v", number, offset, err)
		case !pace(len(data)):
			return nil
		}
	}
	return nil
}
