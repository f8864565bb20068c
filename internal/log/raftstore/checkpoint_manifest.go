package raftstore

import (
	"bytes"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/record"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// manifestExtent is a prefix of Pebble's manifest.
type manifestExtent struct {
	path      string
	sizeBytes int
}

// manifestFile sets checkpointFS.syncedManifest. Pebble serializes its calls.
type manifestFile struct {
	checkpointFile
	written manifestExtent
}

func (f *manifestFile) Write(data []byte) (int, error) {
	count, err := f.checkpointFile.Write(data)
	f.written.sizeBytes += count
	return count, err
}

func (f *manifestFile) Sync() error {
	err := f.checkpointFile.Sync()
	if err == nil {
		f.fs.syncedManifest.Store(new(f.written))
	}
	return err
}

// VerifyManifest reads the synced records of the manifest from the disk, and returns errcode.Corruption if one is
// damaged. Pebble reads them only at a start, and takes a damaged one for the end of the file.
func (c *CheckpointStore) VerifyManifest(pace func(sizeBytes int) bool) error {
	synced := c.fs.syncedManifest.Load()
	if synced == nil || !pace(synced.sizeBytes) {
		return nil
	}
	file, err := c.fs.Open(synced.path)
	if errors.Is(err, fs.ErrNotExist) && c.fs.syncedManifest.Load().path != synced.path {
		return nil
	}
	if err != nil {
		return classifyStoreError(err)
	}
	wal.EvictCachedPages(file, 0, 0)
	contents := make([]byte, synced.sizeBytes)
	_, err = io.ReadFull(file, contents)
	if err := errors.Join(err, file.Close()); err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return classifyStoreError(err)
	}
	for reader := record.NewReader(bytes.NewReader(contents), 0); reader.Offset() < int64(len(contents)); {
		offset := reader.Offset()
		payload, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, payload)
		}
		if err != nil {
			return errcode.Errorf(errcode.Corruption, "checkpoint store: path=%q has an invalid record at offset=%d: %v", synced.path, offset, err)
		}
	}
	return nil
}
