package multiraft

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/wal"
	"github.com/nerola/logvec/internal/wire"
)

// A node that starts without its marker advances its WAL sequence, which would hide a rollback from the next
// start. The file keeps the sequence of the first such start until it has been compared with the marker.
//
//	file = checksum:u32 uncheckedStartFile:CBOR
const (
	uncheckedStartFileName    = "unchecked-start"
	uncheckedStartFileVersion = 1
)

type uncheckedStartFile struct {
	Version  int
	Sequence wal.Sequence
}

// uncheckedStart is the earliest start of this disk that has not been compared with the marker.
type uncheckedStart struct {
	fileSystem vfs.FS
	path       string
	sequence   wal.Sequence

	fileLock  semaphore
	isChecked bool // guarded by the fileLock
}

func (s *session) loadUncheckedStart() (*uncheckedStart, error) {
	path := s.host.getPath(stateDirectoryName, uncheckedStartFileName)
	stored := uncheckedStartFile{Version: uncheckedStartFileVersion, Sequence: s.startSequence}
	err := decodeFile(s.config.FS, path, &stored)
	if err == nil && stored.Version != uncheckedStartFileVersion {
		err = fmt.Errorf("file path=%q has format version=%d, expected %d", path, stored.Version, uncheckedStartFileVersion)
	}
	return &uncheckedStart{fileSystem: s.config.FS, path: path, sequence: min(stored.Sequence, s.startSequence), fileLock: make(semaphore, 1)}, err
}

// storeUnlessChecked precedes the start of the replicas.
func (u *uncheckedStart) storeUnlessChecked() error {
	u.fileLock.acquire()
	defer u.fileLock.release()
	if u.isChecked {
		return nil
	}
	return replaceFile(u.fileSystem, u.path, wire.Marshal(uncheckedStartFile{Version: uncheckedStartFileVersion, Sequence: u.sequence}))
}

// markChecked precedes the first upload of a marker, which the file would make look like a rollback.
func (u *uncheckedStart) markChecked() error {
	u.fileLock.acquire()
	defer u.fileLock.release()
	u.isChecked = true
	if err := u.fileSystem.Remove(u.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// After a kill, an earlier removal may be only in the page cache.
	return syncDirectory(u.fileSystem, u.fileSystem.PathDir(u.path))
}
