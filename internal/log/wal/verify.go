package wal

import (
	"bufio"
	"io"
	"slices"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const verificationReadBytes = 128 << 10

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
	EvictCachedPages(f.handle, int64(end))
	reader := bufio.NewReaderSize(io.NewSectionReader(f.handle, 0, int64(end)), min(end, verificationReadBytes))
	var data []byte
	var locations []Location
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
