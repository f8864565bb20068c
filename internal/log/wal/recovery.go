package wal

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// Visitor receives the first MaxPrefixBytes bytes of a recovered record, valid during the call.
type Visitor func(location Location, prefix []byte) error

// Open verifies every file of an existing directory, and passes the records to visit in order.
//
// An invalid batch is a torn write if no later batch or seal exists: those are written only after the sync
// of their predecessor. Otherwise synced data is damaged, and Open returns errcode.Corruption. If a power loss has dropped
// its seal, damage to the last synced batch looks like a torn write. The caller must therefore assume that synced records
// may be missing from the end. Only the caller can tell that the oldest files are missing or unreadable, with GetFirstSequence.
func Open(config Config, visit Visitor) (*Log, error) {
	directory, err := config.FS.OpenDir(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open WAL: %w", err)
	}
	l := &Log{
		config: config, directory: directory, appendFile: 1,
		writeSignal: make(chan struct{}, 1), spareSignal: make(chan struct{}, 1),
		reserve: reserve{files: make(chan vfs.File, reserveFileCount)},
	}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	if err := l.recoverFiles(visit); err != nil {
		l.Close()
		return nil, fmt.Errorf("open WAL: directory=%q: %w", config.Directory, err)
	}
	l.syncedSequence.Store(uint64(l.lastSequence))
	l.goroutines.Go(l.runWriter)
	l.goroutines.Go(l.runSpareMaintenance)
	return l, nil
}

func (l *Log) recoverFiles(visit Visitor) error {
	names, err := l.config.FS.List(l.config.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var contents []byte
	var unsealed *unsealedBatch
	for _, name := range names {
		path := l.config.FS.PathJoin(l.config.Directory, name)
		if strings.HasSuffix(name, spareSuffix) {
			if err := l.config.FS.Remove(path); err != nil {
				return err
			}
		}
		number, salt, ok := parseFileName(name)
		if !ok {
			continue
		}
		f := &file{path: path, number: number, salt: salt, firstRecordTime: time.Now()}
		if f.handle, err = l.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		l.files, l.appendFile = append(l.files, f), number+1
		if contents, err = readContents(contents, f.handle); err != nil {
			return err
		}
		if err := l.recoverBatches(f, contents, visit); err != nil {
			return err
		}
		if f.usedBytes > 0 {
			unsealed = findUnsealedBatch(f, contents)
		}
	}
	if unsealed != nil {
		if err := l.rewritePages(unsealed); err != nil {
			return fmt.Errorf("rewrite the last batch: sequence=%d: %w", l.lastSequence, err)
		}
	}
	return l.directory.Sync()
}

// unsealedBatch is the last valid batch if no seal proves its sync, so that it may be in the page cache only. A further
// sync does not suffice: after a failed writeback, Linux keeps the content of the pages and marks them clean.
type unsealedBatch struct {
	file *file
	// pages is the content of file from offset on, and covers the batch with whole pages.
	pages  []byte
	offset int
}

// findUnsealedBatch returns nil if a seal, or the header of a torn batch, follows the last valid batch of f.
func findUnsealedBatch(f *file, contents []byte) *unsealedBatch {
	if _, isSealed := decodeBatchHeader(contents[f.usedBytes:], f.usedBytes, f.salt); isSealed {
		return nil
	}
	pageMask := os.Getpagesize() - 1
	start, end := f.lastBatchOffset&^pageMask, min((f.usedBytes+pageMask)&^pageMask, len(contents))
	return &unsealedBatch{file: f, pages: slices.Clone(contents[start:end]), offset: start}
}

// rewritePages evicts first, because the cached pages also hold the block mapping of the failed write.
func (l *Log) rewritePages(b *unsealedBatch) error {
	handle := b.file.handle
	EvictCachedPages(handle, int64(b.offset&^(evictionBytes-1)), 0)
	if err := l.writeData(b.file, b.pages, b.offset); err != nil {
		return err
	}
	if err := handle.SyncData(); err != nil {
		return fmt.Errorf("sync: %w", err)
	}
	return nil
}

// ErrUnreadable marks a failed read. Unlike a bad checksum, it may be transient.
var ErrUnreadable = errcode.Errorf(errcode.Corruption, "the disk failed a read")

func readContents(buffer []byte, handle vfs.File) ([]byte, error) {
	info, err := handle.Stat()
	if err != nil || info.Size() == 0 {
		return buffer[:0], err
	}
	buffer = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	if _, err = handle.ReadAt(buffer, 0); err != nil {
		return nil, fmt.Errorf("%w: WAL file: %w", ErrUnreadable, err)
	}
	return buffer, nil
}

func (l *Log) recoverBatches(f *file, contents []byte, visit Visitor) error {
	var locations []Location
	f.sizeBytes = len(contents)
	for {
		header, ok := decodeBatchHeader(contents[f.usedBytes:], f.usedBytes, f.salt)
		if !ok {
			break
		}
		if header.version != formatVersion {
			return fmt.Errorf("file=%d has format version=%d, expected %d", f.number, header.version, formatVersion)
		}
		if l.lastSequence != 0 && header.sequence != l.lastSequence+1 {
			return errcode.Errorf(errcode.Corruption, "file=%d offset=%d has sequence=%d, expected %d",
				f.number, f.usedBytes, header.sequence, l.lastSequence+1)
		}
		end := f.usedBytes + batchHeaderBytes + header.bodyLength
		if locations, ok = decodeRecords(locations[:0], contents[f.usedBytes:], f.usedBytes, end-f.usedBytes, f.salt); !ok {
			break
		}
		for _, location := range locations {
			location.File = f.number
			if err := visit(location, contents[location.Offset:][:min(location.Length, MaxPrefixBytes)]); err != nil {
				return err
			}
		}
		l.firstSequence, f.lastBatchOffset = cmp.Or(l.firstSequence, header.sequence), f.usedBytes
		l.lastSequence, f.usedBytes = header.sequence, min(alignOffset(end), len(contents))
		l.syncedEnd.Store(uint64(f.number)<<32 | uint64(end))
	}
	tail := contents[f.usedBytes:]
	if _, isHeader := decodeBatchHeader(tail, f.usedBytes, f.salt); isHeader {
		tail = tail[batchHeaderBytes:] // A seal holds no record.
	}
	f.hasStaleTail = slices.ContainsFunc(tail, func(value byte) bool { return value != 0 })
	for offset := f.usedBytes + batchAlignment; offset < len(contents); offset += batchAlignment {
		if header, ok := decodeBatchHeader(contents[offset:], offset, f.salt); ok {
			return errcode.Errorf(errcode.Corruption, "file=%d has an invalid batch at offset=%d before sequence=%d at offset=%d",
				f.number, f.usedBytes, header.sequence, offset)
		}
	}
	return nil
}

// GetFirstSequence returns the sequence of the oldest batch that Open found, or 0.
func (l *Log) GetFirstSequence() Sequence { return l.firstSequence }
