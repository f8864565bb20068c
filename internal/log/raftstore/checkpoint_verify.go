package raftstore

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// VerifyTables checks every block of every table. Loading the live keys skips blocks that only
// a later compaction reads, and damage found that late can coincide with the loss of another replica.
func (c *CheckpointStore) VerifyTables() error {
	return c.verifyTablesPaced(func(int) bool { return true })
}

// ScrubTables is VerifyTables for a running node. It reports damage through GetDamage instead of returning it.
func (c *CheckpointStore) ScrubTables(pace func(sizeBytes int) bool) error {
	damage := c.damage.Load()
	err := c.verifyTablesPaced(pace)
	if damage.recordError(err) {
		return nil
	}
	return err
}

// verifyTablesPaced passes the size of each table to pace, and stops if that returns false.
func (c *CheckpointStore) verifyTablesPaced(pace func(sizeBytes int) bool) error {
	levels, err := c.db.SSTables()
	if err != nil {
		return classifyStoreError(err)
	}
	for _, table := range slices.Concat(levels...) {
		if !pace(int(table.Size)) {
			break
		}
		path := c.fs.PathJoin(c.directory, table.BackingSSTNum.String()+".sst")
		err := c.verifyTable(path)
		// A table that is gone was replaced by a compaction or a rebuild, because opening the store has checked that it exists.
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
			return classifyStoreError(err)
		}
		return errcode.Errorf(errcode.Corruption, "checkpoint store: path=%q: %v", path, err)
	}
	return nil
}

func (c *CheckpointStore) verifyTable(path string) error {
	file, err := c.fs.Open(path)
	if err != nil {
		return err
	}
	wal.EvictCachedPages(file, 0, 0)
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewReader(c.ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(verifyBlocks(reader, file), reader.Close())
}

// verificationReadBytes is the size of the reads of verifyBlocks.
const verificationReadBytes = 64 << 10

// verifyBlocks checks the blocks that sstable.Reader.ValidateBlockChecksums does. That method allocates and decompresses
// each, so the scrubs of an idle node would fill its heap with garbage.
func verifyBlocks(table *sstable.Reader, file io.ReaderAt) error {
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	handles := slices.Grow(append(layout.Index, layout.TopIndex, layout.RangeDel, layout.RangeKey,
		layout.Properties, layout.MetaIndex, layout.BlobReferenceIndex), len(layout.Data)+len(layout.Filter))
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	slices.SortFunc(handles, func(left, right block.Handle) int { return cmp.Compare(left.Offset, right.Offset) })
	reader := bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), verificationReadBytes)
	var data []byte
	var position uint64
	for _, handle := range slices.Compact(slices.DeleteFunc(handles, func(handle block.Handle) bool { return handle.Length == 0 })) {
		size := int(handle.Length) + block.TrailerLen
		data = slices.Grow(data[:0], size)[:size]
		if _, err = reader.Discard(int(handle.Offset - position)); err == nil {
			_, err = io.ReadFull(reader, data)
		}
		if err == nil {
			err = block.ValidateChecksum(table.BlockReader().ChecksumType(), data, handle)
		}
		if err != nil {
			return err
		}
		position = handle.Offset + uint64(size)
	}
	return nil
}
